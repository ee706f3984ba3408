package dev.anabranch.cluster.runtime;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A binary heap by deadline, then insertion order, that removes any entry in logarithmic time. */
final class TimerHeap<T extends TimerHeap.Entry> {
  private static final int NOT_IN_HEAP = -1;

  private final List<T> entries = new ArrayList<>();
  private long nextSequence;

  @Nullable T findFirst() {
    return entries.isEmpty() ? null : entries.getFirst();
  }

  void add(T entry) {
    ((Entry) entry).sequence = nextSequence++;
    entries.add(entry);
    siftUp(entry, entries.size() - 1);
  }

  /** Has no effect if {@code entry} is not in the heap. */
  void remove(Entry entry) {
    int index = entry.heapIndex;
    if (index == NOT_IN_HEAP) {
      return;
    }
    entry.heapIndex = NOT_IN_HEAP;
    T lastEntry = entries.removeLast();
    if (index < entries.size()) {
      siftUp(lastEntry, moveVacancyToLeaf(index));
    }
  }

  /** Promotes the earlier child at each level, and returns the leaf index that becomes vacant. */
  private int moveVacancyToLeaf(int startIndex) {
    int index = startIndex;
    for (int child = 2 * index + 1; child < entries.size(); child = 2 * index + 1) {
      if (child + 1 < entries.size() && isEarlier(entries.get(child + 1), entries.get(child))) {
        child++;
      }
      setEntry(index, entries.get(child));
      index = child;
    }
    return index;
  }

  private void siftUp(T entry, int startIndex) {
    int index = startIndex;
    while (index > 0 && isEarlier(entry, entries.get((index - 1) / 2))) {
      setEntry(index, entries.get((index - 1) / 2));
      index = (index - 1) / 2;
    }
    setEntry(index, entry);
  }

  private void setEntry(int index, T entry) {
    entries.set(index, entry);
    ((Entry) entry).heapIndex = index;
  }

  private static boolean isEarlier(Entry first, Entry second) {
    long difference = first.deadlineNanos - second.deadlineNanos;
    return difference != 0 ? difference < 0 : first.sequence < second.sequence;
  }

  /** An element of at most one heap. */
  static class Entry {
    final long deadlineNanos;
    private long sequence;
    private int heapIndex = NOT_IN_HEAP;

    Entry(long deadlineNanos) {
      this.deadlineNanos = deadlineNanos;
    }
  }
}
