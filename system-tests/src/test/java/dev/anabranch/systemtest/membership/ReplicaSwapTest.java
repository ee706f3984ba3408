package dev.anabranch.systemtest.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import dev.anabranch.protocol.membership.SiteStatus;
import dev.anabranch.protocol.node.ListNodesRequest;
import dev.anabranch.protocol.node.NodeServiceGrpc;
import dev.anabranch.simulator.environment.BackgroundTaskHold;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A site that has grown has scattered replicas, like one of an earlier release. */
final class ReplicaSwapTest {
  private static final int WORKFLOW_COUNT = 12;

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")).withPartitionCount(16));
  private final SimulatedSite east = scenario.getSite("east");

  @Test
  void convergesToFewReplicaSetsOnlyWhileAllNodesAreStable() {
    startWorkload();
    IntStream.range(0, 3).forEach(_ -> east.addNode());
    scenario.runFor(Duration.ofMinutes(1));
    List<Set<String>> scatteredVoters = listVoters();
    scenario.runFor(Duration.ofMinutes(8));
    assertThat(listVoters()).isEqualTo(scatteredVoters);

    scenario.runFor(Duration.ofMinutes(2));
    List<Set<String>> interimVoters = listVoters();
    assertThat(interimVoters).isNotEqualTo(scatteredVoters);
    SimulatedNode node = east.getNodes().getLast();
    node.getMachine().cutPower();
    scenario.runFor(Duration.ofSeconds(10));
    node.start();
    scenario.runFor(Duration.ofSeconds(30));
    interimVoters = listVoters();
    scenario.runFor(Duration.ofMinutes(9));
    assertThat(listVoters()).isEqualTo(interimVoters);

    scenario.runFor(Duration.ofMinutes(4));
    assertThat(Set.copyOf(listVoters())).hasSizeLessThan(Set.copyOf(interimVoters).size());
    assertThat(HashMultiset.create(Iterables.concat(listVoters())).entrySet())
        .hasSize(6)
        .allMatch(entry -> entry.getCount() == 8);
    IntStream.range(0, WORKFLOW_COUNT)
        .forEach(index -> east.getClient().awaitResult("shipment-" + index));
    scenario.finish();
  }

  @Test
  void plansOffTheLoopAndDiscardsThePlanAfterAChangeOfMembers() {
    IntStream.range(0, 3).forEach(_ -> east.addNode());
    scenario.runFor(Duration.ofMinutes(1));
    List<BackgroundTaskHold> holds =
        east.getNodes().stream()
            .map(node -> node.getMachine().holdBackgroundTask("SwapScheduler"))
            .toList();
    scenario.runFor(Duration.ofMinutes(10));
    assertThat(holds).filteredOn(BackgroundTaskHold::hasTask).hasSize(1);
    east.addNode();
    scenario.runFor(Duration.ofMinutes(11));

    holds.stream().filter(BackgroundTaskHold::hasTask).forEach(BackgroundTaskHold::releaseTask);
    scenario.runFor(Duration.ofSeconds(20));

    assertThat(HashMultiset.create(Iterables.concat(listVoters())).elementSet()).hasSize(7);
    scenario.finish();
  }

  private void startWorkload() {
    east.startWorker();
    Step[] steps =
        Collections.nCopies(80, List.of(Step.runActivity(), new Step.Sleep(Duration.ofSeconds(18))))
            .stream()
            .flatMap(List::stream)
            .toArray(Step[]::new);
    IntStream.range(0, WORKFLOW_COUNT)
        .forEach(index -> east.getClient().startWorkflow("shipment-" + index, steps));
  }

  private SiteStatus getStatus() {
    return east.getClient()
        .call(NodeServiceGrpc.getListNodesMethod(), ListNodesRequest.getDefaultInstance());
  }

  private List<Set<String>> listVoters() {
    return getStatus().getPartitionsList().stream()
        .map(partition -> Set.copyOf(partition.getVotersList()))
        .toList();
  }
}
