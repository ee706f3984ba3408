package dev.anabranch.server.replication;

import java.util.LinkedHashSet;
import java.util.Set;
import dev.anabranch.protocol.replication.Watermark;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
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
  private final Set<String> untrimmedNamespaceIds = new LinkedHashSet<>();

  LogTrimmer(ReplicationSession session, OriginLogs logs, PeerSites peers) {
    this.session = session;
    this.logs = logs;
    this.peers = peers;
  }

  void start() {
    untrimmedNamespaceIds.addAll(logs.listNamespaceIds());
    logs.addChangeListener(untrimmedNamespaceIds::add);
    session.schedule(TRIM_INTERVAL, this::trimLogs);
  }

  private void trimLogs() {
    for (String namespaceId : List.copyOf(untrimmedNamespaceIds)) {
      if (session.context().directory().findById(namespaceId) != null) {
        logs.listLogs(namespaceId).forEach(this::trimLog);
      }
      if (logs.listLogs(namespaceId).stream().allMatch(LogTrimmer::isFullyTrimmed)) {
        untrimmedNamespaceIds.remove(namespaceId);
      }
    }
    session.schedule(TRIM_INTERVAL, this::trimLogs);
  }

  private static boolean isFullyTrimmed(OriginLog log) {
    return log.getDescriptor().getTrimmedThrough().getSequence() >= log.getCommitted().getSequence()
        && log.getDescriptor().getOverflowedSitesCount() == 0;
  }

  private void trimLog(OriginLog log) {
    Watermark commonPosition = peers.getCommonPosition(log);
    if (commonPosition.getSequence() > log.getDescriptor().getTrimmedThrough().getSequence()) {
      log.trimEntries(commonPosition);
    }
    Watermark trimmed = log.getDescriptor().getTrimmedThrough();
    Watermark positionAtLastTrim = positionsAtLastTrim.put(log, log.getCommitted());
    List<String> overflowedSites = log.getDescriptor().getOverflowedSitesList();
    if (log.getCommitted().getByteCount() - trimmed.getByteCount()
            > session.context().logLimitBytes()
        && positionAtLastTrim != null
        && positionAtLastTrim.getSequence() > trimmed.getSequence()
        && !isTransferringSnapshot(log)) {
      // The last interval's entries stay, for the sites that are keeping up.
      log.trimEntries(positionAtLastTrim);
      log.setOverflowedSites(listSitesBehind(log));
    } else if (!overflowedSites.isEmpty()) {
      log.setOverflowedSites(
          listSitesBehind(log).stream().filter(overflowedSites::contains).toList());
    }
  }

  private List<String> listSitesBehind(OriginLog log) {
    long trimmedSequence = log.getDescriptor().getTrimmedThrough().getSequence();
    return peers.listPeers(log.getNamespaceId()).stream()
        .filter(peer -> peer.getShipper(log).getAcknowledged().getSequence() < trimmedSequence)
        .map(PeerSite::getSite)
        .toList();
  }

  /** A site that is receiving a copy needs the entries since the start of that copy. */
  private boolean isTransferringSnapshot(OriginLog log) {
    return peers.listPeers(log.getNamespaceId()).stream()
        .anyMatch(peer -> peer.isTransferringSnapshot(log.getNamespaceId()));
  }
}
