package dev.anabranch.cluster.consensus;

import static com.google.common.base.Preconditions.checkArgument;

import dev.anabranch.cluster.consensus.raft.GroupMembers;
import dev.anabranch.protocol.consensus.LogEntry;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The term and write-ahead log position of each entry of one replica: 16 bytes per entry. The
 * entries are consecutive and follow a base, of which only the index and term are known. Their
 * positions ascend.
 */
final class EntryIndex {
  private static final int MIN_CAPACITY = 16;

  private final NavigableMap<Long, GroupMembers> membersByIndex = new TreeMap<>();
  private GroupMembers latestMembers = GroupMembers.NONE;
  private long[] terms = new long[MIN_CAPACITY];
  private long[] positions = new long[MIN_CAPACITY];
  private long baseIndex;
  private long baseTerm;
  private int firstSlot;
  private int entryCount;

  long getBaseIndex() {
    return baseIndex;
  }

  long getLastIndex() {
    return baseIndex + entryCount;
  }

  GroupMembers getLatestMembers() {
    return latestMembers;
  }

  long getTerm(long index) {
    return index == baseIndex ? baseTerm : terms[getSlot(index)];
  }

  boolean containsEntry(long index, long term) {
    return index >= baseIndex && index <= getLastIndex() && getTerm(index) == term;
  }

  long getPosition(long index) {
    return positions[getSlot(index)];
  }

  long[] getPositions(long firstIndex, long lastIndex) {
    return Arrays.copyOfRange(positions, getSlot(firstIndex), getSlot(lastIndex) + 1);
  }

  /** Returns the last entry whose position is less than {@code position}, or else the base. */
  long findLastIndexBefore(long position) {
    int slot = Arrays.binarySearch(positions, firstSlot, firstSlot + entryCount, position);
    return baseIndex + (slot >= 0 ? slot : -slot - 1) - firstSlot;
  }

  void setBaseTerm(long term) {
    baseTerm = term;
  }

  void setPosition(long index, long position) {
    positions[getSlot(index)] = position;
  }

  /** Adds {@code entry} after removing the entries from its index on. */
  void addEntry(LogEntry entry, long position) {
    if (entry.getIndex() != getLastIndex() + 1) {
      entryCount = getSlot(entry.getIndex()) - firstSlot;
      membersByIndex.tailMap(entry.getIndex(), true).clear();
      updateLatestMembers();
    }
    if (firstSlot + entryCount == terms.length) {
      resizeArrays();
    }
    terms[firstSlot + entryCount] = entry.getTerm();
    positions[firstSlot + entryCount++] = position;
    if (entry.hasMembers()) {
      setMembers(entry.getIndex(), GroupMembers.decode(entry.getMembers()));
    }
  }

  /** Records that {@code members} are in effect at {@code index}. */
  void setMembers(long index, GroupMembers members) {
    membersByIndex.put(index, members);
    updateLatestMembers();
  }

  /** Forgets the entries up to {@code index}, which becomes the base. */
  void advanceBase(long index) {
    if (index > baseIndex) {
      baseTerm = getTerm(index);
      removeOldestEntries((int) (index - baseIndex));
      baseIndex = index;
    }
  }

  /** Forgets all entries and members. */
  void resetBase(long index, long term) {
    removeOldestEntries(entryCount);
    baseIndex = index;
    baseTerm = term;
    membersByIndex.clear();
    updateLatestMembers();
  }

  private void removeOldestEntries(int count) {
    firstSlot += count;
    entryCount -= count;
    if (entryCount < terms.length / 4) {
      resizeArrays();
    }
  }

  private void resizeArrays() {
    int endSlot = firstSlot + Math.max(MIN_CAPACITY, 2 * entryCount);
    terms = Arrays.copyOfRange(terms, firstSlot, endSlot);
    positions = Arrays.copyOfRange(positions, firstSlot, endSlot);
    firstSlot = 0;
  }

  private void updateLatestMembers() {
    Map.Entry<Long, GroupMembers> latest = membersByIndex.lastEntry();
    latestMembers = latest == null ? GroupMembers.NONE : latest.getValue();
  }

  private int getSlot(long index) {
    checkArgument(
        index > baseIndex && index <= getLastIndex(),
        "index %s is not in the log that follows index %s",
        index,
        baseIndex);
    return firstSlot + (int) (index - baseIndex - 1);
  }
}
