package dev.anabranch.server.api.job;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_PROPERTIES_MODIFIED;
import static io.temporal.api.enums.v1.IndexedValueType.INDEXED_VALUE_TYPE_KEYWORD;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.anabranch.engine.run.RunCloser;
import dev.anabranch.engine.run.StartHandler;
import dev.anabranch.engine.run.TerminateHandler;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.server.namespace.attribute.SearchAttributeTypes;
import io.temporal.api.common.v1.Memo;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.SearchAttributes;
import io.temporal.api.common.v1.WorkflowType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionCompletedEventAttributes;
import io.temporal.api.history.v1.WorkflowPropertiesModifiedEventAttributes;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;

/**
 * Stores jobs as ordinary history events. A job's run has the longest possible start delay, so it
 * never gets a workflow task. The run is replaced now and then, so that retention frees the
 * history.
 */
public final class JobRuns {
  private static final long MAX_EVENT_COUNT = 1_000;
  private static final long MAX_HISTORY_BYTES = 8L * 1024 * 1024;

  private JobRuns() {}

  /** Call it for a client's request only: the job's own changes must never be refused. */
  public static void checkSize(Decision decision) {
    Job job = requireNonNull(Job.findInRun(decision.getRun()));
    decision.getLimits().checkPayloadSize("The job", job.definition());
  }

  /** Stores {@code job} in the open run, or in a new one. An unchanged job stores nothing. */
  public static void saveJob(
      Decision decision, JobType type, Job job, SearchAttributes searchAttributes) {
    SearchAttributes attributes =
        searchAttributes.toBuilder()
            .putIndexedFields(
                SearchAttributeTypes.DIVISION,
                SearchAttributeTypes.createPayload(INDEXED_VALUE_TYPE_KEYWORD, type.getDivision()))
            .build();
    Job storedJob = Job.findInOpenRun(decision.getRun());
    RunState run = decision.getRun();
    if (!Runs.isOpen(run)) {
      startRun(decision, type, job, attributes);
    } else if (storedJob == null
        || run.getNextEventId() > MAX_EVENT_COUNT
        || run.getHistorySizeBytes() > MAX_HISTORY_BYTES
        || !run.getSearchAttributes().equals(attributes)) {
      TerminateHandler.terminateByServer(decision, "The job continues in a new run.");
      startRun(decision, type, job, attributes);
    } else {
      upsertMemo(decision, job.createMemo(storedJob));
    }
  }

  /**
   * Records a client's change as the input {@code inputId}, with {@code data} in the memo field
   * {@code field}. A retry finds it, and so does the report of dropped inputs.
   */
  public static void recordRequest(
      Decision decision, String inputId, String field, ByteString data) {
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

  /** Closes the job's run with the status {@code Completed}, which a replaced run never has. */
  public static void finishJob(Decision decision) {
    RunCloser.closeRun(
        decision,
        decision
            .createEvent(EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED)
            .setWorkflowExecutionCompletedEventAttributes(
                WorkflowExecutionCompletedEventAttributes.getDefaultInstance()));
  }

  private static void startRun(
      Decision decision, JobType type, Job job, SearchAttributes attributes) {
    // Not validated again: the job must go on after one of its search attributes is unregistered.
    StartHandler.beginChain(
        decision,
        StartWorkflowExecutionRequest.newBuilder()
            .setWorkflowId(decision.getWorkflowId())
            .setWorkflowType(WorkflowType.newBuilder().setName(type.getWorkflowType()))
            .setTaskQueue(Runs.toNormalQueue(type.getWorkflowType()))
            .setIdentity(Runs.SERVER_IDENTITY)
            .setRequestId(decision.generateUuid())
            .setWorkflowStartDelay(Times.toDuration(Times.MAX_DURATION_MILLIS))
            .setMemo(job.createMemo(null))
            .setSearchAttributes(attributes)
            .build());
  }

  private static void upsertMemo(Decision decision, Memo changedFields) {
    if (changedFields.getFieldsCount() > 0) {
      decision.appendEvent(
          decision
              .createEvent(EVENT_TYPE_WORKFLOW_PROPERTIES_MODIFIED)
              .setWorkflowPropertiesModifiedEventAttributes(
                  WorkflowPropertiesModifiedEventAttributes.newBuilder()
                      .setUpsertedMemo(changedFields)));
    }
  }
}
