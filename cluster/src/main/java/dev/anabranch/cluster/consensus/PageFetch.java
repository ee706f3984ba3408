package dev.anabranch.cluster.consensus;

import static dev.anabranch.cluster.pages.PageReader.PAGE_BYTES;

import dev.anabranch.cluster.pages.PageWrite;
import dev.anabranch.cluster.pages.PageWriter;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.consensus.PageChunk;
import dev.anabranch.protocol.consensus.PageRequest;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;

/**
 * Replaces a range of a replica's pages with those of a peer, while the replica applies entries.
 *
 * <p>The peer must have applied every entry that this replica had at the start. A page that a later
 * entry has written here is exact, and the peer's can be older, so it stays. A page of the peer can
 * also be newer than the rows of a copy; the log then writes it again.
 */
final class PageFetch {
  static final PeerMethod<PageRequest, PageChunk> FETCH_PAGES =
      new PeerMethod<>(
          "raft.fetch-pages", TrafficClass.BULK, PageRequest.parser(), PageChunk.parser());
  static final int MAX_PAGE_COUNT = TransferPacer.MAX_CHUNK_BYTES / PAGE_BYTES;

  private final HostContext host;
  private final Replica replica;
  private final ReplicaRows rows;
  private final PageRequest request;
  private final BitSet overwrittenPages = new BitSet();
  private final BitSet receivedPages = new BitSet();
  private final PageWriter listener = this::recordWrite;

  /** Call every method on the replica's loop. */
  PageFetch(
      HostContext host,
      Replica replica,
      ReplicaRows rows,
      long firstPageIndex,
      int pageCount,
      boolean isRepair) {
    this.host = host;
    this.replica = replica;
    this.rows = rows;
    request =
        PageRequest.newBuilder()
            .setGroup(replica.getGroupId().getNumber())
            .setFirstPageIndex(firstPageIndex)
            .setPageCount(pageCount)
            .setOmitsCorruptPages(isRepair)
            .setRequiredIndex(rows.getApplied().getLastPageWrite().getIndex())
            .build();
    rows.addPageListener(listener);
  }

  static int getPageCount(PageRequest request) {
    return Math.clamp(request.getPageCount(), 1, MAX_PAGE_COUNT);
  }

  /** Completes on the loop. It can be repeated after a failure. */
  CompletableFuture<PageChunk> requestPages(NodeId peer, Duration timeout) {
    return host.transport()
        .call(peer, FETCH_PAGES, request, timeout)
        .whenCompleteAsync((_, _) -> {}, replica.getLoop());
  }

  /** Queues one received page, unless the log or an earlier source has replaced it. */
  void storePage(PageWrite write) {
    int index = getRelativeIndex(write.firstPageIndex());
    if (replica.isClosed()
        || !rows.hasPageListener(listener)
        || overwrittenPages.get(index)
        || receivedPages.get(index)) {
      return;
    }
    receivedPages.set(index);
    if (request.getOmitsCorruptPages()) {
      rows.getPages().queueRepair(write);
    } else {
      rows.queueCopiedPage(write);
    }
    replica.requestCycle();
  }

  /** Returns the number of pages that a peer or the log has replaced. */
  int countReplacedPages() {
    var replacedPages = (BitSet) receivedPages.clone();
    replacedPages.or(overwrittenPages);
    return replacedPages.cardinality();
  }

  boolean isComplete() {
    return countReplacedPages() == request.getPageCount();
  }

  void close() {
    rows.removePageListener(listener);
  }

  private void recordWrite(PageWrite write) {
    overwrittenPages.set(
        getRelativeIndex(write.firstPageIndex()), getRelativeIndex(write.getEndPageIndex()));
  }

  private int getRelativeIndex(long pageIndex) {
    return Math.clamp(pageIndex - request.getFirstPageIndex(), 0, request.getPageCount());
  }
}
