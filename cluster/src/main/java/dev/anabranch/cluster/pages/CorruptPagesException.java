package dev.anabranch.cluster.pages;

import org.jspecify.annotations.Nullable;

/** Pages fail a checksum. A session's query that throws it runs again after their repair. */
public final class CorruptPagesException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final long firstPageIndex;
  private final int pageCount;
  private final transient @Nullable PageCandidates candidates;

  public CorruptPagesException(long firstPageIndex, int pageCount) {
    this(firstPageIndex, pageCount, null);
  }

  /** For pages that pass their checksums, if they have any, but fail the service's check. */
  public CorruptPagesException(PageCandidates candidates) {
    this(candidates.getFirstPageIndex(), candidates.getPageCount(), candidates);
  }

  private CorruptPagesException(
      long firstPageIndex, int pageCount, @Nullable PageCandidates candidates) {
    super("pages %d to %d are corrupt".formatted(firstPageIndex, firstPageIndex + pageCount - 1));
    this.firstPageIndex = firstPageIndex;
    this.pageCount = pageCount;
    this.candidates = candidates;
  }

  public @Nullable PageCandidates getCandidates() {
    return candidates;
  }

  public long getFirstPageIndex() {
    return firstPageIndex;
  }

  public int getPageCount() {
    return pageCount;
  }
}
