package dev.anabranch.systemtest.limits;

import static dev.anabranch.simulator.client.RequestFactory.createExecution;
import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.grpc.Status.Code.RESOURCE_EXHAUSTED;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getDescribeWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPollActivityTaskQueueMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getResetWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateActivityOptionsMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import io.grpc.Status;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The limits of docs/limits.md on one run. Workers have no HTTP API. */
final class RunLimitsIT extends LimitsFixture {
  private static final Payloads NO_INPUT = Payloads.getDefaultInstance();

  private String workflowId;

  @BeforeEach
  void startRun() {
    workflowId = startWorkflow();
  }

  @ParameterizedTest
  @EnumSource(
      names = {
        "COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK",
        "COMMAND_TYPE_START_CHILD_WORKFLOW_EXECUTION",
        "COMMAND_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION",
        "COMMAND_TYPE_REQUEST_CANCEL_EXTERNAL_WORKFLOW_EXECUTION"
      })
  void limitsPendingCommands(CommandType type) {
    Status refusal = completeTask(2_001, index -> createCommand(type, index, NO_INPUT));

    assertRefusal(refusal, INVALID_ARGUMENT, 2_000);
    assertOk(completeTask(2_000, index -> createCommand(type, index, NO_INPUT)));
    grpc.callMethod(getTerminateWorkflowExecutionMethod(), REQUESTS.createTerminate(workflowId));
  }

  @Test
  void limitsPayloadOfACommandAndOfAResult() {
    assertRefusal(scheduleActivities(1, createPayloads(2 * MIB + 1)), INVALID_ARGUMENT, 2 * MIB);
    assertOk(scheduleActivities(2, NO_INPUT));

    completeActivity(createPayloads(2 * MIB));
    completeActivity(createPayloads(2 * MIB + 1));

    List<HistoryEvent> events = readHistory(grpc);
    assertThat(events).filteredOn(HistoryEvent::hasActivityTaskCompletedEventAttributes).hasSize(1);
    assertThat(events).filteredOn(HistoryEvent::hasActivityTaskFailedEventAttributes).hasSize(1);
  }

  @Test
  void limitsCommandCount() {
    ByteString token = pollTask();

    assertRefusal(completeTask(token, 51_201, _ -> createMarker()), INVALID_ARGUMENT, 51_200);
    // The commands pass their own limit, and then exceed that of the history.
    assertRefusal(completeTask(token, 51_200, _ -> createMarker()), INVALID_ARGUMENT, "history");
  }

  @ParameterizedTest
  @EnumSource
  void limitsEventCountOfAHistoryAndOfAPage(Transport transport) {
    // Three events precede the markers, and one is the task's completion.
    assertOk(completeTask(51_200 - 4, _ -> createMarker()));
    assertThat(readHistory(getClient(transport))).hasSize(51_200);

    assertOk(sendSignal(getClient(transport), NO_INPUT));

    assertTerminatedByNextTask(51_200);
    var reset = REQUESTS.createReset(createExecution(workflowId, getRunId()), 4);
    assertOk(callUntilAdmitted(getClient(transport), getResetWorkflowExecutionMethod(), reset));
  }

  @ParameterizedTest
  @EnumSource
  void limitsBytesOfAHistory(Transport transport) {
    Payloads input = createPayloads(MIB / 2);
    for (int index = 0; index < 99; index++) {
      assertOk(sendSignal(getClient(transport), input));
    }
    assertOk(completeTask(0, _ -> createMarker()));
    assertThat(readHistory(getClient(transport))).hasSize(99 + 4);
    var reset = REQUESTS.createReset(createExecution(workflowId, getRunId()), 103);
    assertOk(callUntilAdmitted(getClient(transport), getResetWorkflowExecutionMethod(), reset));

    assertOk(sendSignal(getClient(transport), input));

    assertTerminatedByNextTask(50 * MIB);
  }

  @Test
  void limitsBytesOfTheState() {
    Payloads input = createPayloads(2 * MIB - 1_024);
    for (int index = 0; index < 10; index++) {
      int activityIndex = index;
      CommandType type = CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK;
      assertOk(completeTask(1, _ -> createCommand(type, activityIndex, input)));
      assertOk(sendSignal(grpc, NO_INPUT));
    }
    pollTask();
    assertOk(sendSignal(http, createPayloads(MIB / 2)));

    assertRefusal(sendSignal(http, createPayloads(MIB / 2)), RESOURCE_EXHAUSTED, 20 * MIB);
    assertOk(sendSignal(http, NO_INPUT));
    completeActivity(NO_INPUT);
    assertOk(sendSignal(http, createPayloads(MIB / 2)));
  }

  @ParameterizedTest
  @EnumSource
  void limitsSignalCount(Transport transport) {
    for (int round = 0; round < 100; round++) {
      var signals =
          IntStream.range(0, 100).mapToObj(_ -> REQUESTS.createSignal(workflowId, "a")).toList();
      var statuses =
          getClient(transport).startCalls(100, getSignalWorkflowExecutionMethod(), signals::get);
      IntStream.range(0, 100)
          .filter(index -> !statuses.get(index).join().isOk())
          .mapToObj(signals::get)
          .forEach(
              signal ->
                  assertOk(callUntilAdmitted(grpc, getSignalWorkflowExecutionMethod(), signal)));
    }

    assertRefusal(sendSignal(getClient(transport), NO_INPUT), INVALID_ARGUMENT, 10_000);
    assertThat(readHistory(grpc)).hasSize(10_002);
  }

  @ParameterizedTest
  @EnumSource
  void limitsUpdatesInProgress(Transport transport) {
    List<CompletableFuture<Status>> updates =
        getClient(transport)
            .startCalls(
                11,
                getUpdateWorkflowExecutionMethod(),
                _ -> REQUESTS.createUpdate(workflowId, "a"));

    var first = CompletableFuture.anyOf(updates.toArray(CompletableFuture[]::new)).join();

    assertRefusal((Status) first, RESOURCE_EXHAUSTED, 10);
    assertThat(grpc.callMethod(getPollWorkflowTaskQueueMethod(), createPoll()).getMessagesList())
        .hasSize(10);
  }

  @ParameterizedTest
  @EnumSource
  void limitsBufferedEvents(Transport transport) {
    ByteString token = pollTask();
    for (int index = 0; index < 100; index++) {
      assertOk(sendSignal(getClient(transport), NO_INPUT));
    }
    assertThat(readHistory(grpc)).hasSize(3);

    assertOk(sendSignal(getClient(transport), NO_INPUT));

    assertThat(completeTask(token, 0, _ -> createMarker()).getCode())
        .isEqualTo(Status.Code.NOT_FOUND);
    assertThat(readHistory(grpc))
        .filteredOn(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
        .hasSize(101);
  }

  @Test
  void limitsElementsOfTheState() {
    Payloads.Builder input = Payloads.newBuilder();
    IntStream.range(0, 1_000)
        .forEach(_ -> input.addPayloadsBuilder().setData(ByteString.copyFrom(new byte[10])));
    assertOk(scheduleActivities(201, input.build()));
    assertOk(sendSignal(grpc, NO_INPUT));
    pollTask();

    assertRefusal(sendSignal(http, createPayloads(16 << 10)), RESOURCE_EXHAUSTED, 200_000);
    completeActivity(NO_INPUT);
    completeActivity(NO_INPUT);
    assertOk(sendSignal(http, createPayloads(16 << 10)));
  }

  @ParameterizedTest
  @EnumSource
  void limitsOptionsOfAllActivities(Transport transport) {
    assertOk(scheduleActivities(2_000, NO_INPUT));
    IntFunction<Status> sendOptions =
        length -> {
          var request = REQUESTS.createActivityOptionsUpdate(workflowId, "step").toBuilder();
          request
              .getActivityOptionsBuilder()
              .getRetryPolicyBuilder()
              .addNonRetryableErrorTypes("a".repeat(length))
              .addNonRetryableErrorTypes("b".repeat(length))
              .addNonRetryableErrorTypes("c".repeat(length));
          return callUntilAdmitted(
              getClient(transport), getUpdateActivityOptionsMethod(), request.build());
        };

    assertRefusal(sendOptions.apply(700), INVALID_ARGUMENT, 4 * MIB);
    assertOk(sendOptions.apply(600));
  }

  private Status sendSignal(ApiClient client, Payloads input) {
    var signal = REQUESTS.createSignal(workflowId, "a").toBuilder().setInput(input).build();
    return callUntilAdmitted(client, getSignalWorkflowExecutionMethod(), signal);
  }

  private PollWorkflowTaskQueueRequest createPoll() {
    return PollWorkflowTaskQueueRequest.newBuilder()
        .setNamespace(NAMESPACE)
        .setTaskQueue(getTaskQueue())
        .build();
  }

  private TaskQueue getTaskQueue() {
    return TaskQueue.newBuilder().setName(workflowId).build();
  }

  private ByteString pollTask() {
    return grpc.callMethod(getPollWorkflowTaskQueueMethod(), createPoll()).getTaskToken();
  }

  private Status completeTask(int commandCount, IntFunction<Command> commandFactory) {
    return completeTask(pollTask(), commandCount, commandFactory);
  }

  private Status completeTask(
      ByteString token, int commandCount, IntFunction<Command> commandFactory) {
    var request =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setTaskToken(token)
            .addAllCommands(IntStream.range(0, commandCount).mapToObj(commandFactory).toList());
    return grpc.getStatus(getRespondWorkflowTaskCompletedMethod(), request.build()).join();
  }

  private Status scheduleActivities(int count, Payloads input) {
    CommandType type = CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK;
    return completeTask(count, index -> createCommand(type, index, input));
  }

  private void completeActivity(Payloads result) {
    var poll =
        PollActivityTaskQueueRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setTaskQueue(getTaskQueue());
    var report =
        RespondActivityTaskCompletedRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setTaskToken(
                grpc.callMethod(getPollActivityTaskQueueMethod(), poll.build()).getTaskToken())
            .setResult(result);
    grpc.callMethod(getRespondActivityTaskCompletedMethod(), report.build());
  }

  private void assertTerminatedByNextTask(int limit) {
    assertRefusal(completeTask(0, _ -> createMarker()), INVALID_ARGUMENT, limit);
    assertThat(readHistory(grpc).getLast().hasWorkflowExecutionTerminatedEventAttributes())
        .isTrue();
  }

  private String getRunId() {
    var describe = REQUESTS.createDescribe(createExecution(workflowId, ""));
    var info =
        grpc.callMethod(getDescribeWorkflowExecutionMethod(), describe).getWorkflowExecutionInfo();
    return info.getExecution().getRunId();
  }

  /** Also checks the limits of each page. */
  private List<HistoryEvent> readHistory(ApiClient client) {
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

  private static Command createMarker() {
    var command = Command.newBuilder().setCommandType(CommandType.COMMAND_TYPE_RECORD_MARKER);
    command.getRecordMarkerCommandAttributesBuilder().setMarkerName("marker");
    return command.build();
  }

  private Command createCommand(CommandType type, int index, Payloads input) {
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
