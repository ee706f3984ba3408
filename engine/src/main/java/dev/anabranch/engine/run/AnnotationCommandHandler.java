package dev.anabranch.engine.run;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_MARKER_RECORDED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_UPSERT_WORKFLOW_SEARCH_ATTRIBUTES;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_PROPERTIES_MODIFIED;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_BAD_SEARCH_ATTRIBUTES;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.engine.task.CommandContext;
import dev.anabranch.engine.task.CommandException;
import dev.anabranch.protocol.ApiException;
import io.temporal.api.common.v1.Memo;
import io.temporal.api.common.v1.SearchAttributes;
import io.temporal.api.history.v1.MarkerRecordedEventAttributes;
import io.temporal.api.history.v1.UpsertWorkflowSearchAttributesEventAttributes;
import io.temporal.api.history.v1.WorkflowPropertiesModifiedEventAttributes;

/** Handles the commands that only store data: markers, search attributes and the memo. */
public final class AnnotationCommandHandler {
  private static final int MAX_SEARCH_ATTRIBUTE_COUNT = 100;
  private static final int MAX_SEARCH_ATTRIBUTE_BYTES = 40 << 10;

  private AnnotationCommandHandler() {}

  public static void recordMarker(CommandContext context) {
    var command = context.command().getRecordMarkerCommandAttributes();
    WorkflowLimits limits = context.decision().getLimits();
    limits.checkRequiredId("MarkerName", command.getMarkerName());
    limits.checkPayloadSize("RecordMarkerCommandAttributes.Details", command);
    var attributes =
        MarkerRecordedEventAttributes.newBuilder()
            .setMarkerName(command.getMarkerName())
            .putAllDetails(command.getDetailsMap())
            .setWorkflowTaskCompletedEventId(context.completedEventId());
    Fields.copyIfPresent(command.hasHeader(), command.getHeader(), attributes::setHeader);
    if (command.hasFailure()) {
      attributes.setFailure(command.getFailure());
    }
    context
        .decision()
        .appendEvent(
            context
                .createEvent(EVENT_TYPE_MARKER_RECORDED)
                .setMarkerRecordedEventAttributes(attributes));
  }

  public static void upsertSearchAttributes(CommandContext context) {
    Decision decision = context.decision();
    SearchAttributes upserted =
        context
            .command()
            .getUpsertWorkflowSearchAttributesCommandAttributes()
            .getSearchAttributes();
    if (upserted.getIndexedFieldsCount() == 0) {
      throw Errors.createInvalidArgument(
          "IndexedFields is empty on UpsertWorkflowSearchAttributesCommand.");
    }
    decision.appendEvent(
        context
            .createEvent(EVENT_TYPE_UPSERT_WORKFLOW_SEARCH_ATTRIBUTES)
            .setUpsertWorkflowSearchAttributesEventAttributes(
                UpsertWorkflowSearchAttributesEventAttributes.newBuilder()
                    .setSearchAttributes(validateSearchAttributes(decision, upserted))
                    .setWorkflowTaskCompletedEventId(context.completedEventId())));
    checkSize(decision.getRun().getSearchAttributes());
    decision.chargeUpsert(decision.getRun().getSearchAttributes().getIndexedFieldsCount());
  }

  public static void upsertMemo(CommandContext context) {
    Decision decision = context.decision();
    Memo upserted =
        context.command().getModifyWorkflowPropertiesCommandAttributes().getUpsertedMemo();
    if (upserted.getFieldsCount() == 0) {
      throw Errors.createInvalidArgument(
          "UpsertedMemo.Fields is empty on ModifyWorkflowPropertiesCommand.");
    }
    decision.appendEvent(
        context
            .createEvent(EVENT_TYPE_WORKFLOW_PROPERTIES_MODIFIED)
            .setWorkflowPropertiesModifiedEventAttributes(
                WorkflowPropertiesModifiedEventAttributes.newBuilder()
                    .setUpsertedMemo(upserted)
                    .setWorkflowTaskCompletedEventId(context.completedEventId())));
    decision.getLimits().checkPayloadSize("Memo", decision.getRun().getMemo());
    decision.chargeUpsert(decision.getRun().getMemo().getFieldsCount());
  }

  /** Returns {@code attributes} with their types. Throws {@code INVALID_ARGUMENT}. */
  public static SearchAttributes validateSearchAttributes(
      Decision decision, SearchAttributes attributes) {
    if (attributes.getIndexedFieldsCount() == 0) {
      return attributes;
    }
    checkSize(attributes);
    return decision.getContext().searchAttributeValidator().apply(attributes);
  }

  /** As {@link #validateSearchAttributes}, for a command that starts a run. */
  public static SearchAttributes validateCommandAttributes(
      Decision decision, SearchAttributes attributes) {
    try {
      return validateSearchAttributes(decision, attributes);
    } catch (ApiException e) {
      throw new CommandException(
          WORKFLOW_TASK_FAILED_CAUSE_BAD_SEARCH_ATTRIBUTES, e.getStatus().getMessage());
    }
  }

  /**
   * Throws {@code INVALID_ARGUMENT} if a run cannot have so many or so large {@code attributes}.
   */
  public static void checkSize(SearchAttributes attributes) {
    if (attributes.getIndexedFieldsCount() > MAX_SEARCH_ATTRIBUTE_COUNT) {
      throw Errors.createInvalidArgument(
          "number of search attributes %d exceeds limit %d",
          attributes.getIndexedFieldsCount(), MAX_SEARCH_ATTRIBUTE_COUNT);
    }
    if (attributes.getSerializedSize() > MAX_SEARCH_ATTRIBUTE_BYTES) {
      throw Errors.createInvalidArgument(
          "total size of search attributes %d exceeds size limit %d",
          attributes.getSerializedSize(), MAX_SEARCH_ATTRIBUTE_BYTES);
    }
  }
}
