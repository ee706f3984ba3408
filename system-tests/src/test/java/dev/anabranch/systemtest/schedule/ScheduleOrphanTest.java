package dev.anabranch.systemtest.schedule;

import static dev.anabranch.systemtest.fixture.ScheduleSteps.createPatch;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createPausedSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createTrigger;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.describeSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.patchSchedule;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_SKIP;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RolledBackInput;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.systemtest.fixture.DeclaredLoss;
import io.temporal.api.enums.v1.ScheduleOverlapPolicy;
import io.temporal.api.schedule.v1.SchedulePatch;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.PatchScheduleRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A declaration loses a confirmed part of a schedule's branch, whose workflow becomes an orphan.
 */
final class ScheduleOrphanTest {
  private final Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(1));
  private final ScenarioClient east = scenario.getSite("east").getClient();
  private final ScenarioClient west = scenario.getSite("west").getClient();

  @ParameterizedTest
  @EnumSource(names = {"SCHEDULE_OVERLAP_POLICY_SKIP", "SCHEDULE_OVERLAP_POLICY_ALLOW_ALL"})
  void lostTriggerIsDroppedAndItsWorkflowIsTerminated(ScheduleOverlapPolicy policy) {
    createPausedSchedule(scenario, policy);
    DeclaredLoss.holdReplicationTo(scenario, "west");
    patchSchedule(east, createTrigger(Instant.EPOCH));
    scenario.runFor(Duration.ofSeconds(2));

    DeclaredLoss.declareOtherSitesLost(scenario, "west");
    patchSchedule(west, SchedulePatch.newBuilder().setPause("winner"));
    DeclaredLoss.returnLostSites(scenario);

    assertThat(west.listRuns())
        .map(WorkflowExecutionInfo::getStatus)
        .containsExactly(WORKFLOW_EXECUTION_STATUS_TERMINATED);
    assertThat(describeSchedule(west).getInfo().getActionCount()).isZero();
    assertThat(west.listRollbacks())
        .flatMap(RollbackRecord::getInputsList)
        .filteredOn(input -> input.getInputId().startsWith("schedule/"))
        .map(RolledBackInput::getOutcome)
        .containsExactly(InputOutcome.INPUT_OUTCOME_DROPPED);
  }

  @Test
  void repetitionOfALostTriggerReplacesItsOrphan() {
    createPausedSchedule(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    DeclaredLoss.holdReplicationTo(scenario, "west");
    PatchScheduleRequest trigger = createPatch(createTrigger(Instant.EPOCH));
    east.call(WorkflowServiceGrpc.getPatchScheduleMethod(), trigger);
    scenario.runFor(Duration.ofSeconds(2));
    DeclaredLoss.declareOtherSitesLost(scenario, "west");
    patchSchedule(west, SchedulePatch.newBuilder().setPause("winner"));
    DeclaredLoss.returnLostSites(scenario);

    west.call(WorkflowServiceGrpc.getPatchScheduleMethod(), trigger);
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(west.listRuns())
        .map(WorkflowExecutionInfo::getStatus)
        .containsExactly(WORKFLOW_EXECUTION_STATUS_RUNNING, WORKFLOW_EXECUTION_STATUS_TERMINATED);
    assertThat(describeSchedule(west).getInfo().getRunningWorkflowsList()).hasSize(1);
  }
}
