package dev.anabranch.server.multisite.replication;

import dev.anabranch.protocol.replication.LogStatus;
import dev.anabranch.protocol.replication.PartitionStatus;
import dev.anabranch.protocol.replication.PeerLag;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.server.partition.ReplicationServices;

/** Describes a partition's logs and the lag of its peers. */
record StatusReporter(
    ReplicationSession session,
    OriginLogs logs,
    PeerSites peers,
    VersionFences fences,
    ConfirmationTracker confirmations,
    Activator activator,
    ReplicationServices replication) {
  PartitionStatus describeStatus(String namespaceId, boolean omitsActivations) {
    PartitionStatus.Builder status =
        PartitionStatus.newBuilder()
            .setPartitionIndex(session.leader().getGroupId().index())
            .setWritable(replication.lease().isWritable(namespaceId))
            .setConfirmationStalled(
                replication.lease().isWritable(namespaceId)
                    && !replication.confirmations().canConfirmWrites(namespaceId))
            .setAwaitsSnapshot(awaitsSnapshot(namespaceId))
            .setRecovering(fences.isRecovering(namespaceId))
            .setMissingTails(fences.getMissingTailsBeforeVersion(namespaceId) > 0)
            .addAllFullDiskNodes(session.context().topology().getFullDiskNodes())
            .setNeedsDetachment(fences.needsDetachment(namespaceId))
            .addAllAwaitedSites(activator.listAwaitedSites(namespaceId))
            .addAllCompleteVersions(
                new CompleteVersions(session, logs, fences).listVersions(namespaceId))
            .addAllAwaitedVersions(replication.lagWindows().listAwaitedVersions(namespaceId));
    for (LogStatus log : logs.describeLogs(namespaceId)) {
      long version = log.getWatermark().getFailoverVersion();
      status.addLogs(
          (omitsActivations ? log.toBuilder().clearActivation() : log.toBuilder())
              .setConfirmedSequence(confirmations.computeConfirmedSequence(namespaceId, version)));
    }
    peers.listPeers(namespaceId).forEach(peer -> status.addPeers(describeLag(peer, namespaceId)));
    return status.build();
  }

  private boolean awaitsSnapshot(String namespaceId) {
    return (!replication.lease().isReadable(namespaceId)
            && !fences.isRecoveringWithItsDisks(namespaceId))
        || peers.listPeers(namespaceId).stream()
            .anyMatch(peer -> peer.isSnapshotExpected(namespaceId));
  }

  private PeerLag describeLag(PeerSite peer, String namespaceId) {
    PeerLag.Builder lag =
        PeerLag.newBuilder()
            .setSite(peer.getSite())
            .setReachable(peer.getReachability() == PeerSite.Reachability.REACHABLE)
            .setReconnecting(peer.isReconnecting())
            .setReceivingSnapshot(peer.isTransferringSnapshot(namespaceId));
    for (OriginLog log : logs.listLogs(namespaceId)) {
      LagTracker tracker = peer.getShipper(log).getLagTracker();
      if (tracker.isBehind()) {
        Watermark end = log.getCommitted();
        Watermark acknowledged = tracker.getPosition();
        lag.setEntryCount(lag.getEntryCount() + end.getSequence() - acknowledged.getSequence())
            .setEventCount(lag.getEventCount() + end.getEventCount() - acknowledged.getEventCount())
            .setAgeMillis(Math.max(lag.getAgeMillis(), tracker.getLagMillis()));
      }
    }
    return lag.build();
  }
}
