package dev.anabranch.simulator;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.membership.MemberState;
import dev.anabranch.protocol.membership.MemberStatus;
import dev.anabranch.protocol.node.ListNodesRequest;
import dev.anabranch.protocol.node.NodeRequest;
import dev.anabranch.protocol.node.NodeServiceGrpc;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;

/** Grows, drains and shrinks sites of three or more nodes, as an operator does. */
final class MemberChanges {
  private static final int MIN_NODE_COUNT = 3;
  private static final int MAX_NODE_COUNT = 5;
  private static final Duration STATUS_INTERVAL = Duration.ofSeconds(1);

  private final Scheduler scheduler;
  private final DiskFaults diskFaults;
  private final Coverage coverage;
  private final SplittableRandom random;
  private final Set<NodeId> departingNodes = new HashSet<>();

  MemberChanges(Scheduler scheduler, DiskFaults diskFaults, Coverage coverage) {
    this.scheduler = scheduler;
    this.diskFaults = diskFaults;
    this.coverage = coverage;
    this.random = scheduler.splitRandom();
  }

  void changeMembers(SimulatedSite site, SimulatedNode node) {
    int nodeCount = site.getNodes().size();
    long activeCount =
        site.getNodes().stream()
            .filter(member -> !departingNodes.contains(member.getNodeId()))
            .count();
    if (activeCount > MIN_NODE_COUNT && departingNodes.add(node.getNodeId())) {
      boolean isRemoval = random.nextBoolean();
      scheduler.getLog().logAction(node.getNodeId() + (isRemoval ? " is removed" : " is drained"));
      site.getClient()
          .getChannel()
          .sendCallWithRetries(
              isRemoval
                  ? NodeServiceGrpc.getRemoveNodeMethod()
                  : NodeServiceGrpc.getDrainNodeMethod(),
              NodeRequest.newBuilder().setName(node.getNodeId().name()).build());
      if (isRemoval) {
        decommissionOnceRemoved(site, node);
      }
    } else if (nodeCount >= MIN_NODE_COUNT && nodeCount < MAX_NODE_COUNT) {
      diskFaults.expectHalts(site.addNode());
      coverage.addCount("members.added", 1);
    }
  }

  private void decommissionOnceRemoved(SimulatedSite site, SimulatedNode node) {
    Runnable checkAgain =
        () -> scheduler.schedule(STATUS_INTERVAL, () -> decommissionOnceRemoved(site, node));
    scheduler.handleOutcome(
        site.getClient()
            .getChannel()
            .callWithRetries(
                NodeServiceGrpc.getListNodesMethod(), ListNodesRequest.getDefaultInstance()),
        status -> {
          if (status.getNodesList().stream()
              .map(MemberStatus::getMember)
              .noneMatch(
                  member ->
                      member.getName().equals(node.getNodeId().name())
                          && member.getState() != MemberState.MEMBER_STATE_REMOVED)) {
            coverage.addCount("members.removed", 1);
            node.decommission();
          } else {
            checkAgain.run();
          }
        },
        _ -> checkAgain.run());
  }
}
