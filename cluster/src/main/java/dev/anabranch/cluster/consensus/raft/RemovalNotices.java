package dev.anabranch.cluster.consensus.raft;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.AppliedState;
import dev.anabranch.protocol.consensus.EntryId;
import dev.anabranch.protocol.consensus.RaftMessage;

/**
 * Keeps former voters that return on old copies of their disks from forming a second group.
 *
 * <p>Their disks look like those of a group after a power cut, so only the current members can tell
 * them otherwise. Every member that follows no leader repeats a committed entry to the former
 * voters, which then vote for no log that ends before it. The notices never end, because a copy can
 * return at any time. A restarted voter waits for them before it counts in an election without
 * proof. That does not protect former voters that reach no current member.
 */
final class RemovalNotices {
  /** Covers the longest delay between two connection attempts, and three notices. */
  static final int WAIT_TICKS = 8;

  private static final int INTERVAL_TICKS = 2;

  private final RaftContext context;
  private EntryId voteFloor = EntryId.getDefaultInstance();

  RemovalNotices(RaftContext context) {
    this.context = context;
  }

  /** Returns the newest entry that a notice has named. */
  EntryId getVoteFloor() {
    return voteFloor;
  }

  void handleNotice(EntryId committed) {
    voteFloor = EntryIds.getMax(voteFloor, committed);
  }

  /** The sender can have been a disk from before a restore, whose terms mean nothing here. */
  void clearVoteFloor() {
    voteFloor = EntryId.getDefaultInstance();
  }

  /** A notice has no term, because its receiver is no member. */
  void sendNotices(long tickNumber) {
    AppliedState applied = context.replicatedState().getApplied();
    if (tickNumber % INTERVAL_TICKS != 0) {
      return;
    }
    for (NodeId node : GroupMembers.decodeMembers(applied.getMembers().getFormerVotersList())) {
      if (!node.equals(context.localNode())) {
        EntryId committed = EntryIds.create(applied.getTerm(), applied.getIndex());
        context.sender().accept(node, RaftMessage.newBuilder().setRemovalNotice(committed));
      }
    }
  }
}
