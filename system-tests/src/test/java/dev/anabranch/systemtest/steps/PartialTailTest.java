package dev.anabranch.systemtest.steps;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.ChargingWorker;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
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
class PartialTailTest extends PaymentFixture {
  private static final String OTHER_ID = "other";
  private static final String TARGET_ID = "target";
  private static final int LINK_BYTES_PER_SECOND = 20_000;
  private static final int SIGNAL_BYTES = 10_000;
  private static final int SIGNAL_COUNT = 120;
  private static final Duration TAIL_TRANSFER_TIME =
      Duration.ofSeconds(SIGNAL_COUNT * SIGNAL_BYTES / LINK_BYTES_PER_SECOND);
  private static final Duration MAX_STEP_WAIT = Duration.ofSeconds(5);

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
    startWorkflowsAndHoldReplication();
    scheduleCharges(east, "reserve");
    PollActivityTaskQueueResponse task = startCharge(east);
    sendLargeSignals(new Random(1), SIGNAL_COUNT);
    completeCharge(east, task);
    east.killNodes();
    central.getClient().failOverByForce();
    scenario.runFor(ATTEMPT_TIMEOUT);
    restartEastOnLimitedLink();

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

  private void startWorkflowsAndHoldReplication() {
    startOtherWorkflow();
    startWithoutWorkers(TARGET_ID);
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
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

  private void awaitFirstPart() {
    central
        .getClient()
        .pollUntil(
            "the first part of the tail",
            () -> central.getClient().getHistory(OTHER_ID, ""),
            events -> events.size() > 2);
  }

  private ChargingWorker receivePartWithWorker() {
    failOverAndRestartEast();
    awaitFirstPart();
    return new ChargingWorker(scenario, central);
  }

  private void failOverAndRestartEast() {
    east.killNodes();
    central.getClient().failOverByForce();
    restartEastOnLimitedLink();
  }

  private void startOtherWorkflow() {
    startWithoutWorkers(OTHER_ID);
  }

  private void startWithoutWorkers(String workflowId) {
    var start =
        scenario.getRequests().createStart(workflowId, Payloads.getDefaultInstance()).toBuilder();
    start.getTaskQueueBuilder().setName("without-workers");
    east.getClient().call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start.build());
  }

  private void sendLargeSignals(Random random, int signalCount) {
    byte[] incompressibleData = new byte[SIGNAL_BYTES];
    for (int index = 0; index < signalCount; index++) {
      random.nextBytes(incompressibleData);
      var request = scenario.getRequests().createSignal(OTHER_ID, "large").toBuilder();
      request
          .getInputBuilder()
          .addPayloadsBuilder()
          .setData(ByteString.copyFrom(incompressibleData));
      east.getClient().sendSignal(request.build());
    }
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

  private void restartEastOnLimitedLink() {
    // What the killed process had in flight would queue on the limited link for several seconds.
    scenario.getNetwork().healAll();
    scenario.runFor(Duration.ofSeconds(1));
    scenario
        .getNetwork()
        .limitBandwidth(
            Route.matchReplication().and(Route.matchSite("east")), LINK_BYTES_PER_SECOND);
    east.startNodes();
  }

  private void assertTailIsIncomplete() {
    assertThat(central.getClient().getHistory(OTHER_ID, "")).hasSizeLessThan(SIGNAL_COUNT / 2);
  }

  private Duration getElapsedTime(long startNanos) {
    return Duration.ofNanos(scenario.getScheduler().getNowNanos() - startNanos);
  }
}
