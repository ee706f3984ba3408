package dev.anabranch.server.multisite.replication;

import dev.anabranch.protocol.namespace.FailoverKind;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.FailoverState;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.NamespaceWatermarks;
import dev.anabranch.protocol.replication.Watermark;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * Tracks the failovers whose whole stranded tail a partition stores, so that a later loss of their
 * source is not reported as a loss of the window.
 *
 * <p>Only the source can tell where its tail ends, and only while it has its disks. A site with new
 * ones, or a partition that is created again, accepts nothing before its directory marks those
 * failovers as lost. Every other site learns it from a report whose watermarks it has reached.
 */
record CompleteVersions(ReplicationSession session, OriginLogs logs, VersionFences fences) {
  /** Returns the source versions of those failovers. */
  SortedSet<Long> listVersions(String namespaceId) {
    SortedSet<Long> versions = new TreeSet<>();
    long latestVersion = 0;
    for (OriginLog log : logs.listLogs(namespaceId)) {
      versions.addAll(log.getDescriptor().getCompleteVersionsList());
      if (log.getCommitted().getSequence() > 0) {
        latestVersion = log.getVersion();
      }
    }
    // The record is read second, so that it is from after the site's registration.
    boolean isAccepting = fences.isAccepting(namespaceId);
    NamespaceRecord namespace = session.findLiveNamespace(namespaceId);
    if (isAccepting && namespace != null) {
      for (FailoverRecord failover : namespace.getFailoversList()) {
        // A site that has stored a later version appends nothing more to an earlier one.
        if (canHaveTailAtSource(failover)
            && failover.getSourceSite().equals(session.getLocalSite())
            && failover.getSourceVersion() < latestVersion) {
          versions.add(failover.getSourceVersion());
        }
      }
    }
    return versions;
  }

  void recordReport(NamespaceWatermarks report) {
    String namespaceId = report.getNamespaceId();
    OriginLog latestLog = logs.findLatestLog(namespaceId);
    if (latestLog == null || report.getCompleteVersionsCount() == 0) {
      return;
    }
    long firstIncompleteVersion = findFirstIncompleteVersion(report);
    SortedSet<Long> addedVersions = new TreeSet<>(report.getCompleteVersionsList());
    addedVersions.removeAll(listVersions(namespaceId));
    addedVersions.headSet(firstIncompleteVersion).forEach(latestLog::addCompleteVersion);
  }

  private long findFirstIncompleteVersion(NamespaceWatermarks report) {
    List<Watermark> committed = logs.listCommittedWatermarks(report.getNamespaceId());
    return report.getWatermarksList().stream()
        .filter(position -> !Watermarks.containsAll(committed, List.of(position)))
        .mapToLong(Watermark::getFailoverVersion)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  static boolean canHaveTailAtSource(FailoverRecord failover) {
    return failover.getState() == FailoverState.FAILOVER_STATE_COMPLETED
        && failover.getKind() != FailoverKind.FAILOVER_KIND_GRACEFUL
        && !failover.getSourceLost();
  }
}
