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
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Multiset;
import dev.anabranch.engine.activity.Activities;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.engine.task.EventReferences;
import dev.anabranch.protocol.UnknownKinds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.reconciliation.ExecutionStatus;
import dev.anabranch.protocol.reconciliation.StepExecution;
import dev.anabranch.protocol.reconciliation.StepExecutionOrBuilder;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.ActivityAttemptFailed;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.RunStarted;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.history.v1.ActivityTaskCompletedEventAttributes;
import io.temporal.api.history.v1.ActivityTaskScheduledEventAttributes;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Collects the executions of each step from all branches of one history tree. Every execution has a
 * record, because dispatch is a transition (R4).
 */
public final class StepTracker {
  /** The marker names of the Java and Go SDKs, and of the SDKs on Temporal's Core library. */
  private static final ImmutableSet<String> LOCAL_ACTIVITY_MARKERS =
      ImmutableSet.of("LocalActivity", "core_local_activity");

  private final HistoryTree tree;
  private final Branch winner;
  private final TransitionId firstForkId;
  private final StepMatcher matcher = new StepMatcher();
  private final Map<TransitionId, PathState> statesByForkId = new HashMap<>();
  private final Set<String> lostChildIds = new HashSet<>();
  private final Set<String> chainRunIds = new HashSet<>();
  private final @Nullable String chainStartId;
  private PathState path = new PathState();
  private Transition transition;
  private int lostLocalActivityCount;

  private record OpenActivity(
      ActivityTaskScheduledEventAttributes attributes,
      int attempt,
      @Nullable TrackedStep step,
      @Nullable TrackedExecution running) {}

  /** What is known on the path to one transition. Activities are keyed by scheduled event ID. */
  private record PathState(Map<Long, OpenActivity> activities, Multiset<Long> inputKeys) {
    PathState() {
      this(new HashMap<>(), HashMultiset.create());
    }

    PathState copyState() {
      return new PathState(new HashMap<>(activities), HashMultiset.create(inputKeys));
    }
  }

  /**
   * @param baseState a state at or before the first fork, whose activities are in their first
   *     attempt
   * @param chainStartId if not null, selects all steps of the runs that this message or request
   *     started
   */
  public StepTracker(HistoryTree tree, WorkflowState baseState, @Nullable String chainStartId) {
    this.chainStartId = chainStartId;
    this.tree = tree;
    this.winner = tree.getWinningBranch();
    this.firstForkId = getFirstForkId(tree);
    this.transition = Transition.newBuilder().setId(baseState.getTipId()).build();
    tree.getSegments()
        .forEach(segment -> statesByForkId.put(segment.getParentId(), new PathState()));
    RunState run = baseState.getRun();
    for (PendingActivity activity : run.getActivitiesList()) {
      scheduleActivity(activity.getScheduledEventId(), activity.getAttributes());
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
    return record.hasActivityAttemptStarted() || isLocalActivity(record) || isChildStart(record);
  }

  private static boolean isChildStart(TransitionRecord record) {
    return record.hasInput()
        && record.getInput().getDisposition() == InputDisposition.INPUT_DISPOSITION_DELIVERED
        && Transitions.getEvent(record).hasStartChildWorkflowExecutionInitiatedEventAttributes();
  }

  private static boolean isLocalActivity(TransitionRecord record) {
    return LOCAL_ACTIVITY_MARKERS.contains(
        record.getEvent().getMarkerRecordedEventAttributes().getMarkerName());
  }

  /** Adds the stored transition with the next higher ID, whatever its branch. */
  public void addTransition(Transition next) {
    if (!next.getParentId().equals(transition.getId())) {
      path = statesByForkId.getOrDefault(next.getParentId(), new PathState()).copyState();
    }
    transition = next;
    Transitions.visitRecords(transition, this::addRecord);
    saveStateAtFork();
  }

  /** Returns at least the steps that have several executions, or any record on a losing branch. */
  public List<TrackedStep> listSteps() {
    return matcher.finishMatching(winner).stream().filter(this::isSelected).toList();
  }

  public int getLostLocalActivityCount() {
    return lostLocalActivityCount;
  }

  /** Returns the number of children that only losing branches have started. */
  public int getLostChildCount() {
    return lostChildIds.size();
  }

  private boolean isSelected(TrackedStep step) {
    return chainStartId == null
        || step.listExecutions().stream()
            .map(StepExecution::getRunId)
            .anyMatch(chainRunIds::contains);
  }

  private void startRun(RunStarted started) {
    path.activities().clear();
    if (started.getParentMessageId().equals(chainStartId)
        || started.getRequestId().equals(chainStartId)) {
      chainRunIds.add(started.getRunId());
    }
  }

  private void saveStateAtFork() {
    statesByForkId.computeIfPresent(transition.getId(), (_, _) -> path.copyState());
  }

  private void addRecord(String runId, TransitionRecord record) {
    if (isLocalActivity(record) && !isOnWinner()) {
      lostLocalActivityCount++;
    } else if (isChildStart(record) && isOnWinner()) {
      lostChildIds.remove(record.getInput().getInputId());
    } else if (isChildStart(record)) {
      lostChildIds.add(record.getInput().getInputId());
    }
    switch (record.getKindCase()) {
      case RUN_STARTED -> startRun(record.getRunStarted());
      case EVENT, BUFFERED_EVENT, INHERITED_EVENT -> addEvent(Transitions.getEvent(record), record);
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

  private void addEvent(HistoryEvent event, TransitionRecord record) {
    switch (event.getEventType()) {
      case EVENT_TYPE_ACTIVITY_TASK_SCHEDULED ->
          scheduleActivity(event.getEventId(), event.getActivityTaskScheduledEventAttributes());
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

  private void scheduleActivity(long eventId, ActivityTaskScheduledEventAttributes attributes) {
    path.activities().put(eventId, new OpenActivity(attributes, 1, null, null));
  }

  private void startAttempt(StepExecution.Builder start) {
    OpenActivity activity = path.activities().get(start.getScheduledEventId());
    // The Scheduled event of a stranded tail is missing if its run has been purged.
    if (activity == null) {
      return;
    }
    start.setAttempt(activity.attempt()).setWinning(isOnWinner());
    TrackedExecution execution = new TrackedExecution(start, activity.attributes());
    TrackedStep step = resolveStep(activity);
    step.addExecution(execution);
    if (step.hasSeveralExecutions() || chainRunIds.contains(start.getRunId())) {
      matcher.retainStep(step);
    }
    path.activities()
        .put(
            start.getScheduledEventId(),
            new OpenActivity(activity.attributes(), activity.attempt(), step, execution));
  }

  private void endAttempt(long scheduledEventId, StepExecutionOrBuilder end) {
    OpenActivity activity = path.activities().get(scheduledEventId);
    if (activity != null && activity.running() != null) {
      activity.running().recordEnd(end, isOnWinner());
      int nextAttempt = activity.attempt() + (end.getStatus() == EXECUTION_STATUS_RELEASED ? 0 : 1);
      path.activities()
          .put(
              scheduledEventId,
              new OpenActivity(activity.attributes(), nextAttempt, activity.step(), null));
    }
  }

  private void completeActivity(
      ActivityTaskCompletedEventAttributes completion, TransitionRecord record) {
    long scheduledEventId = completion.getScheduledEventId();
    OpenActivity activity = path.activities().get(scheduledEventId);
    if (activity != null && record.hasStep()) {
      TrackedStep step = resolveStep(activity);
      step.recordCompletion(record.getStep().getStepKey(), isOnWinner());
      if (isAfterFork() && !isLastVersion()) {
        matcher.retainStep(step);
      }
      if (!record.getStep().getSalvaged()) {
        endAttempt(
            scheduledEventId,
            createEnd(EXECUTION_STATUS_COMPLETED).setResult(completion.getResult()));
      }
    }
    path.activities().remove(scheduledEventId);
  }

  private void closeActivity(HistoryEvent event, StepExecutionOrBuilder end) {
    long scheduledEventId = EventReferences.getInitiatingEventId(event);
    endAttempt(scheduledEventId, end);
    path.activities().remove(scheduledEventId);
  }

  private TrackedStep resolveStep(OpenActivity activity) {
    if (activity.step() != null) {
      return activity.step();
    }
    TrackedStep step =
        isAfterFork()
            ? matcher.matchStep(activity.attributes(), path.inputKeys(), isLastVersion())
            : new TrackedStep(activity.attributes().getActivityType().getName());
    step.addOccurrence(tree.getBranch(transition.getId()));
    return step;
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

  private boolean isAfterFork() {
    return TransitionIds.isAfter(transition.getId(), firstForkId);
  }

  private boolean isLastVersion() {
    return transition.getId().getFailoverVersion() == winner.getTipId().getFailoverVersion();
  }
}
