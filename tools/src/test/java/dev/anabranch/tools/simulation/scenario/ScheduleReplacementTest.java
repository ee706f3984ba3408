package dev.anabranch.tools.simulation.scenario;

import static dev.anabranch.protocol.reconciliation.InputOutcome.INPUT_OUTCOME_DROPPED;
import static dev.anabranch.tools.simulation.scenario.FailoverFixture.SMALL;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.createDefinition;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.createSchedule;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.createTrigger;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.deleteSchedule;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.describeSchedule;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.limitActions;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.patchSchedule;
import static dev.anabranch.tools.simulation.scenario.ScheduleSteps.setScript;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_ALLOW_ALL;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_BUFFER_ALL;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_SKIP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import io.temporal.api.schedule.v1.Schedule;
import io.temporal.api.schedule.v1.SchedulePatch;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The deletion of a schedule and the creation of its replacement lie in east's lag window. */
@ParameterizedClass
@ValueSource(booleans = {true, false})
final class ScheduleReplacementTest {
  private final Scenario scenario;
  private final SimulatedSite eastSite;
  private final ScenarioClient east;
  private final ScenarioClient west;

  ScheduleReplacementTest(boolean confirmsCloses) {
    scenario = Scenario.start(confirmsCloses ? SMALL : SMALL);
    eastSite = scenario.getSite("east");
    east = eastSite.getClient();
    west = scenario.getSite("west").getClient();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void strandedReplacementAppliesWhileALaterTriggerWaits(boolean isPausedAfterwards) {
    createSchedule(
        scenario, limitActions(createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP), 1_000));
    scenario.awaitReplication();
    eastSite.holdReplication();
    deleteSchedule(east);
    Schedule.Builder schedule = createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    schedule.getActionBuilder().getStartWorkflowBuilder().setWorkflowId("replacement");
    createSchedule(scenario, schedule);
    if (isPausedAfterwards) {
      patchSchedule(east, SchedulePatch.newBuilder().setPause("audit"));
    }

    west.failOverByForce();
    scenario.runFor(Duration.ofSeconds(5));
    SchedulePatch.Builder trigger = createTrigger();
    trigger.getTriggerImmediatelyBuilder().setOverlapPolicy(SCHEDULE_OVERLAP_POLICY_BUFFER_ALL);
    patchSchedule(west, trigger);
    reconcileSites();

    var description = describeSchedule(west);
    assertThat(description.getSchedule().getAction().getStartWorkflow().getWorkflowId())
        .isEqualTo("replacement");
    assertThat(description.getSchedule().getState().getPaused()).isEqualTo(isPausedAfterwards);
    assertThat(description.getInfo().getBufferSize()).isOne();
    assertThat(west.listRollbacks())
        .flatMap(RollbackRecord::getInputsList)
        .filteredOn(input -> input.getInputId().startsWith("schedule/"))
        .map(RolledBackInput::getOutcome)
        .containsOnlyOnce(INPUT_OUTCOME_DROPPED);
    assertThat(west.listRuns()).filteredOn(run -> !run.hasCloseTime()).hasSize(1);
  }

  @Test
  @ExpectedToFail(
      value = "The creation is recognized only among the last 20 request IDs",
      withExceptions = AssertionError.class)
  void strandedPauseAppliesAfterManyEditsOfTheReplacement() {
    Schedule.Builder schedule = createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    createSchedule(scenario, limitActions(schedule.clone(), 1_000));
    scenario.awaitReplication();
    eastSite.holdReplication();
    deleteSchedule(east);
    createSchedule(scenario, schedule);
    for (int editIndex = 0; editIndex < 11; editIndex++) {
      patchSchedule(east, SchedulePatch.newBuilder().setPause("audit"));
      patchSchedule(east, SchedulePatch.newBuilder().setUnpause("audited"));
    }
    patchSchedule(east, SchedulePatch.newBuilder().setPause("last"));

    west.failOverByForce();
    scenario.runFor(Duration.ofSeconds(5));
    SchedulePatch.Builder trigger = createTrigger();
    trigger.getTriggerImmediatelyBuilder().setOverlapPolicy(SCHEDULE_OVERLAP_POLICY_BUFFER_ALL);
    patchSchedule(west, trigger);
    reconcileSites();

    assertThat(describeSchedule(west).getSchedule().getState().getNotes()).isEqualTo("last");
  }

  @Test
  void reinjectedReplacementRepeatsNoTimeOfTheReplacedSchedule() {
    Schedule.Builder schedule = createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_ALLOW_ALL);
    setScript(scenario, schedule);
    createSchedule(scenario, schedule);
    scenario.awaitReplication();
    eastSite.holdReplication();
    deleteSchedule(east);
    schedule.getStateBuilder().setNotes("replacement");
    createSchedule(scenario, schedule);

    west.failOverByForce();
    scenario.getSite("west").startWorker();
    scenario.runFor(Duration.ofSeconds(10));
    reconcileSites();

    assertThat(describeSchedule(west).getSchedule().getState().getNotes()).isEqualTo("replacement");
    assertThat(west.listRuns())
        .extracting(run -> run.getExecution().getWorkflowId())
        .hasSizeGreaterThan(15)
        .doesNotHaveDuplicates();
  }

  private void reconcileSites() {
    scenario.runFor(Duration.ofSeconds(5));
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(20));
  }
}
