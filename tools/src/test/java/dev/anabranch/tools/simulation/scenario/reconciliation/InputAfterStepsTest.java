package dev.anabranch.tools.simulation.scenario.reconciliation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.tools.simulation.client.TextPayloads;
import dev.anabranch.tools.simulation.environment.NetworkFault;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A re-injected input follows the lost outcomes that preceded it, if the winner reaches them. */
class InputAfterStepsTest extends HeldInputFixture {
  private static final Command SECOND_CHARGE = createCharge(2, TextPayloads.encodeText("y"));

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void inputFollowsTheTaskOfTheLastResult(boolean isUpdate, boolean isFirstTaskReplicated) {
    sendSignal(east, "invoice");
    if (isFirstTaskReplicated) {
      replicateHistory();
    }
    runTwoCharges();
    sendInput(isUpdate);
    central.getClient().failOverByForce();
    sendSignal(central, "fork");
    deliverTails();

    takeBothStepsBeforeInput(central);

    finishScenario();
  }

  @Test
  @ExpectedToFail(
      value = "A signal does not wait for steps, so that it reaches the history without a worker",
      withExceptions = AssertionError.class)
  void signalFollowsTheTaskOfTheLastResult() {
    sendSignal(east, "invoice");
    runTwoCharges();
    sendSignal(east, "ship");
    forkAtCentral();
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(1));

    takeBothStepsBeforeInput(central);
  }

  @Test
  @ExpectedToFail(
      value = "Timers are compared only within one run ID, and a lost start has another",
      withExceptions = AssertionError.class)
  void updateWaitsForATimerOfARunThatBeganOnTheLosingBranch() {
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    east.getClient()
        .call(
            WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod(),
            scenario
                .getRequests()
                .createSignalWithStart(WORKFLOW_ID, Payloads.getDefaultInstance(), "open"));
    completeTask(east, pollWorkflowTask(east), createTimer(3));
    scenario.runFor(Duration.ofSeconds(3));
    completeTask(east, pollWorkflowTask(east));
    runUpdate();
    forkAndHeal();

    completeTask(central, pollWorkflowTask(central), createTimer(3));
    scenario.runFor(Duration.ofSeconds(1));

    assertThat(listInputOutcomes(central)).endsWith(InputOutcome.INPUT_OUTCOME_PENDING);
  }

  @Test
  void updateWaitsForStepsThatASecondBranchHasSalvagedAndLost() {
    sendSignal(east, "invoice");
    runTwoCharges();
    runUpdate();
    central.getClient().failOverByForce();
    sendSignal(central, "fork");
    deliverTails();
    central.holdReplication();
    takeBothStepsBeforeInput(central);
    completeTask(central, pollWorkflowTask(central));
    west.getClient().failOverByForce();
    sendSignal(west, "fork");
    deliverTails();
    central.getClient().failOverGracefully();

    takeBothStepsBeforeInput(central);

    finishScenario();
  }

  @Test
  void updateWaitsForOneTaskIfABusyWinnerTakesAnotherPath() {
    sendSignal(east, "invoice");
    runTwoCharges();
    runUpdate();
    forkAndHeal();
    PollWorkflowTaskQueueResponse task = pollWorkflowTask(central);
    sendSignal(central, "live");

    completeTask(central, task);
    scenario.runFor(Duration.ofSeconds(1));

    assertThat(pollWorkflowTask(central).getMessagesList()).hasSize(1);
  }

  @Test
  void cancelIsReleasedIfAReplicatedTransitionEndsTheAwaitedTask() {
    sendSignal(east, "invoice");
    deliverTails();
    NetworkFault eastHold = east.holdReplication();
    runTwoCharges();
    sendInput(/* isUpdate= */ false);
    central.getClient().failOverByForce();
    sendSignal(central, "fork");
    scenario.runFor(Duration.ofSeconds(2));
    central.holdReplication();
    completeTask(central, pollWorkflowTask(central));
    west.getClient().failOverByForce();
    eastHold.heal();
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(listInputOutcomes(west)).containsExactly(InputOutcome.INPUT_OUTCOME_PENDING);

    deliverTails();

    assertThat(listInputOutcomes(west)).containsExactly(InputOutcome.INPUT_OUTCOME_REINJECTED);
  }

  @Test
  void signalsAndResultsOfParallelStepsKeepTheirOrder() {
    scheduleCharges(east, "x", "y");
    replicateHistory();
    runUpdate();
    for (int index = 0; index < 2; index++) {
      sendSignal(east, "note");
      completeCharge(east, startCharge(east));
    }
    sendSignal(east, "note");
    forkAndHeal();

    while (listInputOutcomes(central).contains(InputOutcome.INPUT_OUTCOME_PENDING)) {
      completeTask(central, pollWorkflowTask(central));
      scenario.runFor(Duration.ofSeconds(1));
    }

    assertThat(listInputsAndResults(central))
        .endsWith(UPDATE, SIGNAL, RESULT, SIGNAL, RESULT, SIGNAL);
    finishScenario();
  }

  @Test
  void updateWaitsForAStepBehindATimer() {
    sendSignal(east, "invoice");
    completeTask(east, pollWorkflowTask(east), createTimer(3));
    scenario.runFor(Duration.ofSeconds(3));
    runTwoCharges();
    runUpdate();
    forkAndHeal();

    completeTask(central, pollWorkflowTask(central), createTimer(3));
    scenario.runFor(Duration.ofSeconds(4));

    takeBothStepsBeforeInput(central);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inputFollowsTheTasksOfTwoTimers(boolean isUpdate) {
    strandInputAfterTimers(isUpdate, 3, 4);

    for (int seconds : List.of(3, 4)) {
      completeTask(central, pollWorkflowTask(central), createTimer(seconds));
      scenario.runFor(Duration.ofSeconds(seconds));
      assertThat(readInputOutcome()).isEqualTo(InputOutcome.INPUT_OUTCOME_PENDING);
    }
    completeTask(central, pollWorkflowTask(central), createTimer(3));

    assertThat(readInputOutcome()).isEqualTo(InputOutcome.INPUT_OUTCOME_REINJECTED);
  }

  @Test
  void updateDoesNotWaitForATimerThatHadNotFired() {
    sendSignal(east, "invoice");
    completeTask(east, pollWorkflowTask(east), createTimer(30));
    scenario.runFor(Duration.ofSeconds(2));
    runUpdate();
    forkAndHeal();

    completeTask(central, pollWorkflowTask(central), createTimer(30));

    assertThat(readInputOutcome()).isEqualTo(InputOutcome.INPUT_OUTCOME_REINJECTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inputDoesNotWaitForATimerWhileItsDeadlineIsPending(boolean isUpdate) {
    Command.Builder deadline = createTimer(30).toBuilder();
    deadline.getStartTimerCommandAttributesBuilder().setTimerId("deadline");
    sendSignal(east, "invoice");
    completeTask(east, pollWorkflowTask(east), deadline.build(), createTimer(3));
    scenario.runFor(Duration.ofSeconds(3));
    completeTask(east, pollWorkflowTask(east));
    sendInput(isUpdate);
    forkAndHeal();

    completeTask(central, pollWorkflowTask(central), deadline.build(), createTimer(3));

    assertThat(readInputOutcome()).isEqualTo(InputOutcome.INPUT_OUTCOME_REINJECTED);
  }

  @ParameterizedTest
  @CsvSource({"40, INPUT_OUTCOME_REINJECTED", "3600, INPUT_OUTCOME_PENDING"})
  void updateDoesNotWaitForATimerShortlyBeforeTheRunTimesOut(
      int timeoutSeconds, InputOutcome expectedOutcome) {
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    var start =
        scenario.getRequests().createStart(WORKFLOW_ID, Payloads.getDefaultInstance()).toBuilder();
    start.getWorkflowRunTimeoutBuilder().setSeconds(timeoutSeconds);
    east.getClient().call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start.build());
    completeTask(east, pollWorkflowTask(east));
    replicateHistory();
    strandInputAfterTimers(/* isUpdate= */ true, 3);

    completeTask(central, pollWorkflowTask(central), createTimer(3));

    assertThat(readInputOutcome()).isEqualTo(expectedOutcome);
  }

  @Test
  @ExpectedToFail(
      value =
          "Another pending timer can be the deadline of the update, which therefore does not wait",
      withExceptions = AssertionError.class)
  void updateWaitsForATimerBesideALongerOne() {
    Command.Builder reminder = createTimer(3600).toBuilder();
    reminder.getStartTimerCommandAttributesBuilder().setTimerId("reminder");
    sendSignal(east, "invoice");
    completeTask(east, pollWorkflowTask(east), reminder.build(), createTimer(3));
    scenario.runFor(Duration.ofSeconds(3));
    completeTask(east, pollWorkflowTask(east));
    runUpdate();
    forkAndHeal();

    completeTask(central, pollWorkflowTask(central), reminder.build(), createTimer(3));

    assertThat(readInputOutcome()).isEqualTo(InputOutcome.INPUT_OUTCOME_PENDING);
  }

  @ParameterizedTest
  @ValueSource(strings = {"activity", "child", "marker"})
  void cancelDoesNotWaitForATimerWhileTheWinnerRunsOtherSteps(String stepKind) {
    Command.Builder marker =
        Command.newBuilder().setCommandType(CommandType.COMMAND_TYPE_RECORD_MARKER);
    marker.getRecordMarkerCommandAttributesBuilder().setMarkerName("core_local_activity");
    Command step =
        switch (stepKind) {
          case "activity" -> CHARGE;
          case "child" -> createChildStart("leg", "x").build();
          default -> marker.build();
        };
    strandInputAfterTimers(/* isUpdate= */ false, 3);

    completeTask(central, pollWorkflowTask(central), createTimer(3), step);

    assertThat(readInputOutcome()).isEqualTo(InputOutcome.INPUT_OUTCOME_REINJECTED);
  }

  @Test
  void updateDoesNotWaitForATimerOfAnotherDuration() {
    strandInputAfterTimers(/* isUpdate= */ true, 3);

    completeTask(central, pollWorkflowTask(central), createTimer(30));

    assertThat(readInputOutcome()).isEqualTo(InputOutcome.INPUT_OUTCOME_REINJECTED);
  }

  @Test
  void updateStopsWaitingIfABusyWinnerStartsNoTimer() {
    strandInputAfterTimers(/* isUpdate= */ true, 3);
    PollWorkflowTaskQueueResponse task = pollWorkflowTask(central);
    sendSignal(central, "live");

    completeTask(central, task);

    assertThat(readInputOutcome()).isEqualTo(InputOutcome.INPUT_OUTCOME_REINJECTED);
  }

  @Test
  void signalBehindAnUpdateIsReleasedIfTheRunEndsDuringTheTimer() {
    strandInputAfterTimers(/* isUpdate= */ true, 30);
    completeTask(central, pollWorkflowTask(central), createTimer(30));
    scenario.runFor(Duration.ofSeconds(1));

    central.getClient().terminateWorkflow(WORKFLOW_ID);

    assertThat(readInputOutcome()).isEqualTo(InputOutcome.INPUT_OUTCOME_DROPPED);
    assertThat(listLateSignalIds(central)).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void terminationEndsOnlyTheWaitsOfEarlierInputs(boolean isTerminatedAgain) {
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    east.getClient()
        .call(
            WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod(),
            scenario
                .getRequests()
                .createSignalWithStart(WORKFLOW_ID, Payloads.getDefaultInstance(), "open"));
    completeTask(east, pollWorkflowTask(east));
    runUpdate();
    sendSignal(east, "note");
    if (isTerminatedAgain) {
      east.getClient().terminateWorkflow(WORKFLOW_ID);
    }

    forkAndHeal();

    assertThat(getSignals(central)).hasSize(isTerminatedAgain ? 2 : 1);
    assertThat(describeRun(central, "").hasCloseTime()).isEqualTo(isTerminatedAgain);
  }

  /** Strands a signal, the timers, the input and another signal, and lets them reach the winner. */
  private void strandInputAfterTimers(boolean isUpdate, int... timerSeconds) {
    sendSignal(east, "invoice");
    for (int seconds : timerSeconds) {
      completeTask(east, pollWorkflowTask(east), createTimer(seconds));
      scenario.runFor(Duration.ofSeconds(seconds));
    }
    completeTask(east, pollWorkflowTask(east));
    sendInput(isUpdate);
    sendSignal(east, "note");
    forkAndHeal();
  }

  private void sendInput(boolean isUpdate) {
    if (isUpdate) {
      runUpdate();
    } else {
      east.getClient()
          .call(
              WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod(),
              scenario.getRequests().createCancel(WORKFLOW_ID));
    }
  }

  /** Returns the outcome of the update or cancellation, which follows one signal. */
  private InputOutcome readInputOutcome() {
    scenario.runFor(Duration.ofSeconds(1));
    return listInputOutcomes(central).get(1);
  }

  private static Command createTimer(int seconds) {
    Command.Builder timer =
        Command.newBuilder().setCommandType(CommandType.COMMAND_TYPE_START_TIMER);
    timer
        .getStartTimerCommandAttributesBuilder()
        .setTimerId("1")
        .getStartToFireTimeoutBuilder()
        .setSeconds(seconds);
    return timer.build();
  }

  private void runTwoCharges() {
    for (Command charge : List.of(CHARGE, SECOND_CHARGE)) {
      completeTask(east, pollWorkflowTask(east), charge);
      completeCharge(east, startCharge(east));
    }
    completeTask(east, pollWorkflowTask(east));
  }

  private void takeBothStepsBeforeInput(SimulatedSite site) {
    for (Command charge : List.of(CHARGE, SECOND_CHARGE)) {
      completeTask(site, pollWorkflowTask(site), charge);
      scenario.runFor(Duration.ofSeconds(1));
      assertThat(listInputOutcomes(site)).contains(InputOutcome.INPUT_OUTCOME_PENDING);
    }
    assertThat(getStepResults(site)).containsExactly("x@east", "y@east");
    completeTask(site, pollWorkflowTask(site));
    scenario.runFor(Duration.ofSeconds(1));
    assertThat(listInputOutcomes(site)).containsOnly(InputOutcome.INPUT_OUTCOME_REINJECTED);
  }

  private void replicateHistory() {
    deliverTails();
    east.holdReplication();
  }

  private void deliverTails() {
    scenario.healFaults();
    scenario.awaitReplication();
    scenario.runFor(Duration.ofSeconds(5));
  }
}
