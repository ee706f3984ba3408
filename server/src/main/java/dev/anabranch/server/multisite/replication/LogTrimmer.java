package dev.anabranch.server.multisite.replication;

import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.PartitionTable;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Deletes the log entries that every site has. A site that is further behind than the log limit
 * does not hold the log back: when it returns, it receives a snapshot of the workflows in the
 * {@link ChangeIndex}.
 */
final class LogTrimmer {
  /** Each trim leaves a range tombstone in the store, so trims are infrequent. */
  private static final Duration TRIM_INTERVAL = Duration.ofSeconds(30);

  private final ReplicationSession session;
  private final OriginLogs logs;
  private final PeerSites peers;
  private final ChangeIndex changeIndex;
  private final Set<OriginLog> indexingLogs = new HashSet<>();
  private final Map<OriginLog, Watermark> positionsAtLastTrim = new HashMap<>();
  private final Set<String> untrimmedNamespaceIds = new LinkedHashSet<>();

  LogTrimmer(
      ReplicationSession session, OriginLogs logs, PeerSites peers, ChangeIndex changeIndex) {
    this.session = session;
    this.logs = logs;
    this.peers = peers;
    this.changeIndex = changeIndex;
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
      if (isTransferringSnapshot(namespaceId)
          || logs.listLogs(namespaceId).stream().anyMatch(indexingLogs::contains)) {
        continue;
      }
      changeIndex.deleteIfUnneeded(namespaceId);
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
        && !isTransferringSnapshot(log.getNamespaceId())
        && indexingLogs.add(log)) {
      // The last interval's entries stay, for the sites that are keeping up.
      session.continueWith(
          changeIndex.indexEntries(log, positionAtLastTrim.getSequence()),
          _ -> trimOverflow(log, positionAtLastTrim),
          error -> {
            Failures.reportFailure(PartitionTable.CHANGED_WORKFLOW, error);
            trimOverflow(log, positionAtLastTrim);
          });
    } else if (!overflowedSites.isEmpty()) {
      log.setOverflowedSites(
          listSitesBehind(log).stream().filter(overflowedSites::contains).toList());
    }
  }

  private void trimOverflow(OriginLog log, Watermark position) {
    indexingLogs.remove(log);
    if (position.getSequence() > log.getDescriptor().getTrimmedThrough().getSequence()
        && !isTransferringSnapshot(log.getNamespaceId())) {
      log.trimEntries(position);
      log.setOverflowedSites(listSitesBehind(log));
    }
  }

  private List<String> listSitesBehind(OriginLog log) {
    long trimmedSequence = log.getDescriptor().getTrimmedThrough().getSequence();
    return peers.listPeers(log.getNamespaceId()).stream()
        .filter(peer -> peer.getShipper(log).getAcknowledged().getSequence() < trimmedSequence)
        .map(PeerSite::getSite)
        .toList();
  }

  /** A site that is receiving a snapshot needs the entries since the start of the transfer. */
  private boolean isTransferringSnapshot(String namespaceId) {
    return peers.listPeers(namespaceId).stream()
        .anyMatch(peer -> peer.isTransferringSnapshot(namespaceId));
  }
}
