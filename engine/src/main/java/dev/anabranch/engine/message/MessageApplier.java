package dev.anabranch.engine.message;

import static dev.anabranch.protocol.transition.ChildMode.CHILD_MODE_RUNNING;
import static dev.anabranch.protocol.transition.ChildMode.CHILD_MODE_TERMINATED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_CANCEL_REQUESTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_SIGNALED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION_FAILED;

import dev.anabranch.engine.child.ChildApplier;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.state.PendingExternalRequest;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.MessageConfirmed;
import dev.anabranch.protocol.transition.WorkflowMessage;
import io.temporal.api.history.v1.HistoryEvent;

/** Applies the records of the outbox, and the events of external signals and cancels. */
public final class MessageApplier {
  private MessageApplier() {}

  /** A message replaces an older entry with its ID, as after a reset. */
  public static void applyEnqueued(WorkflowState.Builder state, WorkflowMessage message) {
    removeEntry(state, message.getId());
    state.addOutbox(message);
    boolean isAdoption =
        message.hasChildModeCommand()
            && message.getChildModeCommand().getMode() == CHILD_MODE_RUNNING;
    if (message.hasRequestEvent() || isAdoption) {
      ChildApplier.removeOrphan(state, message.getChildMessageId());
    } else if (message.getChildModeCommand().getMode() == CHILD_MODE_TERMINATED) {
      ChildApplier.applyOrphanTerminated(state, message.getChildMessageId());
    }
  }

  public static void applyConfirmed(WorkflowState.Builder state, MessageConfirmed confirmed) {
    removeEntry(state, confirmed.getMessageId());
  }

  public static void applyRequestInitiated(RunState.Builder run, HistoryEvent event) {
    run.addMessageFingerprints(MessageIds.getFingerprint(event))
        .addExternalRequests(
            PendingExternalRequest.newBuilder()
                .setInitiatedEventId(event.getEventId())
                .setIsSignal(event.hasSignalExternalWorkflowExecutionInitiatedEventAttributes()));
  }

  public static void applyRequestAnswered(RunState.Builder run, HistoryEvent event) {
    long initiatedEventId = getInitiatedEventId(event);
    int index =
        Runs.findIndex(
            run.getExternalRequestsList(),
            request -> request.getInitiatedEventId() == initiatedEventId);
    if (index >= 0) {
      run.removeExternalRequests(index);
    }
  }

  private static void removeEntry(WorkflowState.Builder state, String messageId) {
    int index = Outbox.findIndex(state, messageId);
    if (index >= 0) {
      state.removeOutbox(index);
    }
  }

  private static long getInitiatedEventId(HistoryEvent event) {
    return switch (event.getEventType()) {
      case EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_SIGNALED ->
          event.getExternalWorkflowExecutionSignaledEventAttributes().getInitiatedEventId();
      case EVENT_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION_FAILED ->
          event.getSignalExternalWorkflowExecutionFailedEventAttributes().getInitiatedEventId();
      case EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_CANCEL_REQUESTED ->
          event.getExternalWorkflowExecutionCancelRequestedEventAttributes().getInitiatedEventId();
      default ->
          event
              .getRequestCancelExternalWorkflowExecutionFailedEventAttributes()
              .getInitiatedEventId();
    };
  }
}
