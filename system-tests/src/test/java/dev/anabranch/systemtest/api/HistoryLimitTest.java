package dev.anabranch.systemtest.api;

import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.common.v1.ActivityType;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A run that grows while no worker completes its workflow tasks. */
class HistoryLimitTest {
  private static final String WORKFLOW_ID = "fan-out";
  private static final int RESULT_BYTES = 2_000_000;
  private static final int RESULT_COUNT_WITHIN_MARGIN = (54 << 20) / RESULT_BYTES;

  private final ScenarioClient client =
      Scenario.start(ThreeSiteFixture.OPTIONS.withSites(List.of("east")))
          .getSite("east")
          .getClient();

  @Test
  void activityResultsBeyondTheMarginTerminateTheRun() {
    client.startWorkflow(WORKFLOW_ID, Step.runActivity());
    scheduleActivities(RESULT_COUNT_WITHIN_MARGIN + 2);
    for (int index = 0; index < RESULT_COUNT_WITHIN_MARGIN; index++) {
      completeActivity();
    }
    assertThat(describeRun().getStatus()).isEqualTo(WORKFLOW_EXECUTION_STATUS_RUNNING);

    completeActivity();
    assertThat(describeRun().getStatus()).isEqualTo(WORKFLOW_EXECUTION_STATUS_TERMINATED);
  }

  private WorkflowExecutionInfo describeRun() {
    return client.describeRun(WORKFLOW_ID, "").getWorkflowExecutionInfo();
  }

  private void scheduleActivities(int count) {
    var task =
        client.callOnce(
            WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod(),
            PollWorkflowTaskQueueRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskQueue(RequestFactory.TASK_QUEUE)
                .build());
    var request =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(task.getTaskToken());
    for (int index = 0; index < count; index++) {
      request
          .addCommandsBuilder()
          .setCommandType(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK)
          .getScheduleActivityTaskCommandAttributesBuilder()
          .setActivityId("activity-" + index)
          .setActivityType(ActivityType.newBuilder().setName(Step.ACTIVITY_TYPE))
          .setTaskQueue(RequestFactory.TASK_QUEUE)
          .setStartToCloseTimeout(Durations.fromMinutes(10));
    }
    client.call(WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(), request.build());
  }

  private void completeActivity() {
    var task =
        client.callOnce(
            WorkflowServiceGrpc.getPollActivityTaskQueueMethod(),
            PollActivityTaskQueueRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskQueue(RequestFactory.TASK_QUEUE)
                .build());
    var request =
        RespondActivityTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(task.getTaskToken());
    request
        .getResultBuilder()
        .addPayloadsBuilder()
        .setData(ByteString.copyFrom(new byte[RESULT_BYTES]));
    client.call(WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod(), request.build());
  }
}
