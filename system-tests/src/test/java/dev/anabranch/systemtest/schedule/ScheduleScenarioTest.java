package dev.anabranch.systemtest.schedule;

import static dev.anabranch.systemtest.fixture.FailoverFixture.SMALL;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.INTERVAL_SECONDS;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.SCHEDULE_ID;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.chooseTimeOfAnotherLeader;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createDefinition;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createPausedSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createTrigger;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.deleteSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.describeSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.limitActions;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.listRuns;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.patchSchedule;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_ALLOW_ALL;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_BUFFER_ALL;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_SKIP;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_TERMINATE_OTHER;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.PartitionLeaders;
import io.temporal.api.schedule.v1.Schedule;
import io.temporal.api.schedule.v1.SchedulePatch;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.DescribeScheduleResponse;
import io.temporal.api.workflowservice.v1.ListSchedulesRequest;
import io.temporal.api.workflowservice.v1.UpdateScheduleRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ScheduleScenarioTest {

  private static final int PARTITION_COUNT = 3;
  private static final ScenarioOptions ONE_SITE = SMALL.withSites(List.of("east"));

  @Test
  void eachTimeStartsOneRunThroughAForcedFailoverWithStrandedStarts() {
    Scenario scenario = Scenario.start(SMALL);
    SimulatedSite east = scenario.getSite("east");
    ScenarioClient west = scenario.getSite("west").getClient();
    createSchedule(scenario, createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_ALLOW_ALL));
    scenario.runFor(Duration.ofSeconds(5));
    NetworkFault hold = east.holdReplication();
    scenario.runFor(Duration.ofSeconds(6));

    west.failOverByForce();
    scenario.runFor(Duration.ofSeconds(5));
    hold.heal();
    scenario.runFor(Duration.ofSeconds(5));
    patchSchedule(west, SchedulePatch.newBuilder().setPause("test"));
    scenario.finish();

    List<Instant> times =
        listRuns(scenario, west).stream()
            .map(run -> run.getExecution().getWorkflowId().substring("shipment-".length()))
            .map(Instant::parse)
            .sorted()
            .toList();
    assertThat(times).hasSizeGreaterThan(12).doesNotHaveDuplicates();
    assertThat(Duration.between(times.getFirst(), times.getLast()).toSeconds())
        .isEqualTo((times.size() - 1L) * INTERVAL_SECONDS);
    assertThat(describeSchedule(west).getInfo().getActionCount()).isEqualTo(times.size());
    assertThat(
            scenario.getLedger().getTree("temporal-sys-scheduler:nightly").getLosingTransitions())
        .isNotEmpty();
  }

  @Test
  void skipPolicyHoldsWhenOnlyTheStartedWorkflowIsStranded() {
    Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT.withPartitionCount(PARTITION_COUNT));
    ScenarioClient west = scenario.getSite("west").getClient();
    scenario.runFor(Duration.ofSeconds(15));
    createPausedSchedule(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    PartitionLeaders leaders = new PartitionLeaders(scenario, PARTITION_COUNT);
    Instant time = chooseTimeOfAnotherLeader(leaders);
    NetworkFault hold = leaders.holdReplicationOf("shipment-" + time);
    patchSchedule(scenario.getSite("east").getClient(), createTrigger(time));
    scenario.runFor(Duration.ofSeconds(2));

    west.failOverByForce();
    patchSchedule(west, createTrigger());
    scenario.runFor(Duration.ofSeconds(5));
    hold.heal();
    scenario.finish();

    assertThat(listRuns(scenario, west))
        .extracting(run -> run.getExecution().getWorkflowId())
        .containsExactly("shipment-" + time);
    assertThat(describeSchedule(west).getInfo().getActionCount()).isOne();
  }

  @Test
  void skipPolicyWaitsForAWorkflowWhoseCloseIsStranded() {
    Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT.withPartitionCount(PARTITION_COUNT));
    ScenarioClient east = scenario.getSite("east").getClient();
    ScenarioClient west = scenario.getSite("west").getClient();
    scenario.runFor(Duration.ofSeconds(15));
    Schedule.Builder schedule = createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    schedule.getStateBuilder().setPaused(true);
    schedule.getPoliciesBuilder().setPauseOnFailure(true);
    createSchedule(scenario, schedule);
    PartitionLeaders leaders = new PartitionLeaders(scenario, PARTITION_COUNT);
    Instant time = chooseTimeOfAnotherLeader(leaders);
    patchSchedule(east, createTrigger(time));
    scenario.runFor(Duration.ofSeconds(2));
    leaders.holdReplicationOf("shipment-" + time);
    scenario.getSite("east").startWorker();
    scenario.runFor(Duration.ofSeconds(6));

    west.failOverByForce();
    patchSchedule(west, createTrigger());
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(listRuns(scenario, west))
        .extracting(WorkflowExecutionInfo::getStatus)
        .containsExactly(WORKFLOW_EXECUTION_STATUS_RUNNING);
    assertThat(describeSchedule(west).getInfo().getOverlapSkipped()).isOne();
    scenario.finish();
  }

  @Test
  void scheduleContinuesAfterItsSiteRestarts() {
    Scenario scenario = Scenario.start(ONE_SITE);
    SimulatedSite east = scenario.getSite("east");
    createSchedule(
        scenario, limitActions(createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_ALLOW_ALL), 6));
    scenario.runFor(Duration.ofSeconds(3));

    east.cutPower();
    scenario.runFor(Duration.ofSeconds(5));
    east.startNodes();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(listRuns(scenario, east.getClient())).hasSize(6);
    assertThat(describeSchedule(east.getClient()).getInfo().getFutureActionTimesList()).isEmpty();
    scenario.finish();
  }

  @Test
  void skipPolicyStartsNothingWhileAWorkflowRuns() {
    Scenario scenario = Scenario.start(ONE_SITE);
    ScenarioClient client = scenario.getSite("east").getClient();

    createSchedule(scenario, createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP));
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(listRuns(scenario, client)).hasSize(1);
    assertThat(describeSchedule(client).getInfo().getOverlapSkipped()).isEqualTo(4);
  }

  @Test
  void terminatePolicyLeavesOnlyTheNewestWorkflowOpen() {
    Scenario scenario = Scenario.start(ONE_SITE);

    createSchedule(
        scenario,
        limitActions(createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_TERMINATE_OTHER), 3));
    scenario.runFor(Duration.ofSeconds(15));

    assertThat(listRuns(scenario, scenario.getSite("east").getClient()))
        .extracting(WorkflowExecutionInfo::getStatus)
        .containsExactly(
            WORKFLOW_EXECUTION_STATUS_RUNNING,
            WORKFLOW_EXECUTION_STATUS_TERMINATED,
            WORKFLOW_EXECUTION_STATUS_TERMINATED);
  }

  @Test
  void bufferedBackfillRunsOneWorkflowAtATimeWhileTheScheduleIsPaused() {
    Scenario scenario = Scenario.start(ONE_SITE);
    ScenarioClient client = scenario.getSite("east").getClient();
    scenario.getSite("east").startWorker();
    Schedule.Builder schedule = createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_BUFFER_ALL);
    schedule.getStateBuilder().setPaused(true);
    createSchedule(scenario, schedule);
    SchedulePatch.Builder patch = SchedulePatch.newBuilder();
    patch
        .addBackfillRequestBuilder()
        .setStartTime(Timestamps.fromSeconds(1_000))
        .setEndTime(Timestamps.fromSeconds(1_006));

    patchSchedule(client, patch);
    scenario.runFor(Duration.ofSeconds(30));

    List<WorkflowExecutionInfo> runs = listRuns(scenario, client).reversed();
    assertThat(runs).hasSize(4);
    for (int index = 1; index < runs.size(); index++) {
      Timestamp previousCloseTime = runs.get(index - 1).getCloseTime();
      assertThat(Timestamps.compare(runs.get(index).getStartTime(), previousCloseTime))
          .isNotNegative();
    }
    scenario.finish();
  }

  @Test
  void exhaustedScheduleDiscardsItsWholeBufferAndStartsATrigger() {
    Scenario scenario = Scenario.start(ONE_SITE);
    ScenarioClient client = scenario.getSite("east").getClient();
    createSchedule(
        scenario, limitActions(createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_BUFFER_ALL), 2));
    scenario.runFor(Duration.ofMinutes(2));
    patchSchedule(client, createTrigger());
    assertThat(describeSchedule(client).getInfo().getBufferSize()).isGreaterThan(50);

    scenario.getSite("east").startWorker();
    scenario.runFor(Duration.ofSeconds(15));

    assertThat(describeSchedule(client).getInfo().getBufferSize()).isZero();
    assertThat(listRuns(scenario, client)).hasSize(3);
    scenario.finish();
  }

  @Test
  void pausedScheduleWritesNoTransitionWhileItWaitsForItsWorkflow() {
    Scenario scenario = Scenario.start(ONE_SITE);
    ScenarioClient client = scenario.getSite("east").getClient();
    Schedule.Builder schedule = createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_BUFFER_ALL);
    schedule.getSpecBuilder().getIntervalBuilder(0).setInterval(Durations.fromDays(1));
    schedule.getStateBuilder().setPaused(true);
    createSchedule(scenario, schedule);
    patchSchedule(client, createTrigger());
    patchSchedule(client, createTrigger());
    scenario.runFor(Duration.ofSeconds(5));
    int transitionCount = scenario.getLedger().getTransitionCount();

    scenario.runFor(Duration.ofSeconds(30));

    assertThat(describeSchedule(client).getInfo().getBufferSize()).isOne();
    assertThat(scenario.getLedger().getTransitionCount()).isEqualTo(transitionCount);
  }

  @Test
  void failedWorkflowPausesAScheduleThatAsksForIt() {
    Scenario scenario = Scenario.start(ONE_SITE);
    ScenarioClient client = scenario.getSite("east").getClient();
    Schedule.Builder schedule = createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    schedule.getPoliciesBuilder().setPauseOnFailure(true);
    schedule
        .getActionBuilder()
        .getStartWorkflowBuilder()
        .setWorkflowRunTimeout(Durations.fromSeconds(1));

    createSchedule(scenario, schedule);
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(describeSchedule(client).getSchedule().getState().getPaused()).isTrue();
    assertThat(listRuns(scenario, client)).hasSize(1);
  }

  @Test
  void scheduleIsListedOnceAfterItsRunIsReplacedAndNotAfterItsDeletion() {
    Scenario scenario = Scenario.start(ONE_SITE);
    ScenarioClient client = scenario.getSite("east").getClient();
    createSchedule(scenario, createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP));
    ListSchedulesRequest list =
        ListSchedulesRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setQuery("TemporalSchedulePaused = true AND ScheduleId STARTS_WITH 'night'")
            .build();

    patchSchedule(client, SchedulePatch.newBuilder().setPause("test"));
    assertThat(client.call(WorkflowServiceGrpc.getListSchedulesMethod(), list).getSchedulesList())
        .singleElement()
        .satisfies(entry -> assertThat(entry.getScheduleId()).isEqualTo(SCHEDULE_ID));

    deleteSchedule(client);
    assertThat(client.call(WorkflowServiceGrpc.getListSchedulesMethod(), list).getSchedulesList())
        .isEmpty();
    assertThatThrownBy(() -> describeSchedule(client)).hasMessage("schedule not found");
  }

  @Test
  void updateWithAStaleConflictTokenIsRefused() {
    Scenario scenario = Scenario.start(ONE_SITE);
    ScenarioClient client = scenario.getSite("east").getClient();
    createSchedule(scenario, createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP));
    DescribeScheduleResponse before = describeSchedule(client);
    UpdateScheduleRequest.Builder update =
        UpdateScheduleRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setScheduleId(SCHEDULE_ID)
            .setSchedule(before.getSchedule())
            .setConflictToken(before.getConflictToken())
            .setRequestId("first");

    client.call(WorkflowServiceGrpc.getUpdateScheduleMethod(), update.build());
    client.call(WorkflowServiceGrpc.getUpdateScheduleMethod(), update.build());

    assertThatThrownBy(
            () ->
                client.call(
                    WorkflowServiceGrpc.getUpdateScheduleMethod(),
                    update.setRequestId("second").build()))
        .hasMessageContaining("conflict token");
  }
}
