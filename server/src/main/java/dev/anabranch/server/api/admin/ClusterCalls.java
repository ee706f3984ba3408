package dev.anabranch.server.api.admin;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.SystemInfo;
import dev.anabranch.server.namespace.FailoverVersions;
import io.temporal.api.operatorservice.v1.ClusterMetadata;
import io.temporal.api.operatorservice.v1.ListClustersResponse;
import io.temporal.api.operatorservice.v1.OperatorServiceGrpc;
import io.temporal.api.workflowservice.v1.GetClusterInfoResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.UUID;

/** Temporal's calls that describe clusters. A cluster is a site, and a shard is a partition. */
final class ClusterCalls {
  private static final String STORE_NAME = "anabranch";

  private final Topology topology;
  private final String deploymentName;

  ClusterCalls(Topology topology, String deploymentName) {
    this.topology = topology;
    this.deploymentName = deploymentName;
  }

  void registerCalls(ApiDispatcher api) {
    api.register(
        WorkflowServiceGrpc.getGetClusterInfoMethod(), (_, _) -> completedFuture(getClusterInfo()));
    api.register(
        OperatorServiceGrpc.getListClustersMethod(), (_, _) -> completedFuture(listClusters()));
  }

  private GetClusterInfoResponse getClusterInfo() {
    ClusterMetadata cluster = describeSite(topology.getLocalNode().site());
    return GetClusterInfoResponse.newBuilder()
        .setServerVersion(SystemInfo.SERVER_VERSION)
        .setClusterId(cluster.getClusterId())
        .setClusterName(cluster.getClusterName())
        .setHistoryShardCount(cluster.getHistoryShardCount())
        .setPersistenceStore(STORE_NAME)
        .setVisibilityStore(STORE_NAME)
        .setInitialFailoverVersion(cluster.getInitialFailoverVersion())
        .setFailoverVersionIncrement(FailoverVersions.INCREMENT)
        .build();
  }

  private ListClustersResponse listClusters() {
    return ListClustersResponse.newBuilder()
        .addAllClusters(topology.getSites().stream().map(this::describeSite).toList())
        .build();
  }

  private ClusterMetadata describeSite(String site) {
    UUID clusterId = UUID.nameUUIDFromBytes((deploymentName + "/" + site).getBytes(UTF_8));
    return ClusterMetadata.newBuilder()
        .setClusterName(site)
        .setClusterId(clusterId.toString())
        .setInitialFailoverVersion(
            FailoverVersions.getInitialVersion(topology.getSites().indexOf(site)))
        .setHistoryShardCount(topology.getPartitionCount())
        .setIsConnectionEnabled(true)
        .setIsReplicationEnabled(topology.getSites().size() > 1)
        .build();
  }
}
