package dev.anabranch.server.job;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_PROPERTIES_MODIFIED;

import com.google.protobuf.ByteString;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowInput;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.history.v1.HistoryEvent;

/** Stores a client's change of a job as an input, so that it survives a rollback (R7). */
public final class JobInputs {
  private JobInputs() {}

  /** Records the input {@code inputId}, which has {@code data} in the memo field {@code field}. */
  public static void appendInput(Decision decision, String inputId, String field, ByteString data) {
    HistoryEvent.Builder event = decision.createEvent(EVENT_TYPE_WORKFLOW_PROPERTIES_MODIFIED);
    event
        .getWorkflowPropertiesModifiedEventAttributesBuilder()
        .getUpsertedMemoBuilder()
        .putFields(field, Payload.newBuilder().setData(data).build());
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setUndeliveredEvent(event)
            .setInput(InputReceipt.newBuilder().setInputId(inputId)));
  }

  /** Returns the data that {@link #appendInput} stored in {@code field}. */
  public static ByteString getData(WorkflowInput input, String field) {
    return input
        .getEvent()
        .getWorkflowPropertiesModifiedEventAttributes()
        .getUpsertedMemo()
        .getFieldsOrThrow(field)
        .getData();
  }

  /** Records what became of the re-injected {@code input}, and returns that. */
  public static InputDisposition appendReceipt(
      Decision decision, WorkflowInput input, boolean isApplied) {
    InputDisposition disposition =
        isApplied
            ? InputDisposition.INPUT_DISPOSITION_DELIVERED
            : InputDisposition.INPUT_DISPOSITION_REFUSED;
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setUndeliveredEvent(input.getEvent())
            .setInput(input.getReceipt().toBuilder().setDisposition(disposition)));
    return disposition;
  }
}
