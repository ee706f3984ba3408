package dev.anabranch.cluster.pages;

import static dev.anabranch.cluster.pages.PageFormat.BLOCK_BYTES;
import static dev.anabranch.cluster.pages.PageReader.PAGE_BYTES;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.BlockBatch;
import dev.anabranch.cluster.storage.DirectChannels;
import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file of pages, which its first write creates. Reads can run concurrently with one writer. */
final class PageFile {
  static final String DIRECTORY = "pages";

  private static final Logger LOGGER = LoggerFactory.getLogger(PageFile.class);
  private static final int MAX_PAGES_PER_CALL = 64;
  private static final ThreadLocal<ByteBuffer> READ_BUFFER =
      ThreadLocal.withInitial(() -> DirectChannels.allocateBlocks(MAX_PAGES_PER_CALL));

  private static final int GROWTH_DIVISOR = 16;
  private static final int MIN_GROWTH_COUNT = 16;
  private static final int MAX_GROWTH_COUNT = 2048;
  private static final int MIN_COPIED_PAGE_COUNT = 256;
  private static final int ZERO_PAGE_COUNT = 256;
  private static final ByteBuffer ZERO_BLOCKS = DirectChannels.allocateBlocks(ZERO_PAGE_COUNT);

  private final Disk disk;
  private final String path;
  private volatile @Nullable DiskFile file;
  private volatile long pageCount;
  private volatile long syncedPageCount;
  private boolean hasUnsyncedWrites;
  private boolean hasUnsyncedName;

  PageFile(Disk disk, String name) {
    this.disk = disk;
    path = DIRECTORY + "/" + name;
  }

  /** An earlier process can have left the file unsynced. */
  DiskFile openFile() throws IOException {
    DiskFile opened = file;
    if (opened == null) {
      opened = disk.openUncachedFile(path);
      pageCount = opened.getSize() / BLOCK_BYTES;
      file = opened;
      hasUnsyncedName = true;
      hasUnsyncedWrites = true;
    }
    return opened;
  }

  long getPageCount() {
    return pageCount;
  }

  long getSyncedPageCount() {
    return syncedPageCount;
  }

  /**
   * Fills the zeroed {@code pages}. Returns the unreadable and the invalid ones, relative to {@code
   * firstPageIndex}.
   */
  BitSet readPages(long firstPageIndex, byte[] pages) {
    var corruptPages = new BitSet();
    int storedCount = Math.clamp(pageCount - firstPageIndex, 0, pages.length / PAGE_BYTES);
    DiskFile opened = file;
    int maxCallCount = MAX_PAGES_PER_CALL;
    for (int index = 0; opened != null && index < storedCount; ) {
      int callCount = Math.min(storedCount - index, maxCallCount);
      ByteBuffer blocks = READ_BUFFER.get().clear().limit(callCount * BLOCK_BYTES);
      try {
        opened.read((firstPageIndex + index) * BLOCK_BYTES, blocks);
      } catch (IOException exception) {
        // One bad sector fails the whole call, so the remaining pages are read singly.
        maxCallCount = 1;
        if (callCount == 1) {
          LOGGER.warn(
              "Cannot read page {} of {}: {}", firstPageIndex + index, path, exception.toString());
          corruptPages.set(index++);
        }
        continue;
      }
      // The file can be growing.
      blocks.flip();
      for (int endIndex = index + callCount; index < endIndex; index++) {
        corruptPages.set(
            index,
            blocks.remaining() >= BLOCK_BYTES
                && !PageFormat.decodePage(
                    firstPageIndex + index, blocks, pages, index * PAGE_BYTES));
      }
    }
    return corruptPages;
  }

  /** Adds the pages to {@code batch}. Flush that before any other write, sync or deletion. */
  void writePages(SortedMap<Long, ByteString> contentByIndex, BlockBatch batch) throws IOException {
    if (contentByIndex.isEmpty()) {
      return;
    }
    DiskFile opened = openFile();
    hasUnsyncedWrites = true;
    if (contentByIndex.lastKey() >= pageCount) {
      growFile(opened, contentByIndex.tailMap(pageCount));
    }
    for (Map.Entry<Long, ByteString> page : contentByIndex.entrySet()) {
      ByteBuffer block = batch.addBlocks(opened, page.getKey() * BLOCK_BYTES, BLOCK_BYTES);
      PageFormat.encodePage(page.getKey(), page.getValue(), block);
    }
  }

  /**
   * Writes zeros ahead of {@code addedPages}. A write to a hole or to space from {@code fallocate}
   * changes the file system's metadata, and takes twice the CPU. A copy fills the file itself.
   */
  private void growFile(DiskFile opened, SortedMap<Long, ByteString> addedPages)
      throws IOException {
    long endPageIndex = addedPages.lastKey() + 1;
    if (addedPages.size() < MIN_COPIED_PAGE_COUNT) {
      int stepCount = Math.clamp(pageCount / GROWTH_DIVISOR, MIN_GROWTH_COUNT, MAX_GROWTH_COUNT);
      long index = Math.max(pageCount, endPageIndex - stepCount);
      for (endPageIndex += stepCount; index < endPageIndex; index += ZERO_PAGE_COUNT) {
        int byteCount = (int) Math.min(endPageIndex - index, ZERO_PAGE_COUNT) * BLOCK_BYTES;
        opened.write(index * BLOCK_BYTES, ZERO_BLOCKS.slice(0, byteCount));
      }
    }
    pageCount = endPageIndex;
  }

  void syncFile() throws IOException {
    DiskFile opened = file;
    if (hasUnsyncedWrites && opened != null) {
      opened.sync();
    }
    if (hasUnsyncedName) {
      disk.syncDirectory(DIRECTORY);
    }
    hasUnsyncedWrites = false;
    hasUnsyncedName = false;
    syncedPageCount = pageCount;
  }

  void deleteFile() throws IOException {
    if (file != null) {
      DiskFile opened = openFile();
      pageCount = 0;
      syncedPageCount = 0;
      file = null;
      opened.close();
      disk.deleteFile(path);
      disk.syncDirectory(DIRECTORY);
    }
  }

  /** Later reads fail. */
  void closeFile() throws IOException {
    if (file != null) {
      openFile().close();
    }
  }
}
