package dev.anabranch.tools.check.workload;

import com.google.protobuf.util.Durations;
import dev.anabranch.tools.check.record.FinalRun;
import dev.anabranch.tools.check.workload.CheckedWorkflow.Parameters;
import io.temporal.api.enums.v1.ScheduleOverlapPolicy;
import io.temporal.api.schedule.v1.IntervalSpec;
import io.temporal.api.schedule.v1.Schedule;
import io.temporal.api.schedule.v1.SchedulePatch;
import io.temporal.api.workflowservice.v1.CreateScheduleRequest;
import io.temporal.api.workflowservice.v1.PatchScheduleRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;

/** A schedule that starts a workflow every second, under an ID that ends in the nominal time. */
record CheckSchedule(SiteConnections connections, WriteRequests requests) {
  void createSchedule() {
    StartWorkflowExecutionRequest start = requests.createStart(getId(), new Parameters(1, 0, -1));
    Schedule.Builder schedule = Schedule.newBuilder();
    schedule
        .getSpecBuilder()
        .addInterval(IntervalSpec.newBuilder().setInterval(Durations.fromSeconds(1)));
    schedule
        .getPoliciesBuilder()
        .setOverlapPolicy(ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_ALLOW_ALL);
    schedule
        .getActionBuilder()
        .getStartWorkflowBuilder()
        .setWorkflowId(start.getWorkflowId())
        .setWorkflowType(start.getWorkflowType())
        .setTaskQueue(start.getTaskQueue())
        .setWorkflowTaskTimeout(start.getWorkflowTaskTimeout())
        .setInput(start.getInput());
    CreateScheduleRequest request =
        CreateScheduleRequest.newBuilder()
            .setNamespace(requests.namespace())
            .setScheduleId(getId())
            .setRequestId(getId())
            .setSchedule(schedule)
            .build();
    connections.callActiveSite(client -> client.getWorkflowService().createSchedule(request));
  }

  void pauseSchedule() {
    PatchScheduleRequest request =
        PatchScheduleRequest.newBuilder()
            .setNamespace(requests.namespace())
            .setScheduleId(getId())
            .setRequestId("pause-" + getId())
            .setPatch(SchedulePatch.newBuilder().setPause("the check has ended"))
            .build();
    connections.callActiveSite(client -> client.getWorkflowService().patchSchedule(request));
  }

  private String getId() {
    return requests.taskQueue() + FinalRun.SCHEDULED_ID_MARKER;
  }
}
