package dev.anabranch.cluster.consensus;

import static dev.anabranch.cluster.pages.PageReader.PAGE_BYTES;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.pages.CorruptPagesException;
import dev.anabranch.cluster.pages.PageReader;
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
 * also be newer than this replica's rows; the log then writes it again.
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

  /** Encodes one write for each of {@code pages}. */
  static ByteString encodePages(long firstPageIndex, byte[] pages) {
    var writes = new WriteBatch();
    for (int index = 0; index < pages.length / PAGE_BYTES; index++) {
      PageWrite write =
          PageWrite.create(firstPageIndex + index, pages, index * PAGE_BYTES, PAGE_BYTES);
      writes.addPageWrite(write);
    }
    return writes.drainEncoded();
  }

  /** Like {@link #encodePages}, without the corrupt pages of {@code reader}. */
  static ByteString encodeIntactPages(PageReader reader, long firstPageIndex, int pageCount) {
    ByteString writes = ByteString.EMPTY;
    for (long index = firstPageIndex; index < firstPageIndex + pageCount; index++) {
      try {
        writes = writes.concat(encodePages(index, reader.readPages(index, 1)));
      } catch (CorruptPagesException _) {
        // The requester asks another replica for this page.
      }
    }
    return writes;
  }

  /**
   * Queues the pages of {@code peer}, and completes on the loop. It can be repeated after a
   * failure.
   */
  CompletableFuture<PageChunk> fetchPages(NodeId peer, Duration timeout) {
    return host.transport()
        .call(peer, FETCH_PAGES, request, timeout)
        .thenComposeAsync(this::awaitRowsOfChunk, replica.getLoop())
        .whenCompleteAsync(
            (chunk, failure) -> {
              if (failure == null && !replica.isClosed() && rows.hasPageListener(listener)) {
                WriteBatch.replayWrites(chunk.getWrites(), new WriteBatch(), this::storePage);
                replica.requestCycle();
              }
            },
            replica.getLoop());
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

  /** A leader's queries must not read a page that is newer than its rows. */
  private CompletableFuture<PageChunk> awaitRowsOfChunk(PageChunk chunk) {
    return replica.isLeader()
        ? replica.awaitApply().thenApply(_ -> chunk)
        : CompletableFuture.completedFuture(chunk);
  }

  private void storePage(PageWrite write) {
    receivedPages.set(getRelativeIndex(write.firstPageIndex()));
    if (!overwrittenPages.get(getRelativeIndex(write.firstPageIndex()))) {
      rows.queueCopiedPage(write);
    }
  }

  private void recordWrite(PageWrite write) {
    overwrittenPages.set(
        getRelativeIndex(write.firstPageIndex()), getRelativeIndex(write.getEndPageIndex()));
  }

  private int getRelativeIndex(long pageIndex) {
    return Math.clamp(pageIndex - request.getFirstPageIndex(), 0, request.getPageCount());
  }
}
