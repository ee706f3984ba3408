package dev.anabranch.server.leader.matching;

import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the bytes of the hints of one loop's queues. The largest queues give way first. A dropped
 * hint only delays its task, which the leader offers again. Confined to the loop, except for {@link
 * #getByteCount}.
 */
final class HintMemory {
  private final long capacityBytes;
  private final Set<RendezvousQueue> queues = new LinkedHashSet<>();
  private final AtomicLong byteCount = new AtomicLong();

  HintMemory(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  long getByteCount() {
    return byteCount.get();
  }

  /** Removes bytes if {@code delta} is negative. */
  void addBytes(long delta) {
    byteCount.lazySet(byteCount.get() + delta);
  }

  void setHasHints(RendezvousQueue queue, boolean hasHints) {
    if (hasHints) {
      queues.add(queue);
    } else {
      queues.remove(queue);
    }
  }

  /** Frees a tenth of the capacity at once, because it visits every queue. */
  void enforceCapacity() {
    if (getByteCount() <= capacityBytes) {
      return;
    }
    long targetBytes = capacityBytes - capacityBytes / 10;
    long shareBytes = computeShare(targetBytes);
    for (RendezvousQueue queue : queues) {
      if (getByteCount() <= targetBytes) {
        return;
      }
      queue.dropHintsAbove(shareBytes);
    }
  }

  /** Returns the largest limit per queue with which all queues fit into {@code targetBytes}. */
  private long computeShare(long targetBytes) {
    long[] sizes =
        queues.stream().mapToLong(queue -> queue.getHints().getByteCount()).sorted().toArray();
    long freeBytes = targetBytes;
    for (int index = 0; index < sizes.length; index++) {
      long shareBytes = freeBytes / (sizes.length - index);
      if (sizes[index] > shareBytes) {
        return shareBytes;
      }
      freeBytes -= sizes[index];
    }
    return targetBytes;
  }
}
