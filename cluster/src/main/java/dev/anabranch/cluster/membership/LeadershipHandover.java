package dev.anabranch.cluster.membership;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.ReplicaHost;
import dev.anabranch.cluster.consensus.ReplicaStatus;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.transport.NodeId;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Transfers every group that this node leads to another voter, before the node stops. */
final class LeadershipHandover {
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(50);

  private final EventLoop loop;
  private final ReplicaHost replicaHost;
  private final ClusterView view;
  private final Set<GroupId> transferringGroups = new HashSet<>();
  private final CompletableFuture<Void> finished = new CompletableFuture<>();
  private int transferCount;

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

  /** Rounds go on until the node stops, because it can still win an election. */
  private void runRounds() {
    for (ReplicaStatus status : replicaHost.getStatuses()) {
      if (view.getLocalNode().equals(status.leader())) {
        startTransfer(status);
      }
    }
    if (transferringGroups.isEmpty()) {
      finished.complete(null);
    }
    loop.schedule(ROUND_INTERVAL, this::runRounds);
  }

  private void startTransfer(ReplicaStatus status) {
    List<NodeId> successors =
        status.voters().stream().filter(voter -> canSucceed(voter, status)).toList();
    if (!successors.isEmpty() && transferringGroups.add(status.group())) {
      replicaHost
          .transferLeadership(status.group(), successors.get(transferCount++ % successors.size()))
          .whenComplete((_, _) -> loop.execute(() -> transferringGroups.remove(status.group())));
    }
  }

  /** A node that is stopping too is not live, so two of them do not pass a group back and forth. */
  private boolean canSucceed(NodeId voter, ReplicaStatus status) {
    NodeId localNode = view.getLocalNode();
    return !voter.equals(localNode)
        && !status.laggingMembers().contains(voter)
        && (!voter.site().equals(localNode.site()) || view.getLiveNodes().contains(voter));
  }
}
