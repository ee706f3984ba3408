package dev.anabranch.engine.state;

import static com.google.common.base.Preconditions.checkState;

import dev.anabranch.engine.activity.ActivityApplier;
import dev.anabranch.engine.activity.CompletedInputs;
import dev.anabranch.engine.child.ChildApplier;
import dev.anabranch.engine.child.DetachedChildren;
import dev.anabranch.engine.child.Suspensions;
import dev.anabranch.engine.message.MessageApplier;
import dev.anabranch.engine.run.RunApplier;
import dev.anabranch.engine.run.StopMarkers;
import dev.anabranch.engine.task.WorkflowTaskApplier;
import dev.anabranch.engine.timer.TimerApplier;
import dev.anabranch.engine.update.UpdateApplier;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.Confirmation;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Folds transitions into a state. The active site, standbys, recovery, rebuilds and resets all use
 * this one fold (R3).
 *
 * <p>The fold is a function of the records alone: it reads no clock, limit or setting, and decides
 * nothing. An instance keeps one builder across any number of transitions.
 */
public final class TransitionApplier {
  private final WorkflowState.Builder state;
  private final TimerApplier timers = new TimerApplier();
  private final Consumer<RunState> supersededRunConsumer;

  /**
   * @param supersededRunConsumer receives the final state of each run that a later run replaces
   */
  public TransitionApplier(WorkflowState initialState, Consumer<RunState> supersededRunConsumer) {
    this.state = initialState.toBuilder();
    this.supersededRunConsumer = supersededRunConsumer;
  }

  public static WorkflowState apply(WorkflowState state, Transition transition) {
    return apply(state, transition, _ -> {});
  }

  public static WorkflowState apply(
      WorkflowState state, Transition transition, Consumer<RunState> supersededRunConsumer) {
    TransitionApplier applier = new TransitionApplier(state, supersededRunConsumer);
    applier.applyTransition(transition);
    return applier.getState();
  }

  /**
   * Folds a child of the last transition folded.
   *
   * @throws IllegalStateException if the transition does not fit the state
   */
  public void applyTransition(Transition transition) {
    checkState(
        transition.getParentId().equals(state.getTipId()),
        "Transition of workflow %s has parent [%s], but the state is at [%s]",
        transition.getWorkflowId(),
        transition.getParentId(),
        state.getTipId());
    beginTransition(
        transition.getWorkflowId(),
        transition.getId(),
        transition.getTimestampMillis(),
        transition.getConfirmation() != Confirmation.CONFIRMATION_UNSPECIFIED);
    transition.getRecordsList().forEach(this::applyRecord);
  }

  public WorkflowState getState() {
    timers.removeEndedTimers(state);
    return state.build();
  }

  RunState getRun() {
    timers.removeEndedTimers(state);
    return state.getRun();
  }

  boolean hasStartedTask() {
    return Runs.hasStartedTask(state.getRunOrBuilder());
  }

  long getNextEventId() {
    return state.getRunOrBuilder().getNextEventId();
  }

  void beginTransition(
      String workflowId, TransitionId id, long timestampMillis, boolean isControlOperation) {
    if (isControlOperation) {
      state.setLastControlId(id);
    }
    if (Runs.isOpen(state.getRunOrBuilder())) {
      RunState.Builder run = state.getRunBuilder();
      run.setTransitionCount(run.getTransitionCount() + 1);
      if (id.getFailoverVersion() != state.getTipId().getFailoverVersion()) {
        // The sticky worker may have cached another branch.
        WorkflowTaskApplier.clearStickyQueue(run);
      }
    }
    state.setWorkflowId(workflowId).setTipId(id).setTimestampMillis(timestampMillis);
  }

  void applyRecord(TransitionRecord record) {
    DispatchConditions earlierConditions = findDispatchConditions();
    applyReceipts(record);
    applyKind(record);
    if (state.hasLastControlId()) {
      ActivityApplier.applyBarrier(state, record);
    }
    if (earlierConditions != null && !earlierConditions.equals(findDispatchConditions())) {
      ActivityApplier.applyBarrierToAll(state);
    }
    if (record.getStepKeyHasTaskQueue()) {
      ActivityApplier.addTaskQueueToStepKey(getRunBuilder());
    }
  }

  private void applyKind(TransitionRecord record) {
    TransitionId id = state.getTipId();
    long timeMillis = state.getTimestampMillis();
    switch (record.getKindCase()) {
      case EVENT -> appendEvent(record.getEvent());
      case INHERITED_EVENT -> appendEvent(record.getInheritedEvent());
      case BUFFERED_EVENT -> {
        EventApplier.applyEvent(state, timers, record.getBufferedEvent());
        getRunBuilder().addBufferedEvents(record.getBufferedEvent());
      }
      case BUFFER_FLUSHED -> getRunBuilder().clearBufferedEvents();
      case TRANSIENT_EVENT ->
          WorkflowTaskApplier.applyTransientEvent(getRunBuilder(), record.getTransientEvent(), id);
      case TRANSIENT_TASK_DISCARDED ->
          WorkflowTaskApplier.applyDiscarded(getRunBuilder(), record.getTransientTaskDiscarded());
      case STICKY_QUEUE_CHANGED ->
          WorkflowTaskApplier.applyStickyQueue(getRunBuilder(), record.getStickyQueueChanged());
      case RUN_STARTED -> {
        timers.removeEndedTimers(state);
        if (state.hasRun()) {
          supersededRunConsumer.accept(state.getRun());
        }
        RunApplier.applyRunStarted(state, record.getRunStarted());
      }
      case WORKFLOW_STOPPED -> state.setStopId(id);
      case RUN_DELETED -> RunApplier.applyRunDeleted(state, record.getRunDeleted());
      case ACTIVITY_ATTEMPT_STARTED ->
          ActivityApplier.applyAttemptStarted(
              getRunBuilder(), record.getActivityAttemptStarted(), id, timeMillis);
      case ACTIVITY_ATTEMPT_RELEASED ->
          ActivityApplier.applyAttemptReleased(
              getRunBuilder(), record.getActivityAttemptReleased());
      case ACTIVITY_ATTEMPT_FAILED ->
          ActivityApplier.applyAttemptFailed(
              getRunBuilder(), record.getActivityAttemptFailed(), timeMillis);
      case ACTIVITY_RETRY_DUE ->
          ActivityApplier.applyRetryDue(getRunBuilder(), record.getActivityRetryDue());
      case ACTIVITY_HEARTBEAT_RECORDED ->
          ActivityApplier.applyHeartbeat(
              getRunBuilder(), record.getActivityHeartbeatRecorded(), timeMillis);
      case ACTIVITY_MODIFIED ->
          ActivityApplier.applyModified(
              getRunBuilder(), record.getActivityModified(), id, timeMillis);
      case UPDATE_ADMITTED ->
          UpdateApplier.applyAdmitted(
              getRunBuilder(), record.getUpdateAdmitted(), state.getTipId().getFailoverVersion());
      case UPDATE_REJECTED ->
          UpdateApplier.applyRejected(getRunBuilder(), record.getUpdateRejected());
      case MESSAGE_ENQUEUED -> MessageApplier.applyEnqueued(state, record.getMessageEnqueued());

      case MESSAGE_CONFIRMED -> MessageApplier.applyConfirmed(state, record.getMessageConfirmed());
      case CHILD_ORPHANED -> state.addOrphanedChildren(record.getChildOrphaned());
      case CHILD_REPLACED -> ChildApplier.applyReplaced(getRunBuilder(), record.getChildReplaced());
      case SUSPENSION_CHANGED -> Suspensions.applyChanged(state, record.getSuspensionChanged());
      case CHILDREN_RESTORED -> DetachedChildren.applyRestored(state, record.getChildrenRestored());
      case CHILD_DETACHED -> {}
      case UNDELIVERED_EVENT -> StopMarkers.applyUndelivered(state, record);
      case VERSION_CLAIMED, SCHEDULE_ACTION_STARTED -> {}
      case KIND_NOT_SET ->
          throw new IllegalStateException(
              "Workflow %s has a record of a kind that this release does not know"
                  .formatted(state.getWorkflowId()));
    }
  }

  /** Returns null unless an activity can have to wait for a control operation. */
  private @Nullable DispatchConditions findDispatchConditions() {
    return state.hasLastControlId() && state.getRunOrBuilder().getActivitiesCount() > 0
        ? DispatchConditions.fromState(state)
        : null;
  }

  private void applyReceipts(TransitionRecord record) {
    boolean isReinjected =
        record.getInput().hasOriginId()
            && !record.hasUndeliveredEvent()
            && Runs.isOpen(state.getRunOrBuilder());
    if (isReinjected) {
      RunState.Builder run = getRunBuilder();
      run.setReinjectedEventCount(run.getReinjectedEventCount() + 1)
          .setReinjectedBytes(run.getReinjectedBytes() + record.getSerializedSize());
    }
    boolean isSalvaged = record.getStep().getSalvaged() || record.getFailedStep().getSalvaged();
    if (isSalvaged || isReinjected) {
      getRunBuilder().setLastSalvageVersion(state.getTipId().getFailoverVersion());
    }
    if (record.getStep().hasInputKey()) {
      CompletedInputs.addInput(state, record.getStep());
    }
  }

  private void appendEvent(HistoryEvent event) {
    RunState.Builder run = getRunBuilder();
    checkState(
        event.getEventId() == run.getNextEventId() && !run.hasCloseEvent(),
        "Run %s with status %s and next event ID %s cannot take event %s",
        run.getRunId(),
        run.getStatus(),
        run.getNextEventId(),
        event.getEventId());
    run.setNextEventId(event.getEventId() + 1)
        .setHistorySizeBytes(run.getHistorySizeBytes() + event.getSerializedSize())
        .setLastEventTransitionId(state.getTipId());
    EventApplier.applyEvent(state, timers, event);
  }

  private RunState.Builder getRunBuilder() {
    checkState(state.hasRun(), "Workflow %s has no run", state.getWorkflowId());
    return state.getRunBuilder();
  }
}
