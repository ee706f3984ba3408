package dev.anabranch.simulator;

import dev.anabranch.protocol.membership.MemberState;
import dev.anabranch.protocol.membership.SiteStatus;
import dev.anabranch.protocol.node.ListNodesRequest;
import dev.anabranch.protocol.node.NodeRequest;
import dev.anabranch.protocol.node.NodeServiceGrpc;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;

/**
 * Replaces all three nodes of a site while one of them is paused or cut off. That one then returns
 * with its outdated members, and the other two on their own disks, empty ones or old copies. The
 * invariants report any second group that they form.
 */
final class MajorityReplacement {
  private static final int NODE_COUNT = 3;
  private static final Duration SETTLING_TIME = Duration.ofSeconds(3);
  private static final Duration RETURN_TIME = Duration.ofSeconds(10);

  private final Scenario scenario;
  private final Coverage coverage;
  private final SplittableRandom random;

  private enum ReturningDisk {
    OWN,
    EMPTY,
    OLD_COPY
  }

  MajorityReplacement(Scenario scenario, Coverage coverage) {
    this.scenario = scenario;
    this.coverage = coverage;
    this.random = scenario.getScheduler().splitRandom();
  }

  /** Call it when all other faults have just ended. It needs a site that has three nodes. */
  void replaceNodes() {
    SimulatedSite site = WeightedChoice.drawUniformly(random, scenario.getSites());
    if (site.getNodes().size() != NODE_COUNT) {
      return;
    }
    // A voter that was excluded during a cut learns that only now, and cannot yet replace another.
    scenario.runFor(SETTLING_TIME);
    scenario.waitUntil(
        "recovery of all replicas",
        () ->
            scenario.getNodes().stream().allMatch(SimulatedNode::hasRecovered)
                && site.getNodes().stream().allMatch(SimulatedNode::isReady));
    scenario.runFor(SETTLING_TIME);
    List<SimulatedNode> oldNodes = site.getNodes();
    List<SimulatedNode> restartedNodes = new ArrayList<>(oldNodes);
    SimulatedNode outdated = restartedNodes.remove(random.nextInt(NODE_COUNT));
    List<VirtualDisk.Image> images =
        restartedNodes.stream().map(node -> node.getMachine().getDisk().copyImage()).toList();
    scenario.getScheduler().getLog().logAction(outdated.getNodeId() + " misses a replacement");
    if (random.nextBoolean()) {
      outdated.getMachine().pauseProcess();
    }
    scenario.getNetwork().cutRoutes(Route.matchNode(outdated.getNodeId()));

    oldNodes.forEach(_ -> site.addNode());
    moveReplicas(site, oldNodes);

    for (int index = 0; index < restartedNodes.size(); index++) {
      restartNode(restartedNodes.get(index), images.get(index));
    }
    scenario.healFaults();
    scenario.runFor(RETURN_TIME);
    coverage.addCount("members.majority-replaced", 1);
  }

  private void moveReplicas(SimulatedSite site, List<SimulatedNode> oldNodes) {
    waitForStatus(
        site,
        "the new nodes of " + site.getName(),
        status -> status.getNodesCount() == 2 * NODE_COUNT);
    for (SimulatedNode node : oldNodes) {
      site.getClient()
          .call(
              NodeServiceGrpc.getRemoveNodeMethod(),
              NodeRequest.newBuilder().setName(node.getNodeId().name()).build());
    }
    for (long count = 1; count <= NODE_COUNT; count++) {
      long expectedCount = count;
      waitForStatus(
          site,
          "the removal of " + count + " nodes of " + site.getName(),
          status -> countRemovedNodes(status) >= expectedCount);
    }
  }

  private void restartNode(SimulatedNode node, VirtualDisk.Image image) {
    ReturningDisk disk = WeightedChoice.drawUniformly(random, List.of(ReturningDisk.values()));
    scenario.getScheduler().getLog().logAction(node.getNodeId() + " returns with disk " + disk);
    node.getMachine().killProcess();
    switch (disk) {
      case OWN -> {}
      case EMPTY -> node.getMachine().getDisk().wipe();
      case OLD_COPY -> node.getMachine().getDisk().restoreImage(image);
    }
    if (disk == ReturningDisk.OLD_COPY && node.trustsRestartedDisks()) {
      node.startRestored();
    } else {
      node.start();
    }
  }

  private static void waitForStatus(
      SimulatedSite site, String description, Predicate<SiteStatus> condition) {
    site.getClient()
        .pollUntil(
            description,
            () ->
                site.getClient()
                    .call(
                        NodeServiceGrpc.getListNodesMethod(),
                        ListNodesRequest.getDefaultInstance()),
            condition);
  }

  private static long countRemovedNodes(SiteStatus status) {
    return status.getNodesList().stream()
        .filter(node -> node.getMember().getState() == MemberState.MEMBER_STATE_REMOVED)
        .count();
  }
}
