package dev.anabranch.cluster.consensus;

import com.google.common.primitives.ImmutableLongArray;
import dev.anabranch.cluster.consensus.raft.GroupMembers;
import dev.anabranch.protocol.UnknownKinds;
import dev.anabranch.protocol.consensus.AppliedState;
import dev.anabranch.protocol.consensus.EntryId;
import dev.anabranch.protocol.consensus.HardState;
import dev.anabranch.protocol.consensus.LogEntry;
import dev.anabranch.protocol.consensus.LogRecord;

/**
 * Rebuilds one replica's log from its records, and joins it to the replica's rows.
 *
 * <p>The write-ahead log and the store become durable independently, so after a crash either can be
 * ahead. The log is usable if it contains the applied entry or starts right after it.
 */
final class LogReplay {
  private static final long UNKNOWN_TERM = -1;

  private final GroupId group;
  private final EntryIndex index = new EntryIndex();
  private HardState hardState = HardState.getDefaultInstance();

  LogReplay(GroupId group) {
    this.group = group;
  }

  void replayRecord(long position, LogRecord record) {
    if (record.hasEntry()) {
      replayEntry(position, record.getEntry());
    } else if (record.hasHardState()) {
      hardState = record.getHardState();
    } else if (record.hasResetBase()) {
      EntryId base = record.getResetBase();
      index.resetBase(base.getIndex(), base.getTerm());
    } else {
      throw UnknownKinds.createError(record);
    }
  }

  RecoveredReplica joinRows(AppliedState applied) {
    ImmutableLongArray pagePositions = PageRecovery.findReplayPositions(hardState, index, applied);
    long baseIndex = index.getBaseIndex();
    if (index.getTerm(baseIndex) == UNKNOWN_TERM) {
      if (baseIndex == applied.getIndex()) {
        index.setBaseTerm(applied.getTerm());
      } else {
        index.advanceBase(baseIndex + 1);
      }
    }
    index.setMembers(applied.getIndex(), GroupMembers.decode(applied.getMembers()));
    if (hardState.getTerm() < applied.getTerm()) {
      hardState = hardState.toBuilder().setTerm(applied.getTerm()).clearVotedFor().build();
    }
    boolean isLogUsable = index.containsEntry(applied.getIndex(), applied.getTerm());
    return new RecoveredReplica(group, hardState, index, applied, isLogUsable, pagePositions);
  }

  private void replayEntry(long position, LogEntry entry) {
    long entryIndex = entry.getIndex();
    if (entryIndex <= index.getBaseIndex() || entryIndex > index.getLastIndex() + 1) {
      // The predecessor was in a segment that has been deleted.
      index.resetBase(entryIndex - 1, UNKNOWN_TERM);
    }
    // A rewritten entry keeps its first position, because a crash can end a rewrite halfway.
    if (!index.containsEntry(entryIndex, entry.getTerm())) {
      index.addEntry(entry, position);
    }
  }
}
