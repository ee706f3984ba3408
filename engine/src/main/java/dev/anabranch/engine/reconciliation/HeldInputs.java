package dev.anabranch.engine.reconciliation;

import com.google.common.collect.Iterables;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.task.EventBuffer;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.WorkflowInput;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;

/**
 * Keeps a re-injected signal or cancellation behind the updates that preceded it, because a
 * workflow task delivers its updates after its events. The input stays pending until a worker
 * completes the task of those updates, and is buffered just before that. So the next task has it,
 * and the run cannot close without it.
 */
public final class HeldInputs {
  private HeldInputs() {}

  /** Returns whether the open run has a re-injected update that awaits a worker. */
  public static boolean hasUndecidedUpdate(WorkflowState state) {
    return Runs.isOpen(state.getRun()) && Updates.hasReinjectedUpdate(state.getRun());
  }

  /** Returns whether {@code input} stays pending while no task is being completed. */
  public static boolean awaitsUpdates(WorkflowState state, WorkflowInput input) {
    return hasUndecidedUpdate(state) && isSignalOrCancel(input.getEvent());
  }

  /** Returns whether {@code input} stays pending while the task completes with {@code commands}. */
  public static boolean outlastsCompletion(
      WorkflowState state, WorkflowInput input, List<Command> commands) {
    RunState run = state.getRun();
    HistoryEvent event = input.getEvent();
    boolean failsTask =
        event.hasWorkflowExecutionTerminatedEventAttributes()
            || EventBuffer.exceedsLimits(
                Iterables.concat(run.getBufferedEventsList(), List.of(event)));
    boolean awaitsNextTask =
        isSignalOrCancel(event)
            && run.getUpdatesList().stream()
                .anyMatch(update -> update.hasReinjection() && !update.getDelivered())
            && commands.stream().noneMatch(HeldInputs::closesRun);
    // The next run takes the input. A refused continue-as-new would reverse the order.
    boolean continuesAsNew =
        commands.stream()
            .anyMatch(
                command ->
                    command.getCommandType()
                        == CommandType.COMMAND_TYPE_CONTINUE_AS_NEW_WORKFLOW_EXECUTION);
    return !Runs.hasStartedTask(run) || failsTask || awaitsNextTask || continuesAsNew;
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

  private static boolean closesRun(Command command) {
    return switch (command.getCommandType()) {
      case COMMAND_TYPE_COMPLETE_WORKFLOW_EXECUTION,
          COMMAND_TYPE_FAIL_WORKFLOW_EXECUTION,
          COMMAND_TYPE_CANCEL_WORKFLOW_EXECUTION ->
          true;
      default -> false;
    };
  }
}
