package dev.anabranch.systemtest.limits;

import static dev.anabranch.simulator.client.RequestFactory.createExecution;
import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getDescribeWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPollActivityTaskQueueMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import io.grpc.Status;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test a started workflow, and the calls of its worker. Workers have no HTTP API. */
abstract class RunFixture extends LimitsFixture {
  static final Payloads NO_INPUT = Payloads.getDefaultInstance();

  String workflowId;

  @BeforeEach
  void startRun() {
    workflowId = startWorkflow();
  }

  Status sendSignal(ApiClient client, Payloads input) {
    var signal = REQUESTS.createSignal(workflowId, "a").toBuilder().setInput(input).build();
    return callUntilAdmitted(client, getSignalWorkflowExecutionMethod(), signal);
  }

  PollWorkflowTaskQueueRequest createPoll() {
    return PollWorkflowTaskQueueRequest.newBuilder()
        .setNamespace(NAMESPACE)
        .setTaskQueue(getTaskQueue())
        .build();
  }

  TaskQueue getTaskQueue() {
    return TaskQueue.newBuilder().setName(workflowId).build();
  }

  ByteString pollTask() {
    return grpc.callMethod(getPollWorkflowTaskQueueMethod(), createPoll()).getTaskToken();
  }

  Status completeTask(int commandCount, IntFunction<Command> commandFactory) {
    return completeTask(pollTask(), commandCount, commandFactory);
  }

  Status completeTask(ByteString token, int commandCount, IntFunction<Command> commandFactory) {
    var request =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setTaskToken(token)
            .addAllCommands(IntStream.range(0, commandCount).mapToObj(commandFactory).toList());
    return grpc.getStatus(getRespondWorkflowTaskCompletedMethod(), request.build()).join();
  }

  Status scheduleActivities(int count, Payloads input) {
    CommandType type = CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK;
    return completeTask(count, index -> createCommand(type, index, input));
  }

  ByteString pollActivity() {
    var poll =
        PollActivityTaskQueueRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setTaskQueue(getTaskQueue());
    return grpc.callMethod(getPollActivityTaskQueueMethod(), poll.build()).getTaskToken();
  }

  void completeActivity(Payloads result) {
    var report =
        RespondActivityTaskCompletedRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setTaskToken(pollActivity())
            .setResult(result);
    grpc.callMethod(getRespondActivityTaskCompletedMethod(), report.build());
  }

  void assertTerminatedByNextTask(int limit) {
    assertRefusal(completeTask(0, _ -> createMarker()), INVALID_ARGUMENT, limit);
    assertThat(readHistory(grpc).getLast().hasWorkflowExecutionTerminatedEventAttributes())
        .isTrue();
  }

  String getRunId() {
    return describeRun().getExecution().getRunId();
  }

  WorkflowExecutionInfo describeRun() {
    var describe = REQUESTS.createDescribe(createExecution(workflowId, ""));
    return grpc.callMethod(getDescribeWorkflowExecutionMethod(), describe)
        .getWorkflowExecutionInfo();
  }

  /** Also checks the limits of each page. */
  List<HistoryEvent> readHistory(ApiClient client) {
    var request = REQUESTS.createHistoryRequest(createExecution(workflowId, "")).toBuilder();
    request.setMaximumPageSize(Integer.MAX_VALUE);
    List<HistoryEvent> events = new ArrayList<>();
    do {
      GetWorkflowExecutionHistoryResponse page =
          client.callMethod(getGetWorkflowExecutionHistoryMethod(), request.build());
      assertThat(page.getHistory().getEventsCount()).isLessThanOrEqualTo(1_024);
      assertThat(page.getSerializedSize()).isLessThan(4 * MIB);
      events.addAll(page.getHistory().getEventsList());
      request.setNextPageToken(page.getNextPageToken());
    } while (!request.getNextPageToken().isEmpty());
    return events;
  }

  static Command createMarker() {
    var command = Command.newBuilder().setCommandType(CommandType.COMMAND_TYPE_RECORD_MARKER);
    command.getRecordMarkerCommandAttributesBuilder().setMarkerName("marker");
    return command.build();
  }

  Command createCommand(CommandType type, int index, Payloads input) {
    var command = Command.newBuilder().setCommandType(type);
    String targetId = workflowId + "-" + index;
    switch (type) {
      case COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK ->
          command
              .getScheduleActivityTaskCommandAttributesBuilder()
              .setActivityId(targetId)
              .setTaskQueue(getTaskQueue())
              .setStartToCloseTimeout(Durations.fromHours(1))
              .setInput(input)
              .getActivityTypeBuilder()
              .setName("step");
      case COMMAND_TYPE_START_CHILD_WORKFLOW_EXECUTION ->
          command
              .getStartChildWorkflowExecutionCommandAttributesBuilder()
              .setWorkflowId(targetId)
              .getWorkflowTypeBuilder()
              .setName("child");
      case COMMAND_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION ->
          command
              .getSignalExternalWorkflowExecutionCommandAttributesBuilder()
              .setExecution(createExecution(targetId, ""))
              .setSignalName("a");
      default ->
          command
              .getRequestCancelExternalWorkflowExecutionCommandAttributesBuilder()
              .setWorkflowId(targetId);
    }
    return command.build();
  }
}
