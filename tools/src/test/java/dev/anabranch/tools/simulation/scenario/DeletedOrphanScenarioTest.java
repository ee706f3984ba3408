package dev.anabranch.tools.simulation.scenario;

import static dev.anabranch.tools.simulation.scenario.AbandonedChildScenarioTest.assertDescendantsEnd;
import static dev.anabranch.tools.simulation.scenario.AbandonedChildScenarioTest.startDescendants;
import static dev.anabranch.tools.simulation.scenario.FailoverFixture.SMALL;
import static dev.anabranch.tools.simulation.scenario.ManualTasks.assertNoTask;
import static dev.anabranch.tools.simulation.scenario.ManualTasks.completeTask;
import static dev.anabranch.tools.simulation.scenario.ManualTasks.createChildStart;
import static dev.anabranch.tools.simulation.scenario.ManualTasks.createCompletion;
import static dev.anabranch.tools.simulation.scenario.ManualTasks.createContinueAsNew;
import static dev.anabranch.tools.simulation.scenario.ManualTasks.startWorkflow;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED;

import dev.anabranch.tools.simulation.client.RequestFactory;
import dev.anabranch.tools.simulation.environment.NetworkFault;
import io.temporal.api.command.v1.Command;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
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
    Scenario scenario =
        Scenario.start(
            ScenarioOptions.DEFAULT.withPartitionCount(PARTITION_COUNT).withUnconfirmedMessages());
    scenario.runFor(DELIVERY_DELAY);
    PartitionLeaders leaders = new PartitionLeaders(scenario, PARTITION_COUNT);
    String parentId = chooseParentId(leaders);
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
        Scenario.start(
            SMALL
                .withUnconfirmedMessages()
                .withConfigValue("reconciliation.tombstone-retention", "2s"));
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

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tombstoneStaysWhileThePartitionOfAnAncestorIsNotReplicated(boolean isAdopted) {
    Scenario scenario =
        Scenario.start(
            ScenarioOptions.DEFAULT
                .withPartitionCount(PARTITION_COUNT)
                .withUnconfirmedMessages()
                .withConfigValue("reconciliation.tombstone-retention", "2s"));
    scenario.runFor(DELIVERY_DELAY);
    PartitionLeaders leaders = new PartitionLeaders(scenario, PARTITION_COUNT);
    String ancestorId = chooseParentId(leaders);
    String parentId =
        chooseWorkflowId("route-", id -> leaders.findLeader(id).equals(leaders.findLeader("leg")));
    startWorkflow(scenario, ancestorId, "Order");
    scenario.awaitReplication();
    ScenarioClient east = scenario.getSite("east").getClient();
    SimulatedSite west = scenario.getSite("west");
    NetworkFault hold = leaders.holdReplicationOf(ancestorId);
    List<Command> parentStart = List.of(createChildStart(parentId, "Shipment"));
    completeTask(east, "Order", parentStart);
    completeTask(east, "Shipment", List.of(createChildStart("leg", "Leg")));
    String stopId =
        chooseWorkflowId("stop-", id -> leaders.findLeader(id).equals(leaders.findLeader("leg")));
    completeTask(east, "Leg", List.of(createChildStart(stopId, "Stop"), createContinueAsNew()));
    deleteChildRuns(scenario, east, Deletion.ALL_RUNS);
    scenario.runFor(DELIVERY_DELAY.multipliedBy(2));
    forkParentAtWest(scenario, ancestorId);

    hold.heal();
    scenario.runFor(DELIVERY_DELAY);

    assertNoTask(scenario, west.getClient(), "Stop");
    completeTask(west.getClient(), "Order", isAdopted ? parentStart : List.of(createCompletion()));
    if (isAdopted) {
      completeTask(west.getClient(), "Stop", List.of(createCompletion()));
    } else {
      west.getClient().awaitEvents(stopId, EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED, 1);
    }
    for (SimulatedSite site : scenario.getSites()) {
      scenario.waitUntil(
          "the reclamation at " + site.getName(),
          () -> site.getCounterTotal("anabranch.retention.trees.reclaimed") > 0);
    }
  }

  private static String chooseParentId(PartitionLeaders leaders) {
    return chooseWorkflowId(
        "shipment-", id -> !leaders.findLeader(id).equals(leaders.findLeader("leg")));
  }

  private static String chooseWorkflowId(String prefix, Predicate<String> condition) {
    return IntStream.range(0, 100)
        .mapToObj(index -> prefix + index)
        .filter(condition)
        .findFirst()
        .orElseThrow();
  }

  private static void startParent(Scenario scenario, String parentId) {
    startWorkflow(scenario, parentId, "Shipment");
    scenario.awaitReplication();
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
