package dev.anabranch.server.multisite.replication;

import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import dev.anabranch.engine.activity.MultiSiteSteps;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.NamespaceSites;
import dev.anabranch.server.partition.Confirmations;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** Derives confirmations from the namespace's sites and from what its peers have reported. */
final class PartitionConfirmations implements Confirmations {
  private static final long MAX_LAG_MILLIS = Integer.MAX_VALUE;

  private final ReplicationSession session;
  private final OriginLogs logs;
  private final PeerSites peers;
  private final ConfirmationTracker tracker;

  PartitionConfirmations(
      ReplicationSession session, OriginLogs logs, PeerSites peers, ConfirmationTracker tracker) {
    this.session = session;
    this.logs = logs;
    this.peers = peers;
    this.tracker = tracker;
  }

  @Override
  public boolean hasMultiSiteDurability(String namespaceId) {
    NamespaceRecord namespace = session.findLiveNamespace(namespaceId);
    return namespace != null && MultiSiteSteps.coversEveryWrite(namespace.getSettings());
  }

  @Override
  public boolean hasMultiSiteSteps(String namespaceId) {
    NamespaceRecord namespace = session.findLiveNamespace(namespaceId);
    return namespace != null && MultiSiteSteps.isEnabled(namespace.getSettings());
  }

  @Override
  public boolean canConfirmWrites(String namespaceId) {
    NamespaceRecord namespace = session.findLiveNamespace(namespaceId);
    OriginLog log = logs.findLatestLog(namespaceId);
    if (namespace == null || log == null) {
      return false;
    }
    List<String> currentPeers =
        peers.listPeers(namespaceId).stream()
            .filter(peer -> peer.isCurrent(log))
            .map(PeerSite::getSite)
            .toList();
    return SiteQuorums.isConfirmationQuorum(
        namespace, site -> site.equals(session.getLocalSite()) || currentPeers.contains(site));
  }

  @Override
  public boolean hasConfirmationQuorum(String namespaceId) {
    NamespaceRecord namespace = session.findLiveNamespace(namespaceId);
    return namespace != null
        && !namespace.getDeclarationPending()
        && NamespaceSites.hasStandby(namespace)
        && SiteQuorums.isConfirmationQuorum(
            namespace, NamespaceSites.listAttachedSites(namespace)::contains);
  }

  @Override
  public double getShareOfMaxLag(String namespaceId) {
    NamespaceRecord namespace = session.findLiveNamespace(namespaceId);
    if (namespace == null || !namespace.getSettings().hasMaxReplicationLag()) {
      return 0;
    }
    OriginLog log = logs.findLatestLog(namespaceId);
    if (log == null
        || !hasConfirmationQuorum(namespaceId)
        || tracker.computeConfirmedSequence(namespaceId, log.getVersion())
            >= log.getCommitted().getSequence()) {
      return 0;
    }
    // The quorum's rule for sequences also selects among lags, once a shorter one ranks higher.
    Map<String, Long> ranksBySite = new HashMap<>(Map.of(session.getLocalSite(), MAX_LAG_MILLIS));
    for (PeerSite peer : peers.listPeers(namespaceId)) {
      LogShipper shipper = peer.getShipper(log);
      if (peer.getAcceptedSequence(log) >= shipper.getAcknowledged().getSequence()) {
        ranksBySite.put(
            peer.getSite(), MAX_LAG_MILLIS - shipper.getLagTracker().estimateNextLagMillis());
      }
    }
    long rank =
        SiteQuorums.getConfirmedSequence(namespace, site -> ranksBySite.getOrDefault(site, 0L));
    return (double) (MAX_LAG_MILLIS - rank)
        / Durations.toMillis(namespace.getSettings().getMaxReplicationLag());
  }

  @Override
  public boolean isStoredAtAllSites(String namespaceId, TransitionId id) {
    OriginLog log = logs.findLog(namespaceId, id.getFailoverVersion());
    return log != null && peers.getCommonPosition(log).getSequence() >= id.getOriginSequence();
  }

  @Override
  public boolean isConfirmed(String namespaceId, TransitionId id) {
    return tracker.isConfirmed(namespaceId, id);
  }

  @Override
  public Predicate<TransitionId> snapshotReplicatedIds(String namespaceId) {
    Map<Long, Long> sequencesByVersion = new HashMap<>();
    for (OriginLog log : logs.listLogs(namespaceId)) {
      sequencesByVersion.put(
          log.getVersion(),
          Math.max(
              tracker.computeConfirmedSequence(namespaceId, log.getVersion()),
              peers.getCommonPosition(log).getSequence()));
    }
    return id ->
        id.getOriginSequence() <= sequencesByVersion.getOrDefault(id.getFailoverVersion(), 0L);
  }

  @Override
  public boolean isSettled(String namespaceId, TransitionId id) {
    return tracker.getSettledTails().isSettled(namespaceId, id);
  }

  @Override
  public CompletableFuture<Void> awaitConfirmed(
      String namespaceId, TransitionId id, Duration timeout) {
    peers.expediteShipping(namespaceId, id);
    return tracker.awaitConfirmed(namespaceId, id, timeout);
  }

  @Override
  public CompletableFuture<Void> awaitConfirmedLog(
      String namespaceId, long failoverVersion, Duration timeout) {
    OriginLog log = logs.findLog(namespaceId, failoverVersion);
    long sequence = log == null ? 0 : log.getCommitted().getSequence();
    return awaitConfirmed(namespaceId, TransitionIds.createId(failoverVersion, sequence), timeout);
  }

  @Override
  public void prioritizeShipping(String namespaceId, CompletableFuture<?> wait) {
    peers.getPriority().addWait(namespaceId, wait);
  }

  @Override
  public CompletableFuture<Void> awaitCurrentStandby(String namespaceId, Duration timeout) {
    return tracker.awaitReport(
        () -> !confirmsControlOperations(namespaceId) || canConfirmWrites(namespaceId),
        timeout,
        () ->
            new ApiException(
                Code.UNAVAILABLE,
                "This request needs a second site, and no standby site is within %d s of the active one.%s"
                    .formatted(MAX_CONFIRMATION_LAG.toSeconds(), NO_EFFECT_SUFFIX)));
  }
}
