package dev.anabranch.server.replication;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.FailoverKind;
import dev.anabranch.protocol.namespace.FailoverState;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.Activation;
import dev.anabranch.protocol.replication.LogEntry;
import dev.anabranch.protocol.replication.NamespaceWatermarks;
import dev.anabranch.server.namespace.FailoverVersions;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Opens the origin log of a new failover version. Its first entry holds the watermarks of all
 * earlier versions: the partition's reported lag window.
 *
 * <p>Unless a graceful failover has drained the previous version, it first takes what the reachable
 * sites have, for a bounded time. That narrows the window; safety does not depend on it. The bound
 * does not apply while a reachable site has to send a full copy.
 */
final class Activator {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(1);

  private final ReplicationSession session;
  private final OriginLogs logs;
  private final PeerSites peers;
  private final ConditionWaiters waiters;

  Activator(ReplicationSession session, OriginLogs logs, PeerSites peers) {
    this.session = session;
    this.logs = logs;
    this.peers = peers;
    this.waiters = new ConditionWaiters(session);
    logs.addCommitListener(log -> waiters.recheckConditions());
  }

  /** Runs {@code onReady}, in a later loop task, when {@code version} should be activated. */
  void catchUp(String namespaceId, long version, Runnable onReady) {
    List<PeerSite> sources =
        mayLackEntries(namespaceId, version) ? peers.listPeers(namespaceId) : List.of();
    Map<PeerSite, NamespaceWatermarks> reports = new HashMap<>();
    for (PeerSite source : sources) {
      session.continueWith(
          source.requestMissingEntries(),
          response -> {
            reports.put(source, Watermarks.getNamespace(response, namespaceId));
            waiters.recheckConditions();
          },
          error -> waiters.recheckConditions());
    }
    CompletableFuture<Void> caughtUp =
        waiters.await(
            () ->
                sources.stream().allMatch(peer -> isCaughtUp(namespaceId, peer, reports.get(peer))),
            CATCH_UP_TIMEOUT,
            () -> new ApiException(Code.DEADLINE_EXCEEDED, "A peer site has further entries."));
    session.continueWith(
        caughtUp,
        value -> onReady.run(),
        timeoutError -> {
          if (reports.values().stream().anyMatch(NamespaceWatermarks::getCallerNeedsCopy)) {
            catchUp(namespaceId, version, onReady);
          } else {
            onReady.run();
          }
        });
  }

  /** Stages the first entry of {@code version}. */
  void activateVersion(String namespaceId, long version) {
    long nowMillis = session.getWallClockMillis();
    Activation.Builder activation = Activation.newBuilder().setActivationTimeMillis(nowMillis);
    logs.listLogs(namespaceId).forEach(earlier -> activation.addWatermarks(earlier.getStaged()));
    LogEntry entry =
        LogEntry.newBuilder().setTimestampMillis(nowMillis).setActivation(activation).build();
    logs.getOrCreateLog(namespaceId, version).appendActivation(entry);
  }

  /** Returns whether nothing more is expected from {@code peer}. */
  private boolean isCaughtUp(
      String namespaceId, PeerSite peer, @Nullable NamespaceWatermarks report) {
    return report == null
        ? peer.getReachability() == PeerSite.Reachability.UNREACHABLE
        : logs.hasCommitted(namespaceId, report.getWatermarksList());
  }

  /** A namespace's first version has no predecessor, and a graceful failover has drained it. */
  private boolean mayLackEntries(String namespaceId, long version) {
    NamespaceRecord namespace = session.context().directory().findById(namespaceId);
    if (namespace == null || namespace.getFailoverVersion() != version) {
      return true;
    }
    if (namespace.getFailoversCount() == 0) {
      return version != FailoverVersions.getInitialVersion(FailoverVersions.getSiteIndex(version));
    }
    return namespace.getFailoversList().stream()
        .noneMatch(
            failover ->
                failover.getKind() == FailoverKind.FAILOVER_KIND_GRACEFUL
                    && failover.getState() == FailoverState.FAILOVER_STATE_COMPLETED
                    && failover.getTargetVersion() == version);
  }
}
