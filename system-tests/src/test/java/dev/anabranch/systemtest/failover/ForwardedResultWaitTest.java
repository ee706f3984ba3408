package dev.anabranch.systemtest.failover;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED;
import static io.temporal.api.enums.v1.HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.DeleteWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** At a site that forwards writes, all pages of a wait for a result are for one run. */
class ForwardedResultWaitTest extends ThreeSiteFixture {
  ForwardedResultWaitTest() {
    super(OPTIONS.withSettings(SettingsUpdate.newBuilder().setForwardWrites(true)));
  }

  @Test
  void waitForAResultKeepsItsRunWhenTheWorkflowIdIsReused() {
    east.startWorker();
    NetworkFault hold = holdReplicationToWest();
    west.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    var secondRequest = readEmptyPage(createResultRequest());
    sendSignal(west, "release");
    east.getClient().awaitResult(WORKFLOW_ID);
    west.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    west.getClient().terminateWorkflow(WORKFLOW_ID);
    var thirdRequest = readEmptyPage(secondRequest);
    hold.heal();
    scenario.awaitReplication();

    var result =
        west.getClient()
            .callOnce(WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(), thirdRequest);

    assertThat(result.getHistory().getEventsList())
        .extracting(HistoryEvent::getEventType)
        .containsExactly(EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED);
  }

  @Test
  void waitForAnUnreplicatedRunEndsWhenTheActiveSiteDeletesThatRun() {
    east.startWorker();
    holdReplicationToWest();
    String runId = west.getClient().startWorkflow(WORKFLOW_ID);
    var secondRequest = readEmptyPage(createResultRequest());
    west.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    var deletion =
        DeleteWorkflowExecutionRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setWorkflowExecution(RequestFactory.createExecution(WORKFLOW_ID, runId));

    east.getClient().call(WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(), deletion.build());

    assertThat(catchApiException(() -> readEmptyPage(secondRequest)).getCode())
        .isEqualTo(Code.NOT_FOUND);
  }

  private NetworkFault holdReplicationToWest() {
    scenario.runFor(Duration.ofSeconds(1));
    return scenario.getNetwork().holdFrames(Route.matchReplication().and(Route.matchSite("west")));
  }

  private GetWorkflowExecutionHistoryRequest createResultRequest() {
    return scenario
        .getRequests()
        .createHistoryRequest(RequestFactory.createExecution(WORKFLOW_ID, ""))
        .toBuilder()
        .setHistoryEventFilterType(HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT)
        .setWaitNewEvent(true)
        .build();
  }

  /** Sends {@code request} to west, and returns the request for the next page. */
  private GetWorkflowExecutionHistoryRequest readEmptyPage(
      GetWorkflowExecutionHistoryRequest request) {
    var page =
        west.getClient()
            .callOnce(WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(), request);
    assertThat(page.getHistory().getEventsList()).isEmpty();
    assertThat(page.getNextPageToken()).isNotEmpty();
    return request.toBuilder().setNextPageToken(page.getNextPageToken()).build();
  }
}
