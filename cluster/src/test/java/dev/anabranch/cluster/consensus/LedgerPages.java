package dev.anabranch.cluster.consensus;

import static dev.anabranch.cluster.pages.PageReader.PAGE_BYTES;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.pages.CorruptPagesException;
import dev.anabranch.cluster.pages.MemoryPages;
import dev.anabranch.cluster.pages.PageReader;
import dev.anabranch.cluster.pages.PageWrite;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongFunction;

/** The pages of a {@link Ledger}. Each link's hash determines one write. */
final class LedgerPages {
  static final int PAGE_COUNT = 600;
  static final int HOT_PAGE_COUNT = 8;

  private static final int MAX_PAGES_PER_WRITE = 3;

  private final Ledger ledger;
  private final LongFunction<Long> committedHashes;
  private final List<PageWrite> committedWrites = new ArrayList<>();
  private final Set<Long> corruptedPageIndexes = new HashSet<>();

  LedgerPages(Ledger ledger, LongFunction<Long> committedHashes) {
    this.ledger = ledger;
    this.committedHashes = committedHashes;
  }

  /** Most writes have little content, a few span pages, and a few only zero pages. */
  static PageWrite createWrite(long hash) {
    var random = new SplittableRandom(hash);
    int firstPageIndex =
        random.nextInt(random.nextInt(3) == 0 ? HOT_PAGE_COUNT : PAGE_COUNT - MAX_PAGES_PER_WRITE);
    int kind = random.nextInt(40);
    if (kind < 3) {
      return new PageWrite(firstPageIndex, 1 + kind, ByteString.EMPTY);
    }
    byte[] content = new byte[random.nextInt(1, kind == 3 ? 2 * PAGE_BYTES : 100)];
    random.nextBytes(content);
    return PageWrite.create(firstPageIndex, content);
  }

  void expectCorruptPage(long pageIndex) {
    corruptedPageIndexes.add(pageIndex);
  }

  /** A repair from a peer must not hide a torn page that the replay has missed. */
  private byte[] readPages(PageReader reader, int pageCount) {
    try {
      return reader.readPages(0, pageCount);
    } catch (CorruptPagesException exception) {
      ledger.verifyProperty(
          corruptedPageIndexes.contains(exception.getFirstPageIndex()), exception.getMessage());
      throw exception;
    }
  }

  /** Checks that the first {@code pageCount} pages are those after the link {@code sequence}. */
  void verifyPages(PageReader reader, long sequence, int pageCount) {
    while (committedWrites.size() < sequence) {
      committedWrites.add(createWrite(committedHashes.apply(committedWrites.size() + 1L)));
    }
    var expected = new MemoryPages();
    committedWrites.stream()
        .limit(sequence)
        .filter(write -> write.firstPageIndex() < pageCount)
        .forEach(expected::addPageWrite);
    int offset = Arrays.mismatch(readPages(reader, pageCount), expected.readPages(0, pageCount));
    ledger.verifyProperty(
        offset < 0, "page %d differs at sequence %d".formatted(offset / PAGE_BYTES, sequence));
  }
}
