package dev.anabranch.systemtest.steps;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.ChargingWorker;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.history.v1.HistoryEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The stranded tail of the partition takes a minute to arrive, and no step or message waits for all
 * of it.
 */
class PartialTailTest extends PartialTailFixture {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stepWithoutALostOutcomeIsDispatchedAtOnce(boolean hasLaterLostStep) {
    String firstSignal = strandFirstSignal();
    if (hasLaterLostStep) {
      runCharge(east, "lost");
    }
    receiveFirstPart(firstSignal);

    long startNanos = scenario.getScheduler().getNowNanos();
    runCharge(central, "live");

    assertThat(getElapsedTime(startNanos)).isLessThan(MAX_STEP_WAIT);
    assertTailIsIncomplete();
    finishScenario();
    assertThat(getStepResults(west)).containsExactly("live@central");
  }

  @Test
  void lostOutcomesAreFetchedAheadOfThePartitionsTail() {
    String firstSignal = strandFirstSignal();
    String secondSignal = sendSignal(east, "second");
    runCharge(east, "reserve");
    runCharge(east, "release");
    receiveFirstPart(firstSignal);

    scheduleCharges(central, "reserve");
    scenario.runFor(MAX_STEP_WAIT);
    scheduleCharges(central, "release");
    runCharge(central, "live");

    assertThat(getStepResults(central))
        .containsExactly("reserve@east", "release@east", "live@central");
    assertThat(getSignals(central)).contains(secondSignal);
    assertTailIsIncomplete();
    finishScenario();
    assertThat(getSignals(west)).doesNotHaveDuplicates();
    assertThat(listStepOutcomes(west)).containsOnly(StepOutcome.STEP_OUTCOME_SALVAGED);
    assertThat(listRepeatedSteps(west)).isEmpty();
  }

  @Test
  void stepWaitsForItsOutcomeAcrossARestartOfTheActiveSite() {
    String firstSignal = strandFirstSignal();
    runCharge(east, "reserve");
    receiveFirstPart(firstSignal);

    scheduleCharges(central, "reserve");
    central.killNodes();
    central.startNodes();
    scenario.runFor(MAX_STEP_WAIT);

    assertThat(startCharge(central).getTaskToken()).isEmpty();
    finishScenario();
    assertThat(getStepResults(west)).containsExactly("reserve@east");
  }

  /** The fetch has re-injected every signal, and its outcomes are only at the first new site. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stepWaitsForItsOutcomeAfterAFurtherFailover(boolean isForced) {
    String firstSignal = strandFirstSignal();
    runCharge(east, "reserve");
    runCharge(east, "release");
    receiveFirstPart(firstSignal);
    scheduleCharges(central, "reserve");
    scenario.runFor(MAX_STEP_WAIT);

    if (isForced) {
      west.getClient().failOverByForce();
    } else {
      west.getClient().failOverGracefully();
    }
    scheduleCharges(west, "release");
    scenario.runFor(MAX_STEP_WAIT);
    runCharge(west, "live");

    assertThat(getStepResults(west)).containsExactly("reserve@east", "release@east", "live@west");
    assertTailIsIncomplete();
    finishScenario();
    assertThat(listRepeatedSteps(west)).isEmpty();
  }

  @Test
  void strandedMessageLeavesOnceItsSenderHasItsOwnTail() {
    strandMessage();
    sendLargeSignals(new Random(1), SIGNAL_COUNT);
    failOverAndRestartEast();

    scenario.runFor(MAX_STEP_WAIT.multipliedBy(3));

    assertThat(listTargetSignals()).containsExactly("message");
    assertTailIsIncomplete();
    finishScenario();
    assertThat(listRollbacks(central)).isEmpty();
  }

  @Test
  void strandedMessageRollsBackNoLaterTailOfItsSender() {
    strandMessage();
    sendLargeSignals(new Random(1), SIGNAL_COUNT);
    sendSignal(east, "later");
    failOverAndRestartEast();

    scenario.runFor(TAIL_TRANSFER_TIME.multipliedBy(2));
    finishScenario();

    assertThat(listTargetSignals()).containsExactly("message");
    assertThat(listRollbacks(central)).isEmpty();
  }

  @Test
  void strandedMessageRollsBackNoLaterTailOfItsTarget() {
    strandMessage();
    sendLargeSignals(new Random(1), SIGNAL_COUNT);
    east.getClient().signalWorkflow(TARGET_ID, "stranded");
    failOverAndRestartEast();

    scenario.runFor(TAIL_TRANSFER_TIME.multipliedBy(2));
    finishScenario();

    assertThat(listTargetSignals()).containsExactly("stranded", "message");
    assertThat(listRollbacks(central)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void liveMessageWaitsOnlyForATailThatItsTargetHasBegun(boolean hasTailBegun) {
    startWorkflowsAndHoldReplication();
    if (hasTailBegun) {
      east.getClient().signalWorkflow(TARGET_ID, "stranded");
    }
    sendLargeSignals(new Random(1), SIGNAL_COUNT);
    if (!hasTailBegun) {
      east.getClient().signalWorkflow(TARGET_ID, "stranded");
    }
    failOverAndRestartEast();
    awaitFirstPart();

    sendMessage(central);
    scenario.runFor(MAX_STEP_WAIT);

    assertThat(listTargetSignals()).endsWith("message");
    assertTailIsIncomplete();
    finishScenario();
    assertThat(listTargetSignals()).containsExactlyInAnyOrder("stranded", "message");
  }

  /** Waiting for the whole tail repeats no step that is salvaged by input, so nor may the index. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void randomTailUnderLiveSignalsAndRestartsRepeatsNoStep(long seed) {
    Random random = new Random(seed);
    var settings = SettingsUpdate.newBuilder();
    settings.getSalvageByInputActivityTypesBuilder().addNames(ACTIVITY_TYPE);
    updateSettings(scenario, settings.build());
    List<String> workflowIds = IntStream.range(0, 20).mapToObj(index -> "w" + index).toList();
    startOtherWorkflow();
    ChargingWorker eastWorker = new ChargingWorker(scenario, east);
    workflowIds.forEach(id -> east.getClient().startWorkflow(id, AWAIT_RELEASE));
    scenario.awaitReplication();
    east.holdReplication();
    for (int round = 0; round < 30; round++) {
      sendRandomSignals(east, workflowIds, random, 5);
      sendLargeSignals(random, 3);
    }
    scenario.runFor(Duration.ofSeconds(20));
    east.killNodes();
    central.getClient().failOverByForce();
    List<ChargingWorker> centralWorkers = new ArrayList<>();
    centralWorkers.add(new ChargingWorker(scenario, central));
    sendRandomSignals(central, workflowIds, random, 20);

    restartEastOnLimitedLink();
    for (int round = 0; round < 4; round++) {
      sendRandomSignals(central, workflowIds, random, 10);
      scenario.runFor(Duration.ofMillis(random.nextInt(8_000)));
      SimulatedSite site = random.nextBoolean() ? east : central;
      site.killNodes();
      site.startNodes();
      scenario.runFor(Duration.ofSeconds(3));
      centralWorkers.add(new ChargingWorker(scenario, central));
    }
    scenario.healFaults();
    scenario.runFor(ATTEMPT_TIMEOUT.multipliedBy(3));
    finishScenario();

    assertThat(eastWorker.getChargedInputs()).hasSize(150);
    assertThat(centralWorkers)
        .flatMap(ChargingWorker::getChargedInputs)
        .doesNotContainAnyElementsOf(eastWorker.getChargedInputs());
    assertThat(workflowIds)
        .flatMap(id -> west.getClient().getHistory(id, ""))
        .filteredOn(HistoryEvent::hasActivityTaskCompletedEventAttributes)
        .hasSize(150 + 20 + 4 * 10);
  }

  private void sendRandomSignals(
      SimulatedSite site, List<String> workflowIds, Random random, int signalCount) {
    for (int index = 0; index < signalCount; index++) {
      site.getClient()
          .signalWorkflow(workflowIds.get(random.nextInt(workflowIds.size())), "invoice");
      scenario.runFor(Duration.ofMillis(random.nextInt(200)));
    }
  }

  /** Strands a signal, and behind it the signals of another workflow. Returns the first one. */
  private String strandFirstSignal() {
    startOtherWorkflow();
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    String firstSignal = sendSignal(east, "first");
    sendLargeSignals(new Random(1), SIGNAL_COUNT);
    return firstSignal;
  }

  private void strandMessage() {
    startWorkflowsAndHoldReplication();
    sendMessage(east);
  }

  private void sendMessage(SimulatedSite site) {
    Command.Builder command =
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION);
    command
        .getSignalExternalWorkflowExecutionCommandAttributesBuilder()
        .setSignalName("message")
        .getExecutionBuilder()
        .setWorkflowId(TARGET_ID);
    sendSignal(site, "send");
    completeWorkflowTask(site, command);
  }

  private List<String> listTargetSignals() {
    return central.getClient().getHistory(TARGET_ID, "").stream()
        .filter(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
        .map(event -> event.getWorkflowExecutionSignaledEventAttributes().getSignalName())
        .toList();
  }

  private void receiveFirstPart(String firstSignal) {
    east.killNodes();
    central.getClient().failOverByForce();
    sendSignal(central, "rival");
    restartEastOnLimitedLink();
    central
        .getClient()
        .pollUntil(
            "the re-injection",
            () -> getSignals(central),
            signals -> signals.contains(firstSignal));
  }
}
