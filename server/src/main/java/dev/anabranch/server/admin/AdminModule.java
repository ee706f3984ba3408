package dev.anabranch.server.admin;

import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.ListNamespacesResponse;
import dev.anabranch.server.failover.FailoverClient;
import dev.anabranch.server.failover.FailoverModule;
import dev.anabranch.server.frontend.ApiDispatcher;
import dev.anabranch.server.reconciliation.ReconciliationControl;
import dev.anabranch.server.replication.ReplicationControl;
import java.util.concurrent.CompletableFuture;

/** Registers the admin service, and Temporal's calls for namespaces and clusters. */
public final class AdminModule {
  private final Topology topology;
  private final String deploymentName;
  private final FailoverClient failoverClient;
  private final NamespaceOperations operations;
  private final NamespaceReporter reporter;
  private final ReconciliationCalls reconciliationCalls;

  public AdminModule(
      NodeRuntime runtime,
      GroupRouter router,
      Topology topology,
      FailoverModule failover,
      String deploymentName) {
    this.topology = topology;
    this.deploymentName = deploymentName;
    failoverClient = failover.createFailoverClient();
    operations =
        new NamespaceOperations(
            failover.getDirectory(),
            failover.getDirectoryClient(),
            runtime.getRandom(),
            topology.getLocalNode().site());
    ReconciliationControl reconciliation = new ReconciliationControl(router, topology);
    reporter =
        new NamespaceReporter(
            runtime.getClock(),
            topology,
            failover.getAuthority(),
            failoverClient,
            new ReplicationControl(router),
            reconciliation);
    reconciliationCalls =
        new ReconciliationCalls(topology, failover.getDirectory(), reconciliation, reporter);
  }

  public void registerCalls(ApiDispatcher api) {
    new NamespaceCalls(
            operations, failoverClient, topology.getLocalNode().site(), topology.getSites())
        .registerCalls(api);
    new ClusterCalls(topology, deploymentName).registerCalls(api);
    registerNamespaceAdministration(api);
    reconciliationCalls.registerCalls(api);
    new SearchAttributeCalls(operations).registerCalls(api);
  }

  private void registerNamespaceAdministration(ApiDispatcher api) {
    api.register(AdminServiceGrpc.getCreateNamespaceMethod(), operations::createNamespace);
    api.register(
        AdminServiceGrpc.getUpdateNamespaceMethod(),
        (request, context) ->
            operations
                .resolveNamespace(request.getNamespace())
                .thenCompose(
                    namespace ->
                        operations.updateNamespace(
                            namespace, request.getSettings(), request.getSitesList(), context)));
    api.register(
        AdminServiceGrpc.getListNamespacesMethod(),
        (_, _) ->
            CompletableFuture.completedFuture(
                ListNamespacesResponse.newBuilder()
                    .addAllNamespaces(operations.listNamespaces(false))
                    .build()));
    api.register(
        AdminServiceGrpc.getDescribeNamespaceMethod(),
        (request, _) ->
            operations
                .resolveNamespace(request.getNamespace())
                .thenCompose(
                    namespace ->
                        reporter.describeNamespace(namespace, request.getIncludePartitions())));
    api.register(
        AdminServiceGrpc.getFailoverNamespaceMethod(),
        (request, context) ->
            operations
                .resolveNamespace(request.getNamespace())
                .thenCompose(
                    _ -> failoverClient.failOverNamespace(request, context::getReplyTime)));
    api.register(
        AdminServiceGrpc.getDeclareSitesLostMethod(),
        (request, context) -> failoverClient.declareSitesLost(request, context::getReplyTime));
    api.register(
        AdminServiceGrpc.getRetireSiteMethod(),
        (request, context) -> operations.retireSite(request.getSite(), context));
  }
}
