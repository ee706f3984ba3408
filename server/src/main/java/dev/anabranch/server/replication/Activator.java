package dev.anabranch.server.replication;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.FailoverKind;
import dev.anabranch.protocol.namespace.FailoverState;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.Activation;
import dev.anabranch.protocol.replication.LogEntry;
import dev.anabranch.protocol.replication.Watermark;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * Opens the origin log of a new failover version. Its first entry holds the watermarks of all
 * earlier versions: the partition's reported lag window.
 *
 * <p>After a forced or automatic failover it first takes what the reachable sites have, for a
 * bounded time. That narrows the window; safety does not depend on it.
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
    logs.addCommitListener(log -> waiters.recheck());
  }

  /** Runs {@code onReady}, in a later loop task, when {@code version} should be activated. */
  void catchUp(String namespaceId, long version, Runnable onReady) {
    List<PeerSite> sources =
        mayLackEntries(namespaceId, version) ? peers.listPeers(namespaceId) : List.of();
    Map<String, List<Watermark>> positionsBySite = new HashMap<>();
    for (PeerSite source : sources) {
      session.continueWith(
          source.requestMissingEntries(),
          response -> {
            positionsBySite.put(
                source.getSite(), Watermarks.listForNamespace(response, namespaceId));
            waiters.recheck();
          },
          error -> waiters.recheck());
    }
    BooleanSupplier isCaughtUp =
        () ->
            sources.stream()
                .allMatch(
                    source -> {
                      List<Watermark> positions = positionsBySite.get(source.getSite());
                      return positions == null
                          ? source.getReachability() == PeerSite.Reachability.UNREACHABLE
                          : positions.stream().allMatch(end -> hasReached(namespaceId, end));
                    });
    session.continueWith(
        waiters.await(
            isCaughtUp,
            CATCH_UP_TIMEOUT,
            () -> new ApiException(Code.DEADLINE_EXCEEDED, "A peer site has further entries.")),
        caughtUp -> onReady.run(),
        timeoutError -> onReady.run());
  }

  /** Stages the first entry of {@code version}. */
  void activate(String namespaceId, long version) {
    long nowMillis = session.getWallClockMillis();
    Activation.Builder activation = Activation.newBuilder().setActivationTimeMillis(nowMillis);
    logs.listLogs(namespaceId).forEach(earlier -> activation.addWatermarks(earlier.getStaged()));
    LogEntry entry =
        LogEntry.newBuilder().setTimestampMillis(nowMillis).setActivation(activation).build();
    logs.getOrCreateLog(namespaceId, version).append(entry, entry.toByteString());
  }

  private boolean hasReached(String namespaceId, Watermark position) {
    OriginLog log = logs.findLog(namespaceId, position.getFailoverVersion());
    return position.getSequence() <= (log == null ? 0 : log.getStaged().getSequence());
  }

  /** A namespace's first version has no predecessor, and a graceful failover has drained it. */
  private boolean mayLackEntries(String namespaceId, long version) {
    NamespaceRecord namespace = session.context().directory().findById(namespaceId);
    return namespace == null
        || namespace.getFailoverVersion() != version
        || namespace.getFailoversList().stream()
            .anyMatch(
                failover ->
                    failover.getState() == FailoverState.FAILOVER_STATE_COMPLETED
                        && failover.getTargetVersion() == version
                        && failover.getKind() != FailoverKind.FAILOVER_KIND_GRACEFUL);
  }
}
