package dev.anabranch.server.leader.workflow;

import com.google.protobuf.ByteString;
import dev.anabranch.protocol.Ropes;
import dev.anabranch.protocol.matching.StartedTask;
import dev.anabranch.server.leader.matching.StartedTasks;
import dev.anabranch.server.partition.history.HistoryPage;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;

/** A started workflow task. {@code task} lacks the history, whose first page is {@code page}. */
record WorkflowTaskResponse(PollWorkflowTaskQueueResponse task, HistoryPage page) {
  /** Returns the task as a field of another response. */
  PollWorkflowTaskQueueResponse toMessage() {
    return page.buildTask(task.toBuilder());
  }

  /** Returns the task as the response of the poll {@code claimId}, without copying the history. */
  StartedTask toStartedTask(String claimId) {
    ByteString response =
        Ropes.appendField(
            task.toByteString(),
            PollWorkflowTaskQueueResponse.HISTORY_FIELD_NUMBER,
            page.encodedHistory());
    if (!page.nextPageToken().isEmpty()) {
      response =
          Ropes.appendField(
              response,
              PollWorkflowTaskQueueResponse.NEXT_PAGE_TOKEN_FIELD_NUMBER,
              page.nextPageToken());
    }
    return StartedTasks.forSerializedWorkflowTask(claimId, task.getTaskToken(), response);
  }
}
