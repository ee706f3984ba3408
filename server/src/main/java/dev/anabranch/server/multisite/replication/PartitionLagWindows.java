package dev.anabranch.server.multisite.replication;

import dev.anabranch.engine.history.HistoryTree;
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
import dev.anabranch.server.namespace.NamespaceSites;
import dev.anabranch.server.partition.LagWindows;
import dev.anabranch.server.partition.OmittedResults;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.ArrayList;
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
  private final Map<TailLogId, ArrivingTail> tailsByLog = new HashMap<>();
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
    long version = segment.getFailoverVersion();
    return isStranded(namespaceId, segment)
        && !listArrivingLogs(namespaceId, version, TAIL_IDLE_TIMEOUT).isEmpty();
  }

  @Override
  public boolean awaitsTransition(WorkflowKey key, HistoryTree tree, long version) {
    return listArrivingLogs(key.namespaceId(), version, SHORT_IDLE_TIMEOUT).stream()
        .anyMatch(
            id ->
                getTail(id)
                    .ends()
                    .mayEndAfter(key.workflowId(), tree.getLastSequence(id.version())));
  }

  @Override
  public boolean awaitsLosingTail(WorkflowEntry entry) {
    // No fetched page is stored until salvage has freed some of these bytes.
    if (entry.getSalvageableBytes() >= OmittedResults.MAX_KEPT_BYTES) {
      return false;
    }
    WorkflowKey key = entry.getKey();
    HistoryTree tree = entry.getTree();
    // A source of an earlier format cannot answer, and the wait would last for all its workflows.
    if (session.context().directory().getFormatVersion() < FormatVersions.VERSION_5) {
      return false;
    }
    for (HistorySegment segment : tree.getSegments()) {
      long version = segment.getFailoverVersion();
      if (isStranded(key.namespaceId(), segment)
          && version < tree.getWinningTipId().getFailoverVersion()
          && listArrivingLogs(key.namespaceId(), version, SHORT_IDLE_TIMEOUT).stream()
              .anyMatch(id -> !tryCompleteTail(id, key, tree))) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean awaitsOutcome(
      WorkflowKey key, HistoryTree tree, PendingActivity activity, long followedVersion) {
    for (HistorySegment segment : tree.getSegments()) {
      long version = segment.getFailoverVersion();
      Duration timeout = version < followedVersion ? TAIL_IDLE_TIMEOUT : SHORT_IDLE_TIMEOUT;
      if (isStranded(key.namespaceId(), segment)
          && listArrivingLogs(key.namespaceId(), version, timeout).stream()
              .anyMatch(id -> canOutcomeArrive(id, key, tree, activity))) {
        return true;
      }
    }
    return false;
  }

  private boolean canOutcomeArrive(
      TailLogId id, WorkflowKey key, HistoryTree tree, PendingActivity activity) {
    // The steps of earlier formats get their keys only from a scan of the whole tree.
    if (session.context().directory().getFormatVersion() < FormatVersions.VERSION_3) {
      return true;
    }
    long inputKey = Fingerprints.getInputKey(activity.getAttributes());
    OutcomeIndex index = getTail(id).index();
    return switch (index.lookUpStep(key.workflowId(), activity.getStepKey(), inputKey)) {
      case PENDING -> true;
      case ABSENT -> false;
      case POSSIBLE -> !tryCompleteTail(id, key, tree);
    };
  }

  /** Returns whether the workflow has all its inputs and outcomes in the log {@code id}. */
  private boolean tryCompleteTail(TailLogId id, WorkflowKey key, HistoryTree tree) {
    long storedSequence = tree.getLastSequence(id.version());
    // A fetch continues a segment, so the log must bring the first transition of a later version.
    return storedSequence == 0
        ? !getTail(id).ends().mayEndAfter(key.workflowId(), 0)
        : fetcher != null
            && fetcher.tryCompleteTail(key, id.version(), storedSequence, id.sourceSite());
  }

  /** Returns whether a later version was activated without the end of {@code segment}. */
  private boolean isStranded(String namespaceId, HistorySegment segment) {
    long version = segment.getFailoverVersion();
    for (OriginLog log : logs.listLogs(namespaceId)) {
      if (log.getVersion() > version && log.getDescriptor().hasActivation()) {
        List<Watermark> bounds = log.getDescriptor().getActivation().getWatermarksList();
        if (segment.getLastSequence() > Watermarks.getOrStart(bounds, version).getSequence()) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns the awaited logs of the tail that begins in {@code version}, or none if its source has
   * sent nothing for {@code idleTimeout}. A tail continues in the versions that its site has taken
   * over from itself.
   */
  private List<TailLogId> listArrivingLogs(String namespaceId, long version, Duration idleTimeout) {
    NamespaceRecord namespace = session.context().directory().findById(namespaceId);
    List<FailoverRecord> failovers = namespace == null ? List.of() : namespace.getFailoversList();
    List<Long> versions = new ArrayList<>(List.of(version));
    for (FailoverRecord failover : failovers) {
      if (failover.getSourceVersion() == versions.getLast()
          && FailoverPaths.hasLagWindow(failover)
          && failover.getSourceSite().equals(failover.getTargetSite())) {
        versions.add(failover.getTargetVersion());
      }
    }
    String site =
        session.context().topology().getSites().get(FailoverVersions.getSiteIndex(version));
    // A new leader gives the source the timeout to resume, unless that is known to be down.
    boolean isDown =
        idleTimeout.equals(SHORT_IDLE_TIMEOUT)
            && namespace != null
            && NamespaceSites.isDetached(namespace, site);
    long idleStartNanos = isDown ? startNanos - idleTimeout.toNanos() : startNanos;
    if (versions.stream()
        .map(each -> logs.findLog(namespaceId, each))
        .noneMatch(
            log -> log != null && log.getIdleTime(idleStartNanos).compareTo(idleTimeout) < 0)) {
      return List.of();
    }
    return listAwaitedVersions(namespaceId).stream()
        .filter(versions::contains)
        .distinct()
        .map(each -> new TailLogId(namespaceId, each, site))
        .toList();
  }

  /** The active site requests the index as soon as a tail begins to arrive. */
  private void handleCommit(OriginLog log) {
    String namespaceId = log.getNamespaceId();
    if (!log.equals(logs.findLatestLog(namespaceId))
        && session.getAuthority(namespaceId) instanceof Authority.Active) {
      listArrivingLogs(namespaceId, log.getVersion(), TAIL_IDLE_TIMEOUT)
          .forEach(id -> getTail(id).index().continueLoad());
    }
  }

  private ArrivingTail getTail(TailLogId id) {
    return tailsByLog.computeIfAbsent(
        id,
        _ -> {
          scheduleIndexRemoval(id);
          return new ArrivingTail(new OutcomeIndex(session, logs, id), new TailEnds(session, id));
        });
  }

  private void scheduleIndexRemoval(TailLogId id) {
    session.schedule(
        INDEX_REMOVAL_INTERVAL,
        () -> {
          if (listAwaitedVersions(id.namespaceId()).contains(id.version())
              && logs.listLogs(id.namespaceId()).stream().anyMatch(log -> isRecentLogOf(log, id))) {
            scheduleIndexRemoval(id);
          } else {
            tailsByLog.remove(id);
          }
        });
  }

  private boolean isRecentLogOf(OriginLog log, TailLogId id) {
    return FailoverVersions.getSiteIndex(log.getVersion())
            == FailoverVersions.getSiteIndex(id.version())
        && log.getIdleTime(startNanos).compareTo(TAIL_IDLE_TIMEOUT) < 0;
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
