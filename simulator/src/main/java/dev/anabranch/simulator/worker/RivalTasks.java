package dev.anabranch.simulator.worker;

import dev.anabranch.cluster.runtime.BoundedMap;
import dev.anabranch.engine.state.TaskTokens;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.simulator.client.TextPayloads;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedByIdRequest;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the activity tasks with which two branches have started the same attempt. Only the start
 * transition in their tokens distinguishes them (R4).
 */
public final class RivalTasks {
  private static final int MAX_TASK_COUNT = 4096;

  private static final String TOKEN_KEY = "token";

  private final Map<Attempt, PollActivityTaskQueueResponse> tasksByAttempt =
      BoundedMap.createFifoMap(MAX_TASK_COUNT);

  private record Attempt(String runId, String activityId, int number) {}

  /** Returns the token of the attempt whose {@code result} was reported by activity ID, if any. */
  public static @Nullable TaskToken findToken(Payloads result) {
    return result.getPayloadsCount() > 0 && result.getPayloads(0).containsMetadata(TOKEN_KEY)
        ? TaskTokens.parseToken(result.getPayloads(0).getMetadataOrThrow(TOKEN_KEY))
        : null;
  }

  /** Returns a report by activity ID whose result identifies {@code task}. */
  static RespondActivityTaskCompletedByIdRequest createReportById(
      PollActivityTaskQueueResponse task) {
    Payloads.Builder result = TextPayloads.encodeText("reported by ID").toBuilder();
    result.getPayloadsBuilder(0).putMetadata(TOKEN_KEY, task.getTaskToken());
    return RespondActivityTaskCompletedByIdRequest.newBuilder()
        .setNamespace(task.getWorkflowNamespace())
        .setWorkflowId(task.getWorkflowExecution().getWorkflowId())
        .setRunId(task.getWorkflowExecution().getRunId())
        .setActivityId(task.getActivityId())
        .setResult(result)
        .build();
  }

  /** Records {@code task}, and returns the previous task of its attempt. */
  @Nullable PollActivityTaskQueueResponse replaceTask(PollActivityTaskQueueResponse task) {
    String runId = task.getWorkflowExecution().getRunId();
    return tasksByAttempt.put(new Attempt(runId, task.getActivityId(), task.getAttempt()), task);
  }
}
