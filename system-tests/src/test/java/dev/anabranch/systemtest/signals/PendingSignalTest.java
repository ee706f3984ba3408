package dev.anabranch.systemtest.signals;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.DeclaredLoss;
import dev.anabranch.systemtest.fixture.StrandedTailFixture;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The order of stranded signals among salvaged results, and before the close of their run. */
class PendingSignalTest extends StrandedTailFixture {
  private static final int BACKLOG_WORKFLOW_COUNT = 300;

  @Test
  void signalsAndResultsOfParallelStepsKeepTheirOrder() {
    scheduleCharges(east, "x", "y");
    scenario.healFaults();
    scenario.awaitReplication();
    tailHold = east.holdReplication();
    for (int index = 0; index < 2; index++) {
      sendSignal(east, "note");
      completeCharge(east, startCharge(east));
    }
    sendSignal(east, "note");
    forkAtCentral();
    deliverTailsToStandbys();

    west.getClient().failOverByForce();
    finishScenario();

    assertThat(listInputsAndResults(west)).endsWith(SIGNAL, SIGNAL, RESULT, SIGNAL, RESULT, SIGNAL);
  }

  @Test
  void signalFollowsAnEarlierResultOfAStepThatTheWinnerHasNotScheduled() {
    runCharge(east, "x");
    sendSignal(east, "ship");
    forkAndHeal();

    completeTask(central, pollWorkflowTask(central), CHARGE);

    assertThat(getStepResults(central)).containsExactly("x@east");
    assertThat(listInputsAndResults(central)).containsExactly(SIGNAL, SIGNAL, RESULT, SIGNAL);
  }

  @Test
  void runDoesNotCloseBeforeItHasMoreThanABufferOfPendingSignals() {
    int signalCount = 300;
    IntStream.range(0, signalCount).forEach(_ -> sendSignal(east, "note"));
    String runId = getCurrentRunId(east);
    delayReinjection();

    while (!describeRun(west, runId).hasCloseTime()) {
      var completion =
          sendCall(
              west,
              WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(),
              createTaskCompletion(pollWorkflowTask(west), createCompletion()));
      scenario.waitUntil("the reply to the completion", completion::isDone);
    }

    assertThat(getCurrentRunId(west)).isEqualTo(runId);
    assertThat(getSignals(west)).hasSize(signalCount + 1);
    finishScenario();
  }

  @Test
  void resultWaitsForThePendingSignalThatPrecededIt() {
    runCharge(east, "x");
    sendSignal(east, "ship");
    delayReinjection();

    completeTask(west, pollWorkflowTask(west), CHARGE);

    assertThat(listInputsAndResults(west)).containsExactly(SIGNAL);
    finishScenario();
    assertThat(listInputsAndResults(west)).containsExactly(SIGNAL, SIGNAL, RESULT, SIGNAL);
  }

  @Test
  void waitingResultIsSalvagedBeforeItsActivityIsCanceled() {
    runCharge(east, "x");
    delayReinjection();
    PollWorkflowTaskQueueResponse task = pollWorkflowTask(west);
    completeTask(west, task, CHARGE);
    Command.Builder cancel =
        Command.newBuilder().setCommandType(CommandType.COMMAND_TYPE_REQUEST_CANCEL_ACTIVITY_TASK);
    cancel
        .getRequestCancelActivityTaskCommandAttributesBuilder()
        .setScheduledEventId(task.getStartedEventId() + 2);

    sendSignal(west, "abort");
    completeTask(west, pollWorkflowTask(west), cancel.build());

    assertThat(listInputsAndResults(west)).containsExactly(SIGNAL, SIGNAL, RESULT);
  }

  @Test
  void cancelOfALostRunWaitsForTheReinjectionOfItsStart() {
    startBacklog(east);
    var signal = east.getClient().signalWorkflow(WORKFLOW_ID, "close");
    completeTask(east, pollWorkflowTask(east), createCompletion());
    var start =
        scenario
            .getRequests()
            .createSignalWithStart(WORKFLOW_ID, Payloads.getDefaultInstance(), "open");
    var cancel = scenario.getRequests().createCancel(WORKFLOW_ID).toBuilder();
    cancel
        .getWorkflowExecutionBuilder()
        .setRunId(
            east.getClient()
                .call(WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod(), start)
                .getRunId());
    central.getClient().failOverByForce();
    central.getClient().sendSignal(signal);
    completeTask(central, pollWorkflowTask(central), createCompletion());
    startBacklog(central);
    deliverTailsToStandbys();
    west.getClient().failOverByForce();
    var method = WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod();
    assertThat(describeRun(west, "").hasCloseTime()).isTrue();

    west.getClient().call(method, cancel.build());

    assertThat(getEvents(west, EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED))
        .hasSize(1);
    finishScenario();
  }

  /** Forks the workflow, and activates west with a backlog that precedes it in key order. */
  private void delayReinjection() {
    startBacklog(east);
    central.getClient().failOverByForce();
    startBacklog(central);
    sendSignal(central, "fork");
    deliverTailsToStandbys();
    west.getClient().failOverByForce();
  }

  private void startBacklog(SimulatedSite site) {
    for (int index = 0; index < BACKLOG_WORKFLOW_COUNT; index++) {
      var request =
          scenario
              .getRequests()
              .createSignalWithStart("backlog-" + index, Payloads.getDefaultInstance(), "note")
              .toBuilder();
      request.getTaskQueueBuilder().setName("unpolled");
      site.getClient()
          .call(WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod(), request.build());
    }
  }

  /** The active site gets no tail, so its inputs stay pending at the others. */
  private void deliverTailsToStandbys() {
    DeclaredLoss.holdReplicationTo(scenario, central.getName());
    tailHold.heal();
    scenario.runFor(Duration.ofSeconds(20));
    assertThat(getStatus(west).getPendingInputCount()).isPositive();
  }
}
