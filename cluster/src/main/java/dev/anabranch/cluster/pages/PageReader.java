package dev.anabranch.cluster.pages;

/** Blocking reads of a group's pages. */
public interface PageReader {
  /** The content of one page. Its checksum fills the rest of a block of 4 KiB. */
  int PAGE_BYTES = 4092;

  /**
   * Returns {@code pageCount * PAGE_BYTES} bytes. A page that was never written has only zeros.
   *
   * @throws CorruptPagesException if a page is unreadable, or differs from its {@link
   *     PageChecksums}
   */
  byte[] readPages(long firstPageIndex, int pageCount);
}
