package dev.anabranch.cluster.consensus.raft;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.AppliedState;
import dev.anabranch.protocol.consensus.EntryId;
import dev.anabranch.protocol.consensus.LogEntry;
import java.util.ArrayList;
import java.util.List;

/** A log that is never truncated or applied, and whose syncs a test can hold. */
final class MemoryStorage implements RaftStorage, ReplicatedState {
  private final GroupMembers members;
  private final List<LogEntry> entries = new ArrayList<>(List.of(LogEntry.getDefaultInstance()));
  private long currentTerm;
  private NodeId votedFor;
  private EntryId voteFloor = EntryId.getDefaultInstance();
  private boolean isVoteDurable = true;
  private long durableIndex;
  private boolean isSyncHeld;

  MemoryStorage(GroupMembers members) {
    this.members = members;
  }

  MemoryStorage copyStorage() {
    var copy = new MemoryStorage(members);
    entries.subList(1, entries.size()).forEach(copy::appendEntry);
    copy.saveVote(currentTerm, votedFor);
    return copy;
  }

  void setSyncHeld(boolean isHeld) {
    isSyncHeld = isHeld;
    syncUnlessHeld();
  }

  @Override
  public long getCurrentTerm() {
    return currentTerm;
  }

  @Override
  public NodeId getVotedFor() {
    return votedFor;
  }

  @Override
  public void saveVote(long term, NodeId candidate) {
    currentTerm = term;
    votedFor = candidate;
    isVoteDurable = false;
    syncUnlessHeld();
  }

  @Override
  public boolean isVoteDurable() {
    return isVoteDurable;
  }

  @Override
  public EntryId getVoteFloor() {
    return voteFloor;
  }

  @Override
  public void saveAdmissionFloor(EntryId committed) {
    voteFloor = committed;
  }

  @Override
  public boolean isCreatedEmpty() {
    return false;
  }

  @Override
  public boolean wasAdmitted() {
    return true;
  }

  @Override
  public long getBaseIndex() {
    return 0;
  }

  @Override
  public long getLastIndex() {
    return entries.size() - 1L;
  }

  @Override
  public long getDurableIndex() {
    return durableIndex;
  }

  @Override
  public long getMaxDurableIndex() {
    return durableIndex;
  }

  @Override
  public long getEntryTerm(long index) {
    return entries.get((int) index).getTerm();
  }

  @Override
  public void appendEntry(LogEntry entry) {
    entries.subList((int) entry.getIndex(), entries.size()).clear();
    entries.add(entry);
    durableIndex = Math.min(durableIndex, entry.getIndex() - 1);
    syncUnlessHeld();
  }

  @Override
  public List<LogEntry> readEntries(long firstIndex, int maxBytes) {
    return List.of(entries.get((int) firstIndex));
  }

  @Override
  public GroupMembers getMembers() {
    return members;
  }

  @Override
  public boolean isStalled() {
    return false;
  }

  @Override
  public boolean isBacklogged() {
    return false;
  }

  @Override
  public AppliedState getApplied() {
    return AppliedState.getDefaultInstance();
  }

  @Override
  public boolean isComplete() {
    return true;
  }

  @Override
  public EntryId getNewestEntry() {
    return EntryId.getDefaultInstance();
  }

  @Override
  public EntryId getRetainedEntry() {
    return EntryId.getDefaultInstance();
  }

  @Override
  public void startTransfer(AppliedState base) {
    throw new AssertionError("a log that is never truncated needs no transfer");
  }

  private void syncUnlessHeld() {
    if (!isSyncHeld) {
      isVoteDurable = true;
      durableIndex = getLastIndex();
    }
  }
}
