package dev.anabranch.server.partition.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.protocol.partition.HistoryBlock;
import dev.anabranch.server.api.visibility.MemoryRows;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class PageAllocatorTest {
  private final MemoryRows rows = new MemoryRows();
  private final LeaderSession session =
      Reflection.newProxy(
          LeaderSession.class,
          (_, method, arguments) ->
              method.getDeclaringClass() == KeyValueWriter.class
                  ? method.invoke(rows, arguments)
                  : null);

  @Test
  void blocksNeverOverlapAndFreedPagesAreReusedAcrossSessions() {
    SplittableRandom random = new SplittableRandom(1);
    PageAllocator allocator = PageAllocator.readBitmaps(rows);
    List<HistoryBlock> blocks = new ArrayList<>();
    BitSet usedPages = new BitSet();
    int maxUsedCount = 0;
    int endPageIndex = 0;

    for (int index = 0; index < 20_000; index++) {
      if (index % 1000 == 0) {
        allocator = PageAllocator.readBitmaps(rows);
      }
      if (blocks.size() > random.nextInt(1000)) {
        HistoryBlock block = blocks.remove(random.nextInt(blocks.size()));
        allocator.freePages(session, "namespace", block);
        usedPages.clear(
            block.getFirstPageIndex(), block.getFirstPageIndex() + block.getPageCount());
      } else {
        HistoryBlock block = allocateBlock(allocator, "namespace", 1 << random.nextInt(5));
        int firstIndex = block.getFirstPageIndex();
        assertThat(usedPages.get(firstIndex, firstIndex + block.getPageCount()).isEmpty()).isTrue();
        usedPages.set(firstIndex, firstIndex + block.getPageCount());
        blocks.add(block);
      }
      maxUsedCount = Math.max(maxUsedCount, usedPages.cardinality());
      endPageIndex = Math.max(endPageIndex, usedPages.length());
    }

    assertThat(endPageIndex).isLessThan(maxUsedCount * 5 / 4);
  }

  @Test
  void abandonedPagesAreReusedOnlyAfterTheirZeroing() {
    PageAllocator first = PageAllocator.readBitmaps(rows);
    allocateBlock(first, "deleted", 16);
    first.abandonPages(session, "deleted");
    PageAllocator second = PageAllocator.readBitmaps(rows);

    assertThat(allocateBlock(second, "other", 16).getFirstPageIndex()).isEqualTo(16);
    assertThat(second.freeAbandonedPages(session)).isTrue();
    assertThat(second.freeAbandonedPages(session)).isFalse();
    assertThat(allocateBlock(second, "other", 16).getFirstPageIndex()).isZero();
  }

  @Test
  void secondFreeOfABlockFails() {
    PageAllocator allocator = PageAllocator.readBitmaps(rows);
    HistoryBlock block = allocateBlock(allocator, "namespace", 2);
    allocator.freePages(session, "namespace", block);

    assertThatThrownBy(() -> allocator.freePages(session, "namespace", block))
        .hasMessage("the 2 pages from index 0 are already free");
  }

  private HistoryBlock allocateBlock(PageAllocator allocator, String namespaceId, int pageCount) {
    return HistoryBlock.newBuilder()
        .setFirstPageIndex(allocator.allocatePages(session, namespaceId, pageCount))
        .setPageCount(pageCount)
        .setByteCount(1)
        .build();
  }
}
