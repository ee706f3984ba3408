package dev.anabranch.systemtest.steps;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.simulator.worker.WorkerOptions;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A worker obtains a history that can lose only with a task whose reply is checked (R9). */
class WorkerCacheCasesTest extends ThreeSiteFixture {
  @Test
  void openRunIsQueriedThroughAWorkflowTaskWhileReplicationIsHeld() {
    east.startWorker(WorkerOptions.CORE);
    east.holdReplication();
    // The query would wait for confirmation if the last workflow task had no command.
    east.getClient()
        .startWorkflow(
            WORKFLOW_ID, new Step.AwaitSignal("tracking"), new Step.Sleep(Duration.ofHours(1)));
    awaitEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 1);
    String signal = sendSignal(east, "tracking");
    List<HistoryEvent> history = awaitEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 2);
    int transitionCount = scenario.getLedger().getTransitionCount();

    assertThat(east.getClient().queryWorkflow(WORKFLOW_ID)).isEqualTo(signal);

    assertThat(scenario.getLedger().getTransitionCount()).isGreaterThan(transitionCount);
    // The simulated worker cannot discard a task that follows commands, so its events are recorded.
    assertThat(east.getClient().getHistory(WORKFLOW_ID, ""))
        .containsAll(history)
        .hasSize(history.size() + 3);
  }

  @Test
  void queryOfAClosedRunWaitsUntilItsHistoryIsConfirmed() {
    east.startWorker(WorkerOptions.CORE);
    NetworkFault hold = east.holdReplication();
    east.getClient().startWorkflow(WORKFLOW_ID);
    east.getClient().awaitResult(WORKFLOW_ID);

    var answer =
        east.getClient()
            .getChannel()
            .call(
                WorkflowServiceGrpc.getQueryWorkflowMethod(),
                scenario.getRequests().createQuery(WORKFLOW_ID),
                Duration.ofMinutes(1));
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(answer).isNotDone();

    hold.heal();
    assertThat(scenario.getScheduler().awaitResult(answer).hasQueryResult()).isTrue();
  }

  @Test
  void closedRunThatArrivedAfterAFailoverIsQueried() {
    NetworkFault hold =
        scenario.getNetwork().holdFrames(Route.matchReplication().and(Route.matchSite("east")));
    east.startWorker();
    east.getClient().startWorkflow(WORKFLOW_ID);
    east.getClient().awaitResult(WORKFLOW_ID);
    west.getClient().failOverByForce();
    hold.heal();
    scenario.awaitReplication();
    west.startWorker(WorkerOptions.CORE);

    assertThat(west.getClient().queryWorkflow(WORKFLOW_ID)).isEmpty();
    finishScenario();
  }

  @Test
  void standbyWithholdsALosingHistoryFromAWorker() {
    String runId = startReplicated(AWAIT_RELEASE);
    NetworkFault hold =
        scenario.getNetwork().holdFrames(Route.matchReplication().and(Route.matchSite("east")));
    sendSignal(east, "tracking");
    west.getClient().failOverByForce();
    sendSignal(west, "tracking");
    var request =
        scenario
            .getRequests()
            .createHistoryRequest(RequestFactory.createExecution(WORKFLOW_ID, runId));

    ApiException error =
        catchApiException(
            () ->
                east.getClient()
                    .callOnce(WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(), request));

    assertThat(error.getCode()).isEqualTo(Code.UNAVAILABLE);
    hold.heal();
    finishScenario();
  }
}
