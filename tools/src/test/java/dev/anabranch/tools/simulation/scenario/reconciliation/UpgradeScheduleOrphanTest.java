package dev.anabranch.tools.simulation.scenario.reconciliation;

import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_SKIP;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_COMPLETED;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import io.temporal.api.enums.v1.ScheduleOverlapPolicy;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.schedule.v1.SchedulePatch;
import io.temporal.api.schedule.v1.TriggerImmediatelyRequest;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A schedule starts a workflow under format version 1, and that start rolls back. */
class UpgradeScheduleOrphanTest extends ScheduleFixture {
  UpgradeScheduleOrphanTest() {
    super(FormatVersions.VERSION_1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void workflowOfASkippedTimeIsTerminatedAtItsNextTask(boolean isUpgraded) {
    createSchedule(Duration.ofMinutes(1), SCHEDULE_OVERLAP_POLICY_SKIP);
    String workflowId = rollBackFirstStart();
    if (isUpgraded) {
      scenario.getSites().forEach(SimulatedSite::upgradeFormat);
      central
          .getClient()
          .pollUntil(
              "the current format version",
              central.getClient()::describeNamespace,
              description -> description.getDeploymentFormatVersion() == FormatVersions.CURRENT);
      central.getClient().awaitActive();
    }

    assertThat(releaseWorkflow(workflowId)).isEqualTo(WORKFLOW_EXECUTION_STATUS_TERMINATED);
  }

  @Test
  void signalOfATerminatedOrphanIsLate() {
    createSchedule(Duration.ofMinutes(1), SCHEDULE_OVERLAP_POLICY_SKIP);

    releaseWorkflow(rollBackFirstStart());

    assertThat(listLateSignalIds(central)).hasSize(1);
  }

  @Test
  void workflowThatTheWinnerAlsoStartsRuns() {
    createSchedule(Duration.ofMinutes(1), SCHEDULE_OVERLAP_POLICY_SKIP);
    String workflowId = awaitFirstStart();
    central.getClient().failOverByForce();
    scenario.runFor(Duration.ofSeconds(3));
    waitForReconciliation();

    assertThat(listRollbacks(central))
        .anyMatch(rollback -> !rollback.getWorkflowId().equals(workflowId));
    assertThat(releaseWorkflow(workflowId)).isEqualTo(WORKFLOW_EXECUTION_STATUS_COMPLETED);
  }

  @Test
  void workflowThatAllowsAnyOverlapRuns() {
    createSchedule(Duration.ofMinutes(1), ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_ALLOW_ALL);

    assertThat(releaseWorkflow(rollBackFirstStart()))
        .isEqualTo(WORKFLOW_EXECUTION_STATUS_COMPLETED);
  }

  @Test
  void workflowOfATriggerRuns() {
    createSchedule(Duration.ofDays(365), SCHEDULE_OVERLAP_POLICY_SKIP);
    patchSchedule(
        east,
        SchedulePatch.newBuilder()
            .setTriggerImmediately(TriggerImmediatelyRequest.getDefaultInstance()));

    assertThat(releaseWorkflow(rollBackFirstStart()))
        .isEqualTo(WORKFLOW_EXECUTION_STATUS_COMPLETED);
  }

  private String awaitFirstStart() {
    return east.getClient()
        .pollUntil("a scheduled workflow", east.getClient()::listRuns, runs -> !runs.isEmpty())
        .getFirst()
        .getExecution()
        .getWorkflowId();
  }

  /** Fails over after the catch-up window of the start, and returns its workflow ID. */
  private String rollBackFirstStart() {
    String workflowId = awaitFirstStart();
    scenario.runFor(Duration.ofSeconds(15));
    central.getClient().failOverByForce();
    patchSchedule(central, SchedulePatch.newBuilder().setPause("fork"));
    waitForReconciliation();
    return workflowId;
  }

  private WorkflowExecutionStatus releaseWorkflow(String workflowId) {
    central.getClient().signalWorkflow(workflowId, "release");
    scenario.runFor(Duration.ofSeconds(90));
    finishScenario();
    return central.getClient().describeRun(workflowId, "").getWorkflowExecutionInfo().getStatus();
  }
}
