package dev.anabranch.cluster.consensus;

import static com.google.common.base.Verify.verify;

import dev.anabranch.cluster.consensus.raft.EntryIds;
import dev.anabranch.cluster.consensus.raft.GroupMembers;
import dev.anabranch.cluster.consensus.raft.RaftStorage;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.wal.LogPosition;
import dev.anabranch.cluster.wal.WriteAheadLog;
import dev.anabranch.protocol.consensus.AppliedState;
import dev.anabranch.protocol.consensus.EntryId;
import dev.anabranch.protocol.consensus.HardState;
import dev.anabranch.protocol.consensus.LogEntry;
import dev.anabranch.protocol.consensus.LogRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One replica's records in the shared write-ahead log. Its loop owns it.
 *
 * <p>Memory holds the position of each entry and the newest entries. Older entries are read back
 * from the disk, both for members that are behind and for the replay after a restart.
 */
final class ReplicaLog implements RaftStorage {
  private static final long MAX_UNSYNCED_BYTES = 64 << 20;
  private static final int MAX_ENTRIES_PER_READ = 4096;

  private final int groupNumber;
  private final WriteAheadLog writeAheadLog;
  private final EntryIndex index;
  private final EntryCache cache = new EntryCache();
  private final EntryLoader loader;
  private final BooleanSupplier isDiskStalled;
  private final boolean acceptsDataLoss;
  private HardState hardState;
  private long durableIndex;
  private long rewrittenIndex;
  private long votePosition;
  private long lastPosition;
  private long syncRequestPosition;

  ReplicaLog(
      RecoveredReplica recovered,
      WriteAheadLog writeAheadLog,
      EntryLoader loader,
      BooleanSupplier isDiskStalled,
      boolean acceptsDataLoss) {
    this.acceptsDataLoss = acceptsDataLoss;
    this.writeAheadLog = writeAheadLog;
    this.loader = loader;
    this.isDiskStalled = isDiskStalled;
    groupNumber = recovered.group().getNumber();
    index = recovered.index();
    hardState = recovered.hardState();
    durableIndex = index.getLastIndex();
  }

  @Override
  public long getCurrentTerm() {
    return hardState.getTerm();
  }

  @Override
  public @Nullable NodeId getVotedFor() {
    return hardState.hasVotedFor() ? GroupMembers.decodeMember(hardState.getVotedFor()) : null;
  }

  @Override
  public void saveVote(long term, @Nullable NodeId votedFor) {
    verify(term >= getCurrentTerm(), "term %s precedes term %s", term, getCurrentTerm());
    HardState.Builder next = hardState.toBuilder().setTerm(term).clearVotedFor();
    if (votedFor != null) {
      next.setVotedFor(GroupMembers.encodeMember(votedFor));
    }
    saveHardState(next.build());
    votePosition = lastPosition;
  }

  @Override
  public boolean isVoteDurable() {
    return writeAheadLog.isDurable(votePosition);
  }

  @Override
  public EntryId getVoteFloor() {
    return EntryIds.getMax(hardState.getVoteFloor(), hardState.getAdmissionFloor());
  }

  @Override
  public void saveAdmissionFloor(EntryId committed) {
    EntryId floor = EntryIds.getMax(hardState.getAdmissionFloor(), committed);
    saveHardState(hardState.toBuilder().setAdmissionFloor(floor).build());
  }

  /** The stored flag stays set, so that {@code acceptsDataLoss} applies to this process only. */
  @Override
  public boolean isCreatedEmpty() {
    return hardState.getCreatedEmpty() && !acceptsDataLoss;
  }

  @Override
  public boolean wasAdmitted() {
    return hardState.getAdmittedIncarnationId() != 0;
  }

  void clearCreatedEmpty() {
    if (hardState.getCreatedEmpty()) {
      saveHardState(hardState.toBuilder().clearCreatedEmpty().build());
    }
  }

  @Override
  public long getBaseIndex() {
    return index.getBaseIndex();
  }

  @Override
  public long getLastIndex() {
    return index.getLastIndex();
  }

  @Override
  public long getDurableIndex() {
    while (durableIndex < getLastIndex()
        && writeAheadLog.isDurable(index.getPosition(durableIndex + 1))) {
      durableIndex++;
    }
    return durableIndex;
  }

  @Override
  public long getMaxDurableIndex() {
    return Math.max(getDurableIndex(), Math.min(rewrittenIndex, getLastIndex()));
  }

  @Override
  public long getEntryTerm(long entryIndex) {
    return index.getTerm(entryIndex);
  }

  @Override
  public void appendEntry(LogEntry entry) {
    if (entry.getIndex() <= getLastIndex()) {
      durableIndex = Math.min(durableIndex, entry.getIndex() - 1);
      loader.discardReads();
    }
    index.addEntry(entry, appendRecord(LogRecord.newBuilder().setEntry(entry)));
    cache.addEntry(entry);
  }

  @Override
  public List<LogEntry> readEntries(long firstIndex, int maxBytes) {
    if (firstIndex >= cache.getFirstIndex()) {
      return cache.getEntries(firstIndex, maxBytes);
    }
    long lastIndex = Math.min(getLastUncachedIndex(), firstIndex + MAX_ENTRIES_PER_READ - 1);
    return pollEntries(firstIndex, lastIndex, maxBytes);
  }

  @Override
  public GroupMembers getMembers() {
    return index.getLatestMembers();
  }

  @Override
  public boolean isBacklogged() {
    return writeAheadLog.getUnsyncedBytes() > MAX_UNSYNCED_BYTES;
  }

  @Override
  public boolean isStalled() {
    return isDiskStalled.getAsBoolean();
  }

  void handleTick() {
    loader.discardResults();
  }

  long getEntryPosition(long entryIndex) {
    return index.getPosition(entryIndex);
  }

  long getLastPosition() {
    return lastPosition;
  }

  /** Takes effect with the next record of the hard state. */
  void setSyncedPages(long entryIndex, long pageCount) {
    hardState =
        hardState.toBuilder().setPagesSyncedIndex(entryIndex).setSyncedPageCount(pageCount).build();
  }

  void saveSyncedPages(long entryIndex, long pageCount) {
    setSyncedPages(entryIndex, pageCount);
    saveHardState(hardState);
  }

  HardState getHardState() {
    return hardState;
  }

  void saveHardState(HardState next) {
    hardState = next;
    appendRecord(LogRecord.newBuilder().setHardState(next));
  }

  /** Appends the hard state, with a vote floor of at least the {@code committed} entry. */
  void raiseVoteFloor(EntryId committed) {
    EntryId voteFloor = EntryIds.getMax(hardState.getVoteFloor(), committed);
    saveHardState(hardState.toBuilder().setVoteFloor(voteFloor).build());
  }

  /** Like {@link #resetEntries}, for entries that the replica may have acknowledged. */
  void discardEntries(AppliedState applied) {
    hardState = hardState.toBuilder().clearAdmittedIncarnationId().build();
    raiseVoteFloor(ReplicaRows.getEntryId(applied));
    resetEntries(applied);
  }

  /** Removes all entries. The next one follows {@code applied}. */
  void resetEntries(AppliedState applied) {
    EntryId base = ReplicaRows.getEntryId(applied);
    appendRecord(LogRecord.newBuilder().setResetBase(base));
    index.resetBase(base.getIndex(), base.getTerm());
    index.setMembers(base.getIndex(), GroupMembers.decode(applied.getMembers()));
    durableIndex = base.getIndex();
    cache.clear();
    loader.discardReads();
  }

  /** Returns whether records were appended since the previous call. */
  boolean pollSyncRequest() {
    boolean isSyncNeeded = syncRequestPosition != lastPosition;
    syncRequestPosition = lastPosition;
    return isSyncNeeded;
  }

  /** Returns whether the cache starts by {@code firstIndex} and has at most {@code maxBytes}. */
  boolean isCachedWithin(long firstIndex, long maxBytes) {
    return cache.getFirstIndex() <= firstIndex && cache.getCachedBytes() <= maxBytes;
  }

  void evictEntries(long unneededIndex) {
    cache.evictEntries(unneededIndex, getDurableIndex());
  }

  /** Forgets the entries up to {@code baseIndex}, whose effects must be in the store. */
  void advanceBase(long baseIndex) {
    index.advanceBase(baseIndex);
    durableIndex = Math.max(durableIndex, baseIndex);
  }

  /** Returns the last entry that is in a segment before {@code segment}, or else the base. */
  long findLastIndexBefore(int segment) {
    return index.findLastIndexBefore(LogPosition.create(segment, 0));
  }

  /** Returns the oldest segment that has one of the entries, or {@link Integer#MAX_VALUE}. */
  int getFirstSegment() {
    return getLastIndex() == getBaseIndex()
        ? Integer.MAX_VALUE
        : LogPosition.getSegment(index.getPosition(getBaseIndex() + 1));
  }

  /**
   * Appends all entries to the write-ahead log again, so that their old segments can be deleted.
   * Adds their size to {@code rewrittenBytes}. Returns false, having changed nothing, if they are
   * still being read from the disk.
   */
  boolean rewriteEntries(AtomicLong rewrittenBytes) {
    long firstIndex = getBaseIndex() + 1;
    long lastUncachedIndex = Math.max(getBaseIndex(), getLastUncachedIndex());
    List<LogEntry> entries =
        new ArrayList<>(pollEntries(firstIndex, lastUncachedIndex, Long.MAX_VALUE));
    if (entries.size() != lastUncachedIndex - getBaseIndex()) {
      return false;
    }
    if (lastUncachedIndex < getLastIndex()) {
      entries.addAll(cache.getEntries(lastUncachedIndex + 1, Long.MAX_VALUE));
    }
    // The new positions cannot be read until they are durable.
    cache.clear();
    rewrittenIndex = getLastIndex();
    durableIndex = getBaseIndex();
    for (LogEntry entry : entries) {
      index.setPosition(entry.getIndex(), appendRecord(LogRecord.newBuilder().setEntry(entry)));
      cache.addEntry(entry);
      rewrittenBytes.addAndGet(entry.getSerializedSize());
    }
    return true;
  }

  private long getLastUncachedIndex() {
    return Math.min(getLastIndex(), cache.getFirstIndex() - 1);
  }

  private List<LogEntry> pollEntries(long firstIndex, long lastIndex, long maxBytes) {
    return firstIndex > lastIndex
        ? List.of()
        : loader.pollEntries(index, firstIndex, lastIndex, maxBytes);
  }

  private long appendRecord(LogRecord.Builder record) {
    lastPosition = writeAheadLog.append(record.setGroup(groupNumber).build());
    return lastPosition;
  }
}
