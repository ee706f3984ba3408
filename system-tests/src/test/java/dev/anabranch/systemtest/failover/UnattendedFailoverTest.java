package dev.anabranch.systemtest.failover;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Faults after which a namespace should have a writable site without an operator. */
class UnattendedFailoverTest extends ThreeSiteFixture {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(40);

  UnattendedFailoverTest() {
    super(OPTIONS.withAutomaticFailover(true));
    startReplicated(AWAIT_RELEASE);
    scenario.runFor(SETTLING_TIME);
  }

  @Test
  void failoverAvoidsTheReceiverOfADeadSitesSnapshot() {
    scenario.runFor(SETTLING_TIME);
    String confirmed = sendSignal(east, "confirmed");
    scenario.awaitReplication();
    NetworkFault hold =
        scenario
            .getNetwork()
            .holdFrames(Route.matchSite("central").and(Route.matchClass(TrafficClass.BULK)));
    central.killNodes();
    central.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    central.startNodes();
    scenario.runFor(SETTLING_TIME);
    assertThat(central.getClient().describeNamespace().getRecoveringPartitionCount()).isPositive();

    east.killNodes();
    scenario.runFor(SETTLING_TIME);

    assertThat(west.getClient().describeNamespace().getWritablePartitionCount()).isOne();
    hold.heal();
    assertThat(getSignals(central)).containsExactly(confirmed);
  }

  @Test
  @ExpectedToFail(
      value =
          "The third site waits for the failed one, which can have the only copy of what the restarted standby had confirmed",
      withExceptions = AssertionError.class)
  void laggingSiteTakesOverJustAfterAStandbysRestart() {
    holdReplication(east, central);
    holdReplication(west, central);
    sendSignal(east, "confirmed");
    scenario.awaitReplication(List.of("east", "west"));
    holdReplication(east, west);
    sendSignal(east, "stranded");
    west.cutPower();
    west.startNodes();
    scenario.runFor(Duration.ofSeconds(5));

    east.killNodes();
    scenario.runFor(SETTLING_TIME);

    assertThat(List.of(central, west))
        .anyMatch(site -> site.getClient().describeNamespace().getWritablePartitionCount() > 0);
  }

  @Test
  void siteKeepsItsLeaseOnSaturatedLinks() {
    assertNoFailoverUnderLoad(/* bytesPerSecond= */ 125_000, Duration.ofMillis(200));
  }

  @Test
  void siteKeepsItsLeaseIfItsLinksSuddenlyCarryAFractionOfItsWrites() {
    assertNoFailoverUnderLoad(/* bytesPerSecond= */ 30_000, Duration.ofMillis(10));
  }

  private void assertNoFailoverUnderLoad(long bytesPerSecond, Duration signalInterval) {
    scenario.getNetwork().limitBandwidth(Route.matchSite("east"), bytesPerSecond);
    SplittableRandom random = new SplittableRandom(1);

    for (int index = 0; index < 200; index++) {
      byte[] document = new byte[50_000];
      random.nextBytes(document);
      var request = scenario.getRequests().createSignal(WORKFLOW_ID, "document").toBuilder();
      request
          .getHeaderBuilder()
          .putFields(
              "document", Payload.newBuilder().setData(ByteString.copyFrom(document)).build());
      east.getClient()
          .getChannel()
          .sendCall(
              WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(),
              request.build(),
              SETTLING_TIME);
      scenario.runFor(signalInterval);
    }
    scenario.runFor(SETTLING_TIME);

    assertThat(central.getClient().describeNamespace().getNamespace().getFailoversList()).isEmpty();
  }
}
