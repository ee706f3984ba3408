package dev.anabranch.systemtest.steps;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_FAILED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.command.v1.Command;
import io.temporal.api.command.v1.ScheduleActivityTaskCommandAttributes;
import io.temporal.api.common.v1.ActivityType;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.failure.v1.ApplicationFailureInfo;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** After a failback, the winner's own attempt has a lower version than the loser's failure. */
class FailbackSalvageTest extends ThreeSiteFixture {
  @Test
  void lostFailureOfAHigherVersionDoesNotEndTheAttemptOfTheWinner() {
    scheduleActivity();
    east.holdReplication();
    central.holdReplication();
    PollActivityTaskQueueResponse winningTask = pollActivityTask(east);
    central.getClient().failOverByForce();
    failActivity(pollActivityTask(central));
    east.getClient().failOverByForce();
    sendSignal(east, "claim");

    scenario.healFaults();
    scenario.awaitReplication();
    scenario.runFor(Duration.ofSeconds(2));

    east.getClient()
        .call(
            WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod(),
            RespondActivityTaskCompletedRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskToken(winningTask.getTaskToken())
                .build());
    assertThat(getEvents(east, EVENT_TYPE_ACTIVITY_TASK_FAILED)).isEmpty();
    assertThat(getEvents(east, EVENT_TYPE_ACTIVITY_TASK_COMPLETED)).hasSize(1);
    assertThat(listRollbacks(central)).isNotEmpty();
    finishScenario();
  }

  /** Leaves every site with a waiting activity. */
  private void scheduleActivity() {
    startReplicated();
    east.getClient()
        .call(
            WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(),
            RespondWorkflowTaskCompletedRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskToken(pollWorkflowTask(east).getTaskToken())
                .addCommands(createScheduleCommand())
                .build());
    scenario.awaitReplication();
  }

  private static Command createScheduleCommand() {
    return Command.newBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK)
        .setScheduleActivityTaskCommandAttributes(
            ScheduleActivityTaskCommandAttributes.newBuilder()
                .setActivityId("charge")
                .setActivityType(ActivityType.newBuilder().setName("charge"))
                .setTaskQueue(RequestFactory.TASK_QUEUE)
                .setStartToCloseTimeout(Durations.fromHours(1)))
        .build();
  }

  private void failActivity(PollActivityTaskQueueResponse task) {
    central
        .getClient()
        .call(
            WorkflowServiceGrpc.getRespondActivityTaskFailedMethod(),
            RespondActivityTaskFailedRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskToken(task.getTaskToken())
                .setFailure(
                    Failure.newBuilder()
                        .setApplicationFailureInfo(
                            ApplicationFailureInfo.newBuilder().setNonRetryable(true)))
                .build());
  }
}
