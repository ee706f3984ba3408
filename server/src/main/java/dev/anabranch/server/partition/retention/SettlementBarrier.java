package dev.anabranch.server.partition.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.retention.SettlementStatus;
import dev.anabranch.protocol.retention.SettlementStatusRequest;
import dev.anabranch.server.partition.WorkflowStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Determines the time up to which a namespace has settled in all its partitions: no earlier
 * transition can still lose, and the orphans of those that have lost are suspended. Until then a
 * rollback in another partition can need a tombstone. Confined to one partition's loop.
 *
 * <p>It asks the leaders of the active site in two rounds. The second shows that the transitions of
 * the first have settled, and that no command has moved to a partition that had already answered.
 */
final class SettlementBarrier {
  static final PeerMethod<SettlementStatusRequest, SettlementStatus> GET_STATUS =
      new PeerMethod<>(
          "retention.getSettlementStatus",
          TrafficClass.DATA,
          SettlementStatusRequest.parser(),
          SettlementStatus.parser());

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(4);

  /** Attempts for one namespace are at least this fraction of the tombstone retention apart. */
  private static final int MAX_ATTEMPTS_PER_RETENTION = 100;

  private final WorkflowStore store;
  private final GroupRouter router;
  private final int partitionCount;
  private final long retentionMillis;
  private final Map<String, Progress> progressByNamespaceId = new HashMap<>();

  private static final class Progress {
    long settledTimeMillis;
    long attemptTimeMillis;
    long firstRoundTimeMillis;
    // By partition index. Empty if the next attempt begins with the first round.
    List<SettlementStatus> firstRound = List.of();
  }

  SettlementBarrier(WorkflowStore store, GroupRouter router, int partitionCount) {
    this.store = store;
    this.router = router;
    this.partitionCount = partitionCount;
    this.retentionMillis = store.getContext().getOptions().tombstoneRetention().toMillis();
  }

  /** Half of the tombstone retention is a margin for the clock that measured {@code timeMillis}. */
  boolean hasPassed(String namespaceId, long timeMillis) {
    return timeMillis + retentionMillis / 2 <= getProgress(namespaceId).settledTimeMillis;
  }

  /** Completes with {@link #hasPassed}. Calls for one namespace must not overlap. */
  CompletableFuture<Boolean> tryAdvanceTo(String namespaceId, long timeMillis) {
    if (hasPassed(namespaceId, timeMillis)) {
      return completedFuture(true);
    }
    Progress progress = getProgress(namespaceId);
    NamespaceRecord namespace = store.getContext().getDirectory().findById(namespaceId);
    long nowMillis = store.getContext().getWallClockMillis();
    long elapsedMillis = Math.abs(nowMillis - progress.attemptTimeMillis);
    if (namespace == null || elapsedMillis < retentionMillis / MAX_ATTEMPTS_PER_RETENTION) {
      return completedFuture(false);
    }
    progress.attemptTimeMillis = nowMillis;
    CompletableFuture<Void> attempt =
        progress.firstRound.isEmpty()
            ? runBothRounds(namespace, progress)
            : runSecondRound(namespace, progress);
    return attempt.thenApply(_ -> hasPassed(namespaceId, timeMillis));
  }

  void removeNamespace(String namespaceId) {
    progressByNamespaceId.remove(namespaceId);
  }

  private CompletableFuture<Void> runBothRounds(NamespaceRecord namespace, Progress progress) {
    return requestStatuses(namespace, List.of())
        .thenCompose(
            statuses -> {
              if (!statuses.stream().allMatch(SettlementStatus::getQuiescent)) {
                return completedFuture(null);
              }
              progress.firstRound = statuses;
              progress.firstRoundTimeMillis = progress.attemptTimeMillis;
              return runSecondRound(namespace, progress);
            });
  }

  private CompletableFuture<Void> runSecondRound(NamespaceRecord namespace, Progress progress) {
    return requestStatuses(namespace, progress.firstRound)
        .thenAccept(
            statuses -> {
              if (!removePositions(statuses).equals(removePositions(progress.firstRound))) {
                progress.firstRound = List.of();
              } else if (statuses.stream().allMatch(SettlementStatus::getEarlierIdSettled)) {
                progress.firstRound = List.of();
                progress.settledTimeMillis = progress.firstRoundTimeMillis;
              }
            });
  }

  /** The remaining fields are equal in both rounds if each partition has stayed quiescent. */
  private static List<SettlementStatus> removePositions(List<SettlementStatus> statuses) {
    List<SettlementStatus> results = new ArrayList<>();
    for (SettlementStatus status : statuses) {
      SettlementStatus.Builder result = status.toBuilder().clearEarlierIdSettled();
      result.getLastIdBuilder().clearOriginSequence();
      results.add(result.build());
    }
    return results;
  }

  private CompletableFuture<List<SettlementStatus>> requestStatuses(
      NamespaceRecord namespace, List<SettlementStatus> earlierStatuses) {
    List<CompletableFuture<SettlementStatus>> statuses = new ArrayList<>();
    for (int index = 0; index < partitionCount; index++) {
      var request = SettlementStatusRequest.newBuilder().setNamespaceId(namespace.getId());
      if (!earlierStatuses.isEmpty()) {
        request.setEarlierId(earlierStatuses.get(index).getLastId());
      }
      GroupId group = GroupId.forPartition(index);
      statuses.add(
          router
              .callLeader(
                  namespace.getActiveSite(), group, GET_STATUS, request.build(), CALL_TIMEOUT)
              // A partition that does not answer is not known to be quiescent.
              .exceptionally(_ -> SettlementStatus.getDefaultInstance()));
    }
    return Futures.collectAll(statuses)
        .whenCompleteAsync((_, _) -> {}, store.getSession().getLoop());
  }

  private Progress getProgress(String namespaceId) {
    return progressByNamespaceId.computeIfAbsent(namespaceId, _ -> new Progress());
  }
}
