package dev.anabranch.cluster.pages;

import static dev.anabranch.cluster.pages.PageFormat.BLOCK_BYTES;
import static dev.anabranch.cluster.pages.PageReader.PAGE_BYTES;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** A file of pages, which its first write creates. Reads can run concurrently with one writer. */
final class PageFile {
  static final String DIRECTORY = "pages";

  private static final int MAX_PAGES_PER_CALL = 256;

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
   * Fills the zeroed {@code pages}. Returns the corrupt ones, relative to {@code firstPageIndex}.
   */
  BitSet readPages(long firstPageIndex, byte[] pages) {
    var corruptPages = new BitSet();
    int storedCount = Math.clamp(pageCount - firstPageIndex, 0, pages.length / PAGE_BYTES);
    DiskFile opened = file;
    for (int index = 0; opened != null && index < storedCount; ) {
      int callCount = Math.min(storedCount - index, MAX_PAGES_PER_CALL);
      ByteBuffer blocks = ByteBuffer.allocate(callCount * BLOCK_BYTES);
      try {
        opened.read((firstPageIndex + index) * BLOCK_BYTES, blocks);
      } catch (IOException exception) {
        throw new CorruptPagesException(firstPageIndex + index, callCount, exception);
      }
      for (blocks.clear(); blocks.hasRemaining(); index++) {
        corruptPages.set(
            index,
            !PageFormat.decodePage(firstPageIndex + index, blocks, pages, index * PAGE_BYTES));
      }
    }
    return corruptPages;
  }

  /** Writes each run of consecutive pages with one call. */
  void writePages(SortedMap<Long, ByteString> contentByIndex) throws IOException {
    List<Map.Entry<Long, ByteString>> pages = List.copyOf(contentByIndex.entrySet());
    for (int start = 0; start < pages.size(); ) {
      long firstPageIndex = pages.get(start).getKey();
      int runLength = 1;
      while (start + runLength < pages.size()
          && runLength < MAX_PAGES_PER_CALL
          && pages.get(start + runLength).getKey() == firstPageIndex + runLength) {
        runLength++;
      }
      ByteBuffer blocks = ByteBuffer.allocate(runLength * BLOCK_BYTES);
      pages
          .subList(start, start + runLength)
          .forEach(page -> PageFormat.encodePage(page.getKey(), page.getValue(), blocks));
      openFile().write(firstPageIndex * BLOCK_BYTES, blocks.flip());
      pageCount = Math.max(getPageCount(), firstPageIndex + runLength);
      hasUnsyncedWrites = true;
      start += runLength;
    }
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
