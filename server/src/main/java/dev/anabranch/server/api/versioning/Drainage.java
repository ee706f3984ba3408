package dev.anabranch.server.api.versioning;

import static io.temporal.api.enums.v1.VersionDrainageStatus.VERSION_DRAINAGE_STATUS_DRAINED;
import static io.temporal.api.enums.v1.VersionDrainageStatus.VERSION_DRAINAGE_STATUS_DRAINING;
import static io.temporal.api.enums.v1.WorkerDeploymentVersionStatus.WORKER_DEPLOYMENT_VERSION_STATUS_CURRENT;
import static io.temporal.api.enums.v1.WorkerDeploymentVersionStatus.WORKER_DEPLOYMENT_VERSION_STATUS_DRAINED;
import static io.temporal.api.enums.v1.WorkerDeploymentVersionStatus.WORKER_DEPLOYMENT_VERSION_STATUS_DRAINING;
import static io.temporal.api.enums.v1.WorkerDeploymentVersionStatus.WORKER_DEPLOYMENT_VERSION_STATUS_INACTIVE;
import static io.temporal.api.enums.v1.WorkerDeploymentVersionStatus.WORKER_DEPLOYMENT_VERSION_STATUS_RAMPING;

import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.api.visibility.PinnedRunFinder;
import dev.anabranch.server.namespace.WorkerDeployments;
import io.temporal.api.deployment.v1.WorkerDeploymentVersionInfo;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Computes the status of versions on each read, so that no stored status can outlive a rollback.
 */
record Drainage(PinnedRunFinder pinnedRuns, NodeClock clock) {
  /** Exceeds the longest workflow task timeout: a task that is running can still pin its run. */
  private static final Duration GRACE_PERIOD = Duration.ofMinutes(3);

  /** Returns {@code versions}, in the same order, with their status and drainage. */
  CompletableFuture<List<WorkerDeploymentVersionInfo>> addStatus(
      NamespaceRecord namespace, List<WorkerDeploymentVersionInfo> versions) {
    // The grace period must have ended before the search begins.
    long nowMillis = clock.getWallClockMillis();
    List<String> candidateIds =
        versions.stream()
            .filter(
                version ->
                    version.hasLastDeactivationTime() && !isInGracePeriod(version, nowMillis))
            .map(WorkerDeployments::getVersionId)
            .toList();
    return pinnedRuns
        .listUnusedVersions(namespace, candidateIds)
        .thenApply(
            drainedIds ->
                versions.stream()
                    .map(version -> addVersionStatus(version, drainedIds, nowMillis))
                    .toList());
  }

  /**
   * Returns the IDs of those of {@code versions} that are not active and that no open run can need.
   */
  CompletableFuture<List<String>> listDeletableVersions(
      NamespaceRecord namespace, List<WorkerDeploymentVersionInfo> versions) {
    long nowMillis = clock.getWallClockMillis();
    return pinnedRuns.listUnusedVersions(
        namespace,
        versions.stream()
            .filter(
                version ->
                    !WorkerDeployments.isActive(version) && !isInGracePeriod(version, nowMillis))
            .map(WorkerDeployments::getVersionId)
            .toList());
  }

  private static boolean isInGracePeriod(WorkerDeploymentVersionInfo version, long nowMillis) {
    return version.hasLastDeactivationTime()
        && nowMillis
            < Timestamps.toMillis(version.getLastDeactivationTime()) + GRACE_PERIOD.toMillis();
  }

  private static WorkerDeploymentVersionInfo addVersionStatus(
      WorkerDeploymentVersionInfo version, List<String> drainedIds, long nowMillis) {
    WorkerDeploymentVersionInfo.Builder described = version.toBuilder();
    if (version.hasCurrentSinceTime()) {
      described.setStatus(WORKER_DEPLOYMENT_VERSION_STATUS_CURRENT);
    } else if (version.hasRampingSinceTime()) {
      described.setStatus(WORKER_DEPLOYMENT_VERSION_STATUS_RAMPING);
    } else if (!version.hasLastDeactivationTime()) {
      described.setStatus(WORKER_DEPLOYMENT_VERSION_STATUS_INACTIVE);
    } else {
      boolean isDrained = drainedIds.contains(WorkerDeployments.getVersionId(version));
      Timestamp now = Timestamps.fromMillis(nowMillis);
      described
          .setStatus(
              isDrained
                  ? WORKER_DEPLOYMENT_VERSION_STATUS_DRAINED
                  : WORKER_DEPLOYMENT_VERSION_STATUS_DRAINING)
          .getDrainageInfoBuilder()
          .setStatus(isDrained ? VERSION_DRAINAGE_STATUS_DRAINED : VERSION_DRAINAGE_STATUS_DRAINING)
          .setLastChangedTime(isDrained ? now : version.getLastDeactivationTime())
          .setLastCheckedTime(now);
    }
    return described.build();
  }
}
