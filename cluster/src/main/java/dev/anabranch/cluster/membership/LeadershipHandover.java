package dev.anabranch.cluster.membership;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.ReplicaHost;
import dev.anabranch.cluster.consensus.ReplicaStatus;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Transfers every group that this node leads to another voter. */
final class LeadershipHandover {
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(50);

  /** Ends the handover of a group that nodes pass back and forth because all of them stop. */
  private static final int MAX_ATTEMPTS = 4;

  private final EventLoop loop;
  private final ReplicaHost replicaHost;
  private final ClusterView view;
  private final Set<GroupId> transferringGroups = new HashSet<>();
  private final CompletableFuture<Void> finished = new CompletableFuture<>();
  private final Multiset<GroupId> attemptCounts = HashMultiset.create();

  LeadershipHandover(EventLoop loop, ReplicaHost replicaHost, ClusterView view) {
    this.loop = loop;
    this.replicaHost = replicaHost;
    this.view = view;
  }

  /** Completes when no group that this node leads has a healthy successor. */
  CompletableFuture<Void> transferGroups() {
    loop.execute(this::runRounds);
    return finished;
  }

  /** Makes one attempt for each group. Call it on the loop. */
  void startTransfers() {
    for (ReplicaStatus status : replicaHost.getStatuses()) {
      if (view.getLocalNode().equals(status.leader())) {
        startTransfer(status);
      }
    }
  }

  /** Rounds go on until the node stops, because it can still win an election. */
  private void runRounds() {
    startTransfers();
    if (transferringGroups.isEmpty()) {
      finished.complete(null);
    }
    loop.schedule(ROUND_INTERVAL, this::runRounds);
  }

  private void startTransfer(ReplicaStatus status) {
    GroupId group = status.group();
    List<NodeId> successors = listSuccessors(status);
    if (successors.isEmpty()
        || attemptCounts.count(group) >= MAX_ATTEMPTS
        || !transferringGroups.add(group)) {
      return;
    }
    attemptCounts.add(group);
    Futures.handleOutcome(
        replicaHost.transferLeadership(
            group, successors.get(attemptCounts.size() % successors.size())),
        loop,
        (_, _) -> transferringGroups.remove(group));
  }

  /**
   * Prefers nodes that are neither stopping nor slow, but that list lags behind a node's restart.
   */
  private List<NodeId> listSuccessors(ReplicaStatus status) {
    List<NodeId> healthyVoters =
        status.voters().stream()
            .filter(
                voter ->
                    !voter.equals(view.getLocalNode()) && !status.laggingMembers().contains(voter))
            .toList();
    List<NodeId> liveVoters =
        healthyVoters.stream().filter(view.getServingNodes()::contains).toList();
    return liveVoters.isEmpty() ? healthyVoters : liveVoters;
  }
}
