package dev.anabranch.systemtest.schedule;

import static dev.anabranch.systemtest.fixture.FailoverFixture.SMALL;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.INTERVAL_SECONDS;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.SCHEDULE_ID;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createDefinition;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createPausedSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createTrigger;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.describeSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.limitActions;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.patchSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.updateSchedule;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_ALLOW_ALL;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_SKIP;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.RateLimits;
import dev.anabranch.systemtest.fixture.ScheduleSteps;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.enums.v1.ScheduleOverlapPolicy;
import io.temporal.api.schedule.v1.Schedule;
import io.temporal.api.schedule.v1.ScheduleActionResult;
import io.temporal.api.schedule.v1.SchedulePatch;
import io.temporal.api.schedule.v1.ScheduleSpec;
import io.temporal.api.schedule.v1.ScheduleState;
import io.temporal.api.workflowservice.v1.DescribeScheduleResponse;
import io.temporal.api.workflowservice.v1.PatchScheduleRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.UpdateScheduleRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A schedule at one site takes each action, and acts only on its own workflows. */
final class ScheduleActionScenarioTest {
  private final Scenario scenario = Scenario.start(SMALL.withSites(List.of("east")));
  private final ScenarioClient client = scenario.getSite("east").getClient();

  @ParameterizedTest
  @ValueSource(strings = {"update", "pause", "remove-jitter"})
  void actionInItsJitterDelaySurvivesAnEdit(String edit) {
    Schedule.Builder schedule = createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_ALLOW_ALL);
    setInterval(schedule, 60).setJitter(Durations.fromSeconds(60));
    createSchedule(scenario, schedule);
    long dueSeconds =
        describeSchedule(client).getInfo().getFutureActionTimesList().stream()
            .map(Timestamp::getSeconds)
            .filter(seconds -> seconds % 60 > 10)
            .findFirst()
            .orElseThrow();
    long nominalSeconds = dueSeconds - dueSeconds % 60;
    long createSeconds = describeSchedule(client).getInfo().getCreateTime().getSeconds();
    scenario.runFor(Duration.ofSeconds(nominalSeconds + 2 - createSeconds));

    switch (edit) {
      case "update" -> updateSchedule(client, each -> each.getStateBuilder().setNotes("edited"));
      case "remove-jitter" -> updateSchedule(client, each -> each.getSpecBuilder().clearJitter());
      default -> {
        patchSchedule(client, SchedulePatch.newBuilder().setPause("test"));
        patchSchedule(client, SchedulePatch.newBuilder().setUnpause("test"));
      }
    }
    scenario.runFor(Duration.ofSeconds(60));

    assertThat(client.listRuns())
        .extracting(run -> run.getExecution().getWorkflowId())
        .containsOnlyOnce("shipment-" + Instant.ofEpochSecond(nominalSeconds));
  }

  @ParameterizedTest
  @ValueSource(strings = {"SKIP", "TERMINATE_OTHER", "CANCEL_OTHER"})
  void runOfAClientWithTheLastWorkflowIdIsNotTakenForTheScheduledOne(String policy) {
    createPausedSchedule(
        scenario, ScheduleOverlapPolicy.valueOf("SCHEDULE_OVERLAP_POLICY_" + policy));
    patchSchedule(client, createTrigger(Instant.EPOCH));
    String workflowId = "shipment-" + Instant.EPOCH;
    client.awaitEvents(workflowId, EventType.EVENT_TYPE_WORKFLOW_EXECUTION_STARTED, 1);
    client.terminateWorkflow(workflowId);
    client.startWorkflow(workflowId, new Step.AwaitSignal("arrived"));

    patchSchedule(client, createTrigger());
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(client.getHistory(workflowId, "")).hasSize(2);
    assertThat(describeSchedule(client).getInfo().getRecentActionsList())
        .extracting(ScheduleActionResult::getStartWorkflowStatus)
        .containsExactly(WORKFLOW_EXECUTION_STATUS_TERMINATED, WORKFLOW_EXECUTION_STATUS_RUNNING);
  }

  @Test
  void triggerThatIsRetriedAfterManyOthersRunsOnce() {
    createPausedSchedule(scenario, SCHEDULE_OVERLAP_POLICY_ALLOW_ALL);
    int triggerCount = 25;

    for (int index = 0; index <= triggerCount; index++) {
      client.call(
          WorkflowServiceGrpc.getPatchScheduleMethod(),
          PatchScheduleRequest.newBuilder()
              .setNamespace(Scenario.NAMESPACE)
              .setScheduleId(SCHEDULE_ID)
              .setRequestId("trigger-" + index % triggerCount)
              .setPatch(createTrigger())
              .build());
      scenario.runFor(Duration.ofSeconds(1));
    }

    assertThat(client.listRuns()).hasSize(triggerCount);
  }

  @Test
  void retriedCreationDoesNotRestoreADeletedSchedule() {
    var method = WorkflowServiceGrpc.getCreateScheduleMethod();
    var creation =
        scenario
            .getRequests()
            .createSchedule(SCHEDULE_ID, Payloads.getDefaultInstance(), Duration.ofDays(1), 1);
    client.call(method, creation);
    ScheduleSteps.deleteSchedule(client);

    client.call(method, creation);

    assertThatThrownBy(() -> describeSchedule(client)).hasMessage("schedule not found");
  }

  @Test
  void largeScheduleThatALargeFailureHasPausedCanBeUnpaused() {
    Schedule.Builder schedule = createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    schedule.getPoliciesBuilder().setPauseOnFailure(true);
    schedule
        .getActionBuilder()
        .getStartWorkflowBuilder()
        .getInputBuilder()
        .addPayloadsBuilder()
        .setData(ByteString.copyFrom(new byte[1_900_000]));
    createSchedule(scenario, schedule);
    var task =
        client.call(
            WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod(),
            PollWorkflowTaskQueueRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskQueue(RequestFactory.TASK_QUEUE)
                .build());
    var completion =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(task.getTaskToken());
    completion
        .addCommandsBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_FAIL_WORKFLOW_EXECUTION)
        .getFailWorkflowExecutionCommandAttributesBuilder()
        .getFailureBuilder()
        .setMessage("x".repeat(250_000));
    client.call(WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(), completion.build());
    scenario.runFor(Duration.ofSeconds(3));
    assertThat(describeSchedule(client).getSchedule().getState().getPaused()).isTrue();

    patchSchedule(client, SchedulePatch.newBuilder().setUnpause("repaired"));
    scenario.runFor(Duration.ofSeconds(3));

    assertThat(describeSchedule(client).getSchedule().getState().getPaused()).isFalse();
  }

  @Test
  void cancelPolicyAsksTheRunThatContinuesACanceledOne() {
    createPausedSchedule(scenario, ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_CANCEL_OTHER);
    patchSchedule(client, createTrigger(Instant.EPOCH));
    String workflowId = "shipment-" + Instant.EPOCH;
    scenario.runFor(Duration.ofSeconds(1));
    patchSchedule(client, createTrigger());
    client.awaitEvents(workflowId, EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED, 1);

    var poll =
        PollWorkflowTaskQueueRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskQueue(RequestFactory.TASK_QUEUE);
    var task = client.call(WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod(), poll.build());
    var completion =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(task.getTaskToken());
    completion
        .addCommandsBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_CONTINUE_AS_NEW_WORKFLOW_EXECUTION)
        .getContinueAsNewWorkflowExecutionCommandAttributesBuilder();
    client.call(WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(), completion.build());
    scenario.runFor(Duration.ofSeconds(5));

    var current = client.describeRun(workflowId, "");
    assertThat(current.getWorkflowExecutionInfo().getExecution())
        .isNotEqualTo(task.getWorkflowExecution());
    assertThat(current.getWorkflowExtendedInfo().getCancelRequested()).isTrue();
  }

  @Test
  void rateLimitedBackfillStartsEveryTime() {
    createPausedSchedule(scenario, SCHEDULE_OVERLAP_POLICY_ALLOW_ALL);
    RateLimits.setLimit(scenario, "anabranch.max-starts-per-second-per-node", "5");
    SchedulePatch.Builder patch = SchedulePatch.newBuilder();
    patch
        .addBackfillRequestBuilder()
        .setStartTime(Timestamps.fromSeconds(INTERVAL_SECONDS))
        .setEndTime(Timestamps.fromSeconds(30 * INTERVAL_SECONDS));

    patchSchedule(client, patch);
    scenario.runFor(Duration.ofSeconds(20));

    assertThat(client.listRuns()).hasSize(30);
    assertThat(describeSchedule(client).getInfo().getActionCount()).isEqualTo(30);
  }

  @Test
  void unpauseThatFollowsAVisiblePauseOnFailureLasts() {
    Schedule.Builder schedule = createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    setInterval(schedule, 100_000);
    schedule.getPoliciesBuilder().setPauseOnFailure(true);
    schedule
        .getActionBuilder()
        .getStartWorkflowBuilder()
        .setWorkflowRunTimeout(Durations.fromMillis(1_300));
    createSchedule(scenario, schedule);
    patchSchedule(client, createTrigger());
    client.pollUntil(
        "the pause",
        () -> describeSchedule(client).getSchedule().getState(),
        ScheduleState::getPaused);

    patchSchedule(client, SchedulePatch.newBuilder().setUnpause("repaired"));
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(describeSchedule(client).getSchedule().getState().getPaused()).isFalse();
  }

  @Test
  void limitedActionMakesAConflictTokenStale() {
    createSchedule(
        scenario, limitActions(createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_ALLOW_ALL), 1));
    DescribeScheduleResponse before = describeSchedule(client);
    scenario.runFor(Duration.ofSeconds(5));

    UpdateScheduleRequest update =
        UpdateScheduleRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setScheduleId(SCHEDULE_ID)
            .setSchedule(before.getSchedule())
            .setConflictToken(before.getConflictToken())
            .build();

    assertThatThrownBy(() -> client.call(WorkflowServiceGrpc.getUpdateScheduleMethod(), update))
        .hasMessageContaining("conflict token");
  }

  private static ScheduleSpec.Builder setInterval(Schedule.Builder schedule, long seconds) {
    schedule.getSpecBuilder().getIntervalBuilder(0).setInterval(Durations.fromSeconds(seconds));
    return schedule.getSpecBuilder();
  }
}
