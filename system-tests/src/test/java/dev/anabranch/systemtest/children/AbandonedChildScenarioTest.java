package dev.anabranch.systemtest.children;

import static dev.anabranch.systemtest.fixture.FailoverFixture.SMALL;
import static dev.anabranch.systemtest.fixture.ManualTasks.assertNoTask;
import static dev.anabranch.systemtest.fixture.ManualTasks.completeTask;
import static dev.anabranch.systemtest.fixture.ManualTasks.createChildStart;
import static dev.anabranch.systemtest.fixture.ManualTasks.createCompletion;
import static dev.anabranch.systemtest.fixture.ManualTasks.createContinueAsNew;
import static dev.anabranch.systemtest.fixture.ManualTasks.startWorkflow;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.systemtest.fixture.DeclaredLoss;
import io.temporal.api.command.v1.Command;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Children with the parent-close policy {@code ABANDON}. Each type has its own task queue. */
final class AbandonedChildScenarioTest {
  private static final Duration DELIVERY_DELAY = Duration.ofSeconds(5);

  private final Scenario scenario = Scenario.start(SMALL);
  private final ScenarioClient east = scenario.getSite("east").getClient();
  private final ScenarioClient west = scenario.getSite("west").getClient();
  private final RequestFactory requests = scenario.getRequests();

  @BeforeEach
  void startParent() {
    startWorkflow(scenario, "shipment", "Shipment");
    scenario.awaitReplication();
  }

  @Test
  void terminationReachesEveryChildOfTheEarlierRunsOfAnOrphan() {
    int stopCount = 300;
    DeclaredLoss.holdReplicationTo(scenario, "west");
    startDescendants(east, stopCount);
    scenario.runFor(DELIVERY_DELAY);

    DeclaredLoss.rollBackWorkflow(scenario, "west", "shipment");

    assertDescendantsAreTerminated(scenario, west, stopCount);
  }

  @Test
  void resetParentGetsTheResultsOfDeletedChildrenThatOutlivedTheBaseRun() {
    List<String> childIds = List.of("leg-1", "leg-2", "leg-3");
    completeTask(
        east, "Shipment", childIds.stream().map(id -> createChildStart(id, "Leg")).toList());
    scenario.runFor(DELIVERY_DELAY);
    completeTask(east, "Shipment", List.of());
    int resetEventId = east.getHistory("shipment", "").size();
    east.terminateWorkflow("shipment");
    childIds.forEach(_ -> completeTask(east, "Leg", List.of(createCompletion())));
    for (String childId : childIds) {
      east.call(
          WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(),
          requests.createDelete(RequestFactory.createExecution(childId, "")));
    }
    scenario.runFor(DELIVERY_DELAY);

    east.call(
        WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
        requests.createReset(RequestFactory.createExecution("shipment", ""), resetEventId));
    scenario.runFor(DELIVERY_DELAY);

    assertThat(east.getHistory("shipment", ""))
        .filteredOn(HistoryEvent::hasChildWorkflowExecutionCompletedEventAttributes)
        .map(HistoryEvent::getChildWorkflowExecutionCompletedEventAttributes)
        .map(result -> result.getWorkflowExecution().getWorkflowId())
        .containsExactlyInAnyOrderElementsOf(childIds);
  }

  /** Starts the child "leg", which abandons {@code stopCount} children and continues as new. */
  static void startDescendants(ScenarioClient client, int stopCount) {
    completeTask(client, "Shipment", List.of(createChildStart("leg", "Leg")));
    List<Command> commands = new ArrayList<>();
    for (int index = 0; index < stopCount; index++) {
      commands.add(createChildStart("stop-" + index, "Stop"));
    }
    commands.add(createContinueAsNew());
    completeTask(client, "Leg", commands);
  }

  static void assertDescendantsAreTerminated(
      Scenario scenario, ScenarioClient client, int stopCount) {
    assertNoTask(scenario, client, "Stop");
    for (int index = 0; index < stopCount; index++) {
      assertThat(client.describeRun("stop-" + index, "").getWorkflowExecutionInfo().getStatus())
          .isEqualTo(WORKFLOW_EXECUTION_STATUS_TERMINATED);
    }
  }
}
