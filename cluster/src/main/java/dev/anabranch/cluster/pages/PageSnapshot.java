package dev.anabranch.cluster.pages;

import static dev.anabranch.cluster.pages.PageReader.PAGE_BYTES;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.google.rpc.Code;
import dev.anabranch.cluster.storage.BlockBatch;
import dev.anabranch.protocol.ApiException;
import java.io.IOException;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A group's pages at one entry, for as long as a backup takes. Before the writer first replaces a
 * page, it appends the old content to this snapshot's file. Thread-safe.
 */
public final class PageSnapshot implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PageSnapshot.class);

  private final GroupPages source;
  private final PageFile file;
  private final long entryIndex;
  private final long pageCount;
  private final Map<Long, Long> fileIndexesByPage = new ConcurrentHashMap<>();
  private volatile boolean isClosed;

  PageSnapshot(GroupPages source, PageFile file, long entryIndex, long pageCount) {
    this.source = source;
    this.file = file;
    this.entryIndex = entryIndex;
    this.pageCount = pageCount;
  }

  /** Returns an index from which on all pages have only zeros. */
  public long getPageCount() {
    return pageCount;
  }

  /**
   * Fails with {@code ABORTED} if the preserved version of a page is corrupt, because the peers
   * have replaced theirs too.
   */
  public CheckedPages readPages(PageChecksums expected) {
    long firstPageIndex = expected.getFirstPageIndex();
    byte[] pages = new byte[Math.multiplyExact(expected.getPageCount(), PAGE_BYTES)];
    var checked = new CheckedPages(expected, pages, readStoredPages(firstPageIndex, pages));
    if (checked.getCorruptPages().stream()
        .anyMatch(index -> fileIndexesByPage.containsKey(firstPageIndex + index))) {
      throw new ApiException(
          Code.ABORTED, "a corrupt page was replaced during the backup; start it again");
    }
    return checked;
  }

  /** A page that is not preserved after the read of the source was unchanged during that read. */
  private BitSet readStoredPages(long firstPageIndex, byte[] pages) {
    int readCount = pages.length / PAGE_BYTES;
    BitSet corruptPages = source.readPages(firstPageIndex, pages, () -> entryIndex);
    for (int index = 0; index < readCount; index++) {
      Long fileIndex = fileIndexesByPage.get(firstPageIndex + index);
      if (fileIndex != null || firstPageIndex + index >= pageCount) {
        byte[] page = new byte[PAGE_BYTES];
        corruptPages.set(index, fileIndex != null && !file.readPages(fileIndex, page).isEmpty());
        System.arraycopy(page, 0, pages, index * PAGE_BYTES, PAGE_BYTES);
      }
    }
    if (isClosed) {
      throw new ApiException(
          Code.ABORTED,
          "the snapshot of the pages has been closed, because the replica has moved or a page is corrupt; start the backup again");
    }
    return corruptPages;
  }

  /** Runs on the writer's thread. A failure ends only this snapshot. */
  void preservePages(Set<Long> pageIndexes, BlockBatch emptyBatch) {
    SortedMap<Long, ByteString> contentByFileIndex = new TreeMap<>();
    Map<Long, Long> addedIndexes = new HashMap<>();
    try {
      for (long pageIndex : pageIndexes) {
        if (pageIndex < pageCount && !fileIndexesByPage.containsKey(pageIndex)) {
          long fileIndex = (long) fileIndexesByPage.size() + addedIndexes.size();
          byte[] page = new byte[PAGE_BYTES];
          if (!readStoredPages(pageIndex, page).isEmpty()) {
            throw new CorruptPagesException(pageIndex, 1);
          }
          contentByFileIndex.put(fileIndex, UnsafeByteOperations.unsafeWrap(page));
          addedIndexes.put(pageIndex, fileIndex);
        }
      }
      file.writePages(contentByFileIndex, emptyBatch);
      emptyBatch.flushBlocks();
      fileIndexesByPage.putAll(addedIndexes);
    } catch (IOException | CorruptPagesException | ApiException exception) {
      if (!isClosed) {
        LOGGER.warn("Closing the snapshot of a backup: {}", exception.getMessage());
        close();
      }
    }
  }

  @Override
  public void close() {
    isClosed = true;
    source.removeSnapshot(this, file);
  }
}
