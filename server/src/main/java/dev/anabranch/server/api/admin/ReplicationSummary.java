package dev.anabranch.server.api.admin;

import com.google.common.collect.Streams;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.engine.state.Fields;
import dev.anabranch.protocol.admin.LagWindow;
import dev.anabranch.protocol.admin.SiteRole;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.FailoverState;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.reconciliation.ReportGap;
import dev.anabranch.protocol.reconciliation.ReportGapKind;
import dev.anabranch.protocol.replication.LogStatus;
import dev.anabranch.protocol.replication.PartitionStatus;
import dev.anabranch.protocol.replication.PeerLag;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.server.namespace.FailoverVersions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Sums the statuses of the partitions that answered into the lag and windows of a namespace. */
record ReplicationSummary(
    NamespaceRecord namespace, List<PartitionStatus> partitions, int partitionCount) {

  /** Five intervals of the heartbeat on an idle log. */
  private static final Duration MAX_CURRENT_AGE = Duration.ofSeconds(10);

  /** A large site always has a partition whose leader has just changed. */
  List<PeerLag> listLags() {
    Set<String> answeringSites =
        partitions.stream()
            .flatMap(partition -> partition.getPeersList().stream())
            .filter(PeerLag::getReachable)
            .map(PeerLag::getSite)
            .collect(Collectors.toSet());
    Map<String, PeerLag> lagsBySite = new LinkedHashMap<>();
    for (PartitionStatus partition : partitions) {
      for (PeerLag lag : partition.getPeersList()) {
        boolean isReachable =
            lag.getReachable() || (lag.getReconnecting() && answeringSites.contains(lag.getSite()));
        lagsBySite.merge(
            lag.getSite(),
            lag.toBuilder().setReachable(isReachable).clearReconnecting().build(),
            ReplicationSummary::addLags);
      }
    }
    return List.copyOf(lagsBySite.values());
  }

  List<LagWindow> listWindows() {
    List<FailoverRecord> failovers = listCompletedFailovers();
    List<TreeMap<Long, PartitionWindow>> windowsByPartition =
        partitions.stream()
            .map(partition -> new TreeMap<>(PartitionWindow.mapByVersion(partition, failovers)))
            .toList();
    List<LagWindow> windows = new ArrayList<>();
    for (FailoverRecord failover : failovers) {
      List<PartitionWindow> parts =
          Streams.zip(
                  partitions.stream(),
                  windowsByPartition.stream(),
                  (partition, byVersion) -> findWindow(partition, byVersion, failover))
              .flatMap(Optional::stream)
              .toList();
      windows.add(createWindow(failover, parts));
    }
    return windows;
  }

  /** Returns why the reports of the serving site, which has {@code role}, can be incomplete. */
  List<ReportGap> listGaps(SiteRole role, long nowMillis) {
    List<ReportGap> gaps = new ArrayList<>();
    List<FailoverRecord> failovers = listCompletedFailovers();
    List<LagWindow> windows = listWindows();
    for (int index = 0; index < windows.size(); index++) {
      LagWindow window = windows.get(index);
      if (window.getLost() || window.getAwaited()) {
        gaps.add(createGap(failovers.get(index).getSourceSite(), window));
      }
    }
    if (namespace.getReplicated()) {
      findReplicationGap(role, nowMillis).ifPresent(gaps::add);
    }
    return gaps;
  }

  /**
   * Repeated declarations share one record, so several activations can belong to it. A partition
   * skips a version that is superseded before it activates, and then has the next one's window. If
   * that is another site's, the skip is known only once the version is complete.
   */
  private static Optional<PartitionWindow> findWindow(
      PartitionStatus partition,
      NavigableMap<Long, PartitionWindow> windowsByVersion,
      FailoverRecord failover) {
    long version = failover.getTargetVersion();
    Predicate<Map.Entry<Long, PartitionWindow>> isAtTargetSite =
        entry ->
            FailoverVersions.getSiteIndex(entry.getKey()) == FailoverVersions.getSiteIndex(version);
    return windowsByVersion
        .subMap(failover.getSourceVersion(), false, version, true)
        .entrySet()
        .stream()
        .filter(isAtTargetSite)
        .map(Map.Entry::getValue)
        .reduce(PartitionWindow::mergeWindow)
        .or(
            () ->
                Optional.ofNullable(windowsByVersion.ceilingEntry(version))
                    .filter(
                        isAtTargetSite.or(
                            _ -> partition.getCompleteVersionsList().contains(version)))
                    .map(Map.Entry::getValue));
  }

  private Optional<ReportGap> findReplicationGap(SiteRole role, long nowMillis) {
    LongSummaryStatistics completeMillis =
        partitions.stream()
            .flatMap(partition -> partition.getLogsList().stream().map(LogStatus::getWatermark))
            .filter(watermark -> watermark.getFailoverVersion() == namespace.getFailoverVersion())
            .mapToLong(Watermark::getCompleteThroughMillis)
            .summaryStatistics();
    boolean hasAllLogs = completeMillis.getCount() == partitionCount;
    boolean isCurrent =
        role == SiteRole.SITE_ROLE_STANDBY
            ? completeMillis.getMin() >= nowMillis - MAX_CURRENT_AGE.toMillis()
            : role == SiteRole.SITE_ROLE_ACTIVE;
    if (hasAllLogs && isCurrent) {
      return Optional.empty();
    }
    ReportGap.Builder gap =
        ReportGap.newBuilder()
            .setKind(ReportGapKind.REPORT_GAP_KIND_SITE_BEHIND)
            .setSite(namespace.getActiveSite())
            .setFailoverVersion(namespace.getFailoverVersion());
    if (hasAllLogs) {
      gap.setStartTime(Timestamps.fromMillis(completeMillis.getMin()));
    }
    return Optional.of(gap.build());
  }

  private static ReportGap createGap(String sourceSite, LagWindow window) {
    ReportGap.Builder gap =
        ReportGap.newBuilder()
            .setKind(
                window.getLost()
                    ? ReportGapKind.REPORT_GAP_KIND_WINDOW_LOST
                    : ReportGapKind.REPORT_GAP_KIND_WINDOW_OPEN)
            .setSite(sourceSite)
            .setFailoverVersion(window.getSourceVersion());
    Fields.copyIfSet(window.getStartTime(), gap::setStartTime);
    Fields.copyIfSet(window.getEndTime(), gap::setEndTime);
    return gap.build();
  }

  private List<FailoverRecord> listCompletedFailovers() {
    return namespace.getFailoversList().stream()
        .filter(failover -> failover.getState() == FailoverState.FAILOVER_STATE_COMPLETED)
        .toList();
  }

  private LagWindow createWindow(FailoverRecord failover, List<PartitionWindow> parts) {
    LagWindow.Builder window =
        LagWindow.newBuilder()
            .setSourceVersion(failover.getSourceVersion())
            .setFirstVersion(failover.getSourceVersion())
            .setTargetVersion(failover.getTargetVersion())
            .setOpenPartitionCount(partitionCount - parts.size())
            .setAwaited(isAwaited(failover))
            .setLost(failover.getSourceLost() && !isComplete(failover));
    if (parts.isEmpty()) {
      return window.build();
    }
    PartitionWindow total = parts.stream().reduce(PartitionWindow::mergeWindow).orElseThrow();
    window.setFirstVersion(total.firstVersion()).setStrandedEventCount(total.strandedEventCount());
    if (window.getOpenPartitionCount() == 0) {
      window.setEndTime(Timestamps.fromMillis(total.endMillis()));
      if (total.startMillis() > 0) {
        window.setStartTime(Timestamps.fromMillis(total.startMillis()));
      }
    }
    return window.build();
  }

  private boolean isAwaited(FailoverRecord failover) {
    return partitions.stream()
        .anyMatch(
            partition -> partition.getAwaitedVersionsList().contains(failover.getSourceVersion()));
  }

  private boolean isComplete(FailoverRecord failover) {
    return partitions.size() == partitionCount
        && partitions.stream()
            .allMatch(
                partition ->
                    partition.getCompleteVersionsList().contains(failover.getSourceVersion()));
  }

  private static PeerLag addLags(PeerLag first, PeerLag second) {
    return first.toBuilder()
        .setEntryCount(first.getEntryCount() + second.getEntryCount())
        .setEventCount(first.getEventCount() + second.getEventCount())
        .setAgeMillis(Math.max(first.getAgeMillis(), second.getAgeMillis()))
        .setReachable(first.getReachable() && second.getReachable())
        .setReceivingSnapshot(first.getReceivingSnapshot() || second.getReceivingSnapshot())
        .build();
  }
}
