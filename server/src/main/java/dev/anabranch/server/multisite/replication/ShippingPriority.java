package dev.anabranch.server.multisite.replication;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.Duration;
import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Selects the streams of a partition for which a client waits: those of the current log to the
 * least lagging standbys that form a confirmation quorum, or to all standbys if the namespace
 * limits its lag. A log at half of that limit has priority too. Confined to the partition's loop.
 */
final class ShippingPriority {
  private final ReplicationSession session;
  private final OriginLogs logs;
  private final PeerSites peers;
  private final Multiset<String> awaitedNamespaceIds = HashMultiset.create();

  ShippingPriority(ReplicationSession session, OriginLogs logs, PeerSites peers) {
    this.session = session;
    this.logs = logs;
    this.peers = peers;
  }

  void addWait(String namespaceId, CompletableFuture<?> wait) {
    OriginLog log = logs.findLatestLog(namespaceId);
    if (wait.isDone() || log == null) {
      return;
    }
    awaitedNamespaceIds.add(namespaceId);
    session.continueWith(
        wait,
        _ -> awaitedNamespaceIds.remove(namespaceId),
        _ -> awaitedNamespaceIds.remove(namespaceId));
    peers.listPeers(namespaceId).forEach(peer -> peer.getShipper(log).shipEntries());
  }

  /** The selection is never stored, so that it moves to another standby when one fails. */
  boolean hasPriority(OriginLog log, String site) {
    String namespaceId = log.getNamespaceId();
    NamespaceRecord namespace = session.findLiveNamespace(namespaceId);
    if (namespace == null || !log.equals(logs.findLatestLog(namespaceId))) {
      return false;
    }
    boolean isAwaited = awaitedNamespaceIds.contains(namespaceId);
    if (namespace.getSettings().hasMaxReplicationLag()) {
      // A partition writes as fast as its best standby stores. With priority only there, partitions
      // would keep different standbys current, and each standby would lag without a bound.
      return isAwaited || isNearLimit(log, namespace.getSettings().getMaxReplicationLag());
    }
    if (!isAwaited) {
      return false;
    }
    List<String> precedingSites = new ArrayList<>(List.of(session.getLocalSite()));
    peers.listPeers(namespaceId).stream()
        .filter(peer -> peer.acceptsEntries(namespaceId))
        .sorted(Comparator.comparingLong(peer -> -peer.getAcceptedSequence(log)))
        .map(PeerSite::getSite)
        .takeWhile(other -> !other.equals(site))
        .forEach(precedingSites::add);
    return !SiteQuorums.isConfirmationQuorum(namespace, precedingSites::contains);
  }

  /** The priority of other partitions would otherwise keep this one from every link. */
  private boolean isNearLimit(OriginLog log, Duration maxLag) {
    long thresholdMillis = Durations.toMillis(maxLag) / 2;
    return peers.listPeers(log.getNamespaceId()).stream()
        .allMatch(peer -> peer.getShipper(log).getLagTracker().getLagMillis() >= thresholdMillis);
  }
}
