package dev.anabranch.systemtest.batch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.server.api.job.JobType;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.BatchSteps;
import dev.anabranch.systemtest.fixture.PartitionLeaders;
import io.temporal.api.workflowservice.v1.DescribeBatchOperationResponse;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A batch counts each workflow once although two lag windows are open during its first pass. */
final class BatchLagWindowsTest {
  private static final int PARTITION_COUNT = 3;
  private static final Step AWAIT_END = new Step.AwaitSignal("end");

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withPartitionCount(PARTITION_COUNT));
  private final ScenarioClient east = scenario.getSite("east").getClient();
  private final ScenarioClient west = scenario.getSite("west").getClient();
  private final ScenarioClient central = scenario.getSite("central").getClient();
  private final PartitionLeaders leaders = new PartitionLeaders(scenario, PARTITION_COUNT);

  /** At west, its partition has another leader than that of the batch. The batch lists it first. */
  private String workflowId;

  @BeforeEach
  void selectWorkflowId() {
    scenario.runFor(Duration.ofSeconds(15));
    NodeId batchLeader = leaders.findLeader("west", JobType.BATCH.getWorkflowId(BatchSteps.JOB_ID));
    workflowId =
        IntStream.range(0, 100)
            .mapToObj(index -> "shipment-" + index)
            .filter(id -> !leaders.findLeader("west", id).equals(batchLeader))
            .findFirst()
            .orElseThrow();
    east.startWorkflow("a", AWAIT_END);
    east.startWorkflow("b", AWAIT_END);
    scenario.awaitReplication();
  }

  @Test
  void secondFailoverStrandsTheStartOfASelectedWorkflow() {
    scenario.getSite("east").holdReplication();
    west.failOverByForce();
    scenario.runFor(Duration.ofSeconds(5));
    holdReplicationAtWest();
    west.startWorkflow(workflowId, AWAIT_END);
    startSlowBatch(west);
    scenario.runFor(Duration.ofSeconds(1));
    central.failOverByForce();

    assertEachWorkflowIsCountedOnce();
  }

  @Test
  void secondFailoverStrandsAnActivationThatLacksAKnownStart() {
    scenario
        .getNetwork()
        .holdFrames(Route.matchReplication().and(Route.matchOneWay("east", "west")));
    NetworkFault eastToCentral =
        scenario
            .getNetwork()
            .holdFrames(Route.matchReplication().and(Route.matchOneWay("east", "central")));
    holdReplicationAtWest();
    east.startWorkflow(workflowId, AWAIT_END);
    west.failOverByForce();
    // Central receives the start, but another partition keeps the first window open.
    NodeId eastLeader = leaders.findLeader("east", workflowId);
    scenario
        .getNetwork()
        .holdFrames(
            Route.matchReplication()
                .and(Route.matchOneWay("east", "central"))
                .and(route -> !route.source().equals(eastLeader)));
    eastToCentral.heal();
    scenario.runFor(Duration.ofSeconds(10));
    central.failOverByForce();
    startSlowBatch(central);

    assertEachWorkflowIsCountedOnce();
  }

  private void holdReplicationAtWest() {
    NodeId leader = leaders.findLeader("west", workflowId);
    scenario
        .getNetwork()
        .holdFrames(Route.matchReplication().and(route -> route.source().equals(leader)));
  }

  private static void startSlowBatch(ScenarioClient client) {
    BatchSteps.startBatch(client, BatchSteps.createSignalRequest().setMaxOperationsPerSecond(0.1f));
  }

  private void assertEachWorkflowIsCountedOnce() {
    scenario.runFor(Duration.ofMinutes(1));
    scenario.healFaults();
    DescribeBatchOperationResponse batch = BatchSteps.awaitEnd(central);
    scenario.finish();

    assertThat(batch.getCompleteOperationCount()).isEqualTo(3);
    assertThat(batch.getTotalOperationCount()).isEqualTo(3);
    assertThat(List.of("a", "b", workflowId))
        .map(id -> BatchSteps.countSignals(central, id))
        .containsOnly(1L);
  }
}
