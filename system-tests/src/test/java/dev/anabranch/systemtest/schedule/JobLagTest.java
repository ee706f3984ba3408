package dev.anabranch.systemtest.schedule;

import static dev.anabranch.systemtest.fixture.BatchSteps.createSignalRequest;
import static dev.anabranch.systemtest.fixture.BatchSteps.describeBatch;
import static dev.anabranch.systemtest.fixture.BatchSteps.startBatch;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createDefinition;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.describeSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.limitActions;
import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_COMPLETED;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_ALLOW_ALL;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_SKIP;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.replication.v1.ClusterReplicationConfig;
import io.temporal.api.schedule.v1.Schedule;
import io.temporal.api.workflowservice.v1.RegisterNamespaceRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs wait for a lagging standby, but neither stop nor delay the jobs of another namespace. */
final class JobLagTest {
  private static final int SIGNALS_PER_SECOND = 10;
  private static final int SIGNAL_BYTES = 10_000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(1).withPartitionCount(1));
  private final ScenarioClient east = scenario.getSite("east").getClient();

  /** The signals arrive as fast as the link carries them, after a backlog of {@code lagSeconds}. */
  @ParameterizedTest
  @ValueSource(ints = {3, 8, 20})
  void scheduleAndBatchProceedUnderConstantLag(int lagSeconds) {
    List.of("a", "b").forEach(east::startWorkflow);
    startBatch(east, createSignalRequest().setMaxOperationsPerSecond(0.1f));
    createSchedule(
        scenario, limitActions(createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_ALLOW_ALL), 20));
    east.startWorkflow("load");
    scenario
        .getNetwork()
        .limitBandwidth(Route.matchSite("east"), SIGNALS_PER_SECOND * SIGNAL_BYTES);

    sendSignals(lagSeconds * SIGNALS_PER_SECOND, Duration.ofMillis(1));
    sendSignals(180 * SIGNALS_PER_SECOND, Duration.ofSeconds(1).dividedBy(SIGNALS_PER_SECOND));

    assertThat(describeSchedule(east).getInfo().getActionCount()).isEqualTo(20);
    assertThat(describeBatch(east).getState()).isEqualTo(BATCH_OPERATION_STATE_COMPLETED);
    assertThat(getLoadEventCount(east) - getLoadEventCount(scenario.getSite("central").getClient()))
        .isGreaterThanOrEqualTo((long) lagSeconds * SIGNALS_PER_SECOND);
  }

  @Test
  void actionWhoseConfirmationOutlastsTheCatchUpWindowIsMissed() {
    Schedule.Builder schedule = createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    schedule.getPoliciesBuilder().setCatchupWindow(Durations.fromSeconds(10));
    createSchedule(scenario, limitActions(schedule, 1));

    NetworkFault hold = scenario.getSite("east").holdReplication();
    scenario.runFor(Duration.ofSeconds(40));
    hold.heal();
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(describeSchedule(east).getInfo().getRecentActionsList())
        .map(action -> Timestamps.between(action.getScheduleTime(), action.getActualTime()))
        .singleElement()
        .satisfies(delay -> assertThat(delay.getSeconds()).isLessThanOrEqualTo(10));
  }

  @Test
  void pageOfABatchTakesTwoRoundTrips() {
    IntStream.range(0, 100).forEach(index -> east.startWorkflow("shipment-" + index));
    scenario.awaitReplication();
    scenario.getNetwork().delayFrames(Route.matchReplication(), Duration.ofMillis(250));

    startBatch(east, createSignalRequest());
    scenario.runFor(Duration.ofMillis(1_200));

    assertThat(describeBatch(east).getCompleteOperationCount()).isEqualTo(100);
  }

  @Test
  void waitingSchedulesDoNotDelayAnotherNamespace() {
    east.call(
        WorkflowServiceGrpc.getRegisterNamespaceMethod(),
        RegisterNamespaceRequest.newBuilder()
            .setNamespace("local")
            .addClusters(ClusterReplicationConfig.newBuilder().setClusterName("east"))
            .build());
    scenario.runFor(Duration.ofSeconds(15));
    for (int index = 0; index < 40; index++) {
      createFrequentSchedule(scenario.getRequests(), "waiting-" + index);
    }
    scenario.getSite("east").holdReplication();
    scenario.runFor(Duration.ofSeconds(5));

    createFrequentSchedule(new RequestFactory("local"), "nightly");
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(scenario.createClient("east", "local").listRuns()).hasSize(1);
  }

  private void sendSignals(int signalCount, Duration interval) {
    for (int index = 0; index < signalCount; index++) {
      byte[] payload = new byte[SIGNAL_BYTES];
      random.nextBytes(payload);
      var signal = scenario.getRequests().createSignal("load", "document").toBuilder();
      signal.getInputBuilder().addPayloadsBuilder().setData(ByteString.copyFrom(payload));
      east.getChannel()
          .sendCallWithRetries(
              WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(), signal.build());
      scenario.runFor(interval);
    }
  }

  private static long getLoadEventCount(ScenarioClient client) {
    return client.describeRun("load", "").getWorkflowExecutionInfo().getHistoryLength();
  }

  private void createFrequentSchedule(RequestFactory requests, String scheduleId) {
    east.call(
        WorkflowServiceGrpc.getCreateScheduleMethod(),
        requests.createSchedule(
            scheduleId, Payloads.getDefaultInstance(), Duration.ofSeconds(2), 100));
  }
}
