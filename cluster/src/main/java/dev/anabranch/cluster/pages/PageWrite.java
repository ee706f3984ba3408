package dev.anabranch.cluster.pages;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.anabranch.cluster.pages.PageReader.PAGE_BYTES;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;

/** Replaces {@code pageCount} consecutive pages with {@code content}, followed by zeros. */
public record PageWrite(long firstPageIndex, int pageCount, ByteString content) {
  /** 8 TiB, which ext4 allows in one file. */
  private static final long MAX_END_PAGE_INDEX = 1L << 31;

  public PageWrite {
    checkArgument(
        firstPageIndex >= 0 && pageCount > 0 && firstPageIndex <= MAX_END_PAGE_INDEX - pageCount,
        "firstPageIndex %s and pageCount %s are no range of pages",
        firstPageIndex,
        pageCount);
    checkArgument(
        content.size() <= (long) pageCount * PAGE_BYTES,
        "content of %s bytes exceeds pageCount %s",
        content.size(),
        pageCount);
  }

  /** Omits the trailing zeros of {@code content}, which it does not copy. */
  public static PageWrite create(long firstPageIndex, byte[] content) {
    return create(firstPageIndex, content, 0, content.length);
  }

  /** Like {@link #create(long, byte[])}, for a part of {@code bytes}. */
  public static PageWrite create(long firstPageIndex, byte[] bytes, int offset, int length) {
    int usedLength = length;
    while (usedLength > 0 && bytes[offset + usedLength - 1] == 0) {
      usedLength--;
    }
    return new PageWrite(
        firstPageIndex,
        Math.ceilDiv(length, PAGE_BYTES),
        UnsafeByteOperations.unsafeWrap(bytes, offset, usedLength));
  }

  public long getEndPageIndex() {
    return firstPageIndex + pageCount;
  }

  boolean overlapsRange(long startPageIndex, long endPageIndex) {
    return firstPageIndex < endPageIndex && startPageIndex < getEndPageIndex();
  }

  /** Returns the content of one of the pages, without its padding. */
  public ByteString getPageContent(long pageIndex) {
    int offset = (int) Math.min((pageIndex - firstPageIndex) * PAGE_BYTES, content.size());
    return content.substring(offset, Math.min(offset + PAGE_BYTES, content.size()));
  }

  /** Applies this write to {@code pages}, which start at {@code startPageIndex}. */
  public void applyToPages(long startPageIndex, byte[] pages) {
    long endPageIndex = Math.min(getEndPageIndex(), startPageIndex + pages.length / PAGE_BYTES);
    for (long index = Math.max(firstPageIndex, startPageIndex); index < endPageIndex; index++) {
      int offset = (int) (index - startPageIndex) * PAGE_BYTES;
      ByteString page = getPageContent(index);
      page.copyTo(pages, offset);
      Arrays.fill(pages, offset + page.size(), offset + PAGE_BYTES, (byte) 0);
    }
  }
}
