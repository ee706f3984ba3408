package dev.anabranch.systemtest.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.RetireSiteRequest;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The source of a snapshot dies during the transfer, and is retired. */
class InterruptedSnapshotTest extends ThreeSiteFixture {
  private static final Duration TWO_TRIM_INTERVALS = Duration.ofSeconds(65);
  private static final String SNAPSHOT_READS = "anabranch.replication.snapshot.reads";
  private static final int WORKFLOW_COUNT = 40;

  private final List<String> workflowIds =
      IntStream.range(0, WORKFLOW_COUNT).mapToObj(index -> "shipment-" + index).toList();

  InterruptedSnapshotTest() {
    super(OPTIONS.withConfigValue("replication.log-limit", "1KiB"));
    workflowIds.forEach(workflowId -> east.getClient().startWorkflow(workflowId, AWAIT_RELEASE));
    scenario.runFor(TWO_TRIM_INTERVALS);
  }

  @Test
  void activeSiteThatReceivedPartOfAStrandedTailKeepsReplicating() {
    NetworkFault cut =
        scenario.getNetwork().cutRoutes(Route.matchReplication().and(Route.matchSite("east")));
    sendLargeSignals();
    central.getClient().failOverByForce();
    scenario.runFor(TWO_TRIM_INTERVALS);
    holdReplication(east, west);
    cut.heal();

    killEastDuringSnapshot();
    retireEast();

    assertSurvivorsAgree(central);
  }

  @Test
  void wipedSiteKeepsNothingThatTheOtherSurvivorLacks() {
    west.killNodes();
    west.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    scenario.getNetwork().cutRoutes(Route.matchReplication().and(Route.matchSite("central")));
    sendLargeSignals();
    west.startNodes();

    killEastDuringSnapshot();
    central
        .getClient()
        .call(
            AdminServiceGrpc.getFailoverNamespaceMethod(),
            scenario.getRequests().createFailover("central", /* isForced= */ true));
    retireEast();
    scenario.runFor(TWO_TRIM_INTERVALS);
    west.getClient().failOverGracefully();

    assertSurvivorsAgree(west);
  }

  /** Each takes a third of a snapshot page. */
  private void sendLargeSignals() {
    for (String workflowId : workflowIds) {
      SignalWorkflowExecutionRequest.Builder request =
          east.getClient().signalWorkflow(workflowId, "document").toBuilder();
      request
          .getInputBuilder()
          .clear()
          .addPayloadsBuilder()
          .setData(ByteString.copyFromUtf8("request-" + workflowId + " ".repeat(350_000)));
      east.getClient().sendSignal(request.setRequestId("large-" + workflowId).build());
    }
  }

  private void killEastDuringSnapshot() {
    scenario
        .getNetwork()
        .delayFrames(
            Route.matchClass(TrafficClass.BULK).and(Route::isBetweenSites), Duration.ofMillis(500));
    scenario.waitUntil(
        "the second window of pages",
        () -> east.getCounterTotal(SNAPSHOT_READS) > 2 * WORKFLOW_COUNT);
    east.killNodes();
    scenario.getNetwork().resetConnections(Route.matchSite("east"));
    scenario.getNetwork().healAll();
    scenario.runFor(Duration.ofSeconds(10));
  }

  private void retireEast() {
    central
        .getClient()
        .call(
            AdminServiceGrpc.getRetireSiteMethod(),
            RetireSiteRequest.newBuilder().setSite("east").build());
  }

  private void assertSurvivorsAgree(SimulatedSite activeSite) {
    workflowIds.forEach(workflowId -> activeSite.getClient().signalWorkflow(workflowId, "status"));
    scenario.runFor(TWO_TRIM_INTERVALS);
    for (String workflowId : workflowIds) {
      assertThat(west.getClient().getHistory(workflowId, ""))
          .as(workflowId)
          .isEqualTo(central.getClient().getHistory(workflowId, ""));
    }
  }
}
