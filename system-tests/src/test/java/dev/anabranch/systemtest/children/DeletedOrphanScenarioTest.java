package dev.anabranch.systemtest.children;

import static dev.anabranch.systemtest.children.AbandonedChildScenarioTest.assertDescendantsAreTerminated;
import static dev.anabranch.systemtest.children.AbandonedChildScenarioTest.startDescendants;
import static dev.anabranch.systemtest.fixture.ManualTasks.startWorkflow;

import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.DeclaredLoss;
import dev.anabranch.systemtest.fixture.PartitionLeaders;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The termination of an orphan reaches its abandoned children although its runs have been deleted.
 */
final class DeletedOrphanScenarioTest {
  private static final Duration DELIVERY_DELAY = Duration.ofSeconds(15);

  private static final int PARTITION_COUNT = 3;

  enum Deletion {
    FIRST_RUN,
    ALL_RUNS,
    ALL_RUNS_AND_ID_REUSE
  }

  @ParameterizedTest
  @CsvSource({
    "FIRST_RUN, 260, 24h",
    "ALL_RUNS, 3, 24h",
    "ALL_RUNS_AND_ID_REUSE, 3, 24h",
    "ALL_RUNS, 3, 2s"
  })
  void terminationReachesTheChildrenOfFreedHistory(
      Deletion deletion, int stopCount, String tombstoneRetention) {
    Scenario scenario =
        Scenario.start(
            ScenarioOptions.DEFAULT
                .withPartitionCount(PARTITION_COUNT)
                .withConfigValue("reconciliation.tombstone-retention", tombstoneRetention));
    scenario.runFor(DELIVERY_DELAY);
    PartitionLeaders leaders = new PartitionLeaders(scenario, PARTITION_COUNT);
    String parentId =
        IntStream.range(0, 100)
            .mapToObj(index -> "shipment-" + index)
            .filter(id -> !leaders.findLeader(id).equals(leaders.findLeader("leg")))
            .findFirst()
            .orElseThrow();
    startWorkflow(scenario, parentId, "Shipment");
    scenario.awaitReplication();
    ScenarioClient east = scenario.getSite("east").getClient();
    SimulatedSite west = scenario.getSite("west");
    leaders.holdReplicationToWest(parentId);
    startDescendants(east, stopCount);
    scenario.runFor(DELIVERY_DELAY);
    deleteChildRuns(scenario, east, deletion);
    scenario.runFor(DELIVERY_DELAY.multipliedBy(2));

    scenario.waitUntil(
        "a purge at west", () -> west.getCounterTotal("anabranch.retention.purges") > 0);

    DeclaredLoss.rollBackWorkflow(scenario, "west", parentId);

    assertDescendantsAreTerminated(scenario, west.getClient(), stopCount);
    if (tombstoneRetention.equals("2s")) {
      for (SimulatedSite site : scenario.getSites()) {
        scenario.waitUntil(
            "the reclamation at " + site.getName(),
            () -> site.getCounterTotal("anabranch.retention.trees.reclaimed") > 0);
      }
    }
  }

  private static void deleteChildRuns(Scenario scenario, ScenarioClient client, Deletion deletion) {
    HistoryEvent start = client.getHistory("leg", "").getFirst();
    String firstRunId = start.getWorkflowExecutionStartedEventAttributes().getFirstExecutionRunId();
    deleteChildRun(scenario, client, firstRunId);
    if (deletion != Deletion.FIRST_RUN) {
      deleteChildRun(scenario, client, "");
    }
    if (deletion == Deletion.ALL_RUNS_AND_ID_REUSE) {
      startWorkflow(scenario, "leg", "Other");
    }
  }

  private static void deleteChildRun(Scenario scenario, ScenarioClient client, String runId) {
    client.call(
        WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(),
        scenario.getRequests().createDelete(RequestFactory.createExecution("leg", runId)));
  }
}
