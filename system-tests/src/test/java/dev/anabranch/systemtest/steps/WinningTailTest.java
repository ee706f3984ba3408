package dev.anabranch.systemtest.steps;

import static io.temporal.api.enums.v1.WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_USE_EXISTING;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getQueryWorkflowMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getStartWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.worker.SimulatedWorker;
import dev.anabranch.simulator.worker.WorkerOptions;
import dev.anabranch.systemtest.fixture.ChargingWorker;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A stranded tail extends a workflow that the new site has not written to, one part at a time. */
class WinningTailTest extends PartialTailFixture {
  /** The part that has arrived ends with a waiting workflow task, or with a waiting activity. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void partOfAWinningTailDispatchesNothing(boolean endsWithActivity) {
    startWorkflowsAndHoldReplication();
    if (endsWithActivity) {
      scheduleCharges(east, "reserve");
    } else {
      sendSignal(east, "first");
    }
    sendLargeSignals(new Random(1), SIGNAL_COUNT);
    if (!endsWithActivity) {
      scheduleCharges(east, "reserve");
    }
    completeCharge(east, startCharge(east));
    ChargingWorker worker = receivePartWithWorker();

    scenario.runFor(TAIL_TRANSFER_TIME.multipliedBy(2));
    finishScenario();

    assertThat(listRollbacks(central)).isEmpty();
    assertThat(worker.getChargedInputs()).doesNotContain("reserve");
    assertThat(getStepResults(central)).startsWith("reserve@east");
  }

  @Test
  void partOfAWinningTailTimesNothingOut() {
    restartEastAfterTheAttemptTimeout();

    scenario.runFor(TAIL_TRANSFER_TIME.multipliedBy(2));
    finishScenario();

    assertThat(listRollbacks(central)).isEmpty();
    assertThat(getStepResults(central)).containsExactly("reserve@east");
  }

  @Test
  void stepWaitsForItsOutcomeIfASignalForksAPartOfAWinningTail() {
    startWorkflowsAndHoldReplication();
    scheduleCharges(east, "reserve");
    sendLargeSignals(new Random(1), SIGNAL_COUNT);
    completeCharge(east, startCharge(east));
    failOverAndRestartEast();
    awaitFirstPart();

    runCharge(central, "live");

    finishScenario();
    assertThat(getStepResults(central)).containsExactlyInAnyOrder("reserve@east", "live@central");
  }

  /** The old site has renewed its version under lag, so the tail consists of two logs. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void tailThatSpansARenewalRepeatsNoStep(boolean isForked) {
    startWorkflowsAndHoldReplication();
    scheduleCharges(east, "reserve");
    sendLargeSignals(new Random(1), SIGNAL_COUNT / 2);
    east.killNodes();
    east.startNodes();
    sendLargeSignals(new Random(2), SIGNAL_COUNT / 2);
    completeCharge(east, startCharge(east));
    east.killNodes();
    central.getClient().failOverByForce();
    if (isForked) {
      sendSignal(central, "rival");
    }
    restartEastOnLimitedLink();
    awaitFirstPart();
    if (isForked) {
      scenario.runFor(MAX_STEP_WAIT);
      scheduleCharges(central, "reserve");
    }
    ChargingWorker worker = new ChargingWorker(scenario, central);

    scenario.runFor(TAIL_TRANSFER_TIME.multipliedBy(2));
    finishScenario();

    assertThat(worker.getChargedInputs()).doesNotContain("reserve");
    assertThat(getStepResults(central)).startsWith("reserve@east");
  }

  /** Its source can also die before it has told where the workflow's tail ends. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void taskOfAWinningTailIsDispatchedOnceNothingMoreCanArrive(boolean doesSourceDie) {
    startWorkflowsAndHoldReplication();
    scheduleCharges(east, "reserve");
    sendLargeSignals(new Random(1), SIGNAL_COUNT);
    failOverAndRestartEast();
    awaitFirstPart();
    if (doesSourceDie) {
      east.killNodes();
    }

    long startNanos = scenario.getScheduler().getNowNanos();
    completeCharge(central, startCharge(central));

    assertThat(getElapsedTime(startNanos))
        .isLessThan(MAX_STEP_WAIT.plusSeconds(doesSourceDie ? 40 : 0));
    assertTailIsIncomplete();
    finishScenario();
    assertThat(getStepResults(west)).containsExactly("reserve@central");
  }

  @Test
  void signalThatForksAPartOfAWinningTailTimesNothingOut() {
    restartEastAfterTheAttemptTimeout();
    awaitFirstPart();

    sendSignal(central, "live");
    scenario.runFor(MAX_STEP_WAIT);

    assertThat(getStepResults(central)).containsExactly("reserve@east");
    assertTailIsIncomplete();
    finishScenario();
  }

  /** Each of these calls claims the failover version before it answers. */
  @ParameterizedTest
  @ValueSource(strings = {"start", "use-existing", "update"})
  void callWithoutAnInputDoesNotForkAPartOfAWinningTail(String callName) {
    restartEastAfterTheAttemptTimeout();
    awaitFirstPart();
    RequestFactory requests = scenario.getRequests();
    var start = requests.createStart(WORKFLOW_ID, Payloads.getDefaultInstance()).toBuilder();
    if (callName.equals("use-existing")) {
      start.setWorkflowIdConflictPolicy(WORKFLOW_ID_CONFLICT_POLICY_USE_EXISTING);
    }

    var code =
        callName.equals("update")
            ? sendAttempt(
                central,
                getUpdateWorkflowExecutionMethod(),
                requests.createUpdate(WORKFLOW_ID, "add"))
            : sendAttempt(central, getStartWorkflowExecutionMethod(), start.build());
    scenario.runFor(TAIL_TRANSFER_TIME.multipliedBy(2));

    assertThat(listRollbacks(central)).isEmpty();
    assertThat(code).isCompletedWithValue(Code.UNAVAILABLE);
    assertThat(
            scenario
                .getScheduler()
                .awaitResult(
                    sendAttempt(central, getStartWorkflowExecutionMethod(), start.build())))
        .isIn(Code.OK, Code.ALREADY_EXISTS);
    finishScenario();
  }

  /** Without west, the part that has arrived cannot be confirmed, so the query needs a task. */
  @Test
  void queryDoesNotForkAPartOfAWinningTail() {
    startWorkflowsAndHoldReplication();
    scheduleCharges(east, "reserve");
    sendLargeSignals(new Random(1), SIGNAL_COUNT);
    completeCharge(east, startCharge(east));
    failOverAndRestartEast();
    west.killNodes();
    awaitFirstPart();
    SimulatedWorker worker = central.startWorker(WorkerOptions.CORE);

    var code =
        sendAttempt(
            central, getQueryWorkflowMethod(), scenario.getRequests().createQuery(WORKFLOW_ID));
    scenario.getScheduler().awaitResult(code);
    worker.kill();
    scenario.runFor(TAIL_TRANSFER_TIME.multipliedBy(2));

    assertThat(listRollbacks(central)).isEmpty();
    assertThat(code).isCompletedWithValue(Code.UNAVAILABLE);
  }

  @Test
  void stepWaitsForItsOutcomeAfterAnOutageOfHalfItsTimeout() {
    startWorkflowsAndHoldReplication();
    Command.Builder charge = createCharge(1, TextPayloads.encodeText("reserve")).toBuilder();
    charge
        .getScheduleActivityTaskCommandAttributesBuilder()
        .setScheduleToCloseTimeout(Durations.fromSeconds(200));
    completeWorkflowTask(east, charge);
    sendLargeSignals(new Random(1), SIGNAL_COUNT);
    completeCharge(east, startCharge(east));
    east.killNodes();
    central.getClient().failOverByForce();
    scenario.runFor(Duration.ofSeconds(100));
    restartEastOnLimitedLink();
    awaitFirstPart();
    ChargingWorker worker = new ChargingWorker(scenario, central);

    sendSignal(central, "live");
    scenario.runFor(MAX_STEP_WAIT);

    assertThat(worker.getChargedInputs()).doesNotContain("reserve");
    assertThat(getStepResults(central)).startsWith("reserve@east");
    assertTailIsIncomplete();
    finishScenario();
  }

  @Test
  void timerFollowsAnEarlierSignalIfAnotherForksAPartOfAWinningTail() {
    startWorkflowsAndHoldReplication();
    Command.Builder timer =
        Command.newBuilder().setCommandType(CommandType.COMMAND_TYPE_START_TIMER);
    timer
        .getStartTimerCommandAttributesBuilder()
        .setTimerId("payment")
        .setStartToFireTimeout(Durations.fromSeconds(30));
    completeWorkflowTask(east, timer);
    sendLargeSignals(new Random(1), SIGNAL_COUNT);
    String paymentId = sendSignal(east, "pay");
    east.killNodes();
    central.getClient().failOverByForce();
    scenario.runFor(Duration.ofSeconds(30));
    restartEastOnLimitedLink();
    awaitFirstPart();

    sendSignal(central, "live");
    awaitEvents(central, EventType.EVENT_TYPE_TIMER_FIRED, 1);

    assertThat(
            central.getClient().getHistory(WORKFLOW_ID, "").stream()
                .takeWhile(event -> !event.hasTimerFiredEventAttributes())
                .map(event -> event.getWorkflowExecutionSignaledEventAttributes().getRequestId()))
        .contains(paymentId);
    assertTailIsIncomplete();
    finishScenario();
  }

  @Test
  void newLeaderDoesNotAwaitASourceThatIsDown() {
    startWorkflowsAndHoldReplication();
    sendSignal(east, "stranded");
    sendLargeSignals(new Random(1), SIGNAL_COUNT);
    failOverAndRestartEast();
    awaitFirstPart();
    east.killNodes();
    awaitDetachment(central);
    central.killNodes();
    central.startNodes();
    scheduleCharges(central, "live");

    long startNanos = scenario.getScheduler().getNowNanos();
    completeCharge(central, startCharge(central));

    assertThat(getElapsedTime(startNanos)).isLessThan(MAX_STEP_WAIT);
    finishScenario();
  }

  private void restartEastAfterTheAttemptTimeout() {
    startWorkflowsAndHoldReplication();
    Command.Builder charge = createCharge(1, TextPayloads.encodeText("reserve")).toBuilder();
    charge
        .getScheduleActivityTaskCommandAttributesBuilder()
        .getRetryPolicyBuilder()
        .setMaximumAttempts(1);
    completeWorkflowTask(east, charge);
    PollActivityTaskQueueResponse task = startCharge(east);
    sendLargeSignals(new Random(1), SIGNAL_COUNT);
    completeCharge(east, task);
    east.killNodes();
    central.getClient().failOverByForce();
    scenario.runFor(ATTEMPT_TIMEOUT);
    restartEastOnLimitedLink();
  }

  private ChargingWorker receivePartWithWorker() {
    failOverAndRestartEast();
    awaitFirstPart();
    return new ChargingWorker(scenario, central);
  }
}
