package dev.anabranch.server.api.admin;

import com.google.rpc.Code;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.Membership;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DescribeNamespaceResponse;
import dev.anabranch.protocol.admin.ListNamespacesResponse;
import dev.anabranch.protocol.admin.SiteRole;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.archive.ArchiveExtents;
import dev.anabranch.server.archive.ArchiveMoves;
import dev.anabranch.server.archive.Archives;
import dev.anabranch.server.leader.matching.Matcher;
import dev.anabranch.server.multisite.failover.FailoverClient;
import dev.anabranch.server.multisite.failover.FailoverModule;
import dev.anabranch.server.multisite.reconciliation.ReconciliationControl;
import dev.anabranch.server.multisite.replication.ReplicationControl;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Registers the admin service, and Temporal's calls for namespaces and clusters. */
public final class AdminModule {
  private final Topology topology;
  private final String deploymentName;
  private final Membership membership;
  private final FailoverClient failoverClient;
  private final NamespaceOperations operations;
  private final NamespaceReporter reporter;
  private final RowDropper rowDropper;
  private final TaskQueueCalls taskQueueCalls;
  private final ReconciliationCalls reconciliationCalls;

  public AdminModule(
      NodeRuntime runtime,
      Membership membership,
      FailoverModule failover,
      Matcher matcher,
      Archives archives,
      String deploymentName) {
    GroupRouter router = membership.getRouter();
    this.topology = membership.getTopology();
    this.membership = membership;
    this.deploymentName = deploymentName;
    failoverClient = failover.createFailoverClient();
    operations =
        new NamespaceOperations(
            failover.getDirectory(),
            failover.getDirectoryClient(),
            archives,
            new ArchiveMoves(
                archives,
                new ArchiveExtents(membership.getRouter(), failover.getDirectory()),
                topology.getPartitionCount(),
                runtime.getControlLoop()),
            runtime.getRandom(),
            topology.getLocalNode().site());
    taskQueueCalls = new TaskQueueCalls(operations, matcher, runtime.getClock());
    rowDropper =
        new RowDropper(
            runtime.getControlLoop(), topology, operations, new ReplicationControl(router));
    ReconciliationControl reconciliation = new ReconciliationControl(runtime, router, topology);
    reporter =
        new NamespaceReporter(
            runtime.getClock(),
            topology,
            failover.getAuthority(),
            failoverClient,
            new ReplicationControl(router),
            reconciliation);
    reconciliationCalls =
        new ReconciliationCalls(
            topology, failover.getDirectory(), reconciliation, reporter, runtime.getRandom());
  }

  public void registerCalls(ApiDispatcher api) {
    new NamespaceCalls(
            operations, failoverClient, topology.getLocalNode().site(), topology.getSites())
        .registerCalls(api);
    new ClusterCalls(topology, deploymentName).registerCalls(api);
    registerNamespaceAdministration(api);
    reconciliationCalls.registerCalls(api);
    taskQueueCalls.registerCalls(api);
    new SearchAttributeCalls(operations).registerCalls(api);
  }

  private void registerNamespaceAdministration(ApiDispatcher api) {
    api.register(AdminServiceGrpc.getCreateNamespaceMethod(), operations::createNamespace);
    api.register(AdminServiceGrpc.getDropNamespaceRowsMethod(), rowDropper::dropRows);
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
                        reporter.describeNamespace(namespace, request.getIncludePartitions()))
                .thenCompose(this::addNodeWaits)
                .exceptionallyCompose(this::explainFailure));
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
        AdminServiceGrpc.getDrainSiteMethod(),
        (request, context) -> failoverClient.drainSite(request, context::getReplyTime));
    api.register(
        AdminServiceGrpc.getRetireSiteMethod(),
        (request, context) ->
            membership
                .abandonSite(request.getSite())
                .thenCompose(_ -> operations.retireSite(request.getSite(), context)));
  }

  /** A partition that is catching up can need a partition of another site that has no leader. */
  private CompletableFuture<DescribeNamespaceResponse> addNodeWaits(
      DescribeNamespaceResponse response) {
    String localSite = topology.getLocalNode().site();
    List<CompletableFuture<List<String>>> waits = new ArrayList<>();
    if (response.getUnavailablePartitionsCount() > 0
        || response.getRecoveringPartitionCount() > 0
        || response.getRole() == SiteRole.SITE_ROLE_UNCONFIRMED
        || response.getLagsList().stream().anyMatch(lag -> !lag.getReachable())) {
      waits.add(membership.describeElectionWaits(localSite));
    }
    if (response.getRecoveringPartitionCount() > 0) {
      response.getNamespace().getSitesList().stream()
          .filter(site -> !site.equals(localSite))
          .forEach(site -> waits.add(describeRemoteWaits(site)));
    }
    return Futures.collectAll(waits)
        .thenApply(
            lists ->
                response.toBuilder()
                    .addAllNodeWaits(lists.stream().flatMap(List::stream).toList())
                    .build());
  }

  private CompletableFuture<List<String>> describeRemoteWaits(String site) {
    return membership
        .describeElectionWaits(site)
        .thenApply(waits -> waits.stream().map(wait -> "At site " + site + ": " + wait).toList());
  }

  /** A node that has restarted knows no namespace while the metadata groups wait. */
  private CompletableFuture<DescribeNamespaceResponse> explainFailure(Throwable failure) {
    ApiException error = Futures.requireApiException(failure);
    if (error.getCode() != Code.UNAVAILABLE) {
      throw error;
    }
    return membership
        .describeElectionWaits(topology.getLocalNode().site())
        .thenApply(
            waits -> {
              throw waits.isEmpty()
                  ? error
                  : new ApiException(
                      Code.UNAVAILABLE, error.getMessage() + " " + String.join(" ", waits));
            });
  }
}
