package dev.anabranch.server.multisite.replication;

import com.google.rpc.Code;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.server.partition.retention.AcknowledgementState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The other sites of a partition, and the requests that wait for one of them to make progress. */
final class PeerSites {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(5);

  private final ReplicationSession session;
  private final OriginLogs logs;
  private final Map<String, PeerSite> peersBySite = new LinkedHashMap<>();
  private final ConditionWaiters waiters;
  private final ShippingPriority priority;

  PeerSites(ReplicationSession session, OriginLogs logs) {
    this.session = session;
    this.logs = logs;
    this.waiters = new ConditionWaiters(session);
    this.priority = new ShippingPriority(session, logs, this);
  }

  ShippingPriority getPriority() {
    return priority;
  }

  void start(ConfirmationTracker confirmations, TransitionSink sink, long sessionId) {
    for (String site : session.context().topology().getSites()) {
      if (!site.equals(session.getLocalSite())) {
        PeerSite peer = new PeerSite(session, logs, confirmations, sink, site, sessionId, this);
        peersBySite.put(site, peer);
        peer.start();
      }
    }
    logs.addCommitListener(
        log ->
            listPeers(log.getNamespaceId()).forEach(peer -> peer.getShipper(log).handleCommit()));
  }

  PeerSite getPeer(String site) {
    PeerSite peer = peersBySite.get(site);
    if (peer == null) {
      throw Errors.createInvalidArgument(
          "Site %s is not one of this node's peer sites %s.", site, peersBySite.keySet());
    }
    return peer;
  }

  /** Returns the peers that store the namespace. */
  List<PeerSite> listPeers(String namespaceId) {
    List<PeerSite> peers = new ArrayList<>(peersBySite.size());
    for (PeerSite peer : peersBySite.values()) {
      if (session.isStoredAt(namespaceId, peer.getSite())) {
        peers.add(peer);
      }
    }
    return peers;
  }

  /** Returns the latest position of {@code log} that this site and all its peers have committed. */
  Watermark getCommonPosition(OriginLog log) {
    Watermark common = log.getCommitted();
    for (PeerSite peer : listPeers(log.getNamespaceId())) {
      Watermark acknowledged = peer.getShipper(log).getAcknowledged();
      if (acknowledged.getSequence() < common.getSequence()) {
        common = acknowledged;
      }
    }
    return common;
  }

  /** Completes when {@code site} has every entry of the namespace that this site has staged. */
  CompletableFuture<Void> drainTo(String site, String namespaceId) {
    PeerSite peer = getPeer(site);
    peer.relayNamespace(namespaceId);
    return waiters.await(
        () -> peer.hasAllEntries(namespaceId),
        WAIT_TIMEOUT,
        () -> createTimeoutError("Site " + site + " has not received all entries"));
  }

  /** Ships the entries up to {@code id} as soon as they commit, and not with the next batch. */
  void expediteShipping(String namespaceId, TransitionId id) {
    OriginLog log = logs.findLog(namespaceId, id.getFailoverVersion());
    if (log != null) {
      listPeers(namespaceId)
          .forEach(peer -> peer.getShipper(log).expediteEntries(id.getOriginSequence()));
    }
  }

  /** Returns the lowest acknowledgement state over the peers that store the namespace. */
  AcknowledgementState getAcknowledgementState(String namespaceId, TransitionId id) {
    if (!session.isStoredAt(namespaceId, session.getLocalSite())) {
      return AcknowledgementState.PENDING;
    }
    AcknowledgementState acknowledgementState =
        listPeers(namespaceId).stream()
            .map(peer -> peer.getAcknowledgementState(namespaceId, id))
            .min(Comparator.naturalOrder())
            .orElse(AcknowledgementState.ALL_SITES);
    // To an isolated site all others seem to have fallen behind, while they fail over without id.
    return acknowledgementState == AcknowledgementState.EXCEPT_TRIMMED_SITES
            && !isStoredAtSecondSite(namespaceId, id)
        ? AcknowledgementState.PENDING
        : acknowledgementState;
  }

  /** Returns whether {@code site} can have entries of {@code version} that this site lacks. */
  boolean mayHoldStrandedEntries(String namespaceId, String site, long version) {
    PeerSite peer = peersBySite.get(site);
    boolean wasDrained =
        logs.listLogs(namespaceId).stream()
            .filter(log -> log.getVersion() > version)
            .anyMatch(log -> log.getDescriptor().getDrainedSitesList().contains(site));
    return peer != null
        && !wasDrained
        && session.isStoredAt(namespaceId, site)
        && !peer.hasSentWholeLog(namespaceId, version);
  }

  void close() {
    waiters.close();
    peersBySite.values().forEach(PeerSite::close);
  }

  private boolean isStoredAtSecondSite(String namespaceId, TransitionId id) {
    OriginLog log = logs.findLog(namespaceId, id.getFailoverVersion());
    if (log == null || !session.isStoredAt(namespaceId, session.getLocalSite())) {
      return false;
    }
    List<PeerSite> peers = listPeers(namespaceId);
    return peers.isEmpty()
        || peers.stream()
            .anyMatch(
                peer ->
                    peer.getShipper(log).getAcknowledged().getSequence() >= id.getOriginSequence());
  }

  void handleProgress(OriginLog log) {
    log.setCommonPosition(getCommonPosition(log));
    waiters.recheckConditions();
  }

  private ApiException createTimeoutError(String cause) {
    return new ApiException(
        Code.UNAVAILABLE,
        "%s of partition %d within %d s."
            .formatted(cause, session.leader().getGroupId().index(), WAIT_TIMEOUT.toSeconds()));
  }
}
