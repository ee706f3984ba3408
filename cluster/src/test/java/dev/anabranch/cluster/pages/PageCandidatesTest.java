package dev.anabranch.cluster.pages;

import static dev.anabranch.cluster.pages.PageReader.PAGE_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import java.util.function.IntPredicate;
import org.junit.jupiter.api.Test;

final class PageCandidatesTest {
  private static final int PAGE_COUNT = 16;

  private final byte[] expected = createPages(1);
  private final MemoryPages replica = new MemoryPages();
  private int checkCount;

  @Test
  void findsAnIntactPeerAfterTwoOtherVersionsOfEveryPage() {
    PageCandidates candidates = createCandidates(createPages(2));
    addSource(candidates, createPages(3));
    assertThat(candidates.writeValidPages(replica)).isFalse();
    addSource(candidates, expected);

    assertThat(candidates.writeValidPages(replica)).isTrue();
    assertThat(replica.readPages(0, PAGE_COUNT)).isEqualTo(expected);
  }

  @Test
  void combinesReplicasWithDifferentHolesInFewChecks() {
    PageCandidates candidates = createCandidates(zeroPages(index -> index % 2 == 0));
    addSource(candidates, zeroPages(index -> index % 2 == 1));

    assertThat(candidates.writeValidPages(replica)).isTrue();
    assertThat(replica.readPages(0, PAGE_COUNT)).isEqualTo(expected);
    assertThat(checkCount).isEqualTo(2);
  }

  private PageCandidates createCandidates(byte[] localPages) {
    replica.writePages(0, localPages);
    return new PageCandidates(
        0,
        localPages,
        pages -> {
          checkCount++;
          return Arrays.equals(pages, expected);
        });
  }

  private byte[] zeroPages(IntPredicate isZeroed) {
    byte[] pages = expected.clone();
    for (int index = 0; index < PAGE_COUNT; index++) {
      if (isZeroed.test(index)) {
        Arrays.fill(pages, index * PAGE_BYTES, (index + 1) * PAGE_BYTES, (byte) 0);
      }
    }
    return pages;
  }

  private static void addSource(PageCandidates candidates, byte[] pages) {
    for (int index = 0; index < PAGE_COUNT; index++) {
      candidates.addPageWrite(PageWrite.create(index, pages, index * PAGE_BYTES, PAGE_BYTES));
    }
  }

  private static byte[] createPages(long seed) {
    byte[] pages = new byte[PAGE_COUNT * PAGE_BYTES];
    new Random(seed).nextBytes(pages);
    return pages;
  }
}
