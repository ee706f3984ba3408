package dev.anabranch.systemtest.visibility;

import static dev.anabranch.systemtest.fixture.FailoverFixture.SMALL;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.CountWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.ListClosedWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.ListOpenWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class VisibilityScenarioTest {
  private static final Step AWAIT_ARRIVAL = new Step.AwaitSignal("arrived");
  private static final ScenarioOptions ONE_SITE = SMALL.withSites(List.of("east"));

  @Test
  void listAndCountFollowARollbackAtEverySite() {
    Scenario scenario = Scenario.start(SMALL);
    SimulatedSite east = scenario.getSite("east");
    ScenarioClient west = scenario.getSite("west").getClient();
    String reopenedRunId =
        east.getClient().startWorkflow("reopened", new Step.Sleep(Duration.ofSeconds(1)));
    scenario.awaitReplication();
    NetworkFault hold = east.holdReplication();
    east.startWorker();
    east.getClient().awaitResult("reopened");
    east.getClient().startWorkflow("rival", AWAIT_ARRIVAL);
    assertThat(countRuns(east.getClient(), "ExecutionStatus = 'Completed'")).isEqualTo(1);

    west.failOverByForce();
    west.signalWorkflow("reopened", "departed");
    String rivalRunId = west.startWorkflow("rival", AWAIT_ARRIVAL);
    hold.heal();
    scenario.finish();

    for (SimulatedSite site : scenario.getSites()) {
      assertThat(listPage(site.getClient(), createRequest("ExecutionStatus = 'Running'")))
          .extracting(run -> run.getExecution().getRunId())
          .containsExactly(rivalRunId, reopenedRunId);
      assertThat(countRuns(site.getClient(), "")).isEqualTo(2);
      assertThat(countRuns(site.getClient(), "CloseTime IS NOT NULL")).isZero();
    }
  }

  @Test
  void conditionThatSpansDivisionsIsRefused() {
    ScenarioClient client = Scenario.start(ONE_SITE).getSite("east").getClient();
    client.startWorkflow("shipment", AWAIT_ARRIVAL);

    assertThat(countRuns(client, "TemporalNamespaceDivision IS NULL")).isOne();
    assertThat(
            countRuns(
                client,
                "TemporalNamespaceDivision IS NULL AND (WorkflowId = 'shipment' OR WorkflowId = 'other')"))
        .isOne();
    for (String condition :
        List.of(
            "IS NOT NULL",
            "!= 'billing'",
            "IN ('billing', 'customs')",
            "= 'billing' OR TemporalNamespaceDivision IS NULL",
            "= 'billing' OR WorkflowId = 'shipment'",
            "= 'TemporalScheduler' OR WorkflowId = 'shipment'",
            "IS NULL OR WorkflowId = 'other'")) {
      assertThatThrownBy(() -> countRuns(client, "TemporalNamespaceDivision " + condition))
          .hasMessageContaining("supports only IS NULL");
    }
  }

  @Test
  void pagesReturnEachRunOnceWhileRunsStartAndClose() {
    Scenario scenario = Scenario.start(ONE_SITE.withPartitionCount(4));
    ScenarioClient client = scenario.getSite("east").getClient();
    List<String> expectedIds = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      client.startWorkflow("old-" + index, AWAIT_ARRIVAL);
      expectedIds.addFirst("old-" + index);
      scenario.runFor(Duration.ofMillis(2));
    }

    List<String> listedIds = new ArrayList<>();
    ListWorkflowExecutionsRequest.Builder request = createRequest("").setPageSize(10);
    int pageCount = 0;
    do {
      ListWorkflowExecutionsResponse page =
          client.call(WorkflowServiceGrpc.getListWorkflowExecutionsMethod(), request.build());
      page.getExecutionsList().forEach(run -> listedIds.add(run.getExecution().getWorkflowId()));
      request.setNextPageToken(page.getNextPageToken());
      client.terminateWorkflow(listedIds.getLast());
      client.startWorkflow("new-" + pageCount++, AWAIT_ARRIVAL);
    } while (!request.getNextPageToken().isEmpty());

    assertThat(listedIds).isEqualTo(expectedIds);
    assertThat(pageCount).isEqualTo(4);
  }

  @Test
  void countsSurviveRestarts() {
    Scenario scenario = Scenario.start(ONE_SITE);
    SimulatedSite east = scenario.getSite("east");

    for (int index = 0; index < 4; index++) {
      east.getClient().startWorkflow("open-" + index, AWAIT_ARRIVAL);
      east.getClient().startWorkflow("closed-" + index, AWAIT_ARRIVAL);
      east.cutPower();
      east.startNodes();
      east.getClient().terminateWorkflow("closed-" + index);
    }

    assertThat(countRuns(east.getClient(), "ExecutionStatus = 'Running'")).isEqualTo(4);
    assertThat(countRuns(east.getClient(), "ExecutionStatus != 'Running'")).isEqualTo(4);
  }

  @Test
  void legacyCallsSeparateOpenRunsFromClosedRuns() {
    Scenario scenario = Scenario.start(ONE_SITE);
    ScenarioClient client = scenario.getSite("east").getClient();
    client.startWorkflow("open", AWAIT_ARRIVAL);
    client.startWorkflow("closed", AWAIT_ARRIVAL);
    client.terminateWorkflow("closed");

    var open =
        client.call(
            WorkflowServiceGrpc.getListOpenWorkflowExecutionsMethod(),
            ListOpenWorkflowExecutionsRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .build());
    var closed =
        client.call(
            WorkflowServiceGrpc.getListClosedWorkflowExecutionsMethod(),
            ListClosedWorkflowExecutionsRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .build());

    assertThat(open.getExecutionsList())
        .extracting(run -> run.getExecution().getWorkflowId())
        .containsExactly("open");
    assertThat(closed.getExecutionsList())
        .extracting(run -> run.getExecution().getWorkflowId())
        .containsExactly("closed");
  }

  private static ListWorkflowExecutionsRequest.Builder createRequest(String query) {
    return ListWorkflowExecutionsRequest.newBuilder()
        .setNamespace(Scenario.NAMESPACE)
        .setQuery(query);
  }

  private static List<WorkflowExecutionInfo> listPage(
      ScenarioClient client, ListWorkflowExecutionsRequest.Builder request) {
    return client
        .call(WorkflowServiceGrpc.getListWorkflowExecutionsMethod(), request.build())
        .getExecutionsList();
  }

  private static long countRuns(ScenarioClient client, String query) {
    return client
        .call(
            WorkflowServiceGrpc.getCountWorkflowExecutionsMethod(),
            CountWorkflowExecutionsRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setQuery(query)
                .build())
        .getCount();
  }
}
