package dev.anabranch.systemtest.schedule;

import static dev.anabranch.systemtest.fixture.ScheduleSteps.createDefinition;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.describeSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.limitActions;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.setScript;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_SKIP;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.PartitionLeaders;
import dev.anabranch.systemtest.fixture.ScheduleSteps;
import io.temporal.api.enums.v1.ScheduleOverlapPolicy;
import io.temporal.api.schedule.v1.Schedule;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A schedule with limited actions takes exactly that many through a forced failover. */
final class ScheduleLimitFailoverTest {
  private final Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT);
  private final SimulatedSite east = scenario.getSite("east");
  private final ScenarioClient west = scenario.getSite("west").getClient();

  /** Only the schedule is stranded, so west sees how east's workflows end. */
  @ParameterizedTest
  @CsvSource({
    "CANCEL_OTHER, 2, 3000",
    "CANCEL_OTHER, 4, 3000",
    "TERMINATE_OTHER, 2, 3000",
    "SKIP, 2, 3000",
    "SKIP, 2, 5000",
    "BUFFER_ONE, 3, 5000"
  })
  void actionLimitHoldsWhicheverTimesTheOldSiteHasStarted(
      String policy, int actionCount, long runMillis) {
    for (int delayMillis = 2_000; delayMillis <= 8_000; delayMillis += 500) {
      new ScheduleLimitFailoverTest().checkLimit(policy, actionCount, runMillis, delayMillis);
    }
  }

  private void checkLimit(String policy, int actionCount, long runMillis, long delayMillis) {
    Schedule.Builder schedule =
        createDefinition(
            scenario, ScheduleOverlapPolicy.valueOf("SCHEDULE_OVERLAP_POLICY_" + policy));
    setScript(scenario, schedule, new Step.Sleep(Duration.ofMillis(runMillis)));
    createSchedule(scenario, limitActions(schedule, actionCount));
    scenario.awaitReplication();
    east.startWorker();
    scenario.runFor(Duration.ofMillis(delayMillis));
    new PartitionLeaders(scenario, ScenarioOptions.DEFAULT.partitionCount())
        .holdReplicationOf("temporal-sys-scheduler:" + ScheduleSteps.SCHEDULE_ID);
    scenario.runFor(Duration.ofSeconds(8));

    west.failOverByForce();
    scenario.getSite("west").startWorker();
    scenario.runFor(Duration.ofSeconds(10));
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(25));

    assertThat(describeSchedule(west).getInfo().getActionCount())
        .as("the actions after a fault at %d ms", delayMillis)
        .isEqualTo(actionCount);
    assertThat(west.listRuns())
        .filteredOn(run -> run.getStatus() != WORKFLOW_EXECUTION_STATUS_TERMINATED)
        .hasSizeLessThanOrEqualTo(actionCount);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void lastActionStartsWithoutTheOldSite(int dueCount) {
    Schedule.Builder schedule = createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    schedule.getSpecBuilder().getIntervalBuilder(0).setInterval(Durations.fromMinutes(1));
    createSchedule(scenario, limitActions(schedule, 1));
    scenario.awaitReplication();
    east.killNodes();
    scenario.runFor(Duration.ofMinutes(dueCount));

    west.failOverByForce();
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(describeSchedule(west).getInfo().getActionCount()).isOne();
    east.startNodes();
    scenario.runFor(Duration.ofSeconds(25));

    assertThat(describeSchedule(west).getInfo().getActionCount()).isOne();
  }
}
