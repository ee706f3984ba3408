package dev.anabranch.systemtest.schedule;

import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_SKIP;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.reconciliation.RepeatedStep;
import dev.anabranch.protocol.reconciliation.StepExecution;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import dev.anabranch.systemtest.fixture.DeclaredLoss;
import dev.anabranch.systemtest.fixture.ScheduleFixture;
import io.temporal.api.enums.v1.ScheduleOverlapPolicy;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.schedule.v1.SchedulePatch;
import io.temporal.api.schedule.v1.TriggerImmediatelyRequest;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The report matches the steps of workflows that different branches of a schedule started. */
class ScheduledStepsTest extends ScheduleFixture {
  ScheduledStepsTest() {
    super(FormatVersions.CURRENT);
  }

  @ParameterizedTest
  @EnumSource(names = {"SCHEDULE_OVERLAP_POLICY_SKIP", "SCHEDULE_OVERLAP_POLICY_ALLOW_ALL"})
  void stepOfATriggerThatIsSentToBothSitesIsPossiblyRepeated(ScheduleOverlapPolicy policy) {
    createSchedule(Duration.ofDays(365), policy);
    var trigger =
        SchedulePatch.newBuilder()
            .setTriggerImmediately(TriggerImmediatelyRequest.getDefaultInstance());
    patchSchedule(east, trigger);
    scenario.runFor(Duration.ofSeconds(3));
    DeclaredLoss.declareOtherSitesLost(scenario, "central");
    patchSchedule(central, trigger);
    scenario.runFor(Duration.ofSeconds(3));

    DeclaredLoss.returnLostSites(scenario);

    List<RepeatedStep> steps = listRepeatedSteps(west);
    assertThat(steps)
        .map(RepeatedStep::getOutcome)
        .containsExactly(StepOutcome.STEP_OUTCOME_POSSIBLY_REPEATED);
    assertThat(steps.getFirst().getExecutionsList())
        .map(StepExecution::getWorkflowId)
        .hasSize(2)
        .doesNotHaveDuplicates()
        .allSatisfy(
            workflowId -> assertThat(readReport(west, workflowId).getStepsList()).isEqualTo(steps));
  }

  @Test
  void stepOfASkippedTimeIsNotMatchedWithThatOfALaterTime() {
    createSchedule(Duration.ofMinutes(1), SCHEDULE_OVERLAP_POLICY_SKIP);
    scenario.runFor(Duration.ofSeconds(90));
    DeclaredLoss.declareOtherSitesLost(scenario, "central");
    scenario.runFor(Duration.ofSeconds(40));
    DeclaredLoss.returnLostSites(scenario);

    assertThat(west.getClient().listRuns())
        .map(WorkflowExecutionInfo::getStatus)
        .containsExactlyInAnyOrder(
            WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING,
            WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED);
    assertThat(listRepeatedSteps(west)).isEmpty();
  }
}
