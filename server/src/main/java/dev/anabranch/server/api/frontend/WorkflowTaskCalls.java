package dev.anabranch.server.api.frontend;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.anabranch.engine.state.TaskTokens;
import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.protocol.frontend.QueryToken;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.server.leader.matching.CacheEvictions;
import dev.anabranch.server.leader.matching.Matcher;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.leader.workflow.QueryTokens;
import dev.anabranch.server.leader.workflow.WorkflowMethods;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.command.v1.Command;
import io.temporal.api.workflowservice.v1.RespondQueryTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondQueryTaskCompletedResponse;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskFailedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskFailedResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The calls in which a worker reports on a workflow task or a query task. */
final class WorkflowTaskCalls {
  /** Further activities of one workflow task go through the backlog. */
  private static final int MAX_RESERVED_POLL_COUNT = 8;

  private final WorkflowRouter router;
  private final Matcher matcher;

  WorkflowTaskCalls(WorkflowRouter router, Matcher matcher) {
    this.router = router;
    this.matcher = matcher;
  }

  void registerHandlers(ApiDispatcher dispatcher) {
    dispatcher.registerSerialized(
        WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(), this::completeTask);
    dispatcher.register(WorkflowServiceGrpc.getRespondWorkflowTaskFailedMethod(), this::failTask);
    dispatcher.register(
        WorkflowServiceGrpc.getRespondQueryTaskCompletedMethod(), this::completeQuery);
  }

  private CompletableFuture<ByteString> completeTask(
      RespondWorkflowTaskCompletedRequest request, CallContext context) {
    WorkflowKey key = resolveKey(request.getNamespace(), request.getTaskToken());
    List<QueueKey> expectedQueues = listActivityQueues(key, request);
    Supplier<CompletableFuture<ByteString>> call =
        () ->
            router.callWithoutParsing(
                WorkflowMethods.COMPLETE_WORKFLOW_TASK,
                key,
                QueryResultLimit.limitResults(request),
                context,
                expectedQueues);
    return EagerTasks.completeTask(matcher, key, request, context, call);
  }

  private CompletableFuture<RespondWorkflowTaskFailedResponse> failTask(
      RespondWorkflowTaskFailedRequest request, CallContext context) {
    String token = request.getTaskToken().toStringUtf8();
    if (CacheEvictions.isEvictionToken(token)) {
      String namespaceId = router.resolveWorkflow(request.getNamespace(), token).namespaceId();
      matcher.getEvictions().confirmEviction(namespaceId, token);
      return completedFuture(RespondWorkflowTaskFailedResponse.getDefaultInstance());
    }
    WorkflowKey key = resolveKey(request.getNamespace(), request.getTaskToken());
    return router.callWorkflow(WorkflowMethods.FAIL_WORKFLOW_TASK, key, request, context);
  }

  private CompletableFuture<RespondQueryTaskCompletedResponse> completeQuery(
      RespondQueryTaskCompletedRequest request, CallContext context) {
    QueryToken token = QueryTokens.parseToken(request.getTaskToken());
    WorkflowKey key =
        router.resolveToken(request.getNamespace(), token.getNamespaceId(), token.getWorkflowId());
    return router.callWorkflow(
        WorkflowMethods.COMPLETE_QUERY, key, QueryResultLimit.limitResult(request), context);
  }

  private WorkflowKey resolveKey(String namespace, ByteString tokenBytes) {
    TaskToken token = TaskTokens.parseToken(tokenBytes);
    return router.resolveToken(namespace, token.getNamespaceId(), token.getWorkflowId());
  }

  private static List<QueueKey> listActivityQueues(
      WorkflowKey key, RespondWorkflowTaskCompletedRequest request) {
    String versionId = VersionIds.fromOptions(request.getDeploymentOptions());
    List<QueueKey> queues = new ArrayList<>(0);
    for (Command command : request.getCommandsList()) {
      var activity = command.getScheduleActivityTaskCommandAttributes();
      if (command.hasScheduleActivityTaskCommandAttributes()
          && !activity.getRequestEagerExecution()
          && queues.size() < MAX_RESERVED_POLL_COUNT) {
        queues.add(
            QueueKey.forActivities(key.namespaceId(), activity.getTaskQueue().getName())
                .withVersion(versionId));
      }
    }
    return queues;
  }
}
