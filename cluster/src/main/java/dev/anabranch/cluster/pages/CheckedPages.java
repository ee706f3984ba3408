package dev.anabranch.cluster.pages;

import static dev.anabranch.cluster.pages.PageReader.PAGE_BYTES;

import java.util.BitSet;

/** The result of every read of pages. It gives out no page that differs from its checksum row. */
public final class CheckedPages {
  private final long firstPageIndex;
  private final byte[] pages;
  private final BitSet corruptPages;

  /**
   * Takes ownership of {@code pages} and of {@code invalidPages}, which fail their own checksums.
   */
  CheckedPages(PageChecksums expected, byte[] pages, BitSet invalidPages) {
    firstPageIndex = expected.getFirstPageIndex();
    this.pages = pages;
    corruptPages = invalidPages;
    expected.markMismatches(pages, corruptPages);
  }

  /** Returns the content of all pages, after {@link #requireIntact}. */
  public byte[] getContent() {
    requireIntact();
    return pages;
  }

  /**
   * Reports only the first run of corrupt pages, so that its repair needs no page that is intact
   * here.
   */
  public void requireIntact() {
    int firstIndex = corruptPages.nextSetBit(0);
    if (firstIndex >= 0) {
      throw new CorruptPagesException(
          firstPageIndex + firstIndex, corruptPages.nextClearBit(firstIndex) - firstIndex);
    }
  }

  /** Returns the indexes of the corrupt pages, relative to the first page. */
  public BitSet getCorruptPages() {
    return (BitSet) corruptPages.clone();
  }

  /** Writes the intact pages to {@code writer}, one at a time. */
  public void writeIntactPages(PageWriter writer) {
    for (int index = 0; index < pages.length / PAGE_BYTES; index++) {
      if (!corruptPages.get(index)) {
        writer.addPageWrite(
            PageWrite.create(firstPageIndex + index, pages, index * PAGE_BYTES, PAGE_BYTES));
      }
    }
  }
}
