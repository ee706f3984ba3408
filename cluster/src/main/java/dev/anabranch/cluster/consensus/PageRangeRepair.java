package dev.anabranch.cluster.consensus;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.raft.GroupMembers;
import dev.anabranch.cluster.consensus.raft.ReplicatedLog;
import dev.anabranch.cluster.pages.PageCandidates;
import dev.anabranch.cluster.pages.PageWriter;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.consensus.PageChunk;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One repair of up to {@link PageFetch#MAX_PAGE_COUNT} corrupt pages. It asks its sources in turn:
 * the checksum rows for pages of zeros, each peer, and the replica's own log. A peer that does not
 * answer, or is still copying, is asked again, so no loss is reported while it may have the pages.
 * Confined to the replica's loop.
 */
final class PageRangeRepair {
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(2);

  /** With two peers, this outlasts the time for which a follower defers its entries. */
  private static final int MAX_FAILURE_COUNT = 16;

  private final Replica replica;
  private final ReplicaRows rows;
  private final long firstPageIndex;
  private final int pageCount;
  private final @Nullable PageCandidates candidates;
  private final @Nullable SilentPeers silentPeers;
  private final PageFetch fetch;
  private final PageWriter receiver;
  private final Deque<Supplier<CompletableFuture<?>>> sources = new ArrayDeque<>();
  private int failureCount;

  /**
   * With {@code candidates}, pages are replaced only once the whole range passes their check.
   * Without {@code silentPeers}, it gives up on no peer.
   */
  PageRangeRepair(
      Replica replica,
      ReplicaRows rows,
      long firstPageIndex,
      int pageCount,
      @Nullable PageCandidates candidates,
      @Nullable SilentPeers silentPeers) {
    this.silentPeers = silentPeers;
    this.replica = replica;
    this.rows = rows;
    this.firstPageIndex = firstPageIndex;
    this.pageCount = pageCount;
    this.candidates = candidates;
    fetch =
        new PageFetch(
            replica.getHost(), replica, rows, firstPageIndex, pageCount, /* isRepair= */ true);
    receiver = candidates != null ? candidates : fetch::storePage;
  }

  /** Completes with false if no source has some of the pages. */
  CompletableFuture<Boolean> repairPages(Function<PageWriter, CompletableFuture<?>> logSource) {
    sources.add(this::readZeroPages);
    listPeers().forEach(peer -> sources.add(() -> requestPages(peer)));
    sources.add(() -> logSource.apply(receiver));
    return askNextSource()
        .whenComplete(
            (_, _) -> {
              fetch.close();
              replica
                  .getHost()
                  .runtime()
                  .getMeterRegistry()
                  .counter("anabranch.pages.repaired")
                  .increment(fetch.countReplacedPages());
            });
  }

  /** A leader waits for its peers, because the queries of an open session expect no timeout. */
  private CompletableFuture<Boolean> askNextSource() {
    if (replica.isClosed() || (failureCount >= MAX_FAILURE_COUNT && !replica.isLeader())) {
      return CompletableFuture.failedFuture(
          new ApiException(
              Code.UNAVAILABLE,
              replica.getGroupId() + " has corrupt pages, and no other replica has supplied them"));
    }
    if (sources.isEmpty()) {
      return CompletableFuture.completedFuture(false);
    }
    return sources
        .remove()
        .get()
        .thenCompose(_ -> isComplete() ? CompletableFuture.completedFuture(true) : askNextSource());
  }

  private boolean isComplete() {
    return fetch.isComplete()
        || (candidates != null && candidates.writeValidPages(fetch::storePage));
  }

  private CompletableFuture<?> readZeroPages() {
    return replica
        .runQuery(_ -> rows.readZeroPages(firstPageIndex, pageCount))
        .thenAccept(this::receivePages);
  }

  /** A page that is newer than this replica's rows would fail their check. */
  private CompletableFuture<?> requestPages(NodeId peer) {
    if (!listPeers().contains(peer) || (silentPeers != null && silentPeers.hasPeer(peer))) {
      return CompletableFuture.completedFuture(null);
    }
    return fetch
        .requestPages(peer, FETCH_TIMEOUT)
        .thenCompose(
            chunk ->
                chunk.equals(PageChunk.getDefaultInstance())
                    ? handleCopyingPeer(peer)
                    : replica
                        .awaitApply(chunk.getLastWriteIndex())
                        .thenRun(() -> receivePages(chunk.getWrites())))
        .exceptionallyCompose(
            _ -> {
              failureCount++;
              if (silentPeers != null) {
                silentPeers.recordFailure(peer);
              }
              sources.add(() -> requestPages(peer));
              return Futures.awaitDelay(replica.getLoop(), ReplicatedLog.TICK_INTERVAL)
                  .thenRun(() -> {});
            });
  }

  /**
   * The peer can have the pages once its copy is complete. A query waits for that. A scrub does
   * not, because that copy can be waiting for it.
   */
  private CompletableFuture<Void> handleCopyingPeer(NodeId peer) {
    if (silentPeers == null) {
      throw new ApiException(Code.UNAVAILABLE, peer + " is still copying the group's state");
    }
    silentPeers.addPeer(peer);
    return CompletableFuture.completedFuture(null);
  }

  private void receivePages(ByteString writes) {
    WriteBatch.replayPageWrites(writes, receiver);
  }

  private List<NodeId> listPeers() {
    NodeId localNode = replica.getHost().transport().getLocalNode();
    return GroupMembers.decode(rows.getApplied().getMembers()).getAllMembers().stream()
        .filter(node -> !node.equals(localNode))
        .toList();
  }
}
