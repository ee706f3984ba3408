package dev.anabranch.cluster.pages;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;

/** Pages in memory. One thread uses it. */
public final class MemoryPages implements PageReader, PageWriter {
  private final Map<Long, ByteString> contentByIndex = new HashMap<>();

  @Override
  public void addPageWrite(PageWrite write) {
    for (long index = write.firstPageIndex(); index < write.getEndPageIndex(); index++) {
      contentByIndex.put(index, write.getPageContent(index));
    }
  }

  @Override
  public byte[] readPages(long firstPageIndex, int pageCount) {
    byte[] pages = new byte[Math.multiplyExact(pageCount, PAGE_BYTES)];
    for (int index = 0; index < pageCount; index++) {
      contentByIndex
          .getOrDefault(firstPageIndex + index, ByteString.EMPTY)
          .copyTo(pages, index * PAGE_BYTES);
    }
    return pages;
  }
}
