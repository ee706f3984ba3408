package dev.anabranch.cluster.pages;

import static dev.anabranch.cluster.pages.PageReader.PAGE_BYTES;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * The versions that replicas have of a range of pages without {@link PageChecksums}. Only the
 * service's check of the whole range shows which are right, so this tries their combinations.
 * Confined to one thread at a time.
 */
public final class PageCandidates implements PageWriter {
  /** Each takes up to 20 microseconds of the loop. */
  private static final int MAX_COMBINATION_COUNT = 1 << 10;

  private final long firstPageIndex;
  private final Predicate<byte[]> contentCheck;

  private final List<PageWrite> localVersions = new ArrayList<>();

  /** For each page, its distinct versions, most recently added first. */
  private final List<List<PageWrite>> versionsByPage = new ArrayList<>();

  /** {@code localPages} fail {@code contentCheck}. */
  public PageCandidates(long firstPageIndex, byte[] localPages, Predicate<byte[]> contentCheck) {
    this.firstPageIndex = firstPageIndex;
    this.contentCheck = contentCheck;
    for (int index = 0; index < localPages.length / PAGE_BYTES; index++) {
      PageWrite local =
          PageWrite.create(firstPageIndex + index, localPages, index * PAGE_BYTES, PAGE_BYTES);
      localVersions.add(local);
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
    versions.remove(write);
    versions.addFirst(write);
  }

  /**
   * Returns whether a combination passes the check. If so, writes those of its pages that differ
   * from the local ones to {@code writer}. Call it after each source, whose whole range it tries
   * first.
   */
  public boolean writeValidPages(PageWriter writer) {
    byte[] pages = new byte[getPageCount() * PAGE_BYTES];
    List<PageWrite> lastSource = Lists.transform(versionsByPage, List::getFirst);
    List<List<PageWrite>> combinations =
        Lists.cartesianProduct(Lists.transform(versionsByPage, PageCandidates::moveZerosToEnd));
    for (List<PageWrite> combination :
        Iterables.concat(
            List.of(lastSource), Iterables.limit(combinations, MAX_COMBINATION_COUNT))) {
      combination.forEach(write -> write.applyToPages(firstPageIndex, pages));
      if (contentCheck.test(pages)) {
        for (int index = 0; index < getPageCount(); index++) {
          if (!combination.get(index).equals(localVersions.get(index))) {
            writer.addPageWrite(combination.get(index));
          }
        }
        return true;
      }
    }
    return false;
  }

  private static List<PageWrite> moveZerosToEnd(List<PageWrite> versions) {
    return versions.stream()
        .sorted(Comparator.comparing(write -> write.content().isEmpty()))
        .toList();
  }
}
