package dev.anabranch.systemtest.steps;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The stranded tail of the partition takes a minute to arrive, and no step waits for all of it. */
class PartialTailTest extends PaymentFixture {
  private static final String OTHER_ID = "other";
  private static final int LINK_BYTES_PER_SECOND = 20_000;
  private static final int SIGNAL_BYTES = 10_000;
  private static final int SIGNAL_COUNT = 120;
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

  /** Strands a signal, and behind it the signals of another workflow. Returns the first one. */
  private String strandFirstSignal() {
    var start =
        scenario.getRequests().createStart(OTHER_ID, Payloads.getDefaultInstance()).toBuilder();
    start.getTaskQueueBuilder().setName("without-workers");
    east.getClient().call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start.build());
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    String firstSignal = sendSignal(east, "first");
    Random random = new Random(1);
    byte[] incompressibleData = new byte[SIGNAL_BYTES];
    for (int index = 0; index < SIGNAL_COUNT; index++) {
      random.nextBytes(incompressibleData);
      var request = scenario.getRequests().createSignal(OTHER_ID, "large").toBuilder();
      request
          .getInputBuilder()
          .addPayloadsBuilder()
          .setData(ByteString.copyFrom(incompressibleData));
      east.getClient().sendSignal(request.build());
    }
    return firstSignal;
  }

  private void receiveFirstPart(String firstSignal) {
    east.killNodes();
    central.getClient().failOverByForce();
    sendSignal(central, "rival");
    // What the killed process had in flight would queue on the limited link for several seconds.
    scenario.getNetwork().healAll();
    scenario.runFor(Duration.ofSeconds(1));
    scenario
        .getNetwork()
        .limitBandwidth(
            Route.matchReplication().and(Route.matchSite("east")), LINK_BYTES_PER_SECOND);
    east.startNodes();
    central
        .getClient()
        .pollUntil(
            "the re-injection",
            () -> getSignals(central),
            signals -> signals.contains(firstSignal));
  }

  private void assertTailIsIncomplete() {
    assertThat(central.getClient().getHistory(OTHER_ID, "")).hasSizeLessThan(SIGNAL_COUNT / 2);
  }

  private Duration getElapsedTime(long startNanos) {
    return Duration.ofNanos(scenario.getScheduler().getNowNanos() - startNanos);
  }
}
