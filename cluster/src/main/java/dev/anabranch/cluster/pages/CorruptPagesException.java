package dev.anabranch.cluster.pages;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Pages fail a checksum. A session's query that throws it runs again after their repair. */
public final class CorruptPagesException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long firstPageIndex;
  private final int pageCount;

  public CorruptPagesException(long firstPageIndex, int pageCount) {
    this(firstPageIndex, pageCount, null);
  }

  CorruptPagesException(long firstPageIndex, int pageCount, @Nullable IOException cause) {
    super(
        "pages %d to %d are corrupt".formatted(firstPageIndex, firstPageIndex + pageCount - 1),
        cause);
    this.firstPageIndex = firstPageIndex;
    this.pageCount = pageCount;
  }

  public long getFirstPageIndex() {
    return firstPageIndex;
  }

  public int getPageCount() {
    return pageCount;
  }
}
