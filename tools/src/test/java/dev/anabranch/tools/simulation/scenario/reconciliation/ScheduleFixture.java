package dev.anabranch.tools.simulation.scenario.reconciliation;

import com.google.protobuf.util.Durations;
import dev.anabranch.tools.simulation.client.RequestFactory;
import dev.anabranch.tools.simulation.scenario.DeclaredLoss;
import dev.anabranch.tools.simulation.scenario.Scenario;
import dev.anabranch.tools.simulation.scenario.SimulatedSite;
import dev.anabranch.tools.simulation.worker.Step;
import io.temporal.api.enums.v1.ScheduleOverlapPolicy;
import io.temporal.api.schedule.v1.Schedule;
import io.temporal.api.schedule.v1.SchedulePatch;
import io.temporal.api.workflowservice.v1.CreateScheduleRequest;
import io.temporal.api.workflowservice.v1.PatchScheduleRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;

/** One schedule whose starts do not reach central. */
abstract class ScheduleFixture extends PaymentFixture {
  private static final String SCHEDULE_ID = "nightly";

  ScheduleFixture(int formatVersion) {
    super(OPTIONS, formatVersion);
  }

  /**
   * Replicates a schedule whose workflow runs one step and stays open, then holds replication to
   * central.
   */
  void createSchedule(Duration interval, ScheduleOverlapPolicy policy) {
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
    DeclaredLoss.holdReplicationTo(scenario, "central");
    east.startWorker();
    central.startWorker();
  }

  static void patchSchedule(SimulatedSite site, SchedulePatch.Builder patch) {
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
}
