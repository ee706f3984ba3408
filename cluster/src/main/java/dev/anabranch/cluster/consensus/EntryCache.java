package dev.anabranch.cluster.consensus;

import dev.anabranch.protocol.consensus.LogEntry;
import java.util.ArrayList;
import java.util.List;

/** The newest entries of one replica, which are consecutive. */
final class EntryCache {
  private static final int MAX_BYTES = 2 << 20;

  private final List<LogEntry> entries = new ArrayList<>();
  private long cachedBytes;

  /** Returns the index of the oldest entry, or {@link Long#MAX_VALUE} if the cache is empty. */
  long getFirstIndex() {
    return entries.isEmpty() ? Long.MAX_VALUE : entries.getFirst().getIndex();
  }

  long getCachedBytes() {
    return cachedBytes;
  }

  /** Adds {@code entry} after removing the entries from its index on. */
  void addEntry(LogEntry entry) {
    while (!entries.isEmpty() && entries.getLast().getIndex() >= entry.getIndex()) {
      cachedBytes -= entries.removeLast().getSerializedSize();
    }
    entries.add(entry);
    cachedBytes += entry.getSerializedSize();
  }

  /** Returns the entries from the cached {@code firstIndex} on, stopping after {@code maxBytes}. */
  List<LogEntry> getEntries(long firstIndex, long maxBytes) {
    List<LogEntry> result = new ArrayList<>();
    long remainingBytes = maxBytes;
    int slot = (int) (firstIndex - getFirstIndex());
    while (slot < entries.size() && remainingBytes > 0) {
      result.add(entries.get(slot++));
      remainingBytes -= result.getLast().getSerializedSize();
    }
    return result;
  }

  /**
   * Removes the entries up to {@code unneededIndex}, and more while the cache is over its limit.
   * Entries after {@code durableIndex} stay, because they cannot be read from the disk.
   */
  void evictEntries(long unneededIndex, long durableIndex) {
    int evictedCount = 0;
    while (evictedCount < entries.size()) {
      LogEntry entry = entries.get(evictedCount);
      boolean isKept = entry.getIndex() > unneededIndex && cachedBytes <= MAX_BYTES;
      if (isKept || entry.getIndex() > durableIndex) {
        break;
      }
      cachedBytes -= entry.getSerializedSize();
      evictedCount++;
    }
    if (evictedCount > 0) {
      entries.subList(0, evictedCount).clear();
    }
  }

  void clear() {
    entries.clear();
    cachedBytes = 0;
  }
}
