package dev.anabranch.engine.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.TaskToken;

/** Encodes and decodes the tokens that workers return with the outcome of a task. */
public final class TaskTokens {
  private static final int FORMAT_VERSION = 1;

  private TaskTokens() {}

  /** Returns a token for {@code run}, to which the caller adds the task and its attempt. */
  public static TaskToken.Builder createToken(String namespaceId, String workflowId, RunState run) {
    return TaskToken.newBuilder()
        .setFormatVersion(FORMAT_VERSION)
        .setNamespaceId(namespaceId)
        .setWorkflowId(workflowId)
        .setRunId(run.getRunId());
  }

  /** Returns a token for any attempt of an activity. An empty {@code runId} is the current run. */
  public static TaskToken forActivityId(
      String namespaceId, String workflowId, String runId, String activityId) {
    if (workflowId.isEmpty() || activityId.isEmpty()) {
      throw Errors.createInvalidArgument(
          "%s is not set on request.", workflowId.isEmpty() ? "WorkflowId" : "ActivityId");
    }
    return TaskToken.newBuilder()
        .setFormatVersion(FORMAT_VERSION)
        .setNamespaceId(namespaceId)
        .setWorkflowId(workflowId)
        .setRunId(runId)
        .setActivityId(activityId)
        .build();
  }

  /** Throws {@code INVALID_ARGUMENT} unless {@code bytes} is a token that a server issued. */
  public static TaskToken parseToken(ByteString bytes) {
    if (bytes.isEmpty()) {
      throw Errors.createInvalidArgument("Task token not set on request.");
    }
    TaskToken token;
    try {
      token = TokenCodec.decodeToken(TaskToken.parser(), bytes);
    } catch (InvalidProtocolBufferException e) {
      throw Errors.createInvalidArgument("Error deserializing task token: %s", e.getMessage());
    }
    if (token.getFormatVersion() != FORMAT_VERSION) {
      throw Errors.createInvalidArgument(
          "Task token has format version %d, expected %d.",
          token.getFormatVersion(), FORMAT_VERSION);
    }
    if (token.getRunId().isEmpty() && token.getActivityId().isEmpty()) {
      throw Errors.createInvalidArgument("Task token names neither a run nor an activity.");
    }
    return token;
  }
}
