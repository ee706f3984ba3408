package dev.anabranch.systemtest.steps;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.engine.activity.CompletedInputs;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.ChargingWorker;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A lost result of a marked activity type is used once for the same input, in any order. */
class SalvageByInputTest extends PaymentFixture {
  @BeforeEach
  void startWorkflow() {
    scenario.runFor(Duration.ofSeconds(5));
    setActivityTypes(ACTIVITY_TYPE);
    startReplicated(AWAIT_RELEASE);
  }

  @Test
  void resultIsUsedOnceInAnotherOrder() {
    strandChargeAndFork();

    scheduleCharges(central, "x", "x");
    completeCharge(central, startCharge(central));
    finishScenario();

    assertThat(getStepResults(east)).containsExactly("y@central", "x@east", "x@central");
    assertThat(listStepOutcomes(east)).containsExactly(StepOutcome.STEP_OUTCOME_SALVAGED);
    assertThat(listRepeatedSteps(east)).isEmpty();
  }

  @Test
  void resultIsUsedAlthoughAPurgedRunHadItsInput() {
    runCharge(east, "x");
    String firstRunId = getCurrentRunId(east);
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    startReplicated(AWAIT_RELEASE);
    deleteRun(east, firstRunId);
    scenario.runFor(Duration.ofMinutes(1));
    east.holdReplication();
    runCharge(east, "x");
    central.getClient().failOverByForce();
    sendSignal(central, "fork");
    finishScenario();

    scheduleCharges(central, "x");

    assertThat(getStepResults(central)).containsExactly("x@east");
  }

  @Test
  void resultIsNotUsedAgainAtASiteThatReceivesItAfterItsUse() {
    NetworkFault eastHold = holdReplication(east, central);
    holdReplication(east, west);
    runCharge(east, "x");
    central.getClient().failOverByForce();
    NetworkFault centralHold = holdReplication(central, west);
    runCharge(central, "y");
    eastHold.heal();
    scenario.awaitReplication(List.of("east", "central"));
    scheduleCharges(central, "x");
    centralHold.heal();
    awaitEvents(west, EVENT_TYPE_ACTIVITY_TASK_COMPLETED, 2);
    finishScenario();
    west.getClient().failOverGracefully();

    runCharge(west, "x");

    assertThat(getStepResults(west)).containsExactly("y@central", "x@east", "x@west");
  }

  @Test
  void resultIsUsedByALaterRun() {
    strandChargeAndFork();
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);

    scheduleCharges(central, "x");

    assertThat(getStepResults(central)).containsExactly("x@east");
  }

  @ParameterizedTest
  @CsvSource({"1, false", "1, true", "2, false", "2, true"})
  void refusedResultIsNotUsedAfterADeletion(int deletionCount, boolean receivesTailAfterDeletion) {
    east.holdReplication();
    scheduleCharges(east, "x");
    PollActivityTaskQueueResponse lostTask = startCharge(east);
    completeCharge(east, lostTask);
    central.getClient().failOverByForce();
    runCharge(central, "x");
    if (!receivesTailAfterDeletion) {
      finishScenario();
    }
    assertThat(catchApiException(() -> repeatReport(lostTask)).getCode()).isEqualTo(Code.NOT_FOUND);

    IntStream.range(0, deletionCount).forEach(_ -> replaceDeletedRun());
    finishScenario();
    scheduleCharges(central, "x");

    assertThat(getStepResults(central)).isEmpty();
    assertThat(startCharge(central).getTaskToken()).isNotEmpty();
    assertThat(catchApiException(() -> repeatReport(lostTask)).getCode()).isEqualTo(Code.NOT_FOUND);
  }

  @Test
  @ExpectedToFail(
      value = "A refused result is salvaged once 256 marked steps have displaced its input",
      withExceptions = AssertionError.class)
  void refusedResultIsNotUsedAfterItsInputHasLeftTheRecentInputs() {
    east.holdReplication();
    scheduleCharges(east, "x");
    PollActivityTaskQueueResponse lostTask = startCharge(east);
    completeCharge(east, lostTask);
    central.getClient().failOverByForce();
    runCharge(central, "x");
    finishScenario();
    assertThat(catchApiException(() -> repeatReport(lostTask)).getCode()).isEqualTo(Code.NOT_FOUND);
    IntStream.range(0, CompletedInputs.MAX_COUNT).forEach(index -> runCharge(central, "y" + index));

    scheduleCharges(central, "x");

    assertThat(getStepResults(central)).doesNotContain("x@east");
  }

  @Test
  void resultThatFollowsADeletionIsUsed() {
    runCharge(east, "x");
    deleteRun(east, "");
    startReplicated(AWAIT_RELEASE);
    strandChargeAndFork();

    scheduleCharges(central, "x");

    assertThat(getStepResults(central)).containsExactly("y@central", "x@east");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resultIsUsedOnceAfterThousandsOfLaterResults(boolean receivesTailAfterItsUse) {
    int batchSize = 100;
    int batchCount =
        (CompletedInputs.MAX_COUNT + CompletedInputs.MAX_SALVAGED_COUNT) / batchSize + 1;
    IntFunction<String[]> createInputs =
        batch ->
            IntStream.range(0, batchSize)
                .mapToObj(index -> batch + "/" + index)
                .toArray(String[]::new);
    NetworkFault eastHold = holdReplication(east, central);
    holdReplication(east, west);
    runCharge(east, "x");
    for (int batch = 0; batch < batchCount; batch++) {
      scheduleCharges(east, createInputs.apply(batch));
      IntStream.range(0, batchSize).forEach(_ -> completeCharge(east, startCharge(east)));
    }
    central.getClient().failOverByForce();
    if (receivesTailAfterItsUse) {
      holdReplication(central, west);
    }
    runCharge(central, "y");
    eastHold.heal();
    scenario.awaitReplication(List.of("east", "central"));
    for (int batch = 0; batch < batchCount; batch++) {
      scheduleCharges(central, createInputs.apply(batch));
    }
    SimulatedSite site = receivesTailAfterItsUse ? west : central;
    if (receivesTailAfterItsUse) {
      scenario.healFaults();
      scenario.awaitReplication();
      west.getClient().failOverGracefully();
    }

    scheduleCharges(site, "x", "0/0");
    completeCharge(site, startCharge(site));

    assertThat(getStepResults(site)).endsWith("x@east", "0/0@" + site.getName());
  }

  @Test
  void resultIsNotUsedAfterItsTypeIsUnmarked() {
    strandChargeAndFork();
    setActivityTypes();

    runCharge(central, "x");

    assertThat(getStepResults(central)).containsExactly("y@central", "x@central");
  }

  @Test
  void unmarkedStepThatFollowsASalvagedOneWaitsForTheRestOfAStrandedTail() {
    salvageReservationOfPartialTail(1);

    scheduleCharges(central, "release");
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(getStepResults(central)).containsExactly("reserve@east");
    assertThat(startCharge(central).getTaskToken()).isEmpty();
    finishScenario();

    assertThat(getStepResults(central)).containsExactly("reserve@east", "release@east");
  }

  @Test
  void stepsStopWaitingForATailWhoseSourceIsDown() {
    salvageReservationOfPartialTail(1);
    scenario.runFor(Duration.ofMinutes(6));

    scheduleCharges(central, "ship");

    assertThat(startCharge(central).getTaskToken()).isNotEmpty();
  }

  @Test
  void stepWaitsForATailThatTakesLongerThanTheIdleTimeout() {
    salvageReservationOfPartialTail(4);
    scheduleCharges(central, "release");
    scenario.runFor(Duration.ofMinutes(4));
    killEastAfterPartOfTail();
    scenario.runFor(Duration.ofMinutes(3));

    assertThat(startCharge(central).getTaskToken()).isEmpty();
    finishScenario();
    assertThat(getStepResults(central)).containsExactly("reserve@east", "release@east");
  }

  @Test
  void stepWaitsForTheRestOfAStrandedTail() {
    east.holdReplication();
    String firstSignal = sendSignal(east, "first");
    sendLargeSignals(east);
    runCharge(east, "x");
    east.killNodes();
    central.getClient().failOverByForce();
    runCharge(central, "y");
    killEastAfterPartOfTail();
    central
        .getClient()
        .pollUntil(
            "the re-injection",
            () -> getSignals(central),
            signals -> signals.contains(firstSignal));

    scheduleCharges(central, "x");
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(getStepResults(central)).containsExactly("y@central");
    assertThat(startCharge(central).getTaskToken()).isEmpty();
    finishScenario();

    assertThat(getStepResults(central)).containsExactly("y@central", "x@east");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void signalsOfAKilledSiteRepeatTheirStepsOnlyWithoutTheSetting(boolean isEnabled) {
    if (!isEnabled) {
      setActivityTypes();
    }
    List<String> workflowIds =
        IntStream.range(0, 200).mapToObj(index -> "account-" + index).toList();
    ChargingWorker eastWorker = new ChargingWorker(scenario, east);
    workflowIds.forEach(id -> east.getClient().startWorkflow(id, AWAIT_RELEASE));
    scenario.awaitReplication();
    east.holdReplication();
    for (int round = 0; round < 2; round++) {
      workflowIds.forEach(id -> east.getClient().signalWorkflow(id, "invoice"));
      scenario.runFor(Duration.ofSeconds(5));
    }
    east.killNodes();
    central.getClient().failOverByForce();
    ChargingWorker centralWorker = new ChargingWorker(scenario, central);
    workflowIds.subList(0, 150).forEach(id -> central.getClient().signalWorkflow(id, "invoice"));

    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(30));
    finishScenario();

    assertThat(eastWorker.getChargedInputs()).hasSize(400);
    assertThat(workflowIds)
        .flatMap(id -> west.getClient().getHistory(id, ""))
        .filteredOn(HistoryEvent::hasActivityTaskCompletedEventAttributes)
        .hasSize(550);
    assertThat(centralWorker.getChargedInputs())
        .filteredOn(eastWorker.getChargedInputs()::contains)
        .hasSizeBetween(isEnabled ? 0 : 300, isEnabled ? 0 : 400);
  }

  @Test
  void emptyTypeNameIsRefused() {
    assertThat(catchApiException(() -> setActivityTypes("")).getCode())
        .isEqualTo(Code.INVALID_ARGUMENT);
  }

  /** Ends with east down, and with the result of the step "release" only there. */
  private void salvageReservationOfPartialTail(int signalBatchCount) {
    setActivityTypes();
    east.holdReplication();
    runCharge(east, "reserve");
    IntStream.range(0, signalBatchCount).forEach(_ -> sendLargeSignals(east));
    runCharge(east, "release");
    east.killNodes();
    central.getClient().failOverByForce();
    scheduleCharges(central, "reserve");
    killEastAfterPartOfTail();
    central
        .getClient()
        .pollUntil("the salvage", () -> getStepResults(central), results -> !results.isEmpty());
  }

  /** Restarts east, and kills it before central can fetch the rest of the tail. */
  private void killEastAfterPartOfTail() {
    String counterName = "anabranch.reconciliation.transitions.stranded";
    long transitionCount = central.getCounterTotal(counterName);
    scenario.healFaults();
    scenario.waitUntil(
        "a part of the tail", () -> central.getCounterTotal(counterName) > transitionCount);
    east.killNodes();
  }

  private void replaceDeletedRun() {
    deleteRun(central, "");
    central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
  }

  private void repeatReport(PollActivityTaskQueueResponse lostTask) {
    central
        .getClient()
        .call(
            WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod(),
            RespondActivityTaskCompletedRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskToken(lostTask.getTaskToken())
                .setResult(TextPayloads.encodeText("x@east"))
                .build());
  }

  private void strandChargeAndFork() {
    east.holdReplication();
    runCharge(east, "x");
    central.getClient().failOverByForce();
    runCharge(central, "y");
    finishScenario();
  }

  /** Sends more bytes than a site ships before its first acknowledgement. */
  private void sendLargeSignals(SimulatedSite site) {
    for (int index = 0; index < 10; index++) {
      var request = scenario.getRequests().createSignal(WORKFLOW_ID, "large").toBuilder();
      request
          .getInputBuilder()
          .addPayloadsBuilder()
          .setData(ByteString.copyFrom(new byte[200_000]));
      site.getClient().sendSignal(request.build());
    }
  }

  private void setActivityTypes(String... names) {
    var request = UpdateNamespaceRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    request
        .getSettingsBuilder()
        .getSalvageByInputActivityTypesBuilder()
        .addAllNames(List.of(names));
    central.getClient().call(AdminServiceGrpc.getUpdateNamespaceMethod(), request.build());
    scenario.runFor(Duration.ofSeconds(2));
  }
}
