package dev.anabranch.simulator;

import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Sets the wall clock of one node or one site weeks ahead or behind, while it runs or before it
 * boots. The other clocks are a majority, so {@link DeletionTimeCheck} allows no effect.
 */
final class WrongClocks {
  private static final int STEP_COUNT = 3;
  private static final int MAX_STEP_DURATION_MILLIS = 12_000;

  /** Both exceed the default retention. */
  private static final Duration MIN_ERROR = Duration.ofDays(4);

  private static final Duration MAX_ERROR = Duration.ofDays(40);

  /** Every node compares the clocks within this time. */
  private static final Duration COMPARISON_TIME = Duration.ofSeconds(8);

  private final Scenario scenario;
  private final Coverage coverage;
  private final SplittableRandom random;

  WrongClocks(Scenario scenario, Coverage coverage) {
    this.scenario = scenario;
    this.coverage = coverage;
    this.random = scenario.getScheduler().splitRandom();
  }

  /** Call it when all other faults have ended, because they can hide the other clocks. */
  void injectFaults() {
    for (int index = 0; index < STEP_COUNT; index++) {
      scenario.waitUntil(
          "recovery of all replicas",
          () -> scenario.getNodes().stream().allMatch(SimulatedNode::hasRecovered));
      scenario.runFor(COMPARISON_TIME);
      SimulatedSite site = WeightedChoice.drawUniformly(random, scenario.getSites());
      stepClocks(
          random.nextBoolean()
              ? site.getNodes()
              : List.of(WeightedChoice.drawUniformly(random, site.getNodes())));
    }
  }

  private void stepClocks(List<SimulatedNode> nodes) {
    Duration error =
        Duration.ofMillis(random.nextLong(MIN_ERROR.toMillis(), MAX_ERROR.toMillis()))
            .multipliedBy(random.nextBoolean() ? 1 : -1);
    boolean isAtBoot = random.nextBoolean();
    String faultName = isAtBoot ? "wrong-at-boot" : "stepped";
    coverage.addCount("clock." + faultName, 1);
    for (SimulatedNode node : nodes) {
      scenario
          .getScheduler()
          .getLog()
          .logAction("the clock of %s is %s by %s".formatted(node.getNodeId(), faultName, error));
      if (isAtBoot) {
        node.getMachine().cutPower();
      }
      node.getMachine().getClock().shiftWallClock(error);
      node.start();
    }
    scenario.runFor(Duration.ofMillis(random.nextInt(MAX_STEP_DURATION_MILLIS)));
    nodes.forEach(node -> node.getMachine().getClock().shiftWallClock(error.negated()));
  }
}
