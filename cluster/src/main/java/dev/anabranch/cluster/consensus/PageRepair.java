package dev.anabranch.cluster.consensus;

import com.google.common.collect.Sets;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.raft.GroupMembers;
import dev.anabranch.cluster.consensus.raft.ReplicatedLog;
import dev.anabranch.cluster.pages.CorruptPagesException;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.consensus.PageChunk;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces a replica's corrupt pages with those of its peers. Call it on the replica's loop. */
final class PageRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(PageRepair.class);
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(2);

  /** With two peers, this outlasts the time for which a follower defers its entries. */
  private static final int MAX_ATTEMPT_COUNT = 16;

  private final HostContext host;
  private final Replica replica;
  private final ReplicaRows rows;

  PageRepair(HostContext host, Replica replica, ReplicaRows rows) {
    this.host = host;
    this.replica = replica;
    this.rows = rows;
  }

  /** Rethrows {@code failure} of a read for a peer, which then asks another replica. */
  static PageChunk refuseCorruptPages(Throwable failure) {
    if (Futures.unwrapFailure(failure) instanceof CorruptPagesException) {
      throw new ApiException(Code.DATA_LOSS, "these pages are corrupt on this node too");
    }
    throw Futures.requireApiException(failure);
  }

  /** Repeats {@code query} after each repair. Fails if the same pages are corrupt again. */
  <T> CompletableFuture<T> runWithRepair(Supplier<CompletableFuture<T>> query) {
    return runWithRepair(query, Set.of());
  }

  private <T> CompletableFuture<T> runWithRepair(
      Supplier<CompletableFuture<T>> query, Set<PageRange> repairedRanges) {
    return query
        .get()
        .exceptionallyCompose(
            failure -> {
              if (!(Futures.unwrapFailure(failure) instanceof CorruptPagesException corruption)) {
                return CompletableFuture.failedFuture(failure);
              }
              var range = new PageRange(corruption.getFirstPageIndex(), corruption.getPageCount());
              String description = replica.getGroupId() + ": " + corruption.getMessage();
              if (repairedRanges.contains(range)) {
                throw new ApiException(Code.DATA_LOSS, description + ", also on another replica");
              }
              LOGGER.error("{}. Repairing them from a peer", description, corruption);
              return repairRange(range)
                  .thenCompose(
                      _ ->
                          runWithRepair(
                              query, Sets.union(repairedRanges, Set.of(range)).immutableCopy()));
            });
  }

  private CompletableFuture<?> repairRange(PageRange range) {
    int pageCount = Math.min(range.pageCount(), PageFetch.MAX_PAGE_COUNT);
    var fetch =
        new PageFetch(host, replica, rows, range.firstPageIndex(), pageCount, /* isRepair= */ true);
    return fetchFromPeers(fetch, 0, new HashSet<>())
        .whenComplete((_, _) -> fetch.close())
        .thenCompose(
            _ -> {
              host.runtime()
                  .getMeterRegistry()
                  .counter("anabranch.pages.repaired")
                  .increment(fetch.countReplacedPages());
              return pageCount == range.pageCount()
                  ? CompletableFuture.completedFuture(true)
                  : repairRange(
                          new PageRange(
                              range.firstPageIndex() + pageCount, range.pageCount() - pageCount))
                      .thenApply(_ -> true);
            });
  }

  /**
   * Merges the intact pages of the peers. A leader waits for them, because the queries of an open
   * session expect no timeout.
   */
  private CompletableFuture<Void> fetchFromPeers(
      PageFetch fetch, int attemptIndex, Set<NodeId> answeredPeers) {
    List<NodeId> peers =
        GroupMembers.decode(rows.getApplied().getMembers()).getAllMembers().stream()
            .filter(
                node ->
                    !node.equals(host.transport().getLocalNode()) && !answeredPeers.contains(node))
            .toList();
    if (peers.isEmpty()
        || replica.isClosed()
        || (attemptIndex >= MAX_ATTEMPT_COUNT && !replica.isLeader())) {
      return CompletableFuture.failedFuture(
          new ApiException(
              peers.isEmpty() ? Code.DATA_LOSS : Code.UNAVAILABLE,
              replica.getGroupId() + " has corrupt pages, and no other replica has supplied them"));
    }
    NodeId peer = peers.get(attemptIndex % peers.size());
    return fetch
        .fetchPages(peer, FETCH_TIMEOUT)
        .handle((_, failure) -> failure == null)
        .thenCompose(
            hasAnswered -> {
              if (!hasAnswered) {
                return Futures.awaitDelay(replica.getLoop(), ReplicatedLog.TICK_INTERVAL)
                    .thenCompose(_ -> fetchFromPeers(fetch, attemptIndex + 1, answeredPeers));
              }
              answeredPeers.add(peer);
              return fetch.isComplete()
                  ? CompletableFuture.<Void>completedFuture(null)
                  : fetchFromPeers(fetch, attemptIndex + 1, answeredPeers);
            });
  }

  private record PageRange(long firstPageIndex, int pageCount) {}
}
