package dev.anabranch.server.replication;

import dev.anabranch.protocol.replication.Watermark;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Deletes the log entries that every site has. A site that is further behind than the log limit
 * does not hold the log back: it receives a full copy when it returns.
 */
final class LogTrimmer {
  /** Each trim leaves a range tombstone in the store, so trims are infrequent. */
  private static final Duration TRIM_INTERVAL = Duration.ofSeconds(30);

  private final ReplicationSession session;
  private final OriginLogs logs;
  private final PeerSites peers;
  private final Map<OriginLog, Watermark> positionsAtLastTrim = new HashMap<>();

  LogTrimmer(ReplicationSession session, OriginLogs logs, PeerSites peers) {
    this.session = session;
    this.logs = logs;
    this.peers = peers;
  }

  void start() {
    session.schedule(TRIM_INTERVAL, this::trimLogs);
  }

  private void trimLogs() {
    for (String namespaceId : logs.listNamespaceIds()) {
      if (session.context().directory().findById(namespaceId) != null) {
        logs.listLogs(namespaceId).forEach(this::trimLog);
      }
    }
    start();
  }

  private void trimLog(OriginLog log) {
    Watermark trimmed = log.getDescriptor().getTrimmedThrough();
    Watermark position = peers.getCommonPosition(log);
    Watermark positionAtLastTrim = positionsAtLastTrim.put(log, log.getCommitted());
    long retainedBytes =
        log.getCommitted().getByteCount()
            - Math.max(position.getByteCount(), trimmed.getByteCount());
    if (retainedBytes > session.context().logLimitBytes()
        && positionAtLastTrim != null
        && positionAtLastTrim.getSequence() > position.getSequence()
        && !isSeeding(log)) {
      // The last interval's entries stay, for the sites that are keeping up.
      position = positionAtLastTrim;
    }
    if (position.getSequence() > trimmed.getSequence()) {
      log.trim(position);
    }
  }

  /** A site that is receiving a copy needs the entries since the start of that copy. */
  private boolean isSeeding(OriginLog log) {
    return peers.listPeers(log.getNamespaceId()).stream()
        .anyMatch(peer -> peer.isSeeding(log.getNamespaceId()));
  }
}
