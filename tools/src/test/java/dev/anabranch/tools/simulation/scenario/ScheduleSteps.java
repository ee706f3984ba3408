package dev.anabranch.tools.simulation.scenario;

import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.tools.simulation.client.RequestFactory;
import dev.anabranch.tools.simulation.worker.Step;
import io.temporal.api.enums.v1.ScheduleOverlapPolicy;
import io.temporal.api.schedule.v1.Schedule;
import io.temporal.api.schedule.v1.SchedulePatch;
import io.temporal.api.schedule.v1.TriggerImmediatelyRequest;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.CreateScheduleRequest;
import io.temporal.api.workflowservice.v1.DeleteScheduleRequest;
import io.temporal.api.workflowservice.v1.DescribeScheduleRequest;
import io.temporal.api.workflowservice.v1.DescribeScheduleResponse;
import io.temporal.api.workflowservice.v1.PatchScheduleRequest;
import io.temporal.api.workflowservice.v1.UpdateScheduleRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.LongStream;

/** The calls on one schedule that its scenario tests share. */
final class ScheduleSteps {
  static final String SCHEDULE_ID = "nightly";
  static final int INTERVAL_SECONDS = 2;

  private ScheduleSteps() {}

  static void createPausedSchedule(Scenario scenario, ScheduleOverlapPolicy policy) {
    Schedule.Builder schedule = createDefinition(scenario, policy);
    schedule.getStateBuilder().setPaused(true);
    createSchedule(scenario, schedule);
    scenario.awaitReplication();
  }

  static SchedulePatch.Builder createTrigger() {
    return SchedulePatch.newBuilder()
        .setTriggerImmediately(TriggerImmediatelyRequest.getDefaultInstance());
  }

  static SchedulePatch.Builder createTrigger(Instant time) {
    SchedulePatch.Builder trigger = createTrigger();
    trigger
        .getTriggerImmediatelyBuilder()
        .setScheduledTime(Timestamps.fromMillis(time.toEpochMilli()));
    return trigger;
  }

  static void deleteSchedule(ScenarioClient client) {
    client.call(
        WorkflowServiceGrpc.getDeleteScheduleMethod(),
        DeleteScheduleRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setScheduleId(SCHEDULE_ID)
            .build());
  }

  static Schedule.Builder createDefinition(Scenario scenario, ScheduleOverlapPolicy policy) {
    Schedule.Builder schedule = Schedule.newBuilder();
    schedule
        .getSpecBuilder()
        .addIntervalBuilder()
        .setInterval(Durations.fromSeconds(INTERVAL_SECONDS));
    schedule.getPoliciesBuilder().setOverlapPolicy(policy);
    schedule
        .getActionBuilder()
        .getStartWorkflowBuilder()
        .setWorkflowId("shipment")
        .setWorkflowType(RequestFactory.WORKFLOW_TYPE)
        .setTaskQueue(RequestFactory.TASK_QUEUE)
        .setInput(
            scenario.getScripts().registerScript(List.of(new Step.Sleep(Duration.ofSeconds(3)))));
    return schedule;
  }

  static Schedule.Builder limitActions(Schedule.Builder schedule, int actionCount) {
    schedule.getStateBuilder().setLimitedActions(true).setRemainingActions(actionCount);
    return schedule;
  }

  static void createSchedule(Scenario scenario, Schedule.Builder schedule) {
    scenario
        .getSite("east")
        .getClient()
        .call(
            WorkflowServiceGrpc.getCreateScheduleMethod(),
            CreateScheduleRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setScheduleId(SCHEDULE_ID)
                .setSchedule(schedule)
                .build());
  }

  /** Returns a request with a fixed ID, for a test that repeats it. */
  static PatchScheduleRequest createPatch(SchedulePatch.Builder patch) {
    return PatchScheduleRequest.newBuilder()
        .setNamespace(Scenario.NAMESPACE)
        .setScheduleId(SCHEDULE_ID)
        .setRequestId("patch")
        .setPatch(patch)
        .build();
  }

  static void patchSchedule(ScenarioClient client, SchedulePatch.Builder patch) {
    client.call(
        WorkflowServiceGrpc.getPatchScheduleMethod(),
        createPatch(patch).toBuilder().clearRequestId().build());
  }

  static DescribeScheduleResponse describeSchedule(ScenarioClient client) {
    return client.call(
        WorkflowServiceGrpc.getDescribeScheduleMethod(),
        DescribeScheduleRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setScheduleId(SCHEDULE_ID)
            .build());
  }

  static List<WorkflowExecutionInfo> listRuns(Scenario scenario, ScenarioClient client) {
    return client
        .call(
            WorkflowServiceGrpc.getListWorkflowExecutionsMethod(),
            scenario.getRequests().createList())
        .getExecutionsList();
  }

  static void updateSchedule(ScenarioClient client, Consumer<Schedule.Builder> change) {
    Schedule.Builder schedule = describeSchedule(client).getSchedule().toBuilder();
    change.accept(schedule);
    client.call(
        WorkflowServiceGrpc.getUpdateScheduleMethod(),
        UpdateScheduleRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setScheduleId(SCHEDULE_ID)
            .setSchedule(schedule)
            .build());
  }

  static void setScript(Scenario scenario, Schedule.Builder schedule, Step... steps) {
    schedule
        .getActionBuilder()
        .getStartWorkflowBuilder()
        .setInput(scenario.getScripts().registerScript(List.of(steps)));
  }

  /** Returns a nominal time whose workflow has another partition leader than the schedule. */
  static Instant chooseTimeOfAnotherLeader(PartitionLeaders leaders) {
    NodeId scheduleLeader = leaders.findLeader("temporal-sys-scheduler:" + SCHEDULE_ID);
    return LongStream.range(1, 100)
        .mapToObj(Instant::ofEpochSecond)
        .filter(each -> !leaders.findLeader("shipment-" + each).equals(scheduleLeader))
        .findFirst()
        .orElseThrow();
  }
}
