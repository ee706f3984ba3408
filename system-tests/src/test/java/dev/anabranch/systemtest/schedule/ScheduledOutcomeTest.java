package dev.anabranch.systemtest.schedule;

import static dev.anabranch.systemtest.fixture.ScheduleSteps.SCHEDULE_ID;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createDefinition;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createPausedSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.createTrigger;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.describeSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.patchSchedule;
import static dev.anabranch.systemtest.fixture.ScheduleSteps.setScript;
import static io.temporal.api.enums.v1.CommandType.COMMAND_TYPE_COMPLETE_WORKFLOW_EXECUTION;
import static io.temporal.api.enums.v1.CommandType.COMMAND_TYPE_FAIL_WORKFLOW_EXECUTION;
import static io.temporal.api.enums.v1.ScheduleOverlapPolicy.SCHEDULE_OVERLAP_POLICY_SKIP;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.ScheduleOverlapPolicy;
import io.temporal.api.history.v1.WorkflowExecutionStartedEventAttributes;
import io.temporal.api.schedule.v1.Schedule;
import io.temporal.api.schedule.v1.ScheduleInfo;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** When a schedule learns how its workflow has ended, and what it does until then. */
final class ScheduledOutcomeTest {
  private static final ScenarioOptions OPTIONS = ScenarioOptions.DEFAULT.withNodesPerSite(1);

  @Test
  void workflowGetsTheLastResultAlthoughRetentionHasDeletedItsPredecessor() {
    Scenario scenario =
        Scenario.start(
            OPTIONS.withSettings(
                SettingsUpdate.newBuilder().setRetention(Durations.fromSeconds(20))));
    ScenarioClient east = scenario.getSite("east").getClient();
    createPausedSchedule(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    scenario.getSite("east").startWorker();
    patchSchedule(east, createTrigger());
    scenario.runFor(Duration.ofMinutes(2));
    assertThat(east.listRuns()).isEmpty();

    patchSchedule(east, createTrigger(Instant.EPOCH));
    scenario.runFor(Duration.ofSeconds(1));

    assertThat(
            east.getHistory("shipment-" + Instant.EPOCH, "")
                .getFirst()
                .getWorkflowExecutionStartedEventAttributes()
                .getLastCompletionResult()
                .getPayloadsCount())
        .isOne();
    assertThat(describeSchedule(east).getInfo().getRecentActions(0).getStartWorkflowStatus())
        .isEqualTo(WORKFLOW_EXECUTION_STATUS_COMPLETED);
  }

  @Test
  void oversizedResultReplacesTheEarlierResultAndFailure() {
    Scenario scenario = Scenario.start(OPTIONS);
    createPausedSchedule(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    var failure = Command.newBuilder().setCommandType(COMMAND_TYPE_FAIL_WORKFLOW_EXECUTION);
    failure.getFailWorkflowExecutionCommandAttributesBuilder().getFailureBuilder().setMessage("x");
    runAction(scenario, createCompletion(1));
    runAction(scenario, failure);

    var oversizedRunStart = runAction(scenario, createCompletion(300_000));
    var nextRunStart = runAction(scenario, createCompletion(1));

    assertThat(oversizedRunStart.hasLastCompletionResult()).isTrue();
    assertThat(oversizedRunStart.hasContinuedFailure()).isTrue();
    assertThat(nextRunStart.hasLastCompletionResult()).isFalse();
    assertThat(nextRunStart.hasContinuedFailure()).isFalse();
  }

  @Test
  void scheduleWritesNothingWhileItsWorkflowRuns() {
    Scenario scenario = Scenario.start(OPTIONS);
    ScenarioClient east = scenario.getSite("east").getClient();
    createPausedSchedule(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    patchSchedule(east, createTrigger());
    scenario.runFor(Duration.ofSeconds(2));
    String jobId = "temporal-sys-scheduler:" + SCHEDULE_ID;
    int eventCount = east.getHistory(jobId, "").size();

    scenario.runFor(Duration.ofSeconds(30));

    assertThat(east.getHistory(jobId, "")).hasSize(eventCount);
  }

  @Test
  void actionsWaitForAConfirmedCloseAndThenKeepTheCatchUpWindow() {
    Scenario scenario = Scenario.start(OPTIONS);
    ScenarioClient east = scenario.getSite("east").getClient();
    Schedule.Builder schedule = createDefinition(scenario, SCHEDULE_OVERLAP_POLICY_SKIP);
    schedule.getPoliciesBuilder().setCatchupWindow(Durations.fromSeconds(10));
    setScript(scenario, schedule);
    createSchedule(scenario, schedule);
    east.pollUntil(
        "the first action",
        () -> describeSchedule(east).getInfo().getActionCount(),
        count -> count == 1);
    NetworkFault hold = scenario.getSite("east").holdReplication();
    scenario.getSite("east").startWorker();
    scenario.runFor(Duration.ofSeconds(40));
    assertThat(east.listRuns()).hasSize(1);

    hold.heal();
    scenario.runFor(Duration.ofSeconds(8));

    ScheduleInfo info = describeSchedule(east).getInfo();
    assertThat(info.getRecentActionsList())
        .hasSizeGreaterThan(2)
        .map(action -> Timestamps.between(action.getScheduleTime(), action.getActualTime()))
        .allSatisfy(delay -> assertThat(delay.getSeconds()).isLessThanOrEqualTo(10));
    assertThat(info.getMissedCatchupWindow()).isPositive();
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "SCHEDULE_OVERLAP_POLICY_BUFFER_ALL",
        "SCHEDULE_OVERLAP_POLICY_BUFFER_ONE",
        "SCHEDULE_OVERLAP_POLICY_CANCEL_OTHER"
      })
  void actionThatItsPolicyHasBufferedStartsAfterTheCatchUpWindow(ScheduleOverlapPolicy policy) {
    Scenario scenario = Scenario.start(OPTIONS);
    ScenarioClient east = scenario.getSite("east").getClient();
    Schedule.Builder schedule = createDefinition(scenario, policy);
    schedule.getPoliciesBuilder().setCatchupWindow(Durations.fromSeconds(10));
    long nowMillis = scenario.getNodes().getFirst().getMachine().getClock().getWallClockMillis();
    schedule.getSpecBuilder().setEndTime(Timestamps.fromMillis(nowMillis + 8_000));
    setScript(scenario, schedule);
    createSchedule(scenario, schedule);
    scenario.runFor(Duration.ofSeconds(30));
    assertThat(describeSchedule(east).getInfo().getActionCount()).isOne();

    scenario.getSite("east").startWorker();
    scenario.runFor(Duration.ofSeconds(15));

    ScheduleInfo info = describeSchedule(east).getInfo();
    assertThat(info.getMissedCatchupWindow()).isZero();
    assertThat(info.getActionCount()).isGreaterThan(1);
  }

  private static Command.Builder createCompletion(int resultBytes) {
    var command = Command.newBuilder().setCommandType(COMMAND_TYPE_COMPLETE_WORKFLOW_EXECUTION);
    command
        .getCompleteWorkflowExecutionCommandAttributesBuilder()
        .getResultBuilder()
        .addPayloadsBuilder()
        .setData(ByteString.copyFrom(new byte[resultBytes]));
    return command;
  }

  /** Triggers a workflow, closes it with {@code closeCommand}, and returns its first event. */
  private static WorkflowExecutionStartedEventAttributes runAction(
      Scenario scenario, Command.Builder closeCommand) {
    ScenarioClient east = scenario.getSite("east").getClient();
    patchSchedule(east, createTrigger());
    var task =
        east.call(
            WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod(),
            PollWorkflowTaskQueueRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskQueue(RequestFactory.TASK_QUEUE)
                .build());
    east.call(
        WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(),
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(task.getTaskToken())
            .addCommands(closeCommand)
            .build());
    scenario.runFor(Duration.ofSeconds(3));
    return task.getHistory().getEvents(0).getWorkflowExecutionStartedEventAttributes();
  }
}
