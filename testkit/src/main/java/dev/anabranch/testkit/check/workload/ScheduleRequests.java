package dev.anabranch.testkit.check.workload;

import com.google.protobuf.util.Durations;
import io.temporal.api.enums.v1.ScheduleOverlapPolicy;
import io.temporal.api.schedule.v1.IntervalSpec;
import io.temporal.api.schedule.v1.Schedule;
import io.temporal.api.schedule.v1.SchedulePatch;
import io.temporal.api.workflowservice.v1.CreateScheduleRequest;
import io.temporal.api.workflowservice.v1.DeleteScheduleRequest;
import io.temporal.api.workflowservice.v1.PatchScheduleRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateScheduleRequest;

/** Builds the requests of a schedule that starts a workflow every second. */
record ScheduleRequests(String namespace, String scheduleId) {
  /** The request has the request ID of {@code start}. */
  CreateScheduleRequest createCreation(StartWorkflowExecutionRequest start) {
    return CreateScheduleRequest.newBuilder()
        .setNamespace(namespace)
        .setScheduleId(scheduleId)
        .setRequestId(start.getRequestId())
        .setSchedule(createSchedule(start))
        .build();
  }

  /** The request has the request ID of {@code start}. */
  UpdateScheduleRequest createUpdate(StartWorkflowExecutionRequest start) {
    return UpdateScheduleRequest.newBuilder()
        .setNamespace(namespace)
        .setScheduleId(scheduleId)
        .setRequestId(start.getRequestId())
        .setSchedule(createSchedule(start))
        .build();
  }

  PatchScheduleRequest createPause() {
    return PatchScheduleRequest.newBuilder()
        .setNamespace(namespace)
        .setScheduleId(scheduleId)
        .setRequestId("pause-" + scheduleId)
        .setPatch(SchedulePatch.newBuilder().setPause("check"))
        .build();
  }

  DeleteScheduleRequest createDeletion() {
    return DeleteScheduleRequest.newBuilder()
        .setNamespace(namespace)
        .setScheduleId(scheduleId)
        .build();
  }

  private static Schedule createSchedule(StartWorkflowExecutionRequest start) {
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
    return schedule.build();
  }
}
