package dev.anabranch.systemtest.failover;

import static dev.anabranch.protocol.admin.AdminServiceGrpc.getFailoverNamespaceMethod;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED;
import static io.temporal.api.enums.v1.HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.DeleteWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  /** The first calls arrive before the failover, and others at each of its stages. */
  @ParameterizedTest
  @CsvSource({"central, true", "central, false", "west, true", "west, false"})
  void waitForTheResultOfAStrandedStartNeverGetsNotFound(String siteName, boolean namesRun) {
    scenario.awaitReplication();
    east.holdReplication();
    String runId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    var request = createResultRequest().toBuilder();
    request.getExecutionBuilder().setRunId(namesRun ? runId : "");
    SimulatedSite site = scenario.getSite(siteName);
    east.killNodes();
    List<CompletableFuture<Code>> codes = new ArrayList<>();

    codes.add(
        sendAttempt(
            central,
            getFailoverNamespaceMethod(),
            scenario.getRequests().createFailover("central", true)));
    for (int index = 0; index < 100; index++) {
      codes.add(
          sendAttempt(
              site, WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(), request.build()));
      scenario.runFor(Duration.ofMillis(100));
    }

    assertThat(codes)
        .map(scenario.getScheduler()::awaitResult)
        .startsWith(Code.OK)
        .endsWith(Code.UNAVAILABLE)
        .doesNotContain(Code.NOT_FOUND);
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
