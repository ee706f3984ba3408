package dev.anabranch.server.leader.matching;

import com.google.protobuf.ByteString;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.History;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowTaskScheduledEventAttributes;
import io.temporal.api.history.v1.WorkflowTaskStartedEventAttributes;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;

/**
 * The workflow tasks to which a Core worker replies only if it has dropped the run or did not have
 * it. Neither runs workflow code. Every version of Core replies to at least one of them.
 */
enum EvictionTaskKind {
  /**
   * The worker evicts the run and fails the task. Older versions do not reply if the run was not
   * cached.
   */
  EMPTY_HISTORY,

  /**
   * The events follow a gap, and the task's token is also its workflow ID. A worker that has the
   * run evicts it and fails the task. Any other worker requests the history of that workflow ID,
   * finds the gap, and does the same. There is no reply if the cached run has closed.
   */
  HISTORY_GAP;

  /** Greater than the event IDs of any run. */
  private static final long GAP_EVENT_ID = Integer.MAX_VALUE - 1;

  private static final History HISTORY_AFTER_GAP =
      History.newBuilder()
          .addEvents(
              HistoryEvent.newBuilder()
                  .setEventId(GAP_EVENT_ID)
                  .setEventType(EventType.EVENT_TYPE_WORKFLOW_TASK_SCHEDULED)
                  .setWorkflowTaskScheduledEventAttributes(
                      WorkflowTaskScheduledEventAttributes.getDefaultInstance()))
          .addEvents(
              HistoryEvent.newBuilder()
                  .setEventId(GAP_EVENT_ID + 1)
                  .setEventType(EventType.EVENT_TYPE_WORKFLOW_TASK_STARTED)
                  .setWorkflowTaskStartedEventAttributes(
                      WorkflowTaskStartedEventAttributes.getDefaultInstance()))
          .build();

  /** Has no start event, so that a worker cannot run workflow code on it. */
  static final GetWorkflowExecutionHistoryResponse HISTORY_BEFORE_GAP =
      GetWorkflowExecutionHistoryResponse.newBuilder()
          .setHistory(
              History.newBuilder()
                  .addEvents(HISTORY_AFTER_GAP.getEvents(0).toBuilder().setEventId(1)))
          .build();

  EvictionTaskKind getAlternative() {
    return this == EMPTY_HISTORY ? HISTORY_GAP : EMPTY_HISTORY;
  }

  /** Completes {@code template}, the leader's serialized task without a token or events. */
  ByteString buildResponse(ByteString template, String token) {
    PollWorkflowTaskQueueResponse.Builder fields =
        PollWorkflowTaskQueueResponse.newBuilder().setTaskToken(ByteString.copyFromUtf8(token));
    if (this == HISTORY_GAP) {
      fields
          .setWorkflowExecution(WorkflowExecution.newBuilder().setWorkflowId(token))
          .setHistory(HISTORY_AFTER_GAP);
    }
    // Concatenated protobuf messages parse as their merge.
    return template.concat(fields.build().toByteString());
  }
}
