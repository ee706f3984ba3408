package dev.anabranch.engine.reconciliation;

import static dev.anabranch.protocol.reconciliation.ExecutionStatus.EXECUTION_STATUS_CANCELED;
import static dev.anabranch.protocol.reconciliation.ExecutionStatus.EXECUTION_STATUS_COMPLETED;
import static dev.anabranch.protocol.reconciliation.ExecutionStatus.EXECUTION_STATUS_FAILED;
import static dev.anabranch.protocol.reconciliation.ExecutionStatus.EXECUTION_STATUS_RELEASED;
import static dev.anabranch.protocol.reconciliation.ExecutionStatus.EXECUTION_STATUS_TIMED_OUT;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_CANCELED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_FAILED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_SCHEDULED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_TIMED_OUT;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hasher;
import dev.anabranch.engine.activity.Activities;
import dev.anabranch.engine.child.ChainOrigins;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Fingerprints;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.engine.task.EventReferences;
import dev.anabranch.protocol.UnknownKinds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.reconciliation.ExecutionStatus;
import dev.anabranch.protocol.reconciliation.ReadStepsRequest;
import dev.anabranch.protocol.reconciliation.ScheduledStep;
import dev.anabranch.protocol.reconciliation.StepExecution;
import dev.anabranch.protocol.reconciliation.StepExecutionOrBuilder;
import dev.anabranch.protocol.reconciliation.WorkflowSteps;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.ActivityAttemptFailed;
import dev.anabranch.protocol.transition.StepReceipt;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.history.v1.ActivityTaskCompletedEventAttributes;
import io.temporal.api.history.v1.ActivityTaskScheduledEventAttributes;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.MarkerRecordedEventAttributes;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Collects the executions of each step from all branches of one history tree. Every execution has a
 * record, because dispatch is a transition (R4).
 */
public final class StepTracker {
  /** A run at the limits on history fits, on two branches. */
  private static final long MAX_HELD_BYTES = 128 << 20;

  /** The heap of one execution in a report, without its payloads. */
  private static final int EXECUTION_BYTES = 1536;

  private final HistoryTree tree;
  private final Branch winner;
  private final TransitionId firstForkId;
  private final ReadStepsRequest request;
  private final StepSelector selector;
  private final ChildTracker children;
  private final ParentTracker parents;
  private final Set<TrackedActivity> retainedActivities = new LinkedHashSet<>();
  private final Map<TransitionId, PathState> statesByForkId = new HashMap<>();
  private final WorkflowSteps.Builder result = WorkflowSteps.newBuilder();
  private PathState path;
  private Transition transition;
  private long heldBytes;

  /**
   * @param hasOccurred whether the path has an attempt, even a released one
   */
  private record OpenActivity(
      ActivityTaskScheduledEventAttributes attributes,
      TrackedActivity tracked,
      int attempt,
      boolean hasOccurred,
      @Nullable TrackedExecution running) {
    OpenActivity withAttempt(int nextAttempt, @Nullable TrackedExecution execution) {
      return new OpenActivity(attributes, tracked, nextAttempt, /* hasOccurred= */ true, execution);
    }
  }

  /**
   * What is known of the current run on the path to one transition.
   *
   * @param startId the message or request that started the run's chain
   * @param activities by scheduled event ID
   */
  private record PathState(
      String startId, Map<Long, OpenActivity> activities, Multiset<Long> inputKeys) {
    PathState(String startId) {
      this(startId, new HashMap<>(), HashMultiset.create());
    }

    PathState copyState() {
      return new PathState(startId, new HashMap<>(activities), HashMultiset.create(inputKeys));
    }
  }

  /**
   * @param baseState a state at or before the first fork, whose activities are in their first
   *     attempt
   */
  public StepTracker(HistoryTree tree, WorkflowState baseState, ReadStepsRequest request) {
    this.tree = tree;
    this.request = request;
    this.winner = tree.getWinningBranch();
    this.firstForkId = getFirstForkId(tree);
    this.selector = new StepSelector(request.getLostStepsList());
    this.children = new ChildTracker(tree);
    this.parents = new ParentTracker(tree, request);
    this.path = new PathState(ChainOrigins.getStartId(baseState.getRun()));
    this.transition = Transition.newBuilder().setId(baseState.getTipId()).build();
    tree.getSegments()
        .forEach(segment -> statesByForkId.put(segment.getParentId(), new PathState("")));
    RunState run = baseState.getRun();
    for (PendingActivity activity : run.getActivitiesList()) {
      scheduleActivity(run.getRunId(), activity.getScheduledEventId(), activity.getAttributes());
      if (Activities.isRunning(activity)) {
        startAttempt(
            StepExecution.newBuilder()
                .setStartId(activity.getStartTransitionId())
                .setRunId(run.getRunId())
                .setScheduledEventId(activity.getScheduledEventId())
                .setWorkerIdentity(activity.getWorkerIdentity())
                .setStartTime(Times.toTimestamp(activity.getStartedTimeMillis())));
      }
    }
    saveStateAtFork();
  }

  /** Returns the last transition that every branch of {@code tree} has. */
  public static TransitionId getFirstForkId(HistoryTree tree) {
    return tree.getLosingBranches().stream()
        .map(tree.getWinningBranch()::findForkPoint)
        .min(TransitionIds.ORDER)
        .orElseGet(tree::getWinningTipId);
  }

  /**
   * Returns whether {@code record} starts an activity attempt or a child, or is a local activity.
   */
  public static boolean isExecution(TransitionRecord record) {
    return record.hasActivityAttemptStarted()
        || LocalActivityMarkers.isLocalActivity(record)
        || ChildTracker.isInitiation(record);
  }

  /** Adds the stored transition with the next higher ID, whatever its branch. */
  public void addTransition(Transition next) {
    if (!next.getParentId().equals(transition.getId())) {
      path = statesByForkId.getOrDefault(next.getParentId(), new PathState("")).copyState();
    }
    if (statesByForkId.containsKey(next.getParentId())) {
      selector.resetCounts();
    }
    transition = next;
    Transitions.visitRecords(transition, this::addRecord);
    saveStateAtFork();
  }

  /** Returns whether the executions have reached their limit, so that the caller must stop. */
  public boolean isFull() {
    return heldBytes > MAX_HELD_BYTES;
  }

  /** Returns what {@code request} selects of the added transitions, without the parents. */
  public WorkflowSteps buildSteps() {
    WorkflowSteps.Builder steps = result.clone();
    retainedActivities.stream()
        .map(activity -> activity.buildStep(tree))
        .filter(step -> step.getExecutionsCount() > 0 || step.getStepKeysCount() > 0)
        .forEach(steps::addSteps);
    return steps
        .addAllChildren(children.listChildren())
        .addAllChildren(parents.listParents())
        .setTruncated(children.isTruncated() || isFull())
        .build();
  }

  private void saveStateAtFork() {
    statesByForkId.computeIfPresent(transition.getId(), (_, _) -> path.copyState());
  }

  private void addRecord(String runId, TransitionRecord record) {
    if (record.hasRunStarted()) {
      RunState run = RunState.newBuilder().setOrigin(record.getRunStarted()).build();
      path = new PathState(ChainOrigins.getStartId(run));
    }
    if (request.getStartId().isEmpty()) {
      parents.addRecord(transition.getId(), record);
    } else if (!path.startId().equals(request.getStartId())) {
      return;
    }
    if (canRepeatLostStep()) {
      children.addRecord(transition, record);
    }
    if (LocalActivityMarkers.isLocalActivity(record)) {
      addLocalActivity(runId, record.getEvent());
    }
    switch (record.getKindCase()) {
      case RUN_STARTED ->
          result.setChainFound(
              result.getChainFound() || record.getRunStarted().getLineage().getRunIndex() == 0);
      case EVENT, BUFFERED_EVENT, INHERITED_EVENT ->
          addEvent(runId, Transitions.getEvent(record), record);
      case ACTIVITY_ATTEMPT_STARTED ->
          startAttempt(
              StepExecution.newBuilder()
                  .setStartId(transition.getId())
                  .setRunId(runId)
                  .setScheduledEventId(record.getActivityAttemptStarted().getScheduledEventId())
                  .setWorkerIdentity(record.getActivityAttemptStarted().getIdentity())
                  .setStartTime(Times.toTimestamp(transition.getTimestampMillis())));
      case ACTIVITY_ATTEMPT_RELEASED ->
          endAttempt(
              record.getActivityAttemptReleased().getScheduledEventId(),
              createEnd(EXECUTION_STATUS_RELEASED));
      case ACTIVITY_ATTEMPT_FAILED -> {
        ActivityAttemptFailed failed = record.getActivityAttemptFailed();
        endAttempt(failed.getScheduledEventId(), createFailedEnd(failed.getFailure()));
      }
      case KIND_NOT_SET -> throw UnknownKinds.createError(record);
      default -> {}
    }
  }

  private void addEvent(String runId, HistoryEvent event, TransitionRecord record) {
    if (record.getFailedStep().getSalvaged()) {
      salvageFailure(EventReferences.getInitiatingEventId(event), record.getFailedStep());
      return;
    }
    switch (event.getEventType()) {
      case EVENT_TYPE_ACTIVITY_TASK_SCHEDULED ->
          scheduleActivity(
              runId, event.getEventId(), event.getActivityTaskScheduledEventAttributes());
      case EVENT_TYPE_ACTIVITY_TASK_COMPLETED ->
          completeActivity(event.getActivityTaskCompletedEventAttributes(), record);
      case EVENT_TYPE_ACTIVITY_TASK_FAILED ->
          closeActivity(
              event, createFailedEnd(event.getActivityTaskFailedEventAttributes().getFailure()));
      case EVENT_TYPE_ACTIVITY_TASK_TIMED_OUT ->
          closeActivity(
              event, createFailedEnd(event.getActivityTaskTimedOutEventAttributes().getFailure()));
      case EVENT_TYPE_ACTIVITY_TASK_CANCELED ->
          closeActivity(event, createEnd(EXECUTION_STATUS_CANCELED));
      default -> {}
    }
  }

  /** A marker is the whole execution. Without its input, only the type can match another one. */
  private void addLocalActivity(String runId, HistoryEvent event) {
    if (isOnWinner()) {
      result.setWinningLocalActivityCount(result.getWinningLocalActivityCount() + 1);
    } else {
      result.setLostLocalActivityCount(result.getLostLocalActivityCount() + 1);
    }
    MarkerRecordedEventAttributes marker = event.getMarkerRecordedEventAttributes();
    ActivityTaskScheduledEventAttributes activity = LocalActivityMarkers.parseActivity(marker);
    long eventId = event.getEventId();
    long inputKey =
        LocalActivityMarkers.hasInput(marker)
            ? Fingerprints.getInputKey(activity)
            : Fingerprints.putString(Fingerprints.createHasher(), runId)
                .putBytes(transition.getId().toByteArray())
                .putLong(eventId)
                .hash()
                .asLong();
    scheduleActivity(runId, eventId, activity, inputKey);
    startAttempt(
        StepExecution.newBuilder()
            .setStartId(transition.getId())
            .setRunId(runId)
            .setScheduledEventId(eventId)
            .setStartTime(event.getEventTime()));
    endAttempt(
        eventId,
        marker.hasFailure()
            ? createFailedEnd(marker.getFailure())
            : createEnd(EXECUTION_STATUS_COMPLETED)
                .setResult(LocalActivityMarkers.getResult(marker)));
    path.activities().remove(eventId);
  }

  private void scheduleActivity(
      String runId, long eventId, ActivityTaskScheduledEventAttributes attributes) {
    scheduleActivity(runId, eventId, attributes, Fingerprints.getInputKey(attributes));
  }

  private void scheduleActivity(
      String runId, long eventId, ActivityTaskScheduledEventAttributes attributes, long inputKey) {
    int ordinal = path.inputKeys().add(inputKey, 1);
    Hasher position = Fingerprints.putString(Fingerprints.createHasher(), runId);
    ScheduledStep.Builder step =
        ScheduledStep.newBuilder()
            .setActivityType(attributes.getActivityType().getName())
            .setInputKey(inputKey)
            .setPositionKey(position.putLong(inputKey).putInt(ordinal).hash().asLong());
    path.activities()
        .put(
            eventId,
            new OpenActivity(
                attributes, new TrackedActivity(step), 1, /* hasOccurred= */ false, null));
  }

  private void startAttempt(StepExecution.Builder start) {
    OpenActivity activity = path.activities().get(start.getScheduledEventId());
    // The Scheduled event of a stranded tail is missing if its run has been purged.
    if (activity == null) {
      return;
    }
    start
        .setWorkflowId(request.getWorkflowId())
        .setAttempt(activity.attempt())
        .setWinning(isOnWinner());
    TrackedExecution execution = activity.tracked().addExecution(start, activity.attributes());
    heldBytes += activity.tracked().hasSeveralExecutions() ? EXECUTION_BYTES : 0;
    recordOccurrence(activity);
    path.activities()
        .put(start.getScheduledEventId(), activity.withAttempt(activity.attempt(), execution));
  }

  private void endAttempt(long scheduledEventId, StepExecutionOrBuilder end) {
    OpenActivity activity = path.activities().get(scheduledEventId);
    if (activity != null && activity.running() != null) {
      activity.running().recordEnd(end, isOnWinner());
      if (retainedActivities.contains(activity.tracked())) {
        heldBytes +=
            TrackedExecution.getKeptBytes(end.getResult())
                + activity.running().getReport().getFailureMessage().length();
      }
      int nextAttempt = activity.attempt() + (end.getStatus() == EXECUTION_STATUS_RELEASED ? 0 : 1);
      path.activities().put(scheduledEventId, activity.withAttempt(nextAttempt, null));
    }
  }

  private void completeActivity(
      ActivityTaskCompletedEventAttributes completion, TransitionRecord record) {
    long scheduledEventId = completion.getScheduledEventId();
    OpenActivity activity = path.activities().get(scheduledEventId);
    if (activity != null && record.hasStep()) {
      activity.tracked().recordCompletion(record.getStep().getStepKey(), isOnWinner());
      recordOccurrence(activity);
      if (!record.getStep().getSalvaged()) {
        endAttempt(
            scheduledEventId,
            createEnd(EXECUTION_STATUS_COMPLETED).setResult(completion.getResult()));
      }
    }
    path.activities().remove(scheduledEventId);
  }

  private void salvageFailure(long scheduledEventId, StepReceipt receipt) {
    OpenActivity activity = path.activities().remove(scheduledEventId);
    if (activity != null) {
      activity.tracked().recordCompletion(receipt.getStepKey(), isOnWinner());
      recordOccurrence(activity);
    }
  }

  private void closeActivity(HistoryEvent event, StepExecutionOrBuilder end) {
    long scheduledEventId = EventReferences.getInitiatingEventId(event);
    endAttempt(scheduledEventId, end);
    path.activities().remove(scheduledEventId);
  }

  /** Call it when the current transition starts or completes {@code activity}. */
  private void recordOccurrence(OpenActivity activity) {
    TrackedActivity tracked = activity.tracked();
    boolean isRetained = request.getOrphaned() || !isOnWinner() || tracked.hasSeveralExecutions();
    if (!activity.hasOccurred()) {
      tracked.addOccurrence(transition.getId());

      isRetained = isRetained || (canRepeatLostStep() && selector.selectStep(tracked.getKeys()));
    }
    if (isRetained
        && parents.selectsTransition(transition.getId())
        && retainedActivities.add(tracked)) {
      heldBytes +=
          EXECUTION_BYTES + TrackedExecution.getKeptBytes(activity.attributes().getInput());
    }
  }

  private StepExecution.Builder createFailedEnd(Failure failure) {
    return createEnd(
            failure.hasTimeoutFailureInfo() ? EXECUTION_STATUS_TIMED_OUT : EXECUTION_STATUS_FAILED)
        .setFailureMessage(failure.getMessage());
  }

  private StepExecution.Builder createEnd(ExecutionStatus status) {
    return StepExecution.newBuilder()
        .setStatus(status)
        .setEndTime(Times.toTimestamp(transition.getTimestampMillis()));
  }

  private boolean isOnWinner() {
    return winner.contains(transition.getId());
  }

  private boolean canRepeatLostStep() {
    if (request.hasChildLoss()) {
      return parents.selectsTransition(transition.getId());
    }
    return !request.getStartId().isEmpty()
        || TransitionIds.isAfter(transition.getId(), firstForkId);
  }
}
