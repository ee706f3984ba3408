package dev.anabranch.engine.child;

import dev.anabranch.engine.message.MessageIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.task.EventReferences;
import dev.anabranch.protocol.state.PendingChild;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.RunStateOrBuilder;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.ChildOrphaned;
import dev.anabranch.protocol.transition.ChildReplaced;
import io.temporal.api.history.v1.HistoryEvent;

/** Applies a parent's events about its children. */
public final class ChildApplier {
  private ChildApplier() {}

  public static void applyInitiated(WorkflowState.Builder state, HistoryEvent event) {
    RunState.Builder run = state.getRunBuilder();
    var attributes = event.getStartChildWorkflowExecutionInitiatedEventAttributes();
    long fingerprint = MessageIds.getFingerprint(event);
    String messageId = MessageIds.getNextId(run, fingerprint);
    run.addMessageFingerprints(fingerprint)
        .addChildren(
            PendingChild.newBuilder()
                .setInitiatedEventId(event.getEventId())
                .setMessageId(messageId)
                .setWorkflowId(attributes.getWorkflowId())
                .setWorkflowType(attributes.getWorkflowType().getName())
                .setParentClosePolicy(attributes.getParentClosePolicy()));
    removeOrphan(state, messageId);
  }

  public static void applyReplaced(RunState.Builder run, ChildReplaced replaced) {
    int index =
        Runs.findIndex(
            run.getChildrenList(), child -> child.getMessageId().equals(replaced.getMessageId()));
    run.setChildren(
        index, run.getChildren(index).toBuilder().setMessageId(replaced.getNewMessageId()));
  }

  /** The first run ID is the message ID, which links a reset parent to its inherited children. */
  public static void applyStarted(RunState.Builder run, HistoryEvent event) {
    var attributes = event.getChildWorkflowExecutionStartedEventAttributes();
    int index = findIndex(run, attributes.getInitiatedEventId());
    if (index >= 0) {
      String runId = attributes.getWorkflowExecution().getRunId();
      run.setChildren(
          index,
          run.getChildren(index).toBuilder()
              .setRunId(runId)
              .setMessageId(runId)
              .setStartedEventId(event.getEventId()));
    }
  }

  public static void applyClosed(RunState.Builder run, HistoryEvent event) {
    long initiatedEventId =
        event.hasStartChildWorkflowExecutionFailedEventAttributes()
            ? event.getStartChildWorkflowExecutionFailedEventAttributes().getInitiatedEventId()
            : EventReferences.getInitiatingEventId(event);
    int index = findIndex(run, initiatedEventId);
    if (index >= 0) {
      run.removeChildren(index);
    }
  }

  /** A later start with the content of the orphan creates a new child instead of adopting it. */
  public static void applyOrphanTerminated(WorkflowState.Builder state, String messageId) {
    ChildOrphaned orphan =
        Runs.findFirst(
            state.getOrphanedChildrenList(), each -> each.getMessageId().equals(messageId));
    if (orphan != null && Runs.isOpen(state.getRunOrBuilder())) {
      state.getRunBuilder().addTerminatedOrphanIds(messageId);
    }
    removeOrphan(state, messageId);
  }

  /** Forgets an orphan once it has been adopted or has been sent its parent-close policy. */
  public static void removeOrphan(WorkflowState.Builder state, String messageId) {
    int index =
        Runs.findIndex(
            state.getOrphanedChildrenList(), orphan -> orphan.getMessageId().equals(messageId));
    if (index >= 0) {
      state.removeOrphanedChildren(index);
    }
  }

  private static int findIndex(RunStateOrBuilder run, long initiatedEventId) {
    return Runs.findIndex(
        run.getChildrenList(), child -> child.getInitiatedEventId() == initiatedEventId);
  }
}
