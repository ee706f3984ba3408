package dev.anabranch.server.multisite.reconciliation;

import com.google.common.collect.Iterables;
import com.google.protobuf.MessageLite;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.history.TransitionRange;
import dev.anabranch.engine.reconciliation.StepInstance;
import dev.anabranch.engine.reconciliation.StepMatcher;
import dev.anabranch.engine.reconciliation.StepTracker;
import dev.anabranch.engine.reconciliation.TrackedStep;
import dev.anabranch.engine.state.ReservedIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.reconciliation.ReadStepsRequest;
import dev.anabranch.protocol.reconciliation.RolledBackChild;
import dev.anabranch.protocol.reconciliation.ScheduledStep;
import dev.anabranch.protocol.reconciliation.StartedChild;
import dev.anabranch.protocol.reconciliation.StepExecution;
import dev.anabranch.protocol.reconciliation.WorkflowSteps;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.namespace.attribute.AttributeValues;
import dev.anabranch.server.namespace.attribute.SearchAttributeTypes;
import dev.anabranch.server.partition.pacing.BackgroundPacer;
import dev.anabranch.server.partition.store.WorkflowRows;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The steps of one workflow ID that a report needs, from all its stored branches. */
final class StepHistory {
  private static final int MAX_CHILD_STEP_COUNT = 20;
  private static final int MAX_PARENT_COUNT = 1000;
  private static final int MAX_REPLY_LIST_BYTES = 2 << 20;

  private final WorkflowRows rows;
  private final HistoryTree tree;
  private final Set<String> parentIds = new LinkedHashSet<>();
  private final WorkflowSteps steps;
  private int readCost = 1;
  private boolean exceedsLimit;

  private StepHistory(WorkflowRows rows, ReadStepsRequest request, boolean startsAtFork) {
    this(rows, rows.readTree(), request, startsAtFork);
  }

  private StepHistory(
      WorkflowRows rows, HistoryTree tree, ReadStepsRequest request, boolean startsAtFork) {
    this.rows = rows;
    this.tree = tree;
    WorkflowState baseState =
        startsAtFork ? readStateBeforeFork() : WorkflowState.getDefaultInstance();
    ReadStepsRequest.Builder selection =
        request.toBuilder().setWorkflowId(rows.getKey().workflowId());
    // A first pass finds the lost steps, which bound the steps that the second keeps of the winner.
    List<Branch> losers = tree.getLosingBranches();
    if (!losers.isEmpty()) {
      trackSteps(baseState, selection.build(), losers.getLast().getTipId()).getStepsList().stream()
          .filter(step -> !step.getOccurrences().getWinning())
          .map(step -> step.toBuilder().clearExecutions().clearOccurrences())
          .forEach(selection::addLostSteps);
    }
    this.steps = trackSteps(baseState, selection.build(), tree.getWinningTipId());
  }

  /** Reads all stored transitions. Blocking. */
  static StepHistory readAllSteps(WorkflowRows rows) {
    return new StepHistory(rows, ReadStepsRequest.getDefaultInstance(), /* startsAtFork= */ false);
  }

  /**
   * Reads the transitions up to {@code boundaryId}. If this purge is the one that deletes a losing
   * branch, it reads all, because any later run can repeat that branch's steps.
   */
  static StepHistory readPurgedSteps(WorkflowRows rows, TransitionId boundaryId) {
    HistoryTree tree = rows.readTree();
    WorkflowHead head = rows.findHead();
    TransitionId oldBoundaryId = head == null ? TransitionIds.NONE : head.getPurgeBoundaryId();
    boolean deletesLoser =
        tree.getLosingBranches().stream()
            .map(tree.getWinningBranch()::findForkPoint)
            .anyMatch(
                id ->
                    !TransitionIds.isAfter(oldBoundaryId, id)
                        && !TransitionIds.isAfter(id, boundaryId));
    return new StepHistory(
        rows,
        deletesLoser ? tree : tree.truncateAfter(boundaryId),
        ReadStepsRequest.getDefaultInstance(),
        /* startsAtFork= */ false);
  }

  /** Like {@link #readAllSteps}, but can omit the steps that ended before the first fork. */
  static StepHistory readForkedSteps(WorkflowRows rows) {
    return new StepHistory(rows, ReadStepsRequest.getDefaultInstance(), /* startsAtFork= */ true);
  }

  /**
   * A run that was deleted before {@code reclamationMillis} can have left no tombstone. Blocking.
   */
  static WorkflowSteps readSelectedSteps(
      WorkflowRows rows, ReadStepsRequest request, long reclamationMillis) {
    boolean startsAtFork = request.getStartId().isEmpty() && !request.getListParents();
    StepHistory history = new StepHistory(rows, request, startsAtFork);
    WorkflowSteps all = history.steps;
    List<ScheduledStep> steps = limitBytes(all.getStepsList());
    List<StartedChild> children = limitBytes(all.getChildrenList());
    boolean canBeReclaimed =
        !request.getStartId().isEmpty() && request.getInitiationTimeMillis() < reclamationMillis;
    return all.toBuilder()
        .clearSteps()
        .addAllSteps(steps)
        .clearChildren()
        .addAllChildren(children)
        .addAllParentWorkflowIds(history.parentIds)
        .setMayHaveDeletedRuns(canBeReclaimed || hasPurgedRuns(rows))
        .setTruncated(
            all.getTruncated()
                || steps.size() < all.getStepsCount()
                || children.size() < all.getChildrenCount()
                || history.parentIds.size() >= MAX_PARENT_COUNT)
        .build();
  }

  /** Returns {@code child} with its steps. {@code rows} are those of its workflow ID. */
  static RolledBackChild readChildSteps(WorkflowRows rows, RolledBackChild child) {
    var request = ReadStepsRequest.newBuilder().setStartId(child.getStartId()).setOrphaned(true);
    List<TrackedStep> steps =
        new StepHistory(rows, request.build(), /* startsAtFork= */ false)
            .matchSteps().stream()
                .filter(step -> !step.listExecutions().isEmpty())
                .sorted(
                    Comparator.comparing(
                        step -> step.listExecutions().getFirst().getStartId(), TransitionIds.ORDER))
                .toList();
    RolledBackChild.Builder report = child.toBuilder().setStepCount(steps.size());
    for (TrackedStep step : Iterables.limit(steps, MAX_CHILD_STEP_COUNT)) {
      StepExecution execution = step.listExecutions().getLast();
      report
          .addStepsBuilder()
          .setActivityId(execution.getActivityId())
          .setActivityType(step.getActivityType())
          .setStatus(execution.getStatus());
    }
    return report.build();
  }

  static boolean hasPurgedRuns(WorkflowRows rows) {
    WorkflowHead head = rows.findHead();
    return head != null && head.hasPurgeBoundaryId();
  }

  HistoryTree getTree() {
    return tree;
  }

  WorkflowSteps getSteps() {
    return steps;
  }

  /** Returns whether the read ended early, because the executions exceed the limit on memory. */
  boolean exceedsLimit() {
    return exceedsLimit;
  }

  /** Returns the work of reading the steps, as {@link BackgroundPacer} counts it. */
  int getReadCost() {
    return readCost;
  }

  List<TrackedStep> matchSteps() {
    return StepMatcher.matchInstances(
        StepInstance.listInstances(rows.getKey().workflowId(), steps.getStepsList(), List.of(), 0));
  }

  private static <M extends MessageLite> List<M> limitBytes(List<M> messages) {
    long byteCount = 0;
    for (int index = 0; index < messages.size(); index++) {
      byteCount += messages.get(index).getSerializedSize();
      if (byteCount > MAX_REPLY_LIST_BYTES) {
        return messages.subList(0, index);
      }
    }
    return messages;
  }

  private WorkflowState readStateBeforeFork() {
    WorkflowState checkpoint =
        rows.readLatestCheckpoint(tree.getBranch(StepTracker.getFirstForkId(tree)));
    boolean omitsAttempts =
        checkpoint.getRun().getActivitiesList().stream().anyMatch(PendingActivity::hasLastFailure);
    return omitsAttempts ? WorkflowState.getDefaultInstance() : checkpoint;
  }

  private WorkflowSteps trackSteps(
      WorkflowState baseState, ReadStepsRequest request, TransitionId lastId) {
    StepTracker tracker = new StepTracker(tree, baseState, request);
    List<TransitionRange> ranges =
        tree.truncateAfter(lastId).removeThrough(baseState.getTipId()).getSegments().stream()
            .map(
                segment ->
                    new TransitionRange(
                        segment.getFailoverVersion(),
                        segment.getFirstSequence(),
                        segment.getLastSequence()))
            .toList();
    rows.scanTransitions(
        ranges,
        transition -> {
          tracker.addTransition(transition);
          if (request.getListParents() && parentIds.size() < MAX_PARENT_COUNT) {
            transition.getRecordsList().forEach(record -> addParentId(record.getEvent()));
            if (transition.getId().getFailoverVersion() > ranges.getFirst().failoverVersion()) {
              transition.getRecordsList().forEach(record -> addFailedChildId(record.getEvent()));
            }
          }
          readCost += BackgroundPacer.getCost(1, transition.getSerializedSize());
          return !tracker.isFull();
        });
    exceedsLimit |= tracker.isFull();
    return tracker.buildSteps();
  }

  /** The report of a child that failed after a failover can match the steps of its parent. */
  private void addFailedChildId(HistoryEvent event) {
    String childId =
        switch (event.getEventType()) {
          case EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_FAILED ->
              event.getStartChildWorkflowExecutionFailedEventAttributes().getWorkflowId();
          case EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TERMINATED ->
              event
                  .getChildWorkflowExecutionTerminatedEventAttributes()
                  .getWorkflowExecution()
                  .getWorkflowId();
          case EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_FAILED ->
              event
                  .getChildWorkflowExecutionFailedEventAttributes()
                  .getWorkflowExecution()
                  .getWorkflowId();
          case EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TIMED_OUT ->
              event
                  .getChildWorkflowExecutionTimedOutEventAttributes()
                  .getWorkflowExecution()
                  .getWorkflowId();
          case EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_CANCELED ->
              event
                  .getChildWorkflowExecutionCanceledEventAttributes()
                  .getWorkflowExecution()
                  .getWorkflowId();
          default -> "";
        };
    if (!childId.isEmpty()) {
      parentIds.add(childId);
    }
  }

  private void addParentId(HistoryEvent event) {
    var start = event.getWorkflowExecutionStartedEventAttributes();
    Payload scheduleId =
        start.getSearchAttributes().getIndexedFieldsMap().get(SearchAttributeTypes.SCHEDULED_BY_ID);
    if (start.hasParentWorkflowExecution()) {
      parentIds.add(start.getParentWorkflowExecution().getWorkflowId());
    } else if (scheduleId != null) {
      AttributeValues.parseElements(scheduleId)
          .forEach(
              value ->
                  parentIds.add(
                      ReservedIds.getJobWorkflowId(ReservedIds.SCHEDULE_PREFIX, value.asText())));
    }
  }
}
