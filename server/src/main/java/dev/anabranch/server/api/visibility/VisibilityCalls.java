package dev.anabranch.server.api.visibility;

import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.leader.PartitionHost;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.namespace.attribute.RunField;
import dev.anabranch.server.namespace.attribute.SearchAttributeTypes;
import io.temporal.api.enums.v1.IndexedValueType;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsResponse;
import io.temporal.api.workflowservice.v1.ListClosedWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.ListClosedWorkflowExecutionsResponse;
import io.temporal.api.workflowservice.v1.ListOpenWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.ListOpenWorkflowExecutionsResponse;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsResponse;
import io.temporal.api.workflowservice.v1.ScanWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.ScanWorkflowExecutionsResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Temporal's calls that list and count runs. Every site answers from its own index. */
public final class VisibilityCalls {
  private final NamespaceDirectory directory;
  private final String localSite;
  private final VisibilityClient client;

  /** Attaches the index to the partitions of {@code host}. Call it before the node starts. */
  public VisibilityCalls(
      NodeRuntime runtime,
      Topology topology,
      GroupRouter router,
      NamespaceDirectory directory,
      PartitionHost host) {
    this.directory = directory;
    this.localSite = topology.getLocalNode().site();
    this.client = new VisibilityClient(runtime, topology, router);
    VisibilityClient.attachIndex(host, runtime);
  }

  @SuppressWarnings("deprecation") // Old SDKs still call ScanWorkflowExecutions.
  public void registerCalls(ApiDispatcher api) {
    api.register(WorkflowServiceGrpc.getListWorkflowExecutionsMethod(), this::listRuns);
    api.register(WorkflowServiceGrpc.getScanWorkflowExecutionsMethod(), this::scanRuns);
    api.register(WorkflowServiceGrpc.getCountWorkflowExecutionsMethod(), this::countRuns);
    api.register(WorkflowServiceGrpc.getListOpenWorkflowExecutionsMethod(), this::listOpenRuns);
    api.register(WorkflowServiceGrpc.getListClosedWorkflowExecutionsMethod(), this::listClosedRuns);
  }

  private CompletableFuture<ListWorkflowExecutionsResponse> listRuns(
      ListWorkflowExecutionsRequest request, CallContext context) {
    return client
        .parseQuery(
            directory.getStoredNamespace(request.getNamespace(), localSite), request.getQuery())
        .thenCompose(
            query ->
                client.listRuns(query, request.getPageSize(), request.getNextPageToken(), context))
        .thenApply(
            page ->
                ListWorkflowExecutionsResponse.newBuilder()
                    .addAllExecutions(page.runs())
                    .setNextPageToken(page.nextPageToken())
                    .build());
  }

  @SuppressWarnings("deprecation") // See registerCalls.
  private CompletableFuture<ScanWorkflowExecutionsResponse> scanRuns(
      ScanWorkflowExecutionsRequest request, CallContext context) {
    ListWorkflowExecutionsRequest list =
        ListWorkflowExecutionsRequest.newBuilder()
            .setNamespace(request.getNamespace())
            .setQuery(request.getQuery())
            .setPageSize(request.getPageSize())
            .setNextPageToken(request.getNextPageToken())
            .build();
    return listRuns(list, context)
        .thenApply(
            page ->
                ScanWorkflowExecutionsResponse.newBuilder()
                    .addAllExecutions(page.getExecutionsList())
                    .setNextPageToken(page.getNextPageToken())
                    .build());
  }

  private CompletableFuture<CountWorkflowExecutionsResponse> countRuns(
      CountWorkflowExecutionsRequest request, CallContext context) {
    return client
        .parseQuery(
            directory.getStoredNamespace(request.getNamespace(), localSite), request.getQuery())
        .thenCompose(
            query ->
                client
                    .countRuns(query, context)
                    .thenApply(counts -> createCountResponse(counts, query.groupsByStatus())));
  }

  private static CountWorkflowExecutionsResponse createCountResponse(
      Map<Integer, Long> countsByStatus, boolean groupsByStatus) {
    CountWorkflowExecutionsResponse.Builder response = CountWorkflowExecutionsResponse.newBuilder();
    countsByStatus.forEach(
        (status, count) -> {
          response.setCount(response.getCount() + count);
          if (groupsByStatus) {
            String statusName = RunField.formatStatus(WorkflowExecutionStatus.forNumber(status));
            response
                .addGroupsBuilder()
                .setCount(count)
                .addGroupValues(
                    SearchAttributeTypes.createPayload(
                        IndexedValueType.INDEXED_VALUE_TYPE_KEYWORD, statusName));
          }
        });
    return response.build();
  }

  private CompletableFuture<ListOpenWorkflowExecutionsResponse> listOpenRuns(
      ListOpenWorkflowExecutionsRequest request, CallContext context) {
    VisibilityQuery query =
        LegacyQueries.createOpenQuery(
            directory.getStoredNamespace(request.getNamespace(), localSite).getId(), request);
    return client
        .listRuns(query, request.getMaximumPageSize(), request.getNextPageToken(), context)
        .thenApply(
            page ->
                ListOpenWorkflowExecutionsResponse.newBuilder()
                    .addAllExecutions(page.runs())
                    .setNextPageToken(page.nextPageToken())
                    .build());
  }

  private CompletableFuture<ListClosedWorkflowExecutionsResponse> listClosedRuns(
      ListClosedWorkflowExecutionsRequest request, CallContext context) {
    VisibilityQuery query =
        LegacyQueries.createClosedQuery(
            directory.getStoredNamespace(request.getNamespace(), localSite).getId(), request);
    return client
        .listRuns(query, request.getMaximumPageSize(), request.getNextPageToken(), context)
        .thenApply(
            page ->
                ListClosedWorkflowExecutionsResponse.newBuilder()
                    .addAllExecutions(page.runs())
                    .setNextPageToken(page.nextPageToken())
                    .build());
  }
}
