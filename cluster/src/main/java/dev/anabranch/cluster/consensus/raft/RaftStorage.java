package dev.anabranch.cluster.consensus.raft;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.EntryId;
import dev.anabranch.protocol.consensus.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The persistent state of one replica. No method blocks: a change is visible at once, and changes
 * become durable later, in the order in which they were made.
 */
public interface RaftStorage {
  long getCurrentTerm();

  @Nullable NodeId getVotedFor();

  void saveVote(long term, @Nullable NodeId votedFor);

  /** Returns whether the last {@link #saveVote} is durable. */
  boolean isVoteDurable();

  /** Returns a committed entry that a log must have to get this replica's vote. */
  EntryId getVoteFloor();

  /** Raises the vote floor to the {@code committed} entry, which this log may not have yet. */
  void saveAdmissionFloor(EntryId committed);

  /** Returns whether a message created this replica, and no leader has admitted it since. */
  boolean isCreatedEmpty();

  /** Returns whether this replica was admitted on this disk, and has lost no entries since. */
  boolean wasAdmitted();

  /** Returns the index that precedes the oldest stored entry. It is committed. */
  long getBaseIndex();

  long getLastIndex();

  long getDurableIndex();

  /** Returns an index at or after every stored entry that has ever been durable. */
  long getMaxDurableIndex();

  /** Returns the term at {@code index}, which is between the base and the last index. */
  long getEntryTerm(long index);

  /** Appends {@code entry} after removing the entries from its index on. */
  void appendEntry(LogEntry entry);

  /**
   * Returns the entries from {@code firstIndex} on, stopping after {@code maxBytes}. Returns none
   * while they are being read from the disk.
   */
  List<LogEntry> readEntries(long firstIndex, int maxBytes);

  /** Returns the members in the newest entry that has any, whether or not it is committed. */
  GroupMembers getMembers();

  /** Returns whether the disk is so far behind that no entries should be added. */
  boolean isBacklogged();

  /** Returns whether syncs take several seconds. */
  boolean isStalled();
}
