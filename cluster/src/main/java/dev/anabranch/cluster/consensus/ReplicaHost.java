package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.transport.NodeId;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Hosts this node's Raft replicas. Thread-safe.
 *
 * <p>A member is identified by its {@link NodeId}. Only the founders of a group call {@link
 * #createGroup}. Any other replica is created when its group first contacts the node, which covers
 * both a new learner and a member that returns with an empty disk.
 *
 * <p>Futures complete on the group's loop and fail with an {@link
 * dev.anabranch.protocol.ApiException}. Operations on a group's members and leadership need an open
 * session on this node, run one at a time per group, and are idempotent: retry them after a
 * failure.
 */
public interface ReplicaHost extends AutoCloseable {
  /** Starts the replicas that were recovered from disk, and starts serving peers. */
  void start(ReplicaListener listener);

  /**
   * Founds {@code group}, unless this node has or once had a replica of it. Every founder must pass
   * the same {@code voters}. The first election needs all of them, and the first of them wins it.
   * Do not call this once the members have changed: founders with empty disks would start over.
   */
  CompletableFuture<Void> createGroup(GroupId group, List<NodeId> voters);

  /**
   * Creates {@code group} without rows, and with this node as its only voter, unless the node has a
   * replica of it that is not empty. Call it only if no other node has one.
   */
  CompletableFuture<Void> recreateGroup(GroupId group);

  /** Says that the site keeps one replica per partition, whatever this node's options say. */
  void markUnreplicated();

  /** Returns whether the node was started with {@code --accept-data-loss}. */
  boolean acceptsDataLoss();

  /** Returns whether the write-ahead log had lost synced records when this host opened it. */
  boolean hasFoundCorruptLog();

  FoundingFilter getFoundingFilter();

  /** Adds a member that receives the log but does not vote. Completes when that has committed. */
  CompletableFuture<Void> addLearner(GroupId group, NodeId node);

  /** Makes a learner a voter. Fails with {@code UNAVAILABLE} until the learner has caught up. */
  CompletableFuture<Void> promoteLearner(GroupId group, NodeId node);

  /** Removes a voter or learner other than this node, which must transfer leadership first. */
  CompletableFuture<Void> removeMember(GroupId group, NodeId node);

  /** Makes the voter {@code target} the leader. Fails unless {@code target} has caught up. */
  CompletableFuture<Void> transferLeadership(GroupId group, NodeId target);

  /**
   * Starts an election of the local replica without the help of the leader, unless {@code term} has
   * ended. The future does not wait for the outcome, and a voter with a longer log can win instead.
   */
  CompletableFuture<Void> takeOverLeadership(GroupId group, long term);

  /** Deletes the local replica durably. Call it after this node was removed from {@code group}. */
  CompletableFuture<Void> dropReplica(GroupId group);

  /**
   * Like {@link #dropReplica}, for a replica whose log can have diverged. As on an empty disk, the
   * position of that log restricts no later vote.
   */
  CompletableFuture<Void> dropDivergedReplica(GroupId group);

  /** Returns the status of every local replica, sorted by group. It can be one tick old. */
  List<ReplicaStatus> getStatuses();

  /** Returns how long a periodic write to the log takes. Call it on the control loop. */
  Duration getSyncLatency();

  /** Runs {@code query} off the loop on the local replica's committed rows, which can be stale. */
  <T> CompletableFuture<T> readLocalReplica(GroupId group, Function<? super GroupReader, T> query);

  /** Opens a snapshot of a group that this node leads, and pauses the group for up to a second. */
  CompletableFuture<GroupSnapshot> openSnapshot(GroupId group);

  /** Returns the control loop for a metadata group, and a fixed data loop for a partition. */
  EventLoop getLoop(GroupId group);

  /** Stops writing the log. Stop the loops first. Everything acknowledged is already durable. */
  @Override
  void close();
}
