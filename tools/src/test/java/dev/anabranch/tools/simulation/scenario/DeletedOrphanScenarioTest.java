package dev.anabranch.tools.simulation.scenario;

import static dev.anabranch.tools.simulation.scenario.AbandonedChildScenarioTest.assertDescendantsEnd;
import static dev.anabranch.tools.simulation.scenario.AbandonedChildScenarioTest.startDescendants;
import static dev.anabranch.tools.simulation.scenario.FailoverFixture.SMALL;

import dev.anabranch.engine.state.Runs;
import dev.anabranch.tools.simulation.client.RequestFactory;
import dev.anabranch.tools.simulation.environment.NetworkFault;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands to an orphan reach its abandoned children although its runs have been deleted. */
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
    "false, FIRST_RUN, 260",
    "false, ALL_RUNS, 3",
    "true, ALL_RUNS, 3",
    "false, ALL_RUNS_AND_ID_REUSE, 3",
    "true, ALL_RUNS_AND_ID_REUSE, 3"
  })
  void commandsReachTheChildrenOfFreedHistory(boolean isAdopted, Deletion deletion, int stopCount) {
    Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT.withPartitionCount(PARTITION_COUNT));
    scenario.runFor(DELIVERY_DELAY);
    PartitionLeaders leaders = new PartitionLeaders(scenario, PARTITION_COUNT);
    String parentId =
        IntStream.range(0, 100)
            .mapToObj(index -> "shipment-" + index)
            .filter(id -> !leaders.findLeader(id).equals(leaders.findLeader("leg")))
            .findFirst()
            .orElseThrow();
    startParent(scenario, parentId);
    ScenarioClient east = scenario.getSite("east").getClient();
    SimulatedSite west = scenario.getSite("west");
    NetworkFault hold = leaders.holdReplicationOf(parentId);
    startDescendants(east, stopCount);
    scenario.runFor(DELIVERY_DELAY);
    deleteChildRuns(scenario, east, deletion);
    scenario.waitUntil(
        "a purge at west", () -> west.getCounterTotal("anabranch.retention.purges") > 0);
    forkParentAtWest(scenario, parentId);
    if (!isAdopted) {
      west.getClient().terminateWorkflow(parentId);
    }

    hold.heal();
    scenario.runFor(DELIVERY_DELAY);

    assertDescendantsEnd(scenario, west.getClient(), stopCount, isAdopted);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tombstoneOfASuspendedOrphanOutlivesItsRetention(boolean isAdopted) {
    int stopCount = 3;
    Scenario scenario =
        Scenario.start(SMALL.withConfigValue("reconciliation.tombstone-retention", "2s"));
    startParent(scenario, "shipment");
    ScenarioClient west = scenario.getSite("west").getClient();
    NetworkFault hold = scenario.getSite("east").holdReplication();
    startDescendants(scenario.getSite("east").getClient(), stopCount);
    scenario.runFor(DELIVERY_DELAY);
    forkParentAtWest(scenario, "shipment");
    hold.heal();
    scenario.runFor(DELIVERY_DELAY);

    deleteChildRuns(scenario, west, Deletion.ALL_RUNS);
    scenario.runFor(DELIVERY_DELAY.multipliedBy(2));
    if (!isAdopted) {
      west.terminateWorkflow("shipment");
      scenario.runFor(DELIVERY_DELAY);
    }

    assertDescendantsEnd(scenario, west, stopCount, isAdopted);
  }

  private static void startParent(Scenario scenario, String parentId) {
    startWorkflow(scenario, parentId, "Shipment");
    scenario.awaitReplication();
  }

  private static void startWorkflow(Scenario scenario, String workflowId, String queueName) {
    var request =
        scenario.getRequests().createStart(workflowId, Payloads.getDefaultInstance()).toBuilder()
            .setTaskQueue(Runs.toNormalQueue(queueName));
    ScenarioClient east = scenario.getSite("east").getClient();
    east.call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), request.build());
  }

  private static void forkParentAtWest(Scenario scenario, String parentId) {
    ScenarioClient west = scenario.getSite("west").getClient();
    west.failOverByForce();
    west.signalWorkflow(parentId, "rival");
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
