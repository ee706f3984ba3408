package dev.anabranch.cluster.pages;

import static dev.anabranch.cluster.pages.PageReader.PAGE_BYTES;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The versions that replicas have of a range of pages without {@link PageChecksums}. Only the
 * service's check of the whole range shows which are right, so this tries their combinations.
 * Confined to one thread at a time.
 */
public final class PageCandidates implements PageWriter {
  private static final int MAX_COMBINATION_COUNT = 1 << 16;

  private final long firstPageIndex;
  private final Predicate<byte[]> contentCheck;

  /** For each page, its distinct versions. The local one is the first. */
  private final List<List<PageWrite>> versionsByPage = new ArrayList<>();

  /** {@code localPages} fail {@code contentCheck}. */
  public PageCandidates(long firstPageIndex, byte[] localPages, Predicate<byte[]> contentCheck) {
    this.firstPageIndex = firstPageIndex;
    this.contentCheck = contentCheck;
    for (int index = 0; index < localPages.length / PAGE_BYTES; index++) {
      PageWrite local =
          PageWrite.create(firstPageIndex + index, localPages, index * PAGE_BYTES, PAGE_BYTES);
      versionsByPage.add(new ArrayList<>(List.of(local)));
    }
  }

  long getFirstPageIndex() {
    return firstPageIndex;
  }

  int getPageCount() {
    return versionsByPage.size();
  }

  /** Adds a version of one page. */
  @Override
  public void addPageWrite(PageWrite write) {
    List<PageWrite> versions =
        versionsByPage.get(Math.toIntExact(write.firstPageIndex() - firstPageIndex));
    if (!versions.contains(write)) {
      versions.add(write);
    }
  }

  /**
   * Returns whether a combination passes the check. If so, writes those of its pages that differ
   * from the local ones to {@code writer}.
   */
  public boolean writeValidPages(PageWriter writer) {
    byte[] pages = new byte[getPageCount() * PAGE_BYTES];
    List<List<PageWrite>> combinations = Lists.cartesianProduct(versionsByPage);
    for (List<PageWrite> combination : Iterables.limit(combinations, MAX_COMBINATION_COUNT)) {
      combination.forEach(write -> write.applyToPages(firstPageIndex, pages));
      if (contentCheck.test(pages)) {
        for (int index = 0; index < getPageCount(); index++) {
          if (!combination.get(index).equals(versionsByPage.get(index).getFirst())) {
            writer.addPageWrite(combination.get(index));
          }
        }
        return true;
      }
    }
    return false;
  }
}
