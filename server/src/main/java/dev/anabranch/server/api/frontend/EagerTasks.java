package dev.anabranch.server.api.frontend;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.matching.TaskKind;
import dev.anabranch.server.leader.matching.Matcher;
import dev.anabranch.server.leader.matching.StartedTasks;
import dev.anabranch.server.leader.workflow.WorkflowMethods;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.command.v1.Command;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Delivers or releases the tasks that start for the response to one workflow task's completion. */
final class EagerTasks {
  /** The response of a faster call is not parsed. */
  private static final Duration MAX_UNCHECKED_CALL_DURATION = Duration.ofMillis(250);

  private static final List<TaskKind> ALL_KINDS =
      List.of(TaskKind.TASK_KIND_ACTIVITY, TaskKind.TASK_KIND_WORKFLOW);

  private final Matcher matcher;
  private final WorkflowKey key;
  private final CallContext context;
  private final String claimId;
  private final Duration initialRemainingTime;

  private EagerTasks(Matcher matcher, WorkflowKey key, CallContext context) {
    this.matcher = matcher;
    this.key = key;
    this.context = context;
    this.claimId = matcher.createClaimId();
    this.initialRemainingTime = context.getRemainingTime();
  }

  /** Runs {@code call}, which sends {@code request} to the leader. */
  static CompletableFuture<ByteString> completeTask(
      Matcher matcher,
      WorkflowKey key,
      RespondWorkflowTaskCompletedRequest request,
      CallContext context,
      Supplier<CompletableFuture<ByteString>> call) {
    return requestsTasks(request)
        ? new EagerTasks(matcher, key, context).runCall(call)
        : call.get();
  }

  private static boolean requestsTasks(RespondWorkflowTaskCompletedRequest request) {
    for (Command command : request.getCommandsList()) {
      if (command.getScheduleActivityTaskCommandAttributes().getRequestEagerExecution()) {
        return true;
      }
    }
    return request.getReturnNewWorkflowTask();
  }

  private CompletableFuture<ByteString> runCall(Supplier<CompletableFuture<ByteString>> call) {
    context.setCallId(claimId);
    matcher.getOpenClaims().openClaim(claimId);
    try {
      return call.get().handle(this::handleOutcome);
    } catch (RuntimeException refusal) {
      matcher.getOpenClaims().closeForDelivery(claimId);
      throw refusal;
    }
  }

  private ByteString handleOutcome(ByteString response, @Nullable Throwable failure) {
    if (failure == null) {
      ByteString validResponse = omitExpiredTasks(response);
      context.setDiscardHandler(() -> matcher.releaseTasks(key, claimId, ALL_KINDS));
      return validResponse;
    }
    Code code = ApiException.fromFailure(failure).getCode();
    if (code == Code.UNAVAILABLE || code == Code.INTERNAL) {
      // The completion can have committed, and the worker's retry has another claim ID.
      matcher.releaseTasks(key, claimId, ALL_KINDS);
    } else {
      matcher.getOpenClaims().closeForDelivery(claimId);
    }
    throw new CompletionException(Futures.unwrapFailure(failure));
  }

  /** Gives back the tasks that can have timed out, as during a pause of this node. */
  private ByteString omitExpiredTasks(ByteString bytes) {
    Duration age = initialRemainingTime.minus(context.getRemainingTime());
    if (age.compareTo(MAX_UNCHECKED_CALL_DURATION) <= 0
        && matcher.getOpenClaims().closeForDelivery(claimId)) {
      return bytes;
    }
    var response = WorkflowMethods.COMPLETE_WORKFLOW_TASK.parseResponse(bytes).toBuilder();
    if (response.hasWorkflowTask()
        && StartedTasks.canHaveTimedOut(
            StartedTasks.forWorkflow(claimId, response.getWorkflowTask()), age)) {
      response.clearWorkflowTask();
      matcher.releaseTasks(key, claimId, List.of(TaskKind.TASK_KIND_WORKFLOW));
    }
    if (response.getActivityTasksList().stream()
            .anyMatch(
                task -> StartedTasks.canHaveTimedOut(StartedTasks.forActivity(claimId, task), age))
        || !matcher.getOpenClaims().closeForDelivery(claimId)) {
      response.clearActivityTasks();
      matcher.releaseTasks(key, claimId, List.of(TaskKind.TASK_KIND_ACTIVITY));
    }
    return response.build().toByteString();
  }
}
