package dev.anabranch.server.multisite.replication;

import dev.anabranch.engine.state.Fingerprints;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.history.HistorySegment;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.server.namespace.Authority;
import dev.anabranch.server.namespace.FailoverPaths;
import dev.anabranch.server.namespace.FailoverVersions;
import dev.anabranch.server.partition.LagWindows;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Derives the open lag windows from the namespace's failovers and its peers' watermarks. */
final class PartitionLagWindows implements LagWindows {
  /** A source that has sent nothing of its stranded tail for this long is taken to be down. */
  private static final Duration TAIL_IDLE_TIMEOUT = Duration.ofMinutes(5);

  /** The same for a workflow that has not taken an input or an outcome from the tail's branch. */
  private static final Duration SHORT_IDLE_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration INDEX_REMOVAL_INTERVAL = Duration.ofSeconds(30);

  private final ReplicationSession session;
  private final OriginLogs logs;
  private final PeerSites peers;
  private final long startNanos;
  private final Map<OriginLog, ArrivingTail> tailsByLog = new HashMap<>();
  private @Nullable TailFetcher fetcher;

  /** What the origin of a stranded log has told about the entries that are yet to arrive. */
  private record ArrivingTail(OutcomeIndex index, TailEnds ends) {}

  PartitionLagWindows(ReplicationSession session, OriginLogs logs, PeerSites peers) {
    this.session = session;
    this.logs = logs;
    this.peers = peers;
    this.startNanos = session.getMonotonicNanos();
  }

  void start(TransitionSink sink) {
    fetcher = new TailFetcher(session, sink);
    logs.addCommitListener(this::handleCommit);
  }

  void close() {
    if (fetcher != null) {
      fetcher.close();
    }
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
  public boolean isInArrivingTail(String namespaceId, HistorySegment segment) {
    return findArrivingLog(namespaceId, segment) != null;
  }

  @Override
  public boolean awaitsTransition(WorkflowKey key, long version, long storedSequence) {
    OriginLog log = logs.findLog(key.namespaceId(), version);
    return log != null
        && hasRecentEntry(log)
        && isArriving(log)
        && getTail(log).ends().mayEndAfter(key.workflowId(), storedSequence);
  }

  @Override
  public boolean awaitsOutcome(
      WorkflowKey key,
      List<HistorySegment> segments,
      PendingActivity activity,
      long followedVersion) {
    for (HistorySegment segment : segments) {
      OriginLog log = findArrivingLog(key.namespaceId(), segment);
      if (log != null
          && (log.getVersion() < followedVersion || hasRecentEntry(log))
          && canOutcomeArrive(log, key, segment, activity)) {
        return true;
      }
    }
    return false;
  }

  private boolean canOutcomeArrive(
      OriginLog log, WorkflowKey key, HistorySegment segment, PendingActivity activity) {
    // The steps of earlier formats get their keys only from a scan of the whole tree.
    if (fetcher == null
        || session.context().directory().getFormatVersion() < FormatVersions.VERSION_3) {
      return true;
    }
    long inputKey = Fingerprints.getInputKey(activity.getAttributes());
    return switch (getTail(log)
        .index()
        .lookUpStep(key.workflowId(), activity.getStepKey(), inputKey)) {
      case PENDING -> true;
      case ABSENT -> false;
      case POSSIBLE -> !fetcher.tryCompleteTail(key, segment, getSourceSite(log));
    };
  }

  /** Returns the log of {@code segment}, if that reaches into a tail which is still arriving. */
  private @Nullable OriginLog findArrivingLog(String namespaceId, HistorySegment segment) {
    OriginLog latest = logs.findLatestLog(namespaceId);
    long version = segment.getFailoverVersion();
    if (latest == null || version >= latest.getVersion()) {
      return null;
    }
    OriginLog log = logs.findLog(namespaceId, version);
    return log != null
            && isArriving(log)
            && segment.getLastSequence()
                > getWindowStart(namespaceId, version, version + 1).getSequence()
        ? log
        : null;
  }

  private boolean hasRecentEntry(OriginLog log) {
    return log.getIdleTime(startNanos).compareTo(SHORT_IDLE_TIMEOUT) < 0;
  }

  private boolean isArriving(OriginLog log) {
    return log.getIdleTime(startNanos).compareTo(TAIL_IDLE_TIMEOUT) < 0
        && listAwaitedVersions(log.getNamespaceId()).contains(log.getVersion());
  }

  /** The active site requests the index as soon as a tail begins to arrive. */
  private void handleCommit(OriginLog log) {
    String namespaceId = log.getNamespaceId();
    if (!log.equals(logs.findLatestLog(namespaceId))
        && session.getAuthority(namespaceId) instanceof Authority.Active
        && isArriving(log)) {
      getTail(log).index().continueLoad();
    }
  }

  private ArrivingTail getTail(OriginLog log) {
    return tailsByLog.computeIfAbsent(
        log,
        _ -> {
          scheduleIndexRemoval(log);
          String sourceSite = getSourceSite(log);
          return new ArrivingTail(
              new OutcomeIndex(session, log, sourceSite), new TailEnds(session, log, sourceSite));
        });
  }

  private void scheduleIndexRemoval(OriginLog log) {
    session.schedule(
        INDEX_REMOVAL_INTERVAL,
        () -> {
          if (isArriving(log)) {
            scheduleIndexRemoval(log);
          } else {
            tailsByLog.remove(log);
          }
        });
  }

  private String getSourceSite(OriginLog log) {
    return session
        .context()
        .topology()
        .getSites()
        .get(FailoverVersions.getSiteIndex(log.getVersion()));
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
