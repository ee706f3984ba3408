package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryReverseRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A history that is read repeatedly stays in memory. A reverse read always uses the store. */
class RepeatedHistoryReadTest {
  private static final String WORKFLOW_ID = "shipment";

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")).withPartitionCount(1));
  private final ManualWorker worker = new ManualWorker(scenario, "east", "worker");
  private final ScenarioClient client = worker.getClient();

  @Test
  void historyEqualsTheStoredOneUntilAndBeyondTheLimitOfOnePage() {
    client.startWorkflow(WORKFLOW_ID);

    for (int taskIndex = 0; taskIndex < 14; taskIndex++) {
      runTaskAfterSignals(80);
      assertThat(client.getHistory(WORKFLOW_ID, "")).isEqualTo(readStoredHistory(""));
    }
    assertThat(readStoredHistory("")).hasSizeGreaterThan(1024);
  }

  @Test
  void nextRunGetsNoEventOfThePreviousOne() {
    String firstRunId = client.startWorkflow(WORKFLOW_ID);
    for (int taskIndex = 0; taskIndex < 3; taskIndex++) {
      runTaskAfterSignals(1);
    }
    client.terminateWorkflow(WORKFLOW_ID);
    client.startWorkflow(WORKFLOW_ID);

    for (int taskIndex = 0; taskIndex < 3; taskIndex++) {
      runTaskAfterSignals(2);
      assertThat(client.getHistory(WORKFLOW_ID, firstRunId))
          .isEqualTo(readStoredHistory(firstRunId));
    }
  }

  private void runTaskAfterSignals(int signalCount) {
    for (int index = 0; index < signalCount; index++) {
      client.signalWorkflow(WORKFLOW_ID, "arrived");
    }
    var task = worker.pollWorkflowTask(RequestFactory.TASK_QUEUE);
    assertThat(readStoredHistory(""))
        .startsWith(task.getHistory().getEventsList().toArray(HistoryEvent[]::new));
    worker.completeTask(worker.createCompletion(task));
  }

  private List<HistoryEvent> readStoredHistory(String runId) {
    var request =
        GetWorkflowExecutionHistoryReverseRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setExecution(RequestFactory.createExecution(WORKFLOW_ID, runId));
    List<HistoryEvent> events = new ArrayList<>();
    do {
      var page =
          client.call(
              WorkflowServiceGrpc.getGetWorkflowExecutionHistoryReverseMethod(), request.build());
      events.addAll(page.getHistory().getEventsList());
      request.setNextPageToken(page.getNextPageToken());
    } while (!request.getNextPageToken().isEmpty());
    return events.reversed();
  }
}
