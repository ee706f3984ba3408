package dev.anabranch.cluster.pages;

import com.google.protobuf.ByteString;

/** Writes whole pages. The caller must not modify an array that it has passed. */
public interface PageWriter {
  /** Writes as many pages as {@code content} needs, and pads the last one with zeros. */
  default void writePages(long firstPageIndex, byte[] content) {
    addPageWrite(PageWrite.create(firstPageIndex, content));
  }

  default void zeroPages(long firstPageIndex, int pageCount) {
    addPageWrite(new PageWrite(firstPageIndex, pageCount, ByteString.EMPTY));
  }

  void addPageWrite(PageWrite write);
}
