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
import dev.anabranch.protocol.transition.WorkflowInput;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import java.util.List;

/**
 * Keeps a re-injected input behind the updates that preceded it. A workflow task delivers its
 * updates after its events, and its completion must hold the requests and results of all of them.
 * The input stays pending until a worker has accepted or rejected those updates, or until the chain
 * would close without it.
 */
public final class HeldInputs {
  private HeldInputs() {}

  /** Returns whether the open run has a re-injected update that awaits a worker. */
  public static boolean hasUndecidedUpdate(WorkflowState state) {
    return Runs.isOpen(state.getRun()) && Updates.hasReinjectedUpdate(state.getRun());
  }

  /** Returns whether {@code input} stays pending while the chain is not closing. */
  public static boolean awaitsUpdates(WorkflowState state, WorkflowInput input) {
    HistoryEvent event = input.getEvent();
    return hasUndecidedUpdate(state)
        && (isSignalOrCancel(event) || Updates.findRequest(event) != null);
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
      return awaitsUpdates(state, input);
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
