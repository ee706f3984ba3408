package dev.anabranch.systemtest.steps;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.Random;

/** Strands a tail that takes a minute to arrive, by large signals to another workflow. */
abstract class PartialTailFixture extends PaymentFixture {
  static final String OTHER_ID = "other";
  static final String TARGET_ID = "target";
  static final int LINK_BYTES_PER_SECOND = 20_000;
  static final int SIGNAL_BYTES = 10_000;
  static final int SIGNAL_COUNT = 120;
  static final Duration TAIL_TRANSFER_TIME =
      Duration.ofSeconds(SIGNAL_COUNT * SIGNAL_BYTES / LINK_BYTES_PER_SECOND);
  static final Duration MAX_STEP_WAIT = Duration.ofSeconds(5);

  void startWorkflowsAndHoldReplication() {
    startOtherWorkflow();
    startWithoutWorkers(TARGET_ID);
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
  }

  void awaitFirstPart() {
    central
        .getClient()
        .pollUntil(
            "the first part of the tail",
            () -> central.getClient().getHistory(OTHER_ID, ""),
            events -> events.size() > 2);
  }

  void failOverAndRestartEast() {
    east.killNodes();
    central.getClient().failOverByForce();
    restartEastOnLimitedLink();
  }

  void startOtherWorkflow() {
    startWithoutWorkers(OTHER_ID);
  }

  void startWithoutWorkers(String workflowId) {
    var start =
        scenario.getRequests().createStart(workflowId, Payloads.getDefaultInstance()).toBuilder();
    start.getTaskQueueBuilder().setName("without-workers");
    east.getClient().call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start.build());
  }

  void sendLargeSignals(Random random, int signalCount) {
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

  void restartEastOnLimitedLink() {
    // What the killed process had in flight would queue on the limited link for several seconds.
    scenario.getNetwork().healAll();
    scenario.runFor(Duration.ofSeconds(1));
    scenario
        .getNetwork()
        .limitBandwidth(
            Route.matchReplication().and(Route.matchSite("east")), LINK_BYTES_PER_SECOND);
    east.startNodes();
  }

  void assertTailIsIncomplete() {
    assertThat(central.getClient().getHistory(OTHER_ID, "")).hasSizeLessThan(SIGNAL_COUNT / 2);
  }

  Duration getElapsedTime(long startNanos) {
    return Duration.ofNanos(scenario.getScheduler().getNowNanos() - startNanos);
  }
}
