package dev.anabranch.server.multisite.replication;

import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.SettledTail;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.server.namespace.Authority;
import dev.anabranch.server.namespace.FailoverPaths;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * Tracks the stranded tails that can no longer lose. They arrived after their fence, so only a
 * descendant confirms them (R9), and an unknown workflow must not get one.
 *
 * <p>The active site takes the positions of all its logs. A rival of an entry up to there is in
 * those logs too, unless it is in the incomplete tail of a later version: whoever stores an entry
 * writes no rival. Once every site has those positions, while the lease shows that no later version
 * exists, every site knows all rivals. Watermark exchanges spread that permanent fact.
 */
final class SettledTails {
  private final ReplicationSession session;
  private final OriginLogs logs;
  private final CompleteVersions completeVersions;
  private final ToLongFunction<OriginLog> confirmedSequenceReader;
  private final Map<String, Candidate> candidatesByNamespace = new HashMap<>();

  /** The {@code tails} settle once every site has the {@code positions}. */
  private record Candidate(long version, List<Watermark> positions, List<Watermark> tails) {}

  SettledTails(
      ReplicationSession session,
      OriginLogs logs,
      CompleteVersions completeVersions,
      ToLongFunction<OriginLog> confirmedSequenceReader) {
    this.session = session;
    this.logs = logs;
    this.completeVersions = completeVersions;
    this.confirmedSequenceReader = confirmedSequenceReader;
  }

  /** Returns whether {@code id} cannot lose, provided that it is on this site's winning branch. */
  boolean isSettled(String namespaceId, TransitionId id) {
    OriginLog log = logs.findLog(namespaceId, id.getFailoverVersion());
    NamespaceRecord namespace = session.findLiveNamespace(namespaceId);
    if (log == null || namespace == null) {
      return false;
    }
    SettledTail tail = log.getDescriptor().getSettledTail();
    // After a declaration or a restore, a site can have written without the tail.
    return id.getOriginSequence() <= tail.getSequence()
        && namespace.getDeclaredVersion() <= tail.getWitnessVersion()
        && logs.listLogs(namespaceId).stream()
            .filter(later -> later.getVersion() > tail.getWitnessVersion())
            .map(later -> later.getDescriptor().getActivation().getWatermarksList())
            .allMatch(activation -> activation.isEmpty() || Watermarks.contains(activation, id));
  }

  /** Stages what has settled, if this site is active. Call it after the peers have reported. */
  void settleTails(String namespaceId, PeerSites peers) {
    Candidate candidate = candidatesByNamespace.remove(namespaceId);
    NamespaceRecord namespace = session.findLiveNamespace(namespaceId);
    OriginLog latest = logs.findLatestLog(namespaceId);
    if (namespace == null
        || latest == null
        || !(session.getAuthority(namespaceId) instanceof Authority.Active(long version))
        || latest.getVersion() != version
        || !latest.getDescriptor().hasActivation()) {
      return;
    }
    if (candidate != null
        && candidate.version() == version
        && !trySettleTails(namespaceId, candidate, peers)) {
      return;
    }
    List<Watermark> tails = listUnsettledTails(namespace, version);
    if (!tails.isEmpty()) {
      List<Watermark> positions =
          logs.listLogs(namespaceId).stream().map(OriginLog::getStaged).toList();
      trySettleTails(namespaceId, new Candidate(version, positions, tails), peers);
    }
  }

  /** Keeps {@code candidate} for the next call, unless every site has its positions. */
  private boolean trySettleTails(String namespaceId, Candidate candidate, PeerSites peers) {
    List<Watermark> commonPositions =
        logs.listLogs(namespaceId).stream().map(peers::getCommonPosition).toList();
    if (!Watermarks.containsAll(commonPositions, candidate.positions())) {
      candidatesByNamespace.put(namespaceId, candidate);
      return false;
    }
    for (Watermark tail : candidate.tails()) {
      logs.getOrCreateLog(namespaceId, tail.getFailoverVersion())
          .raiseSettledTail(
              SettledTail.newBuilder()
                  .setSequence(tail.getSequence())
                  .setWitnessVersion(candidate.version())
                  .build());
    }
    return true;
  }

  private List<Watermark> listUnsettledTails(NamespaceRecord namespace, long currentVersion) {
    return logs.listLogs(namespace.getId()).stream()
        .filter(log -> log.getVersion() < currentVersion)
        .filter(
            log ->
                log.getCommitted().getSequence()
                    > Math.max(
                        confirmedSequenceReader.applyAsLong(log),
                        log.getDescriptor().getSettledTail().getSequence()))
        .filter(log -> hasLaterTails(namespace, log.getVersion()))
        .map(OriginLog::getCommitted)
        .toList();
  }

  /** Returns whether this site stores the whole tail of each version after {@code version}. */
  private boolean hasLaterTails(NamespaceRecord namespace, long version) {
    Set<Long> versions = completeVersions.listVersions(namespace.getId());
    return namespace.getFailoversList().stream()
        .filter(FailoverPaths::hasLagWindow)
        .filter(failover -> failover.getSourceVersion() > version)
        .allMatch(failover -> versions.contains(failover.getSourceVersion()));
  }
}
