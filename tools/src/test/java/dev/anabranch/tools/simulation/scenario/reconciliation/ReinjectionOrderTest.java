package dev.anabranch.tools.simulation.scenario.reconciliation;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A workflow gets the updates and signals of a losing branch in their original order. */
class ReinjectionOrderTest extends ThreeSiteFixture {
  private static final EventType UPDATE = EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED;
  private static final EventType SIGNAL = EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED;

  private String lastSignalId;

  @BeforeEach
  void strandInputs() {
    startReplicatedWithWorker(AWAIT_RELEASE);
    east.holdReplication();
    sendUpdate();
    sendUpdate();
    sendSignal(east, "check out");
    sendUpdate();
    lastSignalId = sendSignal(east, "check out");
    central.getClient().failOverByForce();
    sendSignal(central, "fork");
  }

  @Test
  void signalFollowsTheUpdatesThatPrecededIt() {
    central.startWorker();
    scenario.healFaults();

    assertOriginalOrder(central);
  }

  @Test
  void orderSurvivesARestartAndAFailoverBeforeAWorkerPolls() {
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(30));
    central.killNodes();
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(30));
    west.getClient().failOverGracefully();
    scenario.runFor(Duration.ofSeconds(10));

    west.startWorker();

    assertOriginalOrder(west);
  }

  @Test
  void waitingSignalsBecomeLateIfTheRunIsTerminated() {
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(30));

    central.getClient().terminateWorkflow(WORKFLOW_ID);
    finishScenario();

    assertThat(listLateSignalIds(central)).hasSize(2).contains("signal/" + lastSignalId);
  }

  @Test
  void runDoesNotCloseWithoutTheSignalsThatWaitForItsUpdates() {
    sendSignal(central, "release");
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(30));

    central.startWorker();

    assertThat(central.getClient().awaitResult(WORKFLOW_ID)).endsWith(lastSignalId);
    finishScenario();
    assertThat(listLateSignalIds(central)).isEmpty();
  }

  private void sendUpdate() {
    east.getClient()
        .call(
            WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(),
            scenario.getRequests().createUpdate(WORKFLOW_ID, "add item"));
  }

  private void assertOriginalOrder(SimulatedSite site) {
    awaitEvents(site, SIGNAL, 3);
    finishScenario();
    assertThat(site.getClient().getHistory(WORKFLOW_ID, ""))
        .map(HistoryEvent::getEventType)
        .filteredOn(List.of(UPDATE, SIGNAL)::contains)
        .containsExactly(SIGNAL, UPDATE, UPDATE, SIGNAL, UPDATE, SIGNAL);
  }
}
