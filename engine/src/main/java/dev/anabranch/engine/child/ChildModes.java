package dev.anabranch.engine.child;

import static dev.anabranch.protocol.transition.ChildMode.CHILD_MODE_RUNNING;
import static dev.anabranch.protocol.transition.ChildMode.CHILD_MODE_SUSPENDED;
import static dev.anabranch.protocol.transition.ChildMode.CHILD_MODE_TERMINATED;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_FAILOVER_CLOSE_COMMAND;

import dev.anabranch.engine.message.MessageIds;
import dev.anabranch.engine.message.Outbox;
import dev.anabranch.engine.run.TerminateHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.state.RollbackTermination;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.task.WorkflowTaskFailures;
import dev.anabranch.protocol.UnknownKinds;
import dev.anabranch.protocol.state.PendingChild;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.ChildDetached;
import dev.anabranch.protocol.transition.ChildMode;
import dev.anabranch.protocol.transition.ChildModeMessage;
import dev.anabranch.protocol.transition.SuspensionChanged;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import io.temporal.api.common.v1.SearchAttributes;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Suspends, resumes and terminates a child together with its descendants.
 *
 * <p>The parent's winning branch determines the mode, and commands it. The command can roll back
 * while its effect stays, so the child reports each change, and the parent corrects a mode that its
 * branch does not require. The report leaves the child's outbox only after a second site stores the
 * parent's branch. A site that takes over therefore has that branch, or sends the report again.
 */
public final class ChildModes {
  static final String TERMINATION_REASON =
      "Rolled back after a failover: only a losing branch started this workflow or its ancestor.";

  private static final String SCHEDULED_BY_ATTRIBUTE = "TemporalScheduledById";

  private ChildModes() {}

  /**
   * Enqueues a command for the chain {@code startId}. It replaces any earlier one in the outbox.
   */
  public static void sendCommand(
      Decision decision, String workflowId, String startId, ChildMode mode) {
    enqueueCommand(decision, workflowId, startId, mode);
  }

  /** Like {@link #sendCommand}, for an orphan that an earlier command may have adopted. */
  public static void sendAdoption(Decision decision, String workflowId, String startId) {
    enqueueCommand(
        decision,
        workflowId,
        startId,
        createBody(decision, CHILD_MODE_RUNNING).setAdoptsOrphan(true));
  }

  /**
   * Enqueues the termination of the chain {@code startId}, whose workflow ID another child takes.
   */
  static void sendReplacingTermination(Decision decision, String workflowId, String startId) {
    enqueueCommand(
        decision,
        workflowId,
        startId,
        createBody(decision, CHILD_MODE_TERMINATED).setIsReplaced(true));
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

  /** Returns whether {@code message} can suspend or terminate a chain, or cause such a command. */
  public static boolean canStopChain(WorkflowMessage message) {
    return message.hasChildModeReport()
        || message.getChildModeCommand().getMode() != CHILD_MODE_RUNNING;
  }

  /**
   * Applies a command at the child. Returns false if this branch does not have its chain.
   *
   * <p>A closed or deleted chain is suspended too. That retains its tombstone for as long as the
   * parent can repeat its start.
   *
   * @param hasInput whether the branch has one of the IDs that {@link #listInputIds} returns
   */
  public static boolean receiveCommand(
      Decision decision, WorkflowMessage command, Predicate<String> hasInput) {
    String startId = command.getChildMessageId();
    ChildMode mode = requireKnownMode(command.getChildModeCommand());
    WorkflowState state = decision.getState();
    boolean isCurrent = startId.equals(Suspensions.getStartId(state.getRun()));
    boolean isOpen = isCurrent && decision.hasOpenRun();
    boolean wasSuspended = Suspensions.isSuspended(state, startId);
    Map<String, String> children = listChildren(state, startId);
    boolean mayLackChildren =
        mode != CHILD_MODE_RUNNING
            && hasInput.test(InputIds.forDetachedChildren(startId))
            && !TrimmedChildren.isRestored(state, startId);
    boolean isKnown =
        isCurrent
            || startId.equals(Suspensions.getStartId(state.getDeletedRun()))
            || hasInput.test(InputIds.forMessage(startId));
    boolean isSuspended = mode == CHILD_MODE_SUSPENDED;
    boolean isInactive = !isOpen && !wasSuspended && children.isEmpty() && !mayLackChildren;
    if (isInactive && !(isKnown && isSuspended)) {
      return isKnown;
    }
    if (isSuspended != wasSuspended) {
      recordSuspension(decision, startId, isSuspended);
    } else if (mode != CHILD_MODE_TERMINATED) {
      if (command.getChildModeCommand().getAdoptsOrphan()) {
        sendReport(decision, command.getSender(), startId, mode);
      }
      return true;
    }
    children.forEach(
        (childStartId, workflowId) -> {
          if (command.getChildModeCommand().getIsReplaced()) {
            sendReplacingTermination(decision, workflowId, childStartId);
          } else {
            enqueueCommand(decision, workflowId, childStartId, mode);
          }
        });
    if (isSuspended != wasSuspended) {
      sendReport(decision, command.getSender(), startId, mode);
    }
    if (isOpen && mode == CHILD_MODE_TERMINATED) {
      terminateRun(decision);
    }
    if (isOpen && isSuspended && decision.hasStartedTask()) {
      // The task's commands would otherwise start children and send signals.
      WorkflowTaskFailures.restartTask(decision, WORKFLOW_TASK_FAILED_CAUSE_FAILOVER_CLOSE_COMMAND);
    }
    return true;
  }

  /** Terminates the open run, which is an orphan or the descendant of one. */
  public static void terminateRun(Decision decision) {
    TerminateHandler.terminateByServer(
        decision, TERMINATION_REASON, RollbackTermination.ORPHAN.getIdentity());
  }

  /**
   * Terminates an orphan that gets no command. Its outbox keeps a request to itself, whose delivery
   * takes back its inputs.
   */
  public static void terminateWithoutCommand(Decision decision) {
    String startId = Suspensions.getStartId(decision.getRun());
    terminateRun(decision);
    sendTerminationRequest(decision, decision.getWorkflowId(), startId);
  }

  /** Enqueues the termination of an orphan in a form that format version 1 has. */
  static void sendTerminationRequest(Decision decision, String workflowId, String startId) {
    HistoryEvent.Builder event = TerminateHandler.createEvent(decision, TERMINATION_REASON);
    event
        .getWorkflowExecutionTerminatedEventAttributesBuilder()
        .setIdentity(RollbackTermination.ORPHAN.getIdentity());
    ParentClosePolicies.sendCloseRequest(decision, startId, workflowId, event);
  }

  public static boolean terminatesOrphan(WorkflowMessage message) {
    return message.getChildModeCommand().getMode() == CHILD_MODE_TERMINATED
        || RollbackTermination.ORPHAN.matchesEvent(message.getRequestEvent());
  }

  /** Compares a child's reported mode with the one that the parent's branch requires. */
  public static void receiveReport(Decision decision, WorkflowMessage report) {
    String startId = report.getChildMessageId();
    ChildMode requiredMode = getRequiredMode(decision.getState(), startId);
    ChildMode reportedMode = requireKnownMode(report.getChildModeReport());
    boolean isIrreversible =
        reportedMode == CHILD_MODE_TERMINATED && requiredMode == CHILD_MODE_RUNNING;
    if (requiredMode != reportedMode && !isIrreversible) {
      enqueueCommand(decision, report.getSender().getWorkflowId(), startId, requiredMode);
    }
  }

  /**
   * Records a child that is no longer pending, so that commands to the current run still reach it.
   */
  static void detachChild(Decision decision, PendingChild child, boolean isClosed) {
    RunState run = decision.getRun();
    boolean hasParent = !run.getOrigin().getParentMessageId().isEmpty() || isScheduledChain(run);
    if (hasParent) {
      decision.appendRecord(
          TransitionRecord.newBuilder()
              .setChildDetached(
                  ChildDetached.newBuilder()
                      .setMessageId(child.getMessageId())
                      .setWorkflowId(child.getWorkflowId())
                      .setParentStartId(Suspensions.getStartId(run))
                      .setClosed(isClosed)));
    }
  }

  /** A continue-as-new command can omit the search attribute that names the schedule. */
  public static boolean isScheduledChain(RunState run) {
    return run.getContinuesScheduledRun() || namesSchedule(run.getSearchAttributes());
  }

  public static boolean namesSchedule(SearchAttributes attributes) {
    return attributes.containsIndexedFields(SCHEDULED_BY_ATTRIBUTE);
  }

  /** Call it after the chain {@code startId} has closed, which detaches its pending children. */
  static boolean mayHaveOpenDescendants(WorkflowState state, String startId) {
    return Suspensions.listDetachedChildren(state, startId).stream()
        .anyMatch(child -> !child.getClosed());
  }

  static void sendReport(
      Decision decision, WorkflowExecution parent, String startId, ChildMode mode) {
    Outbox.enqueueMessage(
        decision,
        WorkflowMessage.newBuilder()
            .setId(MessageIds.forModeReport(startId))
            .setTarget(Runs.toExecution(parent.getWorkflowId(), ""))
            .setChildMessageId(startId)
            .setChildModeReport(createBody(decision, mode)));
  }

  static void enqueueCommand(Decision decision, String workflowId, String startId, ChildMode mode) {

    boolean isAdoption =
        mode == CHILD_MODE_RUNNING && Orphans.findOrphan(decision.getState(), startId) != null;
    enqueueCommand(
        decision, workflowId, startId, createBody(decision, mode).setAdoptsOrphan(isAdoption));
  }

  private static void enqueueCommand(
      Decision decision, String workflowId, String startId, ChildModeMessage.Builder body) {
    if (findUnconfirmedCommand(decision.getState(), startId) == CHILD_MODE_TERMINATED) {
      return;
    }
    Outbox.enqueueMessage(
        decision,
        WorkflowMessage.newBuilder()
            .setId(MessageIds.forModeCommand(startId))
            .setTarget(Runs.toExecution(workflowId, ""))
            .setChildMessageId(startId)
            .setChildModeCommand(body));
  }

  private static ChildModeMessage.Builder createBody(Decision decision, ChildMode mode) {
    return ChildModeMessage.newBuilder()
        .setMode(mode)
        .setTransitionId(decision.getContext().transitionId());
  }

  private static ChildMode requireKnownMode(ChildModeMessage message) {
    if (message.getMode() == ChildMode.UNRECOGNIZED) {
      throw UnknownKinds.createError(message);
    }
    return message.getMode();
  }

  private static ChildMode getRequiredMode(WorkflowState parent, String startId) {
    ChildMode unconfirmedMode = findUnconfirmedCommand(parent, startId);
    if (unconfirmedMode != null) {
      return unconfirmedMode;
    }
    boolean hasSuspendedParent =
        parent.getSuspendedStartIdsList().stream()
            .anyMatch(parentStartId -> listChildren(parent, parentStartId).containsKey(startId));
    return hasSuspendedParent || Orphans.findOrphan(parent, startId) != null
        ? CHILD_MODE_SUSPENDED
        : CHILD_MODE_RUNNING;
  }

  /** Returns the workflow IDs of the pending and detached children of a chain, by start ID. */
  private static Map<String, String> listChildren(WorkflowState state, String startId) {
    Map<String, String> children = new LinkedHashMap<>();
    if (startId.equals(Suspensions.getStartId(state.getRun()))) {
      for (PendingChild child : state.getRun().getChildrenList()) {
        children.put(child.getMessageId(), child.getWorkflowId());
      }
    }
    // Newest first: the command for a replaced chain can delay later ones to its workflow ID.
    for (ChildDetached child : Suspensions.listDetachedChildren(state, startId).reversed()) {
      children.put(child.getMessageId(), child.getWorkflowId());
    }
    return children;
  }

  private static void recordSuspension(Decision decision, String startId, boolean isSuspended) {
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setSuspensionChanged(
                SuspensionChanged.newBuilder().setStartId(startId).setSuspended(isSuspended)));
  }
}
