package dev.anabranch.systemtest.upgrade;

import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Durations;
import dev.anabranch.testkit.client.SiteClient;
import io.temporal.api.common.v1.WorkflowType;
import io.temporal.api.enums.v1.ScheduleOverlapPolicy;
import io.temporal.api.schedule.v1.SchedulePatch;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.CreateScheduleRequest;
import io.temporal.api.workflowservice.v1.PatchScheduleRequest;
import java.time.Duration;
import java.time.Instant;

/** A schedule whose ID is also the task queue and the ID prefix of its workflows. */
record FixtureSchedule(SiteClient client, String scheduleId) {
  private static final Instant MANUAL_ACTION_TIME = Instant.parse("2020-01-01T00:00:00Z");

  /** Creates the schedule with one past time, which only a backfill starts. */
  void createIdleSchedule(String requestId) {
    createSchedule(
        requestId,
        MANUAL_ACTION_TIME,
        Duration.ofMinutes(1),
        ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_SKIP);
  }

  void createSchedule(
      String requestId, Instant dueTime, Duration catchUpWindow, ScheduleOverlapPolicy policy) {
    var request =
        CreateScheduleRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setScheduleId(scheduleId)
            .setRequestId(requestId);
    var schedule = request.getScheduleBuilder();
    schedule
        .getSpecBuilder()
        .addIntervalBuilder()
        .setInterval(FixtureWorkflow.LONG_DURATION)
        .setPhase(
            Durations.fromSeconds(
                dueTime.getEpochSecond() % FixtureWorkflow.LONG_DURATION.getSeconds()));
    schedule
        .getPoliciesBuilder()
        .setOverlapPolicy(policy)
        .setCatchupWindow(Durations.fromSeconds(catchUpWindow.toSeconds()));
    schedule
        .getActionBuilder()
        .getStartWorkflowBuilder()
        .setWorkflowId(scheduleId)
        .setWorkflowType(WorkflowType.newBuilder().setName("Scheduled"))
        .setTaskQueue(TaskQueue.newBuilder().setName(scheduleId));
    client.getWorkflowService().createSchedule(request.build());
  }

  /** Each call has the same request ID and time. */
  void triggerAction() {
    var patch = SchedulePatch.newBuilder();
    patch.getTriggerImmediatelyBuilder().setScheduledTime(getManualActionTimestamp());
    patchSchedule("trigger", patch);
  }

  void backfillAction() {
    var patch = SchedulePatch.newBuilder();
    patch
        .addBackfillRequestBuilder()
        .setStartTime(getManualActionTimestamp())
        .setEndTime(getManualActionTimestamp());
    patchSchedule("backfill", patch);
  }

  void pauseSchedule(String requestId) {
    patchSchedule(requestId, SchedulePatch.newBuilder().setPause(requestId));
  }

  /** Returns a handle for the tasks of the schedule's workflow. */
  FixtureWorkflow getWorkflow() {
    return new FixtureWorkflow(client, scheduleId);
  }

  private void patchSchedule(String requestId, SchedulePatch.Builder patch) {
    var request =
        PatchScheduleRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setScheduleId(scheduleId)
            .setRequestId(requestId)
            .setPatch(patch);
    client.getWorkflowService().patchSchedule(request.build());
  }

  private static Timestamp getManualActionTimestamp() {
    return Timestamp.newBuilder().setSeconds(MANUAL_ACTION_TIME.getEpochSecond()).build();
  }
}
