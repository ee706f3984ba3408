package dev.anabranch.simulator.worker;

import static java.util.Objects.requireNonNull;

import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.client.TextPayloads;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RecordActivityTaskHeartbeatRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;

/**
 * Runs activity tasks. A result is the task's input, the worker's identity and an execution number,
 * so no two executions have the same result.
 */
final class ActivityExecutor {
  /** Sites free superseded heartbeat details only from this size. */
  private static final String DETAILS_PADDING = "0".repeat(256);

  private final WorkerContext context;
  private final String identity;
  private final ApiChannel channel;
  private int executionCount;
  private int compensableCount;

  ActivityExecutor(WorkerContext context, String identity, ApiChannel channel) {
    this.context = context;
    this.identity = identity;
    this.channel = channel;
  }

  void executeTask(PollActivityTaskQueueResponse task) {
    PollActivityTaskQueueResponse rival = context.rivalTasks().replaceTask(task);
    if (rival != null) {
      // By chance, a delayed result of the other branch almost never arrives during this attempt.
      reportOutcome(rival, getStep(rival));
      if (getStep(rival).dependsOnSignals() && !rival.getInput().equals(task.getInput())) {
        channel.sendCall(
            WorkflowServiceGrpc.getRespondActivityTaskCompletedByIdMethod(),
            RivalTasks.createReportById(rival),
            ApiChannel.CALL_TIMEOUT);
      }
    }
    Step.RunActivities step = getStep(task);
    continueTask(task, step, step.duration());
  }

  private Step.RunActivities getStep(PollActivityTaskQueueResponse task) {
    var position = ScriptRegistry.Position.decodeInput(task.getInput());
    Step step = requireNonNull(context.scripts().findStep(position));
    return switch (step) {
      case Step.RunCompensatedActivity activity -> Step.runActivity(activity.duration());
      case Step.RunOverlappingActivities activities -> Step.runActivity(activities.duration());
      default -> (Step.RunActivities) step;
    };
  }

  private boolean drawFinalFailure(PollActivityTaskQueueResponse task) {
    var position = ScriptRegistry.Position.decodeInput(task.getInput());
    return context.scripts().findStep(position) instanceof Step.RunCompensatedActivity
        && !TextPayloads.decodeText(task.getInput()).endsWith(Commands.COMPENSATION_SUFFIX)
        && ++compensableCount % 2 == 1;
  }

  private void continueTask(
      PollActivityTaskQueueResponse task, Step.RunActivities step, Duration remainingTime) {
    if (remainingTime.compareTo(Commands.HEARTBEAT_INTERVAL) <= 0) {
      context.scheduler().schedule(remainingTime, () -> reportOutcome(task, step));
      return;
    }
    context
        .scheduler()
        .schedule(
            Commands.HEARTBEAT_INTERVAL,
            () -> {
              sendHeartbeat(task);
              continueTask(task, step, remainingTime.minus(Commands.HEARTBEAT_INTERVAL));
            });
  }

  private void sendHeartbeat(PollActivityTaskQueueResponse task) {
    var request =
        RecordActivityTaskHeartbeatRequest.newBuilder()
            .setNamespace(context.getNamespace())
            .setTaskToken(task.getTaskToken())
            .setIdentity(identity)
            .setDetails(
                TextPayloads.encodeText(DETAILS_PADDING + context.scheduler().getNowNanos()))
            .build();
    var method = WorkflowServiceGrpc.getRecordActivityTaskHeartbeatMethod();
    channel.sendCall(method, request, ApiChannel.CALL_TIMEOUT);
  }

  private void reportOutcome(PollActivityTaskQueueResponse task, Step.RunActivities step) {
    boolean failsForGood = drawFinalFailure(task);
    if (failsForGood || task.getAttempt() <= step.failureCount()) {
      var request =
          RespondActivityTaskFailedRequest.newBuilder()
              .setNamespace(context.getNamespace())
              .setTaskToken(task.getTaskToken())
              .setIdentity(identity)
              .setFailure(failsForGood ? Commands.FINAL_FAILURE : Commands.SCRIPTED_FAILURE)
              .build();
      channel.sendCallWithRetries(
          WorkflowServiceGrpc.getRespondActivityTaskFailedMethod(), request);
      return;
    }
    String result =
        TextPayloads.decodeText(task.getInput()) + "@" + identity + "#" + ++executionCount;
    var request =
        RespondActivityTaskCompletedRequest.newBuilder()
            .setNamespace(context.getNamespace())
            .setTaskToken(task.getTaskToken())
            .setIdentity(identity)
            .setResult(TextPayloads.encodeText(result))
            .build();
    channel.sendCallWithRetries(
        WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod(), request);
  }
}
