package dev.anabranch.tools.simulation.scenario.reconciliation;

import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_SKIP;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.reconciliation.RepeatedStep;
import dev.anabranch.protocol.reconciliation.StepExecution;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import dev.anabranch.tools.simulation.client.RequestFactory;
import dev.anabranch.tools.simulation.scenario.Scenario;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import dev.anabranch.tools.simulation.worker.Step;
import io.temporal.api.enums.v1.ScheduleOverlapPolicy;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.schedule.v1.Schedule;
import io.temporal.api.schedule.v1.SchedulePatch;
import io.temporal.api.schedule.v1.TriggerImmediatelyRequest;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.CreateScheduleRequest;
import io.temporal.api.workflowservice.v1.PatchScheduleRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The report matches the steps of workflows that different branches of a schedule started. */
class ScheduledStepsTest extends PaymentFixture {
  private static final String SCHEDULE_ID = "nightly";

  @ParameterizedTest
  @EnumSource(names = {"SCHEDULE_OVERLAP_POLICY_SKIP", "SCHEDULE_OVERLAP_POLICY_ALLOW_ALL"})
  void stepOfATriggerThatIsSentToBothSitesIsPossiblyRepeated(ScheduleOverlapPolicy policy) {
    createSchedule(Duration.ofDays(365), policy);
    for (SimulatedSite site : List.of(east, central)) {
      site.getClient().failOverByForce();
      patchSchedule(
          site,
          SchedulePatch.newBuilder()
              .setTriggerImmediately(TriggerImmediatelyRequest.getDefaultInstance()));
      scenario.runFor(Duration.ofSeconds(3));
    }
    waitForReconciliation();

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
    central.getClient().failOverByForce();
    scenario.runFor(Duration.ofSeconds(40));
    waitForReconciliation();

    assertThat(west.getClient().listRuns())
        .map(WorkflowExecutionInfo::getStatus)
        .containsExactlyInAnyOrder(
            WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING,
            WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED);
    assertThat(listRepeatedSteps(west)).isEmpty();
  }

  /** Replicates a schedule whose workflow runs one step and stays open, then holds replication. */
  private void createSchedule(Duration interval, ScheduleOverlapPolicy policy) {
    Schedule.Builder schedule = Schedule.newBuilder();
    schedule
        .getSpecBuilder()
        .addIntervalBuilder()
        .setInterval(Durations.fromSeconds(interval.toSeconds()));
    schedule
        .getPoliciesBuilder()
        .setOverlapPolicy(policy)
        .setCatchupWindow(Durations.fromSeconds(10));
    schedule
        .getActionBuilder()
        .getStartWorkflowBuilder()
        .setWorkflowId(WORKFLOW_ID)
        .setWorkflowType(RequestFactory.WORKFLOW_TYPE)
        .setTaskQueue(RequestFactory.TASK_QUEUE)
        .setInput(scenario.getScripts().registerScript(List.of(Step.runActivity(), AWAIT_RELEASE)));
    east.getClient()
        .call(
            WorkflowServiceGrpc.getCreateScheduleMethod(),
            CreateScheduleRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setScheduleId(SCHEDULE_ID)
                .setRequestId("create")
                .setSchedule(schedule)
                .build());
    scenario.awaitReplication();
    east.holdReplication();
    east.startWorker();
    central.startWorker();
  }

  private static void patchSchedule(SimulatedSite site, SchedulePatch.Builder patch) {
    site.getClient()
        .call(
            WorkflowServiceGrpc.getPatchScheduleMethod(),
            PatchScheduleRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setScheduleId(SCHEDULE_ID)
                .setRequestId("patch")
                .setPatch(patch)
                .build());
  }

  private void waitForReconciliation() {
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(10));
  }
}
