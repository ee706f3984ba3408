package dev.anabranch.systemtest.overload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.protocol.replication.PeerLag;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The namespace has a maximum replication lag of 5 s. */
final class LagLimitTest extends ThreeSiteFixture {
  private static final int LINK_BYTES_PER_SECOND = 100_000;
  private static final int SIGNAL_BYTES = 10_000;
  private static final int WORKFLOW_COUNT = 10;
  private static final int TERMINATION_COUNT = 90;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<Long> lagMillis = new ArrayList<>();

  LagLimitTest() {
    super(OPTIONS.withPartitionCount(2));
    for (int index = 0; index < WORKFLOW_COUNT; index++) {
      east.getClient().startWorkflow("load-" + index, AWAIT_RELEASE);
    }
    setMaxLag(5_000);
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
    for (int index = 0; index < TERMINATION_COUNT; index++) {
      east.getClient().startWorkflow("stopped-" + index, AWAIT_RELEASE);
    }
    scenario.getNetwork().limitBandwidth(Route.matchSite("east"), LINK_BYTES_PER_SECOND);
    for (int index = 0; index < TERMINATION_COUNT; index++) {
      east.getClient()
          .getChannel()
          .sendCall(
              WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod(),
              scenario.getRequests().createTerminate("stopped-" + index),
              Duration.ofSeconds(10));
      sendSignalsAtFiveTimesTheBandwidth(/* seconds= */ 1);
    }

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

  private void setMaxLag(long millis) {
    east.getClient()
        .call(
            AdminServiceGrpc.getUpdateNamespaceMethod(),
            UpdateNamespaceRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setSettings(
                    SettingsUpdate.newBuilder().setMaxReplicationLag(Durations.fromMillis(millis)))
                .build());
    scenario.runFor(Duration.ofSeconds(2));
  }

  /** Returns the number of accepted signals, and samples the lag of the nearest standby. */
  private long sendSignalsAtFiveTimesTheBandwidth(int seconds) {
    List<CompletableFuture<?>> calls = new ArrayList<>();
    for (int index = 1; index <= 50 * seconds; index++) {
      byte[] document = new byte[SIGNAL_BYTES];
      random.nextBytes(document);
      var request =
          scenario
              .getRequests()
              .createSignal("load-" + random.nextInt(WORKFLOW_COUNT), "document")
              .toBuilder();
      request
          .getInputBuilder()
          .addPayloads(Payload.newBuilder().setData(ByteString.copyFrom(document)));
      calls.add(
          east.getClient()
              .getChannel()
              .call(
                  WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(),
                  request.build(),
                  Duration.ofSeconds(10)));
      scenario.runFor(Duration.ofMillis(20));
      if (index % 50 == 0) {
        lagMillis.add(
            east.getClient().describeNamespace().getLagsList().stream()
                .mapToLong(PeerLag::getAgeMillis)
                .min()
                .orElseThrow());
      }
    }
    return calls.stream().filter(call -> call.isDone() && !call.isCompletedExceptionally()).count();
  }
}
