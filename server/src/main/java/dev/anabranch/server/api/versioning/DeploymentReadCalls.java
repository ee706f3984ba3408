package dev.anabranch.server.api.versioning;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.versioning.WorkerDeploymentRecord;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.QueueDescriber;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.namespace.WorkerDeployments;
import io.temporal.api.deployment.v1.WorkerDeploymentInfo;
import io.temporal.api.deployment.v1.WorkerDeploymentInfo.WorkerDeploymentVersionSummary;
import io.temporal.api.deployment.v1.WorkerDeploymentVersion;
import io.temporal.api.deployment.v1.WorkerDeploymentVersionInfo;
import io.temporal.api.workflowservice.v1.DescribeWorkerDeploymentResponse;
import io.temporal.api.workflowservice.v1.DescribeWorkerDeploymentVersionRequest;
import io.temporal.api.workflowservice.v1.DescribeWorkerDeploymentVersionResponse;
import io.temporal.api.workflowservice.v1.DescribeWorkerDeploymentVersionResponse.VersionTaskQueue;
import io.temporal.api.workflowservice.v1.ListWorkerDeploymentsRequest;
import io.temporal.api.workflowservice.v1.ListWorkerDeploymentsResponse;
import io.temporal.api.workflowservice.v1.ListWorkerDeploymentsResponse.WorkerDeploymentSummary;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The calls that describe and list worker deployments. Any site serves them. */
record DeploymentReadCalls(
    DeploymentStore store,
    Drainage drainage,
    RoutingPropagation propagation,
    QueueDescriber queueDescriber) {
  void registerCalls(ApiDispatcher api) {
    api.register(
        WorkflowServiceGrpc.getDescribeWorkerDeploymentMethod(),
        (request, context) ->
            store
                .readNamespace(request.getNamespace(), context)
                .thenCompose(
                    namespace -> describeDeployment(namespace, request.getDeploymentName())));
    api.register(
        WorkflowServiceGrpc.getDescribeWorkerDeploymentVersionMethod(),
        (request, context) ->
            store
                .readNamespace(request.getNamespace(), context)
                .thenCompose(namespace -> describeVersion(namespace, request)));
    api.register(
        WorkflowServiceGrpc.getListWorkerDeploymentsMethod(),
        (request, context) ->
            store
                .readNamespace(request.getNamespace(), context)
                .thenCompose(namespace -> listDeployments(namespace, request)));
  }

  private CompletableFuture<DescribeWorkerDeploymentResponse> describeDeployment(
      NamespaceRecord namespace, String name) {
    VersionIds.checkDeploymentName(name);
    WorkerDeploymentRecord deployment = WorkerDeployments.getDeployment(namespace, name);
    return drainage
        .addStatus(namespace, deployment.getVersionsList().reversed())
        .thenCombine(
            propagation.getUpdateState(namespace, deployment.getRevision()),
            (versions, updateState) -> {
              WorkerDeploymentInfo.Builder info =
                  deployment.getInfo().toBuilder().setRoutingConfigUpdateState(updateState);
              versions.forEach(version -> info.addVersionSummaries(summarizeVersion(version)));
              return DescribeWorkerDeploymentResponse.newBuilder()
                  .setConflictToken(WorkerDeployments.getConflictToken(deployment))
                  .setWorkerDeploymentInfo(info)
                  .build();
            });
  }

  private CompletableFuture<DescribeWorkerDeploymentVersionResponse> describeVersion(
      NamespaceRecord namespace, DescribeWorkerDeploymentVersionRequest request) {
    WorkerDeploymentVersion requested =
        VersionIds.resolveVersion(request.getDeploymentVersion(), request.getVersion());
    WorkerDeploymentRecord deployment =
        WorkerDeployments.getDeployment(namespace, requested.getDeploymentName());
    WorkerDeploymentVersionInfo version =
        deployment.getVersions(
            WorkerDeployments.getVersionIndex(deployment, requested.getBuildId()));
    List<CompletableFuture<VersionTaskQueue>> queues =
        VersionLifecycle.listQueues(namespace, version).stream()
            .map(queue -> describeQueue(queue, request.getReportTaskQueueStats()))
            .toList();
    return drainage
        .addStatus(namespace, List.of(version))
        .thenCombine(
            Futures.collectAll(queues),
            (versions, describedQueues) ->
                DescribeWorkerDeploymentVersionResponse.newBuilder()
                    .setWorkerDeploymentVersionInfo(versions.getFirst())
                    .addAllVersionTaskQueues(describedQueues)
                    .build());
  }

  private CompletableFuture<VersionTaskQueue> describeQueue(QueueKey queue, boolean includesStats) {
    VersionTaskQueue.Builder description =
        VersionTaskQueue.newBuilder().setName(queue.name()).setType(queue.getType());
    return includesStats
        ? queueDescriber
            .describeQueues(List.of(queue))
            .thenApply(
                info ->
                    description
                        .setStats(info.stats())
                        .putAllStatsByPriorityKey(info.statsByPriority())
                        .build())
        : completedFuture(description.build());
  }

  /** The page token is the name of the last deployment of the previous page. */
  private CompletableFuture<ListWorkerDeploymentsResponse> listDeployments(
      NamespaceRecord namespace, ListWorkerDeploymentsRequest request) {
    Collection<WorkerDeploymentRecord> remaining =
        new TreeMap<>(namespace.getSettings().getWorkerDeploymentsMap())
            .tailMap(request.getNextPageToken().toStringUtf8(), /* inclusive= */ false)
            .values();
    int pageSize = request.getPageSize() > 0 ? request.getPageSize() : remaining.size();
    List<WorkerDeploymentRecord> page = remaining.stream().limit(pageSize).toList();
    List<WorkerDeploymentVersionInfo> versions =
        page.stream().flatMap(DeploymentReadCalls::streamListedVersions).toList();
    return drainage
        .addStatus(namespace, versions)
        .thenApply(
            describedVersions -> {
              var response = ListWorkerDeploymentsResponse.newBuilder();
              page.forEach(
                  deployment ->
                      response.addWorkerDeployments(
                          summarizeDeployment(deployment.getInfo(), describedVersions)));
              if (page.size() < remaining.size()) {
                response.setNextPageToken(page.getLast().getInfo().getNameBytes());
              }
              return response.build();
            });
  }

  private static Stream<WorkerDeploymentVersionInfo> streamListedVersions(
      WorkerDeploymentRecord deployment) {
    List<WorkerDeploymentVersionInfo> versions = deployment.getVersionsList();
    return versions.stream()
        .filter(
            version -> WorkerDeployments.isActive(version) || version.equals(versions.getLast()));
  }

  private static WorkerDeploymentSummary summarizeDeployment(
      WorkerDeploymentInfo info, List<WorkerDeploymentVersionInfo> versions) {
    var summary =
        WorkerDeploymentSummary.newBuilder()
            .setName(info.getName())
            .setCreateTime(info.getCreateTime())
            .setRoutingConfig(info.getRoutingConfig());
    for (WorkerDeploymentVersionInfo version : versions) {
      if (version.getDeploymentName().equals(info.getName())) {
        WorkerDeploymentVersionSummary versionSummary = summarizeVersion(version);
        summary.setLatestVersionSummary(versionSummary);
        Fields.copyIfPresent(
            version.hasCurrentSinceTime(), versionSummary, summary::setCurrentVersionSummary);
        Fields.copyIfPresent(
            version.hasRampingSinceTime(), versionSummary, summary::setRampingVersionSummary);
      }
    }
    return summary.build();
  }

  private static WorkerDeploymentVersionSummary summarizeVersion(
      WorkerDeploymentVersionInfo version) {
    var summary =
        WorkerDeploymentVersionSummary.newBuilder()
            .setVersion(version.getVersion())
            .setDeploymentVersion(version.getDeploymentVersion())
            .setStatus(version.getStatus())
            .setCreateTime(version.getCreateTime())
            .setDrainageStatus(version.getDrainageInfo().getStatus());
    Fields.copyIfSet(version.getDrainageInfo(), summary::setDrainageInfo);
    Fields.copyIfSet(version.getCurrentSinceTime(), summary::setCurrentSinceTime);
    Fields.copyIfSet(version.getRampingSinceTime(), summary::setRampingSinceTime);
    Fields.copyIfSet(version.getRoutingChangedTime(), summary::setRoutingUpdateTime);
    Fields.copyIfSet(version.getFirstActivationTime(), summary::setFirstActivationTime);
    Fields.copyIfSet(version.getLastCurrentTime(), summary::setLastCurrentTime);
    Fields.copyIfSet(version.getLastDeactivationTime(), summary::setLastDeactivationTime);
    return summary.build();
  }
}
