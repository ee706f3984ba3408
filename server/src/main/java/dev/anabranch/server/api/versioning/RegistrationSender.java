package dev.anabranch.server.api.versioning;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.versioning.QueueRegistration;
import dev.anabranch.protocol.versioning.WorkerDeploymentRecord;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.leader.matching.QueueKey;
import dev.anabranch.server.namespace.WorkerDeployments;
import io.temporal.api.deployment.v1.WorkerDeploymentVersion;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Registers a version's pending queues together, with one command at a time, because each command
 * rewrites the namespace's record at a limited rate. Thread-safe.
 */
final class RegistrationSender {
  private static final int MAX_REGISTRATION_BYTES = 24 << 10;

  private record VersionKey(String namespaceId, String versionId) {
    VersionKey(QueueKey queue) {
      this(queue.namespaceId(), queue.versionId());
    }
  }

  private final DeploymentStore store;
  private final Set<QueueKey> pendingQueues;
  private final Map<VersionKey, CompletableFuture<NamespaceRecord>> runningCommands =
      new ConcurrentHashMap<>();

  /** {@code pendingQueues} is a concurrent view of the queues whose polls wait. */
  RegistrationSender(DeploymentStore store, Set<QueueKey> pendingQueues) {
    this.store = store;
    this.pendingQueues = pendingQueues;
  }

  CompletableFuture<NamespaceRecord> registerQueue(
      NamespaceRecord namespace, QueueKey queue, CallContext context) {
    VersionKey key = new VersionKey(queue);
    CompletableFuture<NamespaceRecord> result = new CompletableFuture<>();
    CompletableFuture<NamespaceRecord> runningCommand = runningCommands.putIfAbsent(key, result);
    if (runningCommand != null) {
      return runningCommand
          .exceptionally(_ -> namespace)
          .thenCompose(
              latest ->
                  isRegistered(latest, queue)
                      ? completedFuture(latest)
                      : registerQueue(latest, queue, context));
    }
    Futures.forwardResult(
        completedFuture(queue)
            .thenCompose(_ -> sendCommand(namespace, queue, context))
            .whenComplete((_, _) -> runningCommands.remove(key)),
        result);
    return result;
  }

  private CompletableFuture<NamespaceRecord> sendCommand(
      NamespaceRecord namespace, QueueKey queue, CallContext context) {
    // The order is fixed, so that a simulation can be replayed.
    List<QueueKey> furtherQueues =
        pendingQueues.stream()
            .filter(other -> new VersionKey(other).equals(new VersionKey(queue)))
            .filter(other -> !other.equals(queue) && !isRegistered(namespace, other))
            .sorted(Comparator.comparing(QueueKey::name).thenComparing(QueueKey::getType))
            .toList();
    QueueRegistration.Builder registration = createRegistration(queue);
    for (QueueKey furtherQueue : furtherQueues) {
      if (registration.build().getSerializedSize() >= MAX_REGISTRATION_BYTES) {
        break;
      }
      registration.addFurtherQueues(createRegistration(furtherQueue));
    }
    WorkerDeploymentVersion version = VersionIds.toVersion(queue.versionId());
    return store.executeCommand(
        namespace,
        DeploymentStore.createCommand(version.getDeploymentName(), version.getBuildId())
            .setRegisterQueue(registration),
        context::getReplyTime);
  }

  private static QueueRegistration.Builder createRegistration(QueueKey queue) {
    return QueueRegistration.newBuilder().setName(queue.name()).setType(queue.getType());
  }

  private static boolean isRegistered(NamespaceRecord namespace, QueueKey queue) {
    WorkerDeploymentVersion version = VersionIds.toVersion(queue.versionId());
    WorkerDeploymentRecord deployment =
        WorkerDeployments.getDeploymentOrDefault(namespace, version.getDeploymentName());
    int index = WorkerDeployments.findVersionIndex(deployment, version.getBuildId());
    return index >= 0
        && VersionLifecycle.listQueues(namespace, deployment.getVersions(index)).contains(queue);
  }
}
