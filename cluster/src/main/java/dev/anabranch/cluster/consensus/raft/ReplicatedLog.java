package dev.anabranch.cluster.consensus.raft;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.consensus.RaftMessage;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One replica's part in agreeing on the entries of its {@link RaftStorage}. One loop calls it.
 *
 * <p>After any input, and after progress of the storage, the caller runs {@link #advanceCommit},
 * applies the committed entries, proposes what it has, and runs {@link #sendMessages}.
 */
public interface ReplicatedLog {
  Duration TICK_INTERVAL = Duration.ofMillis(250);

  /** A leader that is still in office this long after {@link #transferLeadership} resumes. */
  int TRANSFER_TIMEOUT_TICKS = 5;

  /** Advances timeouts. Groups that share {@code tickNumber} send their heartbeats together. */
  void handleTick(long tickNumber);

  void handleMessage(NodeId source, RaftMessage message);

  /** Takes a broken connection as a hint that {@code peer} has stopped. */
  void handleDisconnect(NodeId peer);

  /** Applies to the elections that this replica starts from now on. */
  void setElectionScope(ElectionScope scope);

  void advanceCommit();

  void sendMessages();

  long getCommitIndex();

  @Nullable NodeId getLeader();

  /** Returns whether another replica is known to lead the group. */
  boolean isFollowing();

  /** Returns whether this replica leads the group and is not handing leadership over. */
  boolean canPropose();

  /** Appends {@code writes} in the current term. Returns their index. Needs {@link #canPropose}. */
  long proposeWrites(ByteString writes);

  /** Like {@link #proposeWrites}, for a prefix of writes that the next proposal continues. */
  void proposeFragment(ByteString fragment);

  /**
   * Like {@link #proposeWrites}, for members that differ from the current ones in one node. The
   * current members, and an entry of the current term, must be committed.
   */
  long proposeMembers(GroupMembers members);

  /**
   * On the leader, returns the members to propose next so that absent voters are excluded and
   * others count, or null for none. Without {@code allowsExclusion}, no voter is absent.
   */
  @Nullable GroupMembers planExclusionStep(boolean allowsExclusion);

  /** Returns why the group has had no leader for several seconds, as far as this voter can tell. */
  Optional<ElectionWait> findElectionWait();

  /** Asks a quorum whether this replica still leads. Returns the number of that round. */
  long startConfirmationRound();

  /** Returns the last round of this term that a quorum has answered. */
  long getConfirmedRound();

  void transferLeadership(NodeId target);

  /** Campaigns against a live leader, if this replica follows it in {@code term}. */
  void takeOverLeadership(long term);

  /** On the leader, returns the members that are unreachable, recovering or far behind. */
  List<NodeId> getLaggingMembers();

  /** Returns the index up to which every member is known to store the log. */
  long getReplicatedIndex();

  /** Returns the index up to which no entry is about to be sent to a member. */
  long getSentIndex();

  /** Returns whether the replica may have forgotten something, and so counts towards no quorum. */
  boolean isRecovering();

  /** Returns whether the storage covers every vote and acknowledgement that the replica gave. */
  boolean isVoteSafe();

  /** Ends recovery, given evidence that the storage has everything that it ever acknowledged. */
  void finishRecovery();

  /**
   * Like {@link #finishRecovery}, for a group that needs a restart ID whenever such evidence can be
   * wrong. The replica's votes count at once, and its acknowledgements only after an admission.
   */
  void attestStorage();
}
