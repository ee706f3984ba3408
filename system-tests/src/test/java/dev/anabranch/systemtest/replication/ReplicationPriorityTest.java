package dev.anabranch.systemtest.replication;

import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** East accepts signals at 1.5 times the bandwidth of its links, so every partition lags. */
class ReplicationPriorityTest extends ThreeSiteFixture {
  private static final int LINK_BYTES_PER_SECOND = 500_000;
  private static final Duration SIGNAL_INTERVAL = Duration.ofMillis(10);
  private static final int SIGNAL_BYTES = 7_500;
  private static final int WORKFLOW_COUNT = 240;
  private static final Duration TIME_UNTIL_20_SECONDS_OF_LAG = Duration.ofSeconds(60);

  private final SplittableRandom random = new SplittableRandom(1);

  ReplicationPriorityTest() {
    super(OPTIONS.withNodesPerSite(3).withPartitionCount(12));
    for (int index = 0; index < WORKFLOW_COUNT; index++) {
      east.getClient().startWorkflow("load-" + index, AWAIT_RELEASE);
    }
    startReplicated(AWAIT_RELEASE);
    scenario.getNetwork().limitBandwidth(Route.matchSite("east"), LINK_BYTES_PER_SECOND);
    sendSignalsFor(TIME_UNTIL_20_SECONDS_OF_LAG);
  }

  @Test
  void terminationOvertakesTheBacklogOfOtherPartitions() {
    assertTerminationIsConfirmedAtAnyOf(List.of(central, west));
  }

  @Test
  void priorityGoesToTheRemainingStandby() {
    central.killNodes();

    assertTerminationIsConfirmedAtAnyOf(List.of(west));
  }

  @Test
  void backlogDrainsAtTheBandwidthOfTheLink() {
    String lastSignal = sendSignal(east, "last");

    // The payloads alone need 30 s.
    scenario.runFor(Duration.ofSeconds(40));

    assertThat(getSignals(central)).containsExactly(lastSignal);
  }

  private void assertTerminationIsConfirmedAtAnyOf(List<SimulatedSite> standbys) {
    var termination =
        east.getClient()
            .getChannel()
            .callWithRetries(
                WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod(),
                scenario.getRequests().createTerminate(WORKFLOW_ID));

    sendSignalsFor(Duration.ofSeconds(10));

    assertThat(termination).isCompleted();
    assertThat(standbys)
        .map(site -> describeRun(site, "").getStatus())
        .contains(WORKFLOW_EXECUTION_STATUS_TERMINATED);
  }

  private void sendSignalsFor(Duration duration) {
    for (long count = duration.dividedBy(SIGNAL_INTERVAL); count > 0; count--) {
      byte[] document = new byte[SIGNAL_BYTES];
      random.nextBytes(document);
      String workflowId = "load-" + random.nextInt(WORKFLOW_COUNT);
      var request = scenario.getRequests().createSignal(workflowId, "document").toBuilder();
      request
          .getInputBuilder()
          .addPayloads(Payload.newBuilder().setData(ByteString.copyFrom(document)));
      east.getClient()
          .getChannel()
          .sendCall(
              WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(),
              request.build(),
              Duration.ofSeconds(10));
      scenario.runFor(SIGNAL_INTERVAL);
    }
  }
}
