package dev.anabranch.server.api.versioning;

import static io.temporal.api.enums.v1.TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.versioning.QueueRouting;
import dev.anabranch.protocol.versioning.WorkerDeploymentRecord;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.PollRegistrar;
import dev.anabranch.server.leader.matching.Matcher;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.namespace.TaskRoutingBuilder;
import dev.anabranch.server.namespace.WorkerDeployments;
import io.temporal.api.deployment.v1.WorkerDeploymentVersion;
import io.temporal.api.deployment.v1.WorkerDeploymentVersionInfo;
import io.temporal.api.workflowservice.v1.DeleteWorkerDeploymentVersionRequest;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Creates a version at its first poll, and deletes versions that nothing needs. Thread-safe. */
final class VersionLifecycle implements PollRegistrar {
  private static final int MAX_PENDING_REGISTRATION_COUNT = 1_000;

  private final DeploymentStore store;
  private final RegistrationSender sender;
  private final Drainage drainage;
  private final Matcher matcher;
  private final NodeClock clock;
  private final Map<QueueKey, CompletableFuture<NamespaceRecord>> pendingRegistrations =
      new ConcurrentHashMap<>();

  VersionLifecycle(DeploymentStore store, Drainage drainage, Matcher matcher, NodeClock clock) {
    this.clock = clock;
    this.store = store;
    this.sender = new RegistrationSender(store, pendingRegistrations.keySet());
    this.drainage = drainage;
    this.matcher = matcher;
  }

  @Override
  public CompletableFuture<NamespaceRecord> registerQueue(
      NamespaceRecord namespace, QueueKey queue, CallContext context) {
    WorkerDeploymentVersion version = VersionIds.toVersion(queue.versionId());
    WorkerDeploymentRecord deployment =
        WorkerDeployments.getDeploymentOrDefault(namespace, version.getDeploymentName());
    int index = WorkerDeployments.findVersionIndex(deployment, version.getBuildId());
    if (index >= 0 && listQueues(namespace, deployment.getVersions(index)).contains(queue)) {
      if (hasOutdatedRouting(namespace, deployment, deployment.getVersions(index), queue)
          && pendingRegistrations.size() < MAX_PENDING_REGISTRATION_COUNT) {
        // Any command derives the routing again. The poll must not depend on the directory.
        Futures.logUnexpectedFailure(sendRegistration(namespace, deployment, queue, context));
      }
      return completedFuture(namespace);
    }
    Errors.requireBelowLimit(
        "pending task queue registrations on this node",
        pendingRegistrations.size(),
        MAX_PENDING_REGISTRATION_COUNT);
    return sendRegistration(namespace, deployment, queue, context);
  }

  /** Returns whether activities still wait for a first poll of {@code version} that is overdue. */
  private boolean hasOutdatedRouting(
      NamespaceRecord namespace,
      WorkerDeploymentRecord deployment,
      WorkerDeploymentVersionInfo version,
      QueueKey queue) {
    QueueKey activityQueue = new QueueKey(namespace.getId(), queue.name(), true, queue.versionId());
    return !listQueues(namespace, version).contains(activityQueue)
        && namespace
            .getSettings()
            .getTaskRouting()
            .getActivityQueuesOrDefault(queue.name(), QueueRouting.getDefaultInstance())
            .getVersionIdsList()
            .contains(queue.versionId())
        && !TaskRoutingBuilder.isRegistering(deployment, version, clock.getWallClockMillis());
  }

  private CompletableFuture<NamespaceRecord> sendRegistration(
      NamespaceRecord namespace,
      WorkerDeploymentRecord deployment,
      QueueKey queue,
      CallContext context) {
    WorkerDeploymentVersion version = VersionIds.toVersion(queue.versionId());
    CompletableFuture<NamespaceRecord> registration = new CompletableFuture<>();
    CompletableFuture<NamespaceRecord> earlierRegistration =
        pendingRegistrations.putIfAbsent(queue, registration);
    if (earlierRegistration != null) {
      return earlierRegistration;
    }
    boolean isFull =
        WorkerDeployments.findVersionIndex(deployment, version.getBuildId()) < 0
            && deployment.getVersionsCount() >= WorkerDeployments.MAX_VERSION_COUNT;
    CompletableFuture<NamespaceRecord> deletion =
        isFull ? deleteOldestVersion(namespace, deployment, context) : completedFuture(namespace);
    Futures.forwardResult(
        deletion
            .thenCompose(_ -> sender.registerQueue(namespace, queue, context))
            .whenComplete((_, _) -> pendingRegistrations.remove(queue, registration)),
        registration);
    return registration;
  }

  /**
   * Fails with {@code FAILED_PRECONDITION} if {@code version} is active, is polled or can have
   * pinned runs.
   */
  CompletableFuture<NamespaceRecord> deleteVersion(
      NamespaceRecord namespace,
      WorkerDeploymentVersionInfo version,
      DeleteWorkerDeploymentVersionRequest request,
      CallContext context) {
    String buildId = WorkerDeployments.getBuildId(version);
    WorkerDeployments.checkNotActive(version);
    CompletableFuture<Boolean> drained =
        request.getSkipDrainage()
            ? completedFuture(true)
            : drainage
                .listDeletableVersions(namespace, List.of(version))
                .thenApply(versionIds -> !versionIds.isEmpty());
    return drained
        .thenCombine(
            hasPollers(namespace, version),
            (isDrained, isPolled) -> {
              if (!isDrained) {
                throw Errors.createFailedPrecondition(
                    "Build ID '%s' cannot be deleted, because it is not drained. Set skip_drainage to delete it regardless.",
                    buildId);
              }
              if (isPolled) {
                throw Errors.createFailedPrecondition(
                    "Build ID '%s' cannot be deleted, because its workers have polled in the last 5 minutes.",
                    buildId);
              }
              return DeploymentStore.createCommand(version.getDeploymentName(), buildId)
                  .setDeleteVersion(request);
            })
        .thenCompose(command -> store.executeCommand(namespace, command, context::getReplyTime));
  }

  static List<QueueKey> listQueues(NamespaceRecord namespace, WorkerDeploymentVersionInfo version) {
    String versionId = WorkerDeployments.getVersionId(version);
    return version.getTaskQueueInfosList().stream()
        .map(
            queue ->
                new QueueKey(
                    namespace.getId(),
                    queue.getName(),
                    queue.getType() == TASK_QUEUE_TYPE_ACTIVITY,
                    versionId))
        .toList();
  }

  /** Deletes the oldest version that is drained and not polled, if there is one. */
  private CompletableFuture<NamespaceRecord> deleteOldestVersion(
      NamespaceRecord namespace, WorkerDeploymentRecord deployment, CallContext context) {
    var request =
        DeleteWorkerDeploymentVersionRequest.newBuilder()
            .setIdentity(deployment.getInfo().getManagerIdentity())
            .build();
    return drainage
        .listDeletableVersions(namespace, deployment.getVersionsList())
        .thenApply(
            versionIds ->
                deployment.getVersionsList().stream()
                    .filter(version -> versionIds.contains(WorkerDeployments.getVersionId(version)))
                    .toList())
        .thenCompose(candidates -> deleteFirstUnpolled(namespace, candidates, request, context));
  }

  private CompletableFuture<NamespaceRecord> deleteFirstUnpolled(
      NamespaceRecord namespace,
      List<WorkerDeploymentVersionInfo> candidates,
      DeleteWorkerDeploymentVersionRequest request,
      CallContext context) {
    if (candidates.isEmpty()) {
      return completedFuture(namespace);
    }
    return hasPollers(namespace, candidates.getFirst())
        .thenCompose(
            isPolled ->
                isPolled
                    ? deleteFirstUnpolled(
                        namespace, candidates.subList(1, candidates.size()), request, context)
                    : deleteVersion(namespace, candidates.getFirst(), request, context));
  }

  private CompletableFuture<Boolean> hasPollers(
      NamespaceRecord namespace, WorkerDeploymentVersionInfo version) {
    return Futures.collectAll(
            listQueues(namespace, version).stream()
                .map(queue -> matcher.describeQueue(queue, /* needsBacklog= */ false))
                .toList())
        .thenApply(
            queues ->
                queues.stream()
                    .flatMap(List::stream)
                    .anyMatch(description -> description.getPollersCount() > 0));
  }
}
