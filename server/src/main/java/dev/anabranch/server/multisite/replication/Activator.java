package dev.anabranch.server.multisite.replication;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.FailoverKind;
import dev.anabranch.protocol.namespace.FailoverState;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.Activation;
import dev.anabranch.protocol.replication.LogEntry;
import dev.anabranch.protocol.replication.NamespaceWatermarks;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.server.namespace.FailoverVersions;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Opens the origin log of a new failover version. Its first entry holds the watermarks of all
 * earlier versions: the partition's reported lag window.
 *
 * <p>Unless a graceful failover has drained the previous version, a quorum of sites must first
 * fence the earlier versions, and this site must store what they had by then. That includes every
 * confirmed transition (R9), and has no timeout.
 *
 * <p>It also takes what all reachable sites have, which narrows the window. That wait is bounded,
 * except while a reachable site has to send a snapshot.
 */
final class Activator {
  private static final Duration ROUND_TIMEOUT = Duration.ofSeconds(1);

  private final ReplicationSession session;
  private final OriginLogs logs;
  private final PeerSites peers;
  private final VersionFences fences;
  private final SegmentFetcher fetcher;
  private final ConditionWaiters waiters;

  /** By namespace ID: the catch-ups that have outlasted a round. */
  private final Map<String, ActivationQuorum> delayedQuorums = new HashMap<>();

  Activator(
      ReplicationSession session,
      OriginLogs logs,
      PeerSites peers,
      VersionFences fences,
      SegmentFetcher fetcher) {
    this.session = session;
    this.logs = logs;
    this.peers = peers;
    this.fences = fences;
    this.fetcher = fetcher;
    this.waiters = new ConditionWaiters(session);
    logs.addCommitListener(log -> waiters.recheckConditions());
  }

  /**
   * Runs {@code onFinished}, in a later loop task, when the version of {@code namespace} can be
   * activated or is no longer the current one.
   */
  void catchUp(NamespaceRecord namespace, Runnable onFinished) {
    if (fences.isRecovering(namespace.getId()) || mayLackEntries(namespace)) {
      new CatchUp(namespace, onFinished).startRound();
    } else {
      session.leader().getLoop().execute(onFinished);
    }
  }

  /** See {@link ActivationQuorum#listAwaitedSites}. */
  List<String> listAwaitedSites(String namespaceId) {
    ActivationQuorum quorum = delayedQuorums.get(namespaceId);
    return quorum == null ? List.of() : quorum.listAwaitedSites();
  }

  /** Stages this site's own fence and the first entry of the version of {@code namespace}. */
  void activateVersion(NamespaceRecord namespace) {
    fences.recordCatchUp(namespace);
    long nowMillis = session.getWallClockMillis();
    Activation.Builder activation = Activation.newBuilder().setActivationTimeMillis(nowMillis);
    logs.listLogs(namespace.getId())
        .forEach(earlier -> activation.addWatermarks(earlier.getStaged()));
    LogEntry entry =
        LogEntry.newBuilder().setTimestampMillis(nowMillis).setActivation(activation).build();
    logs.getOrCreateLog(namespace.getId(), namespace.getFailoverVersion()).appendActivation(entry);
  }

  /**
   * A namespace's first version has no predecessor. A graceful failover has drained a source that
   * has every confirmed transition, provided that the source had activated its own version.
   */
  private boolean mayLackEntries(NamespaceRecord namespace) {
    long version = namespace.getFailoverVersion();
    if (namespace.getFailoversCount() == 0) {
      return version != FailoverVersions.getInitialVersion(FailoverVersions.getSiteIndex(version));
    }
    List<Watermark> committed = logs.listCommittedWatermarks(namespace.getId());
    return namespace.getFailoversList().stream()
        .noneMatch(
            failover ->
                failover.getKind() == FailoverKind.FAILOVER_KIND_GRACEFUL
                    && failover.getState() == FailoverState.FAILOVER_STATE_COMPLETED
                    && failover.getTargetVersion() == version
                    && Watermarks.hasActivation(committed, failover.getSourceVersion()));
  }

  /** The catch-up for one version. Each round repeats the calls that can have been lost. */
  private final class CatchUp {
    private final NamespaceRecord namespace;
    private final String namespaceId;
    private final Runnable onFinished;
    private final ActivationQuorum quorum;

    CatchUp(NamespaceRecord namespace, Runnable onFinished) {
      this.namespace = namespace;
      this.namespaceId = namespace.getId();
      this.onFinished =
          () -> {
            delayedQuorums.remove(namespace.getId());
            onFinished.run();
          };
      this.quorum = new ActivationQuorum(session, logs, fences, fetcher, namespace);
    }

    void startRound() {
      NamespaceRecord current = session.findLiveNamespace(namespaceId);
      if (current == null || current.getFailoverVersion() != namespace.getFailoverVersion()) {
        session.leader().getLoop().execute(onFinished);
        return;
      }
      List<PeerSite> sources = peers.listPeers(namespaceId);
      Map<PeerSite, NamespaceWatermarks> reports = new HashMap<>();
      for (PeerSite source : sources) {
        quorum.requestFence(source.getSite(), waiters::recheckConditions);
        requestEntries(source, reports);
      }
      CompletableFuture<Void> caughtUp =
          waiters.await(
              () ->
                  quorum.isReached()
                      && sources.stream().allMatch(peer -> isCaughtUp(peer, reports.get(peer))),
              ROUND_TIMEOUT,
              () -> new ApiException(Code.DEADLINE_EXCEEDED, "A peer site has further entries."));
      session.continueWith(caughtUp, _ -> onFinished.run(), _ -> handleTimeout(reports.values()));
    }

    private void handleTimeout(Collection<NamespaceWatermarks> reports) {
      if (quorum.isReached()
          && reports.stream().noneMatch(NamespaceWatermarks::getCallerNeedsSnapshot)) {
        onFinished.run();
      } else {
        delayedQuorums.put(namespaceId, quorum);
        quorum.fetchMissingEntries();
        quorum.requestEpochIfNeeded();
        startRound();
      }
    }

    private void requestEntries(PeerSite source, Map<PeerSite, NamespaceWatermarks> reports) {
      session.continueWith(
          source.requestMissingEntries(namespaceId),
          response -> {
            reports.put(source, Watermarks.getNamespace(response, namespaceId));
            waiters.recheckConditions();
          },
          _ -> waiters.recheckConditions());
    }

    /** Returns whether nothing more is expected from {@code peer}. */
    private boolean isCaughtUp(PeerSite peer, @Nullable NamespaceWatermarks report) {
      return report == null
          ? peer.getReachability() == PeerSite.Reachability.UNREACHABLE
          : logs.hasCommitted(namespaceId, report.getWatermarksList());
    }
  }
}
