package dev.anabranch.systemtest.steps;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.RetryStepsRequest;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.EventType;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A gauge counts the steps that were running at a dead site and would wait long for a timeout. */
class StalledStepsTest extends PaymentFixture {
  private static final Duration RECOUNT_TIME = Duration.ofSeconds(16);

  @BeforeEach
  void startOneLongAndOneShortAttempt() {
    startReplicated(AWAIT_RELEASE);
    Command.Builder longCharge = createCharge(0, TextPayloads.encodeText("long")).toBuilder();
    longCharge
        .getScheduleActivityTaskCommandAttributesBuilder()
        .setStartToCloseTimeout(Durations.fromHours(6));
    completeWorkflowTask(east, longCharge);
    startCharge(east);
    scheduleCharges(east, "short");
    startCharge(east);
    scenario.awaitReplication();
  }

  @Test
  void stepOfADeadSiteIsCountedUntilItIsRetried() {
    east.killNodes();
    central.getClient().failOverByForce();
    assertThat(countStalledSteps(central)).isOne();
    assertThat(countStalledSteps(west)).isZero();

    awaitDetachment(central);
    central.killNodes();
    central.startNodes();
    central.getClient().awaitActive();
    assertThat(countStalledSteps(central)).isOne();

    var request =
        RetryStepsRequest.newBuilder().setNamespace(Scenario.NAMESPACE).setStartedAtSite("east");
    central.getClient().call(AdminServiceGrpc.getRetryStepsMethod(), request.build());
    assertThat(countStalledSteps(central)).isZero();
    assertThat(countRows(west, PartitionTable.LONG_ATTEMPT)).isZero();
  }

  @Test
  void stepWithoutAFurtherAttemptTimesOutAtOnce() {
    Command.Builder lastAttempt = createCharge(9, TextPayloads.encodeText("last")).toBuilder();
    lastAttempt
        .getScheduleActivityTaskCommandAttributesBuilder()
        .getRetryPolicyBuilder()
        .setMaximumAttempts(1);
    issueCommand(east, WORKFLOW_ID, lastAttempt.build());
    startCharge(east);
    scenario.awaitReplication();
    east.killNodes();
    central.getClient().failOverByForce();
    RetryStepsRequest request =
        RetryStepsRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setStartedAtSite("east")
            .build();

    assertThat(
            central
                .getClient()
                .call(AdminServiceGrpc.getRetryStepsMethod(), request)
                .getStepCount())
        .isEqualTo(3);

    assertThat(getEvents(central, EventType.EVENT_TYPE_ACTIVITY_TASK_TIMED_OUT)).hasSize(1);
    assertThat(pollWorkflowTask(central).getTaskToken()).isNotEmpty();
  }

  @Test
  void stepThatSpansAGracefulFailoverIsNotCounted() {
    central.getClient().failOverGracefully();

    assertThat(countStalledSteps(central)).isZero();
  }

  private double countStalledSteps(SimulatedSite site) {
    scenario.runFor(RECOUNT_TIME);
    return site.getNodes().getFirst().getGaugeValue("anabranch.reconciliation.steps.stalled");
  }
}
