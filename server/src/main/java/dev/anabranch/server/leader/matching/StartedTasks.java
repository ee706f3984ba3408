package dev.anabranch.server.leader.matching;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.anabranch.engine.state.DispatchableTask;
import dev.anabranch.engine.state.TaskTokens;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.Ropes;
import dev.anabranch.protocol.matching.StartedTask;
import dev.anabranch.protocol.matching.TaskKind;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Wraps poll responses for the way from the partition leader to the worker. */
public final class StartedTasks {
  /** Says that nothing was started. Its response is that of an expired poll. */
  public static final StartedTask NONE = StartedTask.getDefaultInstance();

  private StartedTasks() {}

  public static StartedTask forActivity(String claimId, PollActivityTaskQueueResponse response) {
    return createTask(
        claimId, TaskKind.TASK_KIND_ACTIVITY, response.getTaskToken(), response.toByteString());
  }

  /** {@code response} holds a workflow task or a query task. */
  public static StartedTask forWorkflow(String claimId, PollWorkflowTaskQueueResponse response) {
    TaskKind kind = response.hasQuery() ? TaskKind.TASK_KIND_QUERY : TaskKind.TASK_KIND_WORKFLOW;
    return createTask(claimId, kind, response.getTaskToken(), Ropes.serializeMessage(response));
  }

  public static StartedTask forSerializedWorkflowTask(
      String claimId, ByteString token, ByteString response) {
    return createTask(claimId, TaskKind.TASK_KIND_WORKFLOW, token, response);
  }

  /** {@code response} has no token and no events: the node of the poll adds them. */
  public static StartedTask forEviction(
      String claimId, String epoch, PollWorkflowTaskQueueResponse response) {
    return createTask(
            claimId, TaskKind.TASK_KIND_EVICTION, ByteString.EMPTY, response.toByteString())
        .toBuilder()
        .setEvictionEpoch(epoch)
        .build();
  }

  /**
   * Returns whether a task that started at most {@code maxAge} ago can have timed out. Its retry
   * can then have been saved, so no worker may get it.
   */
  public static boolean canHaveTimedOut(StartedTask task, Duration maxAge) {
    return switch (task.getKind()) {
      case TASK_KIND_WORKFLOW ->
          maxAge.toMillis()
              >= TaskTokens.parseToken(task.getTaskToken()).getWorkflowTaskTimeoutMillis();
      case TASK_KIND_ACTIVITY -> {
        PollActivityTaskQueueResponse activity = parseActivity(task);
        yield Stream.of(activity.getStartToCloseTimeout(), activity.getHeartbeatTimeout())
            .mapToLong(Times::toMillis)
            .anyMatch(timeoutMillis -> timeoutMillis > 0 && maxAge.toMillis() >= timeoutMillis);
      }
      default -> false;
    };
  }

  private static PollActivityTaskQueueResponse parseActivity(StartedTask task) {
    try {
      return PollActivityTaskQueueResponse.parseFrom(task.getResponse());
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("cannot parse the task of claim " + task.getClaimId(), e);
    }
  }

  private static StartedTask createTask(
      String claimId, TaskKind kind, ByteString token, ByteString response) {
    return StartedTask.newBuilder()
        .setClaimId(claimId)
        .setKind(kind)
        .setTaskToken(token)
        .setResponse(response)
        .build();
  }

  /** Notes the priority of {@code source} in its started task, for the queue's statistics. */
  public static CompletableFuture<StartedTask> addPriority(
      CompletableFuture<StartedTask> result, DispatchableTask source) {
    int priority = TaskBacklog.getPriority(source);
    return priority == TaskBacklog.DEFAULT_PRIORITY
        ? result
        : result.thenApply(task -> task.toBuilder().setPriority(priority).build());
  }

  static int getPriority(StartedTask task) {
    return task.getPriority() > 0 ? task.getPriority() : TaskBacklog.DEFAULT_PRIORITY;
  }

  static boolean isWorkflowOrActivityTask(StartedTask task) {
    return task.getKind() == TaskKind.TASK_KIND_WORKFLOW
        || task.getKind() == TaskKind.TASK_KIND_ACTIVITY;
  }
}
