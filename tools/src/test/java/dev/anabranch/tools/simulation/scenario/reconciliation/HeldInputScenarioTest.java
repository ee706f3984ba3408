package dev.anabranch.tools.simulation.scenario.reconciliation;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.tools.simulation.client.RequestFactory;
import dev.anabranch.tools.simulation.client.TextPayloads;
import dev.anabranch.tools.simulation.scenario.Scenario;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.update.v1.UpdateRef;
import io.temporal.api.workflowservice.v1.PollWorkflowExecutionUpdateRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the winner does while inputs of a losing branch wait for an update, or for their tail. */
class HeldInputScenarioTest extends HeldInputFixture {
  @Test
  void stepOfAnUpdateWaitsForTheRestOfTheTail() {
    runUpdate(CHARGE);
    var charge = startCharge(east);
    for (int index = 0; index < 10; index++) {
      var signal = scenario.getRequests().createSignal(WORKFLOW_ID, "large").toBuilder();
      signal.getInputBuilder().addPayloadsBuilder().setData(ByteString.copyFrom(new byte[200_000]));
      east.getClient().sendSignal(signal.build());
    }
    completeCharge(east, charge);
    east.killNodes();
    forkAtCentral();
    scenario.runAfterNextCommit(east::killNodes);
    scenario.healFaults();

    completeTask(central, pollWorkflowTask(central), CHARGE);

    assertThat(startCharge(central).getTaskToken()).isEmpty();
    finishScenario();
    assertThat(getStepResults(central)).containsExactly("x@east");
  }

  @Test
  void resultFollowsTheInputsThatPrecededIt() {
    runUpdate(CHARGE);
    var charge = startCharge(east);
    for (int index = 0; index < 10; index++) {
      sendSignal(east, "note");
      runUpdate();
    }
    completeCharge(east, charge);
    forkAndHeal();

    completeTask(central, pollWorkflowTask(central), CHARGE);
    for (int index = 0; index < 19; index++) {
      assertThat(getStepResults(central)).isEmpty();
      completeTask(central, pollWorkflowTask(central));
    }

    finishScenario();
    assertThat(getStepResults(central)).containsExactly("x@east");
    assertThat(listInputsAndResults(central)).endsWith(UPDATE, SIGNAL, RESULT);
  }

  @Test
  void resultDoesNotWaitForTheInputsThatFollowedIt() {
    runUpdate(CHARGE);
    completeCharge(east, startCharge(east));
    for (int index = 0; index < 10; index++) {
      sendSignal(east, "note");
      runUpdate();
    }
    forkAndHeal();

    completeTask(central, pollWorkflowTask(central), CHARGE);

    assertThat(getStepResults(central)).containsExactly("x@east");
  }

  @Test
  void waitingResultIsSalvagedBeforeItsAttemptTimesOut() {
    scenario.healFaults();
    scheduleCharges(east, "x");
    var charge = startCharge(east);
    scenario.awaitReplication();
    east.holdReplication();
    runUpdate();
    sendSignal(east, "note");
    completeCharge(east, charge);
    forkAndHeal();
    assertThat(getStepResults(central)).isEmpty();

    scenario.runFor(ATTEMPT_TIMEOUT);

    assertThat(getStepResults(central)).containsExactly("x@east");
  }

  @Test
  void waitingResultIsSalvagedBeforeItsActivityIsCanceled() {
    runUpdate(CHARGE);
    var charge = startCharge(east);
    for (int index = 0; index < 2; index++) {
      sendSignal(east, "note");
      runUpdate();
    }
    completeCharge(east, charge);
    forkAndHeal();
    completeTask(central, pollWorkflowTask(central), CHARGE);
    Command.Builder cancel =
        Command.newBuilder().setCommandType(CommandType.COMMAND_TYPE_REQUEST_CANCEL_ACTIVITY_TASK);
    cancel
        .getRequestCancelActivityTaskCommandAttributesBuilder()
        .setScheduledEventId(
            getEvents(central, EventType.EVENT_TYPE_ACTIVITY_TASK_SCHEDULED)
                .getFirst()
                .getEventId());

    completeTask(central, pollWorkflowTask(central), cancel.build());

    assertThat(getStepResults(central)).containsExactly("x@east");
  }

  @Test
  void runDoesNotCloseBeforeItHasMoreThanABufferOfHeldSignals() {
    runUpdate();
    for (int index = 0; index < 300; index++) {
      sendSignal(east, "note");
    }
    forkAndHeal();

    while (!describeRun(central, "").hasCloseTime()) {
      var completion =
          central
              .getClient()
              .getChannel()
              .call(
                  WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(),
                  createTaskCompletion(pollWorkflowTask(central), createCompletion()),
                  Duration.ofSeconds(10));
      scenario.waitUntil("the reply to the completion", completion::isDone);
    }

    assertThat(getSignals(central)).hasSize(301);
    finishScenario();
  }

  @Test
  void gracefulFailbackSparesTheTaskOfAnUpdate() {
    runUpdate();
    sendSignal(east, "note");
    forkAndHeal();
    PollWorkflowTaskQueueResponse task = pollWorkflowTask(central);

    east.getClient().failOverGracefully();
    completeTask(east, task);

    finishScenario();
    assertThat(listInputsAndResults(east)).containsExactly(SIGNAL, UPDATE, SIGNAL);
    assertThat(getEvents(east, EVENT_TYPE_WORKFLOW_TASK_FAILED)).isEmpty();
  }

  @Test
  void invalidCompletionKeepsTheSignalBehindItsUpdate() {
    runUpdate();
    sendSignal(east, "note");
    forkAndHeal();
    Command invalidTimer =
        Command.newBuilder().setCommandType(CommandType.COMMAND_TYPE_START_TIMER).build();
    PollWorkflowTaskQueueResponse task = pollWorkflowTask(central);

    catchApiException(() -> completeTask(central, task, invalidTimer));
    completeTask(central, pollWorkflowTask(central));

    finishScenario();
    assertThat(listInputsAndResults(central)).containsExactly(SIGNAL, UPDATE, SIGNAL);
  }

  @Test
  void reopenedRunGetsTheUpdateBeforeTheSignal() {
    runUpdate();
    sendSignal(east, "note");
    forkAtCentral();
    completeWorkflow(central, WORKFLOW_ID);
    scenario.healFaults();

    completeTask(central, pollWorkflowTask(central));

    finishScenario();
    assertThat(listInputsAndResults(central)).endsWith(UPDATE, SIGNAL);
  }

  @Test
  @ExpectedToFail(
      value = "After a refused close, one task has the update and the signal",
      withExceptions = AssertionError.class)
  void closingRunGetsTheUpdateBeforeTheSignal() {
    runUpdate();
    sendSignal(east, "note");
    forkAndHeal();
    PollWorkflowTaskQueueResponse task = pollWorkflowTask(central);
    catchApiException(() -> completeTask(central, task, createCompletion()));

    completeTask(central, pollWorkflowTask(central), createCompletion());

    assertThat(listInputsAndResults(central)).endsWith(UPDATE, SIGNAL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void updateFollowsTheTaskOfTheSignalBeforeIt(boolean isSignalBuffered) {
    sendSignal(east, "cleared");
    completeTask(east, pollWorkflowTask(east));
    runUpdate();
    forkAtCentral();
    if (isSignalBuffered) {
      sendSignal(central, "live");
      PollWorkflowTaskQueueResponse runningTask = pollWorkflowTask(central);
      scenario.healFaults();
      central
          .getClient()
          .pollUntil(
              "the re-injection",
              () -> listInputOutcomes(central),
              outcomes -> outcomes.contains(InputOutcome.INPUT_OUTCOME_REINJECTED));
      completeTask(central, runningTask);
    }
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(5));

    PollWorkflowTaskQueueResponse signalTask = pollWorkflowTask(central);
    assertThat(signalTask.getMessagesList()).isEmpty();
    completeTask(central, signalTask);
    assertThat(pollWorkflowTask(central).getMessagesList()).hasSize(1);
  }

  @Test
  void updateFollowsTheTaskOfTheResultBeforeIt() {
    scenario.healFaults();
    scheduleCharges(east, "x");
    var charge = startCharge(east);
    scenario.awaitReplication();
    east.holdReplication();
    completeCharge(east, charge);
    completeTask(east, pollWorkflowTask(east));
    runUpdate();
    forkAndHeal();

    PollWorkflowTaskQueueResponse resultTask = pollWorkflowTask(central);

    assertThat(resultTask.getMessagesList()).as("updates in the task of the result").isEmpty();
  }

  @Test
  void updateFollowsTheResultsOfSequentialSteps() {
    Command secondCharge = createCharge(2, TextPayloads.encodeText("y"));
    scheduleCharges(east, "x");
    completeCharge(east, startCharge(east));
    completeTask(east, pollWorkflowTask(east), secondCharge);
    completeCharge(east, startCharge(east));
    completeTask(east, pollWorkflowTask(east));
    runUpdate();
    forkAndHeal();

    completeTask(central, pollWorkflowTask(central), CHARGE);
    completeTask(central, pollWorkflowTask(central), secondCharge);
    completeTask(central, pollWorkflowTask(central));
    completeTask(central, pollWorkflowTask(central));
    finishScenario();

    assertThat(listInputsAndResults(central)).endsWith(RESULT, RESULT, UPDATE);
  }

  @Test
  void eachUpdateGetsATaskOfItsOwn() {
    for (int index = 0; index < 150; index++) {
      runUpdate();
    }
    forkAndHeal();

    for (int index = 0; index < 150; index++) {
      PollWorkflowTaskQueueResponse task = pollWorkflowTask(central);
      assertThat(task.getMessagesList()).hasSize(1);
      completeTask(central, task);
    }

    finishScenario();
    assertThat(getEvents(central, UPDATE)).hasSize(150);
  }

  @ParameterizedTest
  @ValueSource(strings = {"reopening", "reset", "retried start"})
  void waitFindsAnUpdateThatAnotherRunHasTaken(String cause) {
    var start = scenario.getRequests().createStart(WORKFLOW_ID, Payloads.getDefaultInstance());
    if (cause.equals("retried start")) {
      east.getClient().terminateWorkflow(WORKFLOW_ID);
      east.getClient().call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start);
    }
    UpdateRef reference = runUpdate();
    sendSignal(east, "note");
    forkAtCentral();
    if (cause.equals("reset")) {
      var execution = RequestFactory.createExecution(WORKFLOW_ID, "");
      central
          .getClient()
          .call(
              WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
              scenario.getRequests().createReset(execution, 4));
    } else {
      completeWorkflow(central, WORKFLOW_ID);
    }
    if (cause.equals("retried start")) {
      central.getClient().call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start);
    }
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(10));
    completeTask(central, pollWorkflowTask(central));

    var response =
        central
            .getClient()
            .callOnce(
                WorkflowServiceGrpc.getPollWorkflowExecutionUpdateMethod(),
                PollWorkflowExecutionUpdateRequest.newBuilder()
                    .setNamespace(Scenario.NAMESPACE)
                    .setUpdateRef(reference)
                    .build());

    assertThat(response.getOutcome().hasSuccess()).isTrue();
  }
}
