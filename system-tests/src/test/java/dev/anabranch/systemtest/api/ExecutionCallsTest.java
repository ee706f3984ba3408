package dev.anabranch.systemtest.api;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.client.SiteBalancer;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.QueryResultType;
import io.temporal.api.errordetails.v1.WorkflowNotReadyFailure;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.query.v1.WorkflowQueryResult;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedByIdRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ExecutionCallsTest {
  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")).withNodesPerSite(1));
  private final ManualWorker worker = new ManualWorker(scenario, "east", "worker");
  private final ScenarioClient client = worker.getClient();
  private final RequestFactory requests = scenario.getRequests();

  @Test
  void eagerStartWhoseResponseWasLostReturnsItsTaskAgain() {
    var request =
        requests.createStart("shipment", Payloads.getDefaultInstance()).toBuilder()
            .setRequestEagerExecution(true)
            .build();

    var method = WorkflowServiceGrpc.getStartWorkflowExecutionMethod();
    SiteBalancer balancer = scenario.getSite("east").getBalancer();
    balancer.setResponseLossProbability(1);
    assertThatThrownBy(() -> client.callOnce(method, request)).isInstanceOf(ApiException.class);
    balancer.setResponseLossProbability(0);

    var response = client.callOnce(method, request);

    assertThat(response.getEagerWorkflowTask().getHistory().getEventsCount()).isEqualTo(3);
  }

  @Test
  void completesAnActivityByItsId() {
    worker.scheduleActivities("shipment", List.of(ManualWorker.createActivity("customs", 0)));
    worker.pollActivity();

    client.call(
        WorkflowServiceGrpc.getRespondActivityTaskCompletedByIdMethod(),
        RespondActivityTaskCompletedByIdRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setWorkflowId("shipment")
            .setActivityId("customs")
            .build());

    assertThat(client.getHistory("shipment", ""))
        .extracting(HistoryEvent::getEventType)
        .contains(EVENT_TYPE_ACTIVITY_TASK_COMPLETED);
  }

  @Test
  void cancelOfAnEarlierRunSucceedsAndChangesNothing() {
    String firstRunId = client.startWorkflow("shipment");
    client.terminateWorkflow("shipment");
    client.startWorkflow("shipment");
    var request =
        requests.createCancel("shipment").toBuilder()
            .setWorkflowExecution(RequestFactory.createExecution("shipment", firstRunId));

    client.call(WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod(), request.build());

    assertThat(client.getHistory("shipment", ""))
        .extracting(HistoryEvent::getEventType)
        .doesNotContain(EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED);
  }

  @Test
  void queryWaitsForThePendingWorkflowTaskAndTravelsWithIt() {
    client.startWorkflow("shipment");
    var answer =
        client
            .getChannel()
            .callWithRetries(
                WorkflowServiceGrpc.getQueryWorkflowMethod(), requests.createQuery("shipment"));
    scenario.runFor(Duration.ofSeconds(1));

    PollWorkflowTaskQueueResponse task = worker.pollWorkflowTask(RequestFactory.TASK_QUEUE);
    var result =
        WorkflowQueryResult.newBuilder().setResultType(QueryResultType.QUERY_RESULT_TYPE_ANSWERED);
    String queryId = Iterables.getOnlyElement(task.getQueriesMap().keySet());
    worker.completeTask(worker.createCompletion(task).putQueryResults(queryId, result.build()));

    assertThat(task.hasQuery()).isFalse();
    assertThat(scenario.getScheduler().awaitResult(answer).hasQueryResult()).isTrue();
  }

  @Test
  void queryOfARunThatClosedBeforeAnyTaskIsNotReady() {
    client.startWorkflow("shipment");
    client.terminateWorkflow("shipment");

    assertThatThrownBy(() -> client.queryWorkflow("shipment"))
        .isInstanceOfSatisfying(
            ApiException.class,
            error -> assertThat(error.hasDetail(WorkflowNotReadyFailure.class)).isTrue());
  }

  @Test
  void pollWithDeprecatedBuildIdVersioningIsRefused() {
    var poll = worker.createActivityPoll();
    poll.getWorkerVersionCapabilitiesBuilder().setUseVersioning(true);

    assertThatThrownBy(
            () -> client.call(WorkflowServiceGrpc.getPollActivityTaskQueueMethod(), poll.build()))
        .isInstanceOfSatisfying(
            ApiException.class, error -> assertThat(error.getCode()).isEqualTo(Code.UNIMPLEMENTED))
        .hasMessageContaining("does not implement the deprecated build ID versioning");
  }
}
