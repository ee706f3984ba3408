package dev.anabranch.server.matching;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.anabranch.protocol.matching.StartedTask;
import dev.anabranch.protocol.matching.TaskKind;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;

/** Wraps poll responses for the way from the partition leader to the worker. */
public final class StartedTasks {
  /** Says that nothing was started. Its response is that of an expired poll. */
  public static final StartedTask NONE = StartedTask.getDefaultInstance();

  private StartedTasks() {}

  public static StartedTask forActivity(String claimId, PollActivityTaskQueueResponse response) {
    return createTask(claimId, TaskKind.TASK_KIND_ACTIVITY, response.getTaskToken(), response);
  }

  /** {@code response} holds a workflow task or a query task. */
  public static StartedTask forWorkflow(String claimId, PollWorkflowTaskQueueResponse response) {
    TaskKind kind = response.hasQuery() ? TaskKind.TASK_KIND_QUERY : TaskKind.TASK_KIND_WORKFLOW;
    return createTask(claimId, kind, response.getTaskToken(), response);
  }

  /** {@code response} has no token and no events: the node of the poll adds them. */
  public static StartedTask forEviction(
      String claimId, String epoch, PollWorkflowTaskQueueResponse response) {
    return createTask(claimId, TaskKind.TASK_KIND_EVICTION, ByteString.EMPTY, response).toBuilder()
        .setEvictionEpoch(epoch)
        .build();
  }

  private static StartedTask createTask(
      String claimId, TaskKind kind, ByteString token, Message response) {
    return StartedTask.newBuilder()
        .setClaimId(claimId)
        .setKind(kind)
        .setTaskToken(token)
        .setResponse(response.toByteString())
        .build();
  }
}
