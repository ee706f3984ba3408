package dev.anabranch.server.replication;

import com.google.common.collect.Lists;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.LogStatus;
import dev.anabranch.protocol.replication.VersionFenceResponse;
import dev.anabranch.protocol.replication.Watermark;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Ends the recovery of a standby partition after a restart, or after the loss of its site's disks.
 *
 * <p>An active site that has activated its version has every transition that is confirmed or can
 * still become so. The partition has therefore recovered once it stores what that site had at some
 * time after the loss. At the active site, {@link Activator} ends the recovery.
 */
final class StandbyRecovery {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  private final ReplicationSession session;
  private final OriginLogs logs;
  private final VersionFences fences;
  private final Set<String> recoveringNamespaceIds = new HashSet<>();

  StandbyRecovery(ReplicationSession session, OriginLogs logs, VersionFences fences) {
    this.session = session;
    this.logs = logs;
    this.fences = fences;
  }

  void handleNamespaceChange(String namespaceId) {
    NamespaceRecord namespace = session.findLiveNamespace(namespaceId);
    if (namespace == null
        || namespace.getActiveSite().equals(session.getLocalSite())
        || session.restartGuard().isBlocked(namespaceId)
        || !fences.isRecovering(namespaceId)
        || !recoveringNamespaceIds.add(namespaceId)) {
      return;
    }
    session.continueWith(
        fences.requestFence(namespace.getActiveSite(), namespace),
        response -> handleResponse(namespace, response),
        _ -> scheduleRestart(namespaceId));
  }

  private void handleResponse(NamespaceRecord namespace, VersionFenceResponse response) {
    List<Watermark> positions = Lists.transform(response.getLogsList(), LogStatus::getWatermark);
    if (!response.getRecovering()
        && Watermarks.hasActivation(positions, namespace.getFailoverVersion())) {
      awaitPositions(namespace, positions);
    } else {
      scheduleRestart(namespace.getId());
    }
  }

  private void awaitPositions(NamespaceRecord namespace, List<Watermark> positions) {
    NamespaceRecord current = session.findLiveNamespace(namespace.getId());
    if (current == null || current.getRevision() != namespace.getRevision()) {
      scheduleRestart(namespace.getId());
    } else if (logs.hasCommitted(namespace.getId(), positions)) {
      fences.recordCatchUp(namespace);
      recoveringNamespaceIds.remove(namespace.getId());
    } else {
      session.schedule(RETRY_INTERVAL, () -> awaitPositions(namespace, positions));
    }
  }

  private void scheduleRestart(String namespaceId) {
    session.schedule(
        RETRY_INTERVAL,
        () -> {
          recoveringNamespaceIds.remove(namespaceId);
          handleNamespaceChange(namespaceId);
        });
  }
}
