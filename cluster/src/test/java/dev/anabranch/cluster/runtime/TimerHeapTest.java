package dev.anabranch.cluster.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

final class TimerHeapTest {
  @Test
  void matchesStablySortedListAfterRandomAdditionsAndRemovals() {
    SplittableRandom random = new SplittableRandom(1);
    TimerHeap<TimerHeap.Entry> heap = new TimerHeap<>();
    List<TimerHeap.Entry> expected = new ArrayList<>();
    for (int operationIndex = 0; operationIndex < 5000; operationIndex++) {
      if (expected.isEmpty() || random.nextInt(100) < 55) {
        TimerHeap.Entry entry = new TimerHeap.Entry(random.nextLong(-50, 50));
        heap.add(entry);
        expected.add(entry);
        expected.sort(Comparator.comparingLong(element -> element.deadlineNanos));
      } else {
        int index = random.nextBoolean() ? 0 : random.nextInt(expected.size());
        heap.remove(expected.get(index));
        heap.remove(expected.remove(index));
      }
      assertThat(heap.findFirst()).isSameAs(expected.isEmpty() ? null : expected.getFirst());
    }
  }
}
