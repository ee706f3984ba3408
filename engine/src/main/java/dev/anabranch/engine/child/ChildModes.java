package dev.anabranch.engine.child;

import static dev.anabranch.protocol.transition.ChildMode.CHILD_MODE_SUSPENDED;
import static dev.anabranch.protocol.transition.ChildMode.CHILD_MODE_TERMINATED;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_FAILOVER_CLOSE_COMMAND;

import dev.anabranch.engine.message.MessageIds;
import dev.anabranch.engine.message.Outbox;
import dev.anabranch.engine.request.RequestTable;
import dev.anabranch.engine.run.TerminateHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.RollbackTermination;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.task.WorkflowTaskFailures;
import dev.anabranch.protocol.UnknownKinds;
import dev.anabranch.protocol.state.PendingChild;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.ChildMode;
import dev.anabranch.protocol.transition.ChildModeMessage;
import dev.anabranch.protocol.transition.WorkflowMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Sends a command to a chain of runs and its descendants. Only stored {@link Suspensions} cause
 * another command than a termination.
 */
public final class ChildModes {
  private static final String TERMINATION_REASON =
      "Rolled back after a failover: only a losing branch started this workflow or its ancestor.";

  private ChildModes() {}

  /** Enqueues a command for the chain {@code startId}. It replaces any other than a termination. */
  public static void sendCommand(
      Decision decision, String workflowId, String startId, ChildMode mode) {
    if (findUnconfirmedCommand(decision.getState(), startId) == CHILD_MODE_TERMINATED) {
      return;
    }
    Outbox.enqueueMessage(
        decision,
        WorkflowMessage.newBuilder()
            .setId(MessageIds.forModeCommand(startId))
            .setTarget(Runs.toExecution(workflowId, ""))
            .setChildMessageId(startId)
            .setChildModeCommand(
                ChildModeMessage.newBuilder()
                    .setMode(mode)
                    .setIsReplaced(mode == CHILD_MODE_TERMINATED)
                    .setTransitionId(decision.getContext().transitionId())));
  }

  /** Returns the command for {@code startId} whose effect no second site is known to store. */
  public static @Nullable ChildMode findUnconfirmedCommand(WorkflowState state, String startId) {
    int index = Outbox.findIndex(state, MessageIds.forModeCommand(startId));
    return index < 0 ? null : state.getOutbox(index).getChildModeCommand().getMode();
  }

  /** Returns the input IDs that a command for the chain {@code startId} depends on. */
  public static List<String> listInputIds(String startId) {
    return List.of(InputIds.forMessage(startId), InputIds.forDetachedChildren(startId));
  }

  /**
   * Applies a command to its chain, and forwards it to the pending children. The caller forwards it
   * to the {@link DetachedChildren}. Returns false if this branch does not have the chain.
   *
   * @param inputs has the IDs that {@link #listInputIds} returns
   */
  public static boolean receiveCommand(
      Decision decision, WorkflowMessage command, RequestTable inputs) {
    String startId = command.getChildMessageId();
    ChildMode mode = requireKnownMode(command.getChildModeCommand());
    WorkflowState state = decision.getState();
    Suspensions.setSuspended(
        decision, startId, mode == CHILD_MODE_SUSPENDED && hasChain(state, startId, inputs));
    if (decision.hasOpenRun() && startId.equals(ChainOrigins.getStartId(state.getRun()))) {
      for (PendingChild child : state.getRun().getChildrenList()) {
        sendCommand(decision, child.getWorkflowId(), child.getMessageId(), mode);
      }
      if (mode == CHILD_MODE_TERMINATED) {
        terminateRun(decision);
      } else if (mode == CHILD_MODE_SUSPENDED && decision.hasStartedTask()) {
        // The task's commands would otherwise start children and send signals.
        WorkflowTaskFailures.restartTask(
            decision, WORKFLOW_TASK_FAILED_CAUSE_FAILOVER_CLOSE_COMMAND);
      }
    }
    return hasChain(state, startId, inputs);
  }

  /** Before format version 2, the termination was an ordinary request. */
  public static boolean terminatesOrphan(WorkflowMessage message) {
    return message.getChildModeCommand().getMode() == CHILD_MODE_TERMINATED
        || RollbackTermination.ORPHAN.matchesEvent(message.getRequestEvent());
  }

  static void terminateRun(Decision decision) {
    TerminateHandler.terminateByServer(
        decision, TERMINATION_REASON, RollbackTermination.ORPHAN.getIdentity());
  }

  static ChildMode requireKnownMode(ChildModeMessage message) {
    if (message.getMode() == ChildMode.UNRECOGNIZED) {
      throw UnknownKinds.createError(message);
    }
    return message.getMode();
  }

  private static boolean hasChain(WorkflowState state, String startId, RequestTable inputs) {
    return startId.equals(ChainOrigins.getStartId(state.getRun()))
        || startId.equals(ChainOrigins.getStartId(state.getDeletedRun()))
        || Suspensions.isSuspended(state, startId)
        || listInputIds(startId).stream().anyMatch(inputs::hasInput);
  }
}
