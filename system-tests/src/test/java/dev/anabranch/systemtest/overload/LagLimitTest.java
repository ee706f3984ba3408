package dev.anabranch.systemtest.overload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One node per site leads both partitions. */
final class LagLimitTest extends LagLimitFixture {
  LagLimitTest() {
    super(OPTIONS.withPartitionCount(2));
  }

  @Test
  void lagStaysWithinTheLimitAndTheLinkStaysBusy() {
    scenario.getNetwork().limitBandwidth(Route.matchSite("east"), LINK_BYTES_PER_SECOND);

    long acceptedCount = sendSignalsAtFiveTimesTheBandwidth(/* seconds= */ 40);

    assertThat(Collections.max(lagMillis)).isBetween(1_000L, 5_000L);
    assertThat(acceptedCount * SIGNAL_BYTES).isGreaterThan(30L * LINK_BYTES_PER_SECOND);
  }

  /** Otherwise a failover must first copy an unbounded backlog from one standby to the other. */
  @Test
  void oneStandbyStaysWithinTheLimitInAllPartitionsBesideControlOperations() {
    sendSignalsAndTerminations(/* seconds= */ 90, /* countPerSecond= */ 1);

    assertThat(Collections.max(lagMillis)).isBetween(1_000L, 5_000L);
  }

  @Test
  void removedLimitRefusesNothing() {
    setMaxLag(0);
    scenario.getNetwork().limitBandwidth(Route.matchSite("east"), LINK_BYTES_PER_SECOND);

    assertThat(sendSignalsAtFiveTimesTheBandwidth(/* seconds= */ 10)).isEqualTo(500);
    assertThat(Collections.max(lagMillis)).isGreaterThan(7_000);
  }

  @Test
  void deadStandbySlowsNothing() {
    west.killNodes();

    assertThat(sendSignalsAtFiveTimesTheBandwidth(/* seconds= */ 10)).isEqualTo(500);
  }

  @Test
  void holdsTasksAtTheLimitAndResumesThem() {
    east.startWorker();
    List<NetworkFault> holds = List.of(holdReplication(east, central), holdReplication(east, west));
    Step[] steps =
        Collections.nCopies(20, Step.runActivity(Duration.ofMillis(500))).toArray(Step[]::new);
    east.getClient().startWorkflow(WORKFLOW_ID, steps);

    scenario.runFor(Duration.ofSeconds(20));

    assertThat(getEvents(east, EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED)).hasSizeBetween(1, 10);
    var start = scenario.getRequests().createStart("refused", Payloads.getDefaultInstance());
    ApiException refusal =
        catchApiException(
            () ->
                east.getClient()
                    .callOnce(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start));
    assertThat(refusal.getCode()).isEqualTo(Code.RESOURCE_EXHAUSTED);
    assertThat(refusal).hasMessageContaining("max-replication-lag");

    holds.forEach(NetworkFault::heal);
    awaitEvents(east, EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED, 20);
  }

  @Test
  void refusesALimitBelowASecond() {
    assertThat(catchApiException(() -> setMaxLag(999)).getCode()).isEqualTo(Code.INVALID_ARGUMENT);
  }
}
