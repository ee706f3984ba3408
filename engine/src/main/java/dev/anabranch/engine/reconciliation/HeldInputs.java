package dev.anabranch.engine.reconciliation;

import com.google.common.collect.Iterables;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.task.EventBuffer;
import dev.anabranch.engine.task.WorkflowTaskCompletionHandler;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowInput;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import java.util.List;

/**
 * Keeps each re-injected update in a workflow task without other re-injected inputs. SDKs differ in
 * the order of one task's updates and signals, and its completion must hold the requests and
 * results of all its updates. An input stays pending until a worker has handled the inputs and the
 * salvaged outcomes that precede it, or until the chain would close without it.
 */
public final class HeldInputs {
  private HeldInputs() {}

  /** Call it before {@code record}, which re-injects an input, is applied. */
  public static void applyReinjection(RunState.Builder run, TransitionRecord record) {
    if (isSignalOrCancel(EventBuffer.getNewEvent(record))) {
      run.setReinjectedEventBound(getEventBound(run, record));
    } else if (!record.getInput().getChildMessageId().isEmpty()) {
      applySalvage(run, record);
    }
  }

  /** Call it before {@code record}, which has an outcome from a losing branch, is applied. */
  public static void applySalvage(RunState.Builder run, TransitionRecord record) {
    run.setSalvagedEventBound(getEventBound(run, record));
  }

  private static long getEventBound(RunState.Builder run, TransitionRecord record) {
    return record.hasBufferedEvent()
        ? run.getWorkflowTask().getStartedEventId()
        : run.getNextEventId();
  }

  /** Returns false if an input that stayed pending in {@code before} stays so in {@code after}. */
  public static boolean releasesInputs(WorkflowState before, WorkflowState after) {
    return (hasUndecidedUpdate(before) && !hasUndecidedUpdate(after))
        || endsTask(before.getRun(), after.getRun())
        || abandonsTimers(before.getRun(), after.getRun());
  }

  private static boolean abandonsTimers(RunState before, RunState after) {
    return before.getTimersCount() > 0
        && (!Runs.isOpen(after) || !after.getRunId().equals(before.getRunId()));
  }

  private static boolean endsTask(RunState before, RunState after) {
    return before.hasWorkflowTask()
        && (!after.hasWorkflowTask()
            || after.getPreviousStartedEventId() != before.getPreviousStartedEventId()
            || !after.getRunId().equals(before.getRunId()));
  }

  /** Returns whether {@code input} stays pending while the chain is not closing. */
  public static boolean awaitsWorker(WorkflowState state, WorkflowInput input) {
    RunState run = state.getRun();
    boolean isUpdate = Updates.findRequest(input.getEvent()) != null;
    return ((isUpdate || isSignalOrCancel(input.getEvent())) && hasUndecidedUpdate(state))
        || (isUpdate && hasUnhandledEvent(run, run.getReinjectedEventBound()))
        || (isUpdateOrCancel(input) && hasUnhandledEvent(run, run.getSalvagedEventBound()));
  }

  /** A signal does not wait for outcomes, so that it reaches the history without a worker. */
  static boolean isUpdateOrCancel(WorkflowInput input) {
    return input.getEvent().hasWorkflowExecutionCancelRequestedEventAttributes()
        || Updates.findRequest(input.getEvent()) != null;
  }

  private static boolean hasUndecidedUpdate(WorkflowState state) {
    return Runs.isOpen(state.getRun()) && Updates.hasReinjectedUpdate(state.getRun());
  }

  /** A run in its start delay has no task, and only the update that follows would end the delay. */
  static boolean hasUnhandledEvent(RunState run, long eventBound) {
    return run.hasWorkflowTask()
        && eventBound != 0
        && run.getPreviousStartedEventId() <= eventBound;
  }

  /**
   * Returns whether {@code request} is valid and leaves no open run to take the pending inputs.
   * Appends nothing.
   */
  public static boolean closesChain(
      Decision decision, TaskToken token, RespondWorkflowTaskCompletedRequest request) {
    int recordCount = decision.getRecordCount();
    boolean closesChain =
        WorkflowTaskCompletionHandler.handleCompletion(decision, token, request).rejection() == null
            && !decision.hasOpenRun();
    decision.truncateRecords(recordCount);
    return closesChain;
  }

  /**
   * Returns whether {@code input} stays pending although the started task closes the chain. That
   * holds only if an earlier input already refuses the close.
   */
  public static boolean followsRefusedClose(WorkflowState state, WorkflowInput input) {
    RunState run = state.getRun();
    if (!Runs.hasStartedTask(run)) {
      return awaitsWorker(state, input);
    }
    boolean overflowsBuffer =
        run.getBufferedEventsCount() > 0
            && EventBuffer.exceedsLimits(
                Iterables.concat(run.getBufferedEventsList(), List.of(input.getEvent())));
    boolean awaitsNextTask =
        isSignalOrCancel(input.getEvent())
            && run.getUpdatesList().stream()
                .anyMatch(update -> update.hasReinjection() && !update.getDelivered());
    return overflowsBuffer || awaitsNextTask;
  }

  /**
   * Returns whether {@code input} ends the open run, which then needs no worker for its updates.
   */
  public static boolean terminatesRun(WorkflowState state, WorkflowInput input) {
    return input.getEvent().hasWorkflowExecutionTerminatedEventAttributes()
        && Runs.isOpen(state.getRun())
        && InputIds.isForRun(input.getReceipt(), state.getRun());
  }

  private static boolean isSignalOrCancel(HistoryEvent event) {
    return event.hasWorkflowExecutionSignaledEventAttributes()
        || event.hasWorkflowExecutionCancelRequestedEventAttributes();
  }
}
