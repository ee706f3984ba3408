package dev.anabranch.cluster.pages;

import static dev.anabranch.cluster.pages.PageReader.PAGE_BYTES;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.cluster.storage.BlockBatch;
import dev.anabranch.protocol.ApiException;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One group's pages on this node: a file, and a queue of the writes that it still lacks.
 * Thread-safe.
 *
 * <p>A write stays in the queue until its log record is durable, so that a replay can repair a torn
 * page. It also stays while a {@link Pin} from before it is open, so that a reader has a snapshot.
 */
public final class GroupPages {
  /** A null {@code write} deletes all pages. */
  private record QueuedWrite(@Nullable PageWrite write, long entryIndex, long logPosition) {
    int getPageCount() {
      return write == null ? 1 : Math.max(1, Math.ceilDiv(write.content().size(), PAGE_BYTES));
    }
  }

  private final PageStore store;
  private final PageFile file;
  private final List<PageSnapshot> snapshots = new CopyOnWriteArrayList<>();
  private final Deque<QueuedWrite> queue = new ArrayDeque<>();

  /** Oldest first. */
  private final Deque<Pin> pins = new ArrayDeque<>();

  // Each of these counts writes since the start of the process.
  private long queuedCount;
  private long publishedCount;
  private long writtenCount;

  private int batchedCount;

  GroupPages(PageStore store, PageFile file) {
    this.store = store;
    this.file = file;
  }

  /** Queues a write of the committed entry {@code entryIndex}, before its rows are readable. */
  public void queueWrite(PageWrite write, long entryIndex, long logPosition) {
    addToQueue(new QueuedWrite(write, entryIndex, logPosition));
  }

  /**
   * Queues the current content of one corrupt page, for every reader. A queued write of that page
   * is a repair itself, and earlier readers must not get its content.
   */
  public synchronized void queueRepair(PageWrite write) {
    if (listWrites(write.firstPageIndex(), write.getEndPageIndex()).isEmpty()) {
      queueWrite(write, 0, 0);
    }
  }

  /**
   * Deletes all pages once the record at {@code logPosition} is durable. Open readers fail at once.
   */
  public synchronized void queueDeletion(long logPosition) {
    failReaders();
    if (getPageCount() > 0) {
      addToQueue(new QueuedWrite(null, 0, logPosition));
    }
  }

  /** Fails the open queries and snapshots, whose rows no longer describe the pages. */
  public synchronized void failReaders() {
    pins.forEach(pin -> pin.isOutdated = true);
    snapshots.forEach(PageSnapshot::close);
  }

  private synchronized void addToQueue(QueuedWrite queued) {
    queue.add(queued);
    queuedCount++;
    store.addQueuedPages(queued.getPageCount());
  }

  /** Declares that every later snapshot of the rows has the entries of all queued writes. */
  public synchronized void publishWrites() {
    if (publishedCount != queuedCount) {
      publishedCount = queuedCount;
      store.requestWriteOfFullBatch();
    }
  }

  /** Returns an index from which on all pages have only zeros. */
  public synchronized long getPageCount() {
    long pageCount = file.getPageCount();
    for (QueuedWrite queued : queue) {
      if (queued.write != null) {
        pageCount = Math.max(pageCount, queued.write.getEndPageIndex());
      }
    }
    return pageCount;
  }

  /** Returns a number of pages that the file has after any later crash, until a deletion. */
  public synchronized long getSyncedPageCount() {
    return queue.stream().anyMatch(queued -> queued.write == null) ? 0 : file.getSyncedPageCount();
  }

  /** Call it before opening the snapshot of the rows. */
  public synchronized Pin openPin() {
    var pin = new Pin(publishedCount);
    pins.add(pin);
    return pin;
  }

  /**
   * Opens a snapshot that delays no write. Call it on the loop, at the applied {@code entryIndex}.
   */
  public PageSnapshot openSnapshot(long entryIndex) {
    var snapshot = new PageSnapshot(this, store.createSnapshotFile(), entryIndex, getPageCount());
    snapshots.add(snapshot);
    return snapshot;
  }

  void removeSnapshot(PageSnapshot snapshot, PageFile snapshotFile) {
    snapshots.remove(snapshot);
    store.runOnWriter(snapshotFile::deleteFile);
  }

  PageFile getFile() {
    return file;
  }

  synchronized long getQueuedCount() {
    return queuedCount;
  }

  synchronized long getWrittenCount() {
    return writtenCount;
  }

  /** Like {@link PageFile#readPages}, with the queued writes up to the entry {@code entryIndex}. */
  BitSet readPages(long firstPageIndex, byte[] pages, LongSupplier entryIndex) {
    int pageCount = pages.length / PAGE_BYTES;
    // A write that leaves the queue after this line can be incomplete in the read below.
    List<QueuedWrite> overlapping = listWrites(firstPageIndex, firstPageIndex + pageCount);
    BitSet corruptPages = file.readPages(firstPageIndex, pages);
    long lastEntryIndex = overlapping.isEmpty() ? 0 : entryIndex.getAsLong();
    for (QueuedWrite queued : overlapping) {
      if (queued.entryIndex <= lastEntryIndex) {
        PageWrite write =
            queued.write != null
                ? queued.write
                : new PageWrite(firstPageIndex, pageCount, ByteString.EMPTY);
        write.applyToPages(firstPageIndex, pages);
        corruptPages.clear(
            Math.clamp(write.firstPageIndex() - firstPageIndex, 0, pageCount),
            Math.clamp(write.getEndPageIndex() - firstPageIndex, 0, pageCount));
      }
    }
    return corruptPages;
  }

  private synchronized List<QueuedWrite> listWrites(long startPageIndex, long endPageIndex) {
    List<QueuedWrite> overlapping = new ArrayList<>();
    for (QueuedWrite queued : queue) {
      if (queued.write == null || queued.write.overlapsRange(startPageIndex, endPageIndex)) {
        overlapping.add(queued);
      }
    }
    return overlapping;
  }

  /**
   * Adds what may leave the queue to {@code batch}, each page once. Returns the number of pages.
   * Call {@link #removeBatchedWrites} after the flush.
   */
  int addQueuedPages(long durablePosition, BlockBatch batch) throws IOException {
    List<QueuedWrite> writes = listWritable(durablePosition);
    NavigableMap<Long, ByteString> contentByIndex = new TreeMap<>();
    for (QueuedWrite queued : writes) {
      if (queued.write == null) {
        contentByIndex.clear();
        file.deleteFile();
      } else {
        splitWrite(queued.write, contentByIndex);
      }
    }
    removeZerosAfterEnd(contentByIndex);
    for (PageSnapshot snapshot : snapshots) {
      batch.flushBlocks();
      snapshot.preservePages(contentByIndex.keySet(), batch);
    }
    file.writePages(contentByIndex, batch);
    batchedCount = writes.size();
    return contentByIndex.size();
  }

  private static void splitWrite(PageWrite write, Map<Long, ByteString> contentByIndex) {
    for (long index = write.firstPageIndex(); index < write.getEndPageIndex(); index++) {
      contentByIndex.put(index, write.getPageContent(index));
    }
  }

  /** A snapshot must preserve a page that an earlier write of the same batch has set. */
  private void removeZerosAfterEnd(NavigableMap<Long, ByteString> contentByIndex) {
    while (snapshots.isEmpty()
        && !contentByIndex.isEmpty()
        && contentByIndex.lastKey() >= file.getPageCount()
        && contentByIndex.lastEntry().getValue().isEmpty()) {
      contentByIndex.pollLastEntry();
    }
  }

  private synchronized List<QueuedWrite> listWritable(long durablePosition) {
    long endCount = pins.isEmpty() ? publishedCount : pins.getFirst().visibleCount;
    return queue.stream()
        .limit(endCount - writtenCount)
        .takeWhile(queued -> queued.logPosition < durablePosition)
        .toList();
  }

  synchronized void removeBatchedWrites() {
    int pageCount = 0;
    for (int index = 0; index < batchedCount; index++) {
      pageCount += queue.remove().getPageCount();
    }
    writtenCount += batchedCount;
    batchedCount = 0;
    store.addQueuedPages(-pageCount);
  }

  /** Keeps later writes out of the file, for the duration of one query. */
  public final class Pin implements AutoCloseable {
    private final long visibleCount;

    private volatile boolean isOutdated;

    private Pin(long visibleCount) {
      this.visibleCount = visibleCount;
    }

    /**
     * Returns the pages after the entry {@code entryIndex}, which was applied at or after the pin.
     */
    public CheckedPages readPages(PageChecksums expected, LongSupplier entryIndex) {
      byte[] pages = new byte[Math.multiplyExact(expected.getPageCount(), PAGE_BYTES)];
      BitSet invalidPages =
          GroupPages.this.readPages(expected.getFirstPageIndex(), pages, entryIndex);
      if (isOutdated) {
        throw new ApiException(Code.UNAVAILABLE, "the replica has deleted its pages");
      }
      return new CheckedPages(expected, pages, invalidPages);
    }

    @Override
    public void close() {
      synchronized (GroupPages.this) {
        pins.remove(this);
      }
    }
  }
}
