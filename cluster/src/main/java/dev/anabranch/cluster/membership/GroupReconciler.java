package dev.anabranch.cluster.membership;

import com.google.protobuf.Empty;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.consensus.ReplicaHost;
import dev.anabranch.cluster.consensus.ReplicaStatus;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.membership.ReconcileGroupRequest;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Changes the members of a group that this node leads, one step per request.
 *
 * <p>New members join as learners and vote once they have caught up. An old voter leaves only after
 * that, and only if the group keeps as many healthy voters as its placement asks for or the old
 * voter is not healthy either. Additions and removals alternate, so that one site never has half of
 * the global voters.
 */
final class GroupReconciler implements GroupLeader {
  /**
   * The global voters also grant leases. Two changes are further apart than a lease lasts, so the
   * grants that count at any time come from voter sets whose majorities intersect.
   */
  private static final Duration GLOBAL_VOTER_CHANGE_INTERVAL = Duration.ofSeconds(10);

  private static final Logger LOG = LoggerFactory.getLogger(GroupReconciler.class);

  private final GroupId group;
  private final ReplicaHost replicaHost;
  private final NodeClock clock;
  private final NodeId localNode;
  private final VoterRegistry voterRegistry;
  private long lastVoterChangeNanos;
  private boolean stepRunning;

  GroupReconciler(
      GroupId group,
      ReplicaHost replicaHost,
      NodeClock clock,
      NodeId localNode,
      VoterRegistry voterRegistry) {
    this.voterRegistry = voterRegistry;
    this.group = group;
    this.replicaHost = replicaHost;
    this.clock = clock;
    this.localNode = localNode;
    this.lastVoterChangeNanos = clock.getMonotonicNanos();
  }

  CompletableFuture<Empty> reconcileGroup(ReconcileGroupRequest request) {
    ReplicaStatus status =
        replicaHost.getStatuses().stream()
            .filter(candidate -> candidate.group().equals(group))
            .findFirst()
            .orElse(null);
    if (status == null || stepRunning || request.getVotersCount() == 0) {
      return CompletableFuture.completedFuture(Empty.getDefaultInstance());
    }
    stepRunning = true;
    return startStep(status, request)
        .whenCompleteAsync((_, _) -> stepRunning = false, replicaHost.getLoop(group))
        .thenApply(_ -> Empty.getDefaultInstance());
  }

  @Override
  public void close() {}

  private CompletableFuture<Void> startStep(ReplicaStatus status, ReconcileGroupRequest request) {
    List<NodeId> targets = WireNames.decodeNodes(request.getVotersList());
    String site = targets.getFirst().site();
    Predicate<NodeId> isSurplus = node -> node.site().equals(site) && !targets.contains(node);
    for (NodeId learner : status.learners()) {
      if (isSurplus.test(learner)) {
        return replicaHost.removeMember(group, learner);
      }
    }
    List<NodeId> surplusVoters = status.voters().stream().filter(isSurplus).toList();
    List<NodeId> votingTargets = targets.stream().filter(status.voters()::contains).toList();
    if (votingTargets.size() + surplusVoters.size() > targets.size() && !votingTargets.isEmpty()) {
      return removeSurplusVoter(status, surplusVoters, votingTargets);
    }
    for (NodeId target : targets) {
      if (!status.voters().contains(target)) {
        return status.learners().contains(target)
            ? changeVoters(status, target)
            : replicaHost.addLearner(group, target);
      }
    }

    NodeId leader = request.hasLeader() ? WireNames.decodeNode(request.getLeader()) : localNode;
    return leader.equals(localNode) ? skipStep() : replicaHost.transferLeadership(group, leader);
  }

  private CompletableFuture<Void> removeSurplusVoter(
      ReplicaStatus status, List<NodeId> surplusVoters, List<NodeId> targets) {
    boolean targetsHealthy = Collections.disjoint(targets, status.laggingMembers());
    NodeId voter =
        surplusVoters.stream()
            .filter(node -> !node.equals(localNode))
            .filter(node -> targetsHealthy || status.laggingMembers().contains(node))
            .min(Comparator.comparing(node -> !status.laggingMembers().contains(node)))
            .orElse(null);
    if (voter != null) {
      return changeVoters(status, voter);
    }
    return targetsHealthy ? replicaHost.transferLeadership(group, targets.getFirst()) : skipStep();
  }

  /** Removes {@code node} if it is a voter, and promotes it otherwise. */
  private CompletableFuture<Void> changeVoters(ReplicaStatus status, NodeId node) {
    long elapsedNanos = clock.getMonotonicNanos() - lastVoterChangeNanos;
    if (group.kind() == GroupKind.GLOBAL_METADATA
        && elapsedNanos < GLOBAL_VOTER_CHANGE_INTERVAL.toNanos()) {
      return skipStep();
    }
    Set<NodeId> voters = new TreeSet<>(status.voters());
    boolean isRemoval = voters.remove(node);
    if (!isRemoval) {
      voters.add(node);
    }
    CompletableFuture<?> permission =
        group.kind() == GroupKind.SITE_METADATA
            ? voterRegistry.permitVoterChange(voters.stream().map(NodeId::name).toList())
            : skipStep();
    return permission
        .thenCompose(
            _ ->
                isRemoval
                    ? replicaHost.removeMember(group, node)
                    : replicaHost.promoteLearner(group, node))
        .thenRun(
            () -> {
              lastVoterChangeNanos = clock.getMonotonicNanos();
              LOG.info(
                  "{} voter {} of {}",
                  isRemoval ? "Removed" : "Added",
                  node,
                  WireNames.describeGroup(group));
            });
  }

  private static CompletableFuture<Void> skipStep() {
    return CompletableFuture.completedFuture(null);
  }
}
