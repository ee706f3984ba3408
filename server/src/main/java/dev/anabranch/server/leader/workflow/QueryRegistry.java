package dev.anabranch.server.leader.workflow;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.frontend.QueryToken;
import dev.anabranch.protocol.matching.Poller;
import dev.anabranch.protocol.matching.StartedTask;
import dev.anabranch.server.leader.matching.Matcher;
import dev.anabranch.server.leader.matching.StartedTasks;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.namespace.NamespaceShares;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.query.v1.WorkflowQuery;
import io.temporal.api.query.v1.WorkflowQueryResult;
import io.temporal.api.workflowservice.v1.QueryWorkflowRequest;
import io.temporal.api.workflowservice.v1.QueryWorkflowResponse;
import io.temporal.api.workflowservice.v1.RespondQueryTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondQueryTaskCompletedResponse;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The unanswered queries of one partition. They are kept in memory only: when the session closes
 * they fail, and their nodes repeat them at the next leader. Confined to the partition's loop.
 */
final class QueryRegistry {
  private static final int MAX_QUERIES_PER_WORKFLOW = 100;
  private static final int MAX_QUERIES_PER_PARTITION = 10_000;

  private final Matcher matcher;
  private final WorkerCachePolicy cachePolicy;
  private final NamespaceDirectory directory;
  private final NodeClock clock;
  private final Map<WorkflowKey, Map<String, PendingQuery>> queriesByWorkflow =
      new LinkedHashMap<>();
  private final NamespaceShares queryCounts =
      new NamespaceShares(
          "unanswered queries of this namespace in this partition",
          NamespaceShares.toCapacity(MAX_QUERIES_PER_PARTITION));

  QueryRegistry(
      Matcher matcher,
      WorkerCachePolicy cachePolicy,
      NamespaceDirectory directory,
      NodeClock clock) {
    this.directory = directory;
    this.matcher = matcher;
    this.cachePolicy = cachePolicy;
    this.clock = clock;
  }

  CompletableFuture<QueryWorkflowResponse> runQuery(LeaderCall call, QueryWorkflowRequest request) {
    if (request.getQuery().getQueryType().isEmpty()) {
      throw Errors.createInvalidArgument("QueryType is not set on request.");
    }
    WorkflowKey key = call.getKey();
    Errors.requireBelowLimit(
        "unanswered queries of this workflow", getQueries(key).size(), MAX_QUERIES_PER_WORKFLOW);
    queryCounts.getAccount(key.namespaceId()).requireCapacity();
    String id = matcher.createClaimId();
    PendingQuery query = new PendingQuery(id, call, request, matcher, directory, clock);
    queriesByWorkflow.computeIfAbsent(key, absent -> new LinkedHashMap<>()).put(id, query);
    queryCounts.getAccount(key.namespaceId()).addAmount(1);
    return query.startQuery().whenComplete((response, failure) -> removeQuery(key, id));
  }

  /** Returns the queries that a workflow task of {@code runId} carries if it starts now. */
  Map<String, WorkflowQuery> listWaitingQueries(WorkflowKey key, String runId) {
    Map<String, WorkflowQuery> waitingQueries = new LinkedHashMap<>();
    getQueries(key)
        .forEach(
            (id, query) -> {
              if (query.awaitsWorkflowTask(runId)) {
                waitingQueries.put(id, query.getQuery());
              }
            });
    return waitingQueries;
  }

  /** Takes the results that came with the workflow task that {@code update} completes. */
  void answerQueries(WorkflowTransaction update, Map<String, WorkflowQueryResult> results) {
    results.forEach(
        (id, result) -> {
          PendingQuery query = getQueries(update.getKey()).get(id);
          if (query != null) {
            query.answerAfterCommit(result, update.getCommit());
          }
        });
  }

  CompletableFuture<StartedTask> startQueryTask(WorkflowKey key, String id, Poller poller) {
    PendingQuery query = getQueries(key).get(id);
    return query == null
        ? completedFuture(StartedTasks.NONE)
        : query.startTask(poller, cachePolicy);
  }

  CompletableFuture<RespondQueryTaskCompletedResponse> completeQueryTask(
      LeaderCall call, RespondQueryTaskCompletedRequest request) {
    QueryToken token = QueryTokens.parseToken(request.getTaskToken());
    PendingQuery query = getQueries(call.getKey()).get(token.getQueryId());
    if (query == null) {
      throw Errors.createNotFound("query task not found, or already expired");
    }
    WorkflowQueryResult.Builder result =
        WorkflowQueryResult.newBuilder()
            .setResultTypeValue(request.getCompletedTypeValue())
            .setAnswer(request.getQueryResult())
            .setErrorMessage(request.getErrorMessage());
    if (request.hasFailure()) {
      result.setFailure(request.getFailure());
    }
    return query
        .handleReply(token, result.build())
        .thenApply(
            isCurrent -> {
              if (!isCurrent) {
                throw Errors.createNotFound("The history of the query task is outdated.");
              }
              return RespondQueryTaskCompletedResponse.getDefaultInstance();
            });
  }

  void failAllQueries() {
    ApiException error = Failures.createSessionClosedError();
    List<PendingQuery> queries =
        queriesByWorkflow.values().stream().flatMap(byId -> byId.values().stream()).toList();
    queries.forEach(query -> query.failQuery(error));
  }

  private Map<String, PendingQuery> getQueries(WorkflowKey key) {
    return queriesByWorkflow.getOrDefault(key, Map.of());
  }

  private void removeQuery(WorkflowKey key, String id) {
    Map<String, PendingQuery> queries = getQueries(key);
    queries.remove(id);
    queryCounts.getAccount(key.namespaceId()).addAmount(-1);
    if (queries.isEmpty()) {
      queriesByWorkflow.remove(key);
    }
  }
}
