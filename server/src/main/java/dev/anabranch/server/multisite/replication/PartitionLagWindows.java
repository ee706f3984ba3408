package dev.anabranch.server.multisite.replication;

import dev.anabranch.protocol.history.HistorySegment;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.server.namespace.FailoverPaths;
import dev.anabranch.server.partition.LagWindows;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Derives the open lag windows from the namespace's failovers and its peers' watermarks. */
final class PartitionLagWindows implements LagWindows {
  /** A source that has sent nothing of its stranded tail for this long is taken to be down. */
  private static final Duration TAIL_IDLE_TIMEOUT = Duration.ofMinutes(5);

  private final ReplicationSession session;
  private final OriginLogs logs;
  private final PeerSites peers;
  private final long startNanos;

  PartitionLagWindows(ReplicationSession session, OriginLogs logs, PeerSites peers) {
    this.session = session;
    this.logs = logs;
    this.peers = peers;
    this.startNanos = session.getMonotonicNanos();
  }

  @Override
  public List<Long> listAwaitedVersions(String namespaceId) {
    NamespaceRecord namespace = session.context().directory().findById(namespaceId);
    List<FailoverRecord> failovers = namespace == null ? List.of() : namespace.getFailoversList();
    return failovers.stream()
        .filter(FailoverPaths::hasLagWindow)
        .filter(
            failover ->
                peers.mayHoldStrandedEntries(
                    namespaceId, failover.getSourceSite(), failover.getSourceVersion()))
        .map(FailoverRecord::getSourceVersion)
        .toList();
  }

  @Override
  public Watermark getWindowStart(String namespaceId, long version, long activatedVersion) {
    List<Watermark> watermarks =
        logs.listLogs(namespaceId).stream()
            .filter(
                log -> log.getVersion() >= activatedVersion && log.getDescriptor().hasActivation())
            .findFirst()
            .map(log -> log.getDescriptor().getActivation().getWatermarksList())
            .orElse(List.of());
    return Watermarks.getOrStart(watermarks, version);
  }

  @Override
  public List<Watermark> getActivation(String namespaceId, long version) {
    OriginLog log = logs.findLog(namespaceId, version);
    return log == null ? List.of() : log.getDescriptor().getActivation().getWatermarksList();
  }

  @Override
  public boolean hasPartialTail(String namespaceId, List<HistorySegment> segments) {
    OriginLog latest = logs.findLatestLog(namespaceId);
    if (latest == null) {
      return false;
    }
    List<Watermark> bounds = latest.getDescriptor().getActivation().getWatermarksList();
    for (HistorySegment segment : segments) {
      long version = segment.getFailoverVersion();
      if (version < latest.getVersion()
          && segment.getLastSequence() > Watermarks.getOrStart(bounds, version).getSequence()
          && isArriving(logs.findLog(namespaceId, version))
          && listAwaitedVersions(namespaceId).contains(version)) {
        return true;
      }
    }
    return false;
  }

  private boolean isArriving(@Nullable OriginLog log) {
    return log != null && log.getIdleTime(startNanos).compareTo(TAIL_IDLE_TIMEOUT) < 0;
  }

  @Override
  public boolean hasFailedOverWithin(String namespaceId, Duration period) {
    return session.context().directory().getMinFailoverAge(namespaceId).compareTo(period) < 0;
  }

  @Override
  public String describeLastFailover(String namespaceId) {
    return findLossyFailover(namespaceId)
        .map(
            failover ->
                "the failover from %s (version %d) to %s (version %d)"
                    .formatted(
                        failover.getSourceSite(),
                        failover.getSourceVersion(),
                        failover.getTargetSite(),
                        failover.getTargetVersion()))
        .orElse("an earlier failover");
  }

  private Optional<FailoverRecord> findLossyFailover(String namespaceId) {
    NamespaceRecord namespace = session.context().directory().findById(namespaceId);
    List<FailoverRecord> failovers = namespace == null ? List.of() : namespace.getFailoversList();
    return failovers.reversed().stream().filter(FailoverPaths::hasLagWindow).findFirst();
  }
}
