package dev.anabranch.server.multisite.replication;

import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.LogStatus;
import dev.anabranch.protocol.replication.PartitionStatus;
import dev.anabranch.protocol.replication.PartitionStatusRequest;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * Keeps a recovered standby from serving a shorter history than it had shown. If a site was silent
 * during the recovery, it can hold the only copy of a stranded tail that this site has lost. Reads
 * are refused until the active site awaits no tail of a failover from before the loss, and this
 * site has what that one has of those versions. The partition replicates and confirms meanwhile,
 * but its site is no failover target while a site with complete data has a lease.
 */
final class TailRecovery {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  private final ReplicationSession session;
  private final OriginLogs logs;
  private final VersionFences fences;
  private final Set<String> pollingNamespaceIds = new HashSet<>();

  TailRecovery(ReplicationSession session, OriginLogs logs, VersionFences fences) {
    this.session = session;
    this.logs = logs;
    this.fences = fences;
  }

  /** An activation at this site, which waits for the sources of the tails, ends the wait too. */
  void handleNamespaceChange(String namespaceId) {
    NamespaceRecord namespace = session.findLiveNamespace(namespaceId);
    if (namespace == null
        || fences.getMissingTailsBeforeVersion(namespaceId) == 0
        || namespace.getActiveSite().equals(session.getLocalSite())
        || !pollingNamespaceIds.add(namespaceId)) {
      return;
    }
    PartitionStatusRequest request =
        PartitionStatusRequest.newBuilder().setNamespaceId(namespaceId).build();
    session.continueWith(
        session.callPeer(
            namespace.getActiveSite(), ReplicationControl.GET_STATUS, request, CALL_TIMEOUT),
        status -> {
          if (hasAllTails(namespaceId, status)) {
            fences.setMissingTailsBeforeVersion(namespaceId, 0);
          }
          scheduleRetry(namespaceId);
        },
        _ -> scheduleRetry(namespaceId));
  }

  private boolean hasAllTails(String namespaceId, PartitionStatus activeStatus) {
    long versionLimit = fences.getMissingTailsBeforeVersion(namespaceId);
    return activeStatus.getWritable()
        && activeStatus.getAwaitedVersionsList().stream()
            .allMatch(version -> version >= versionLimit || session.isLocalVersion(version))
        && logs.hasCommitted(
            namespaceId,
            activeStatus.getLogsList().stream()
                .map(LogStatus::getWatermark)
                .filter(position -> position.getFailoverVersion() < versionLimit)
                .toList());
  }

  private void scheduleRetry(String namespaceId) {
    session.schedule(
        RETRY_INTERVAL,
        () -> {
          pollingNamespaceIds.remove(namespaceId);
          handleNamespaceChange(namespaceId);
        });
  }
}
