package dev.anabranch.tools.simulation.scenario;

import dev.anabranch.tools.simulation.environment.Route;
import dev.anabranch.tools.simulation.client.RequestFactory;
import org.junit.jupiter.params.ParameterizedTest;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_SKIP;
import org.junit.jupiter.params.provider.ValueSource;
import io.temporal.api.workflowservice.v1.RegisterNamespaceRequest;
import static org.assertj.core.api.Assertions.assertThat;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import io.temporal.api.schedule.v1.Schedule;
import com.google.protobuf.util.Durations;
import io.temporal.api.replication.v1.ClusterReplicationConfig;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_ALLOW_ALL;
import io.temporal.api.common.v1.Payloads;
import java.util.stream.IntStream;
import dev.anabranch.tools.simulation.environment.NetworkFault;
import static io.temporal.api.enums.v1.BatchOperationState.BATCH_OPERATION_STATE_COMPLETED;
import org.junit.jupiter.api.Test;
import java.util.List;
import com.google.protobuf.util.Timestamps;
import static dev.anabranch.tools.simulation.scenario.BatchSteps.describeBatch;
import static dev.anabranch.tools.simulation.scenario.BatchSteps.startBatch;
import static dev.anabranch.tools.simulation.scenario.BatchSteps.createSignalRequest;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.createSchedule;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.listRuns;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.describeSchedule;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.limitActions;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.createDefinition;

/** Jobs wait for a lagging standby, but neither stop nor delay the jobs of another namespace. */
final class JobLagTest {
  private final Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(1).withPartitionCount(1));
  private final ScenarioClient east = scenario.getSite("east").getClient();

  @ParameterizedTest
  @ValueSource(ints = {3, 8})
  void scheduleAndBatchProceedUnderConstantLag(int lagSeconds) {
    List.of("a", "b", "c").forEach(east::startWorkflow);
    startBatch(east, createSignalRequest().setMaxOperationsPerSecond(0.2f));
    createSchedule(scenario, limitActions(createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_ALLOW_ALL), 20));

    scenario.getNetwork().delayFrames(Route.matchReplication().and(route -> route.source().site().equals("east")), Duration.ofSeconds(lagSeconds));
    scenario.runFor(Duration.ofMinutes(2));

    assertThat(describeSchedule(east).getInfo().getActionCount()).isEqualTo(20);
    assertThat(describeBatch(east).getState()).isEqualTo(BATCH_OPERATION_STATE_COMPLETED);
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
        RegisterNamespaceRequest.newBuilder().setNamespace("local").addClusters(ClusterReplicationConfig.newBuilder().setClusterName("east")).build());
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

  private void createFrequentSchedule(RequestFactory requests, String scheduleId) {
    east.call(WorkflowServiceGrpc.getCreateScheduleMethod(), requests.createSchedule(scheduleId, Payloads.getDefaultInstance(), Duration.ofSeconds(2), 100));
  }
}
