package dev.anabranch.cluster.pages;

import static dev.anabranch.cluster.pages.PageReader.PAGE_BYTES;

import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.Checksums;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.KeyValueWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;

/**
 * The expected content of a range of pages, according to one snapshot of the group's rows. A page's
 * own checksum cannot reveal a lost write or a block of zeros.
 *
 * <p>The entry that writes a page also writes a row with its CRC32C. A page without a row has only
 * zeros. Pages of format version 4 lack rows too, so that rule needs {@link #markComplete}.
 */
public final class PageChecksums {
  /** The first byte of these rows' keys, which no service may use. */
  public static final byte KEY_PREFIX = (byte) 0xfe;

  private static final byte[] COMPLETE_KEY = {KEY_PREFIX};
  private static final int ZERO_CHECKSUM =
      Checksums.computeCrc32c(new byte[PAGE_BYTES], 0, PAGE_BYTES);

  /** A scan costs as much as about four lookups, and more in a store with many levels. */
  private static final int MIN_SCANNED_PAGE_COUNT = 8;

  private final long firstPageIndex;
  private final int[] checksums;
  private final BitSet zeroPages = new BitSet();
  private final BitSet unknownPages = new BitSet();

  private PageChecksums(long firstPageIndex, int pageCount) {
    this.firstPageIndex = firstPageIndex;
    checksums = new int[pageCount];
  }

  /** Blocks. */
  public static PageChecksums readChecksums(
      KeyValueReader rows, long firstPageIndex, int pageCount) {
    var expected = new PageChecksums(firstPageIndex, pageCount);
    Arrays.fill(expected.checksums, ZERO_CHECKSUM);
    expected.zeroPages.set(0, pageCount);
    if (pageCount >= MIN_SCANNED_PAGE_COUNT) {
      rows.scan(getRowKey(firstPageIndex), getRowKey(firstPageIndex + pageCount), expected::addRow);
    } else {
      for (int index = 0; index < pageCount; index++) {
        byte[] key = getRowKey(firstPageIndex + index);
        byte[] value = rows.get(key);
        if (value != null) {
          expected.addRow(key, value);
        }
      }
    }
    if (!expected.zeroPages.isEmpty() && !isComplete(rows)) {
      expected.unknownPages.or(expected.zeroPages);
      expected.zeroPages.clear();
    }
    return expected;
  }

  /** Writes the rows that describe the pages after {@code write}. */
  public static void writeChecksums(KeyValueWriter rows, PageWrite write) {
    for (long index = write.firstPageIndex(); index < write.getEndPageIndex(); index++) {
      ByteString content = write.getPageContent(index);
      if (content.isEmpty()) {
        rows.delete(getRowKey(index));
      } else {
        byte[] page = new byte[PAGE_BYTES];
        content.copyTo(page, 0);
        rows.put(getRowKey(index), Ints.toByteArray(Checksums.computeCrc32c(page, 0, PAGE_BYTES)));
      }
    }
  }

  /** Declares that every page with content has a row. */
  public static void markComplete(KeyValueWriter rows) {
    rows.put(COMPLETE_KEY, new byte[0]);
  }

  public static boolean isComplete(KeyValueReader rows) {
    return rows.get(COMPLETE_KEY) != null;
  }

  public boolean hasUnknownPages() {
    return !unknownPages.isEmpty();
  }

  /** Writes the pages that must have only zeros to {@code writer}, one at a time. */
  public void writeZeroPages(PageWriter writer) {
    zeroPages.stream().forEach(index -> writer.zeroPages(firstPageIndex + index, 1));
  }

  long getFirstPageIndex() {
    return firstPageIndex;
  }

  int getPageCount() {
    return checksums.length;
  }

  /** Adds the relative index of each of {@code pages} that differs to {@code corruptPages}. */
  void markMismatches(byte[] pages, BitSet corruptPages) {
    for (int index = 0; index < checksums.length; index++) {
      if (!unknownPages.get(index)
          && checksums[index] != Checksums.computeCrc32c(pages, index * PAGE_BYTES, PAGE_BYTES)) {
        corruptPages.set(index);
      }
    }
  }

  @CanIgnoreReturnValue
  private boolean addRow(byte[] key, byte[] value) {
    int index = (int) (ByteBuffer.wrap(key).getInt(1) - firstPageIndex);
    checksums[index] = Ints.fromByteArray(value);
    zeroPages.clear(index);
    return true;
  }

  private static byte[] getRowKey(long pageIndex) {
    return ByteBuffer.allocate(1 + Integer.BYTES).put(KEY_PREFIX).putInt((int) pageIndex).array();
  }
}
