package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.consensus.raft.ReplicatedLog;
import dev.anabranch.cluster.pages.PageReader;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.PageChunk;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Copies all pages of a group from its leader, with several {@link PageFetch}es in flight. It
 * survives a change of leader, and starts again after a restart of this node.
 */
final class PageTransfer {
  private static final int MAX_FETCH_COUNT = 4;
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration WRITER_POLL_INTERVAL = Duration.ofMillis(20);

  private final HostContext host;
  private final Replica replica;
  private final ReplicaRows rows;
  private @Nullable NodeId leader;
  private long nextPageIndex;
  private long endPageIndex;
  private boolean hasLeaderPageCount;
  private int fetchCount;
  private boolean hasReservation;
  private boolean isClosed;

  PageTransfer(HostContext host, Replica replica, ReplicaRows rows) {
    this.host = host;
    this.replica = replica;
    this.rows = rows;
    // The first response has the leader's page count.
    endPageIndex = Math.max(1, rows.getPages().getPageCount());
  }

  /** Starts further fetches. Returns whether all pages have been copied. */
  boolean advanceTransfer(@Nullable NodeId currentLeader) {
    leader = currentLeader;
    reserveFetch();
    return fetchCount == 0;
  }

  void close() {
    isClosed = true;
  }

  /** A group holds one reservation, so that a change of the rate takes effect soon. */
  private void reserveFetch() {
    if (isClosed
        || hasReservation
        || fetchCount == MAX_FETCH_COUNT
        || nextPageIndex >= endPageIndex) {
      return;
    }
    TransferPacer.Reservation reservation = host.transferPacer().reserveChunk();
    long firstPageIndex = nextPageIndex;
    int pageCount = Math.max(1, reservation.byteCount() / PageReader.PAGE_BYTES);
    nextPageIndex += pageCount;
    fetchCount++;
    hasReservation = true;
    replica
        .getLoop()
        .schedule(
            reservation.delay(),
            () -> {
              hasReservation = false;
              fetchPages(firstPageIndex, pageCount);
              reserveFetch();
            });
  }

  private void fetchPages(long firstPageIndex, int pageCount) {
    if (isClosed || replica.isClosed()) {
      return;
    }
    Runnable retry = () -> fetchPages(firstPageIndex, pageCount);
    long startNanos = host.runtime().getClock().getMonotonicNanos();
    if (leader == null) {
      replica.getLoop().schedule(ReplicatedLog.TICK_INTERVAL, retry);
      return;
    }
    if (!host.pageStore().acceptsCopiedPages()) {
      host.transferPacer().recordFetch(startNanos, /* isCongested= */ true);
      replica.getLoop().schedule(WRITER_POLL_INTERVAL, retry);
      return;
    }
    var fetch =
        new PageFetch(host, replica, rows, firstPageIndex, pageCount, /* isRepair= */ false);
    Futures.handleOutcome(
        fetch.requestPages(leader, FETCH_TIMEOUT),
        replica.getLoop(),
        (chunk, failure) -> {
          if (failure == null) {
            WriteBatch.replayPageWrites(chunk.getWrites(), fetch::storePage);
            host.transferPacer().recordFetch(startNanos, chunk.getSlowCommits());
            finishFetch(chunk);
          } else {
            replica.getLoop().schedule(ReplicatedLog.TICK_INTERVAL, retry);
          }
          fetch.close();
        });
  }

  /** Pages that the leader adds after its first response arrive in the log. */
  private void finishFetch(PageChunk chunk) {
    fetchCount--;
    if (!hasLeaderPageCount) {
      hasLeaderPageCount = true;
      endPageIndex = Math.max(endPageIndex, chunk.getTotalPageCount());
    }
    host.runtime()
        .getMeterRegistry()
        .counter("anabranch.consensus.transferred.bytes")
        .increment(chunk.getWrites().size());
    replica.requestCycle();
  }
}
