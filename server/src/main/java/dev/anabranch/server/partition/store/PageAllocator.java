package dev.anabranch.server.partition.store;

import static com.google.common.base.Verify.verify;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.protocol.partition.HistoryBlock;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/**
 * A buddy allocator of a partition's pages. Confined to the session's loop.
 *
 * <p>Each namespace has its own bitmap rows, so that its rows can be deleted as ranges without a
 * read of its blocks. Its pages are then <b>abandoned</b> until they have been zeroed.
 */
public final class PageAllocator {
  public static final int MAX_BLOCK_PAGE_COUNT = 16;

  private static final int MAX_ORDER = Integer.numberOfTrailingZeros(MAX_BLOCK_PAGE_COUNT);
  private static final int PAGES_PER_BITMAP = 512;
  private static final String ABANDONED = "";

  private final Map<String, NavigableMap<Integer, BitSet>> bitmapsByNamespace = new HashMap<>();

  /** For each order, the free runs of 2^order pages that are not part of a larger free run. */
  private final List<BitSet> freeRuns = Stream.generate(BitSet::new).limit(MAX_ORDER + 1L).toList();

  private int endPageIndex;

  private PageAllocator() {}

  /** Blocks. */
  public static PageAllocator readBitmaps(KeyValueReader reader) {
    PageAllocator allocator = new PageAllocator();
    BitSet usedPages = new BitSet();
    KeyBuilder prefix = PartitionTable.PAGE_BITMAP.startKey();
    reader.scan(
        prefix.build(),
        prefix.buildPrefixEnd(),
        (key, value) -> {
          KeyParser fields = new KeyParser(key);
          fields.readByte();
          String namespaceId = fields.readString();
          int bitmapIndex = fields.readInt();
          BitSet bitmap = BitSet.valueOf(value);
          allocator.getBitmaps(namespaceId).put(bitmapIndex, bitmap);
          visitRuns(bitmapIndex, bitmap, (first, count) -> usedPages.set(first, first + count));
          return true;
        });
    allocator.endPageIndex =
        Math.ceilDiv(usedPages.length(), MAX_BLOCK_PAGE_COUNT) * MAX_BLOCK_PAGE_COUNT;
    usedPages.flip(0, allocator.endPageIndex);
    visitRuns(0, usedPages, allocator::addFreePages);
    return allocator;
  }

  /** Returns the index of the first page. {@code pageCount} is a power of two. */
  public int allocatePages(KeyValueWriter writer, String namespaceId, int pageCount) {
    int firstPageIndex = takeFreeRun(Integer.numberOfTrailingZeros(pageCount));
    changeBitmap(writer, namespaceId, firstPageIndex, pageCount, /* isUsed= */ true);
    return firstPageIndex;
  }

  /** Frees the pages of {@code block}, and zeroes those that it has written. */
  public void freePages(LeaderSession session, String namespaceId, HistoryBlock block) {
    if (block.getPageCount() > 0) {
      int firstPageIndex = block.getFirstPageIndex();
      changeBitmap(session, namespaceId, firstPageIndex, block.getPageCount(), /* isUsed= */ false);
      session.zeroPages(firstPageIndex, HistoryBlocks.countPages(block.getByteCount()));
      addFreePages(firstPageIndex, block.getPageCount());
    }
  }

  /** Call it in the task that deletes the block rows of {@code namespaceId}. */
  public void abandonPages(KeyValueWriter writer, String namespaceId) {
    getBitmaps(namespaceId)
        .forEach(
            (bitmapIndex, bitmap) -> {
              writer.delete(getRowKey(namespaceId, bitmapIndex));
              BitSet abandoned = getBitmap(ABANDONED, bitmapIndex);
              abandoned.or(bitmap);
              writer.put(getRowKey(ABANDONED, bitmapIndex), abandoned.toByteArray());
            });
    bitmapsByNamespace.remove(namespaceId);
  }

  public boolean hasAbandonedPages() {
    return !getBitmaps(ABANDONED).isEmpty();
  }

  /** Zeroes and frees up to 2 MiB of abandoned pages. Returns false if there were none. */
  public boolean freeAbandonedPages(LeaderSession session) {
    Map.Entry<Integer, BitSet> bitmap = getBitmaps(ABANDONED).pollFirstEntry();
    if (bitmap != null) {
      session.delete(getRowKey(ABANDONED, bitmap.getKey()));
      visitRuns(bitmap.getKey(), bitmap.getValue(), session::zeroPages);
      visitRuns(bitmap.getKey(), bitmap.getValue(), this::addFreePages);
    }
    return bitmap != null;
  }

  private int takeFreeRun(int order) {
    int runIndex = freeRuns.get(order).nextSetBit(0);
    if (runIndex >= 0) {
      freeRuns.get(order).clear(runIndex);
      return runIndex << order;
    }
    if (order == MAX_ORDER) {
      endPageIndex = Math.addExact(endPageIndex, MAX_BLOCK_PAGE_COUNT);
      return endPageIndex - MAX_BLOCK_PAGE_COUNT;
    }
    int firstPageIndex = takeFreeRun(order + 1);
    freeRuns.get(order).set((firstPageIndex >> order) + 1);
    return firstPageIndex;
  }

  private void addFreePages(int firstPageIndex, int pageCount) {
    for (int pageIndex = firstPageIndex; pageIndex < firstPageIndex + pageCount; pageIndex++) {
      int order = 0;
      for (; order < MAX_ORDER && freeRuns.get(order).get((pageIndex >> order) ^ 1); order++) {
        freeRuns.get(order).clear((pageIndex >> order) ^ 1);
      }
      freeRuns.get(order).set(pageIndex >> order);
    }
  }

  /** A block is aligned to its size, so it lies within one bitmap. */
  private void changeBitmap(
      KeyValueWriter writer,
      String namespaceId,
      int firstPageIndex,
      int pageCount,
      boolean isUsed) {
    int bitmapIndex = firstPageIndex / PAGES_PER_BITMAP;
    int firstBit = firstPageIndex % PAGES_PER_BITMAP;
    BitSet bitmap = getBitmap(namespaceId, bitmapIndex);
    verify(
        bitmap.get(firstBit, firstBit + pageCount).cardinality() == (isUsed ? 0 : pageCount),
        "the %s pages from index %s are already %s",
        pageCount,
        firstPageIndex,
        isUsed ? "allocated" : "free");
    bitmap.set(firstBit, firstBit + pageCount, isUsed);
    if (bitmap.isEmpty()) {
      getBitmaps(namespaceId).remove(bitmapIndex);
      writer.delete(getRowKey(namespaceId, bitmapIndex));
    } else {
      writer.put(getRowKey(namespaceId, bitmapIndex), bitmap.toByteArray());
    }
  }

  private NavigableMap<Integer, BitSet> getBitmaps(String namespaceId) {
    return bitmapsByNamespace.computeIfAbsent(namespaceId, _ -> new TreeMap<>());
  }

  private BitSet getBitmap(String namespaceId, int bitmapIndex) {
    return getBitmaps(namespaceId).computeIfAbsent(bitmapIndex, _ -> new BitSet());
  }

  private static byte[] getRowKey(String namespaceId, int bitmapIndex) {
    return PartitionTable.PAGE_BITMAP.startKey().addString(namespaceId).addInt(bitmapIndex).build();
  }

  /** Passes the first page index and the page count of each run of set bits to {@code visitor}. */
  private static void visitRuns(
      int bitmapIndex, BitSet bitmap, BiConsumer<Integer, Integer> visitor) {
    for (int start = bitmap.nextSetBit(0); start >= 0; ) {
      int end = bitmap.nextClearBit(start);
      visitor.accept(bitmapIndex * PAGES_PER_BITMAP + start, end - start);
      start = bitmap.nextSetBit(end);
    }
  }
}
