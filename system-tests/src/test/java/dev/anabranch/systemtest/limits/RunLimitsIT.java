package dev.anabranch.systemtest.limits;

import static dev.anabranch.simulator.client.RequestFactory.createExecution;
import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.grpc.Status.Code.RESOURCE_EXHAUSTED;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getQueryWorkflowMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRecordActivityTaskHeartbeatMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getResetWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRespondQueryTaskCompletedMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateActivityOptionsMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import io.grpc.Status;
import io.temporal.api.command.v1.Command;
import io.temporal.api.command.v1.ScheduleActivityTaskCommandAttributes;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.QueryResultType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.RecordActivityTaskHeartbeatRequest;
import io.temporal.api.workflowservice.v1.RespondQueryTaskCompletedRequest;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The limits of docs/limits.md on one run. */
final class RunLimitsIT extends RunFixture {
  @BeforeAll
  static void registerKeys() {
    registerSearchAttributes();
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

  @Test
  void limitsFieldsOfACommand() {
    checkCommandLimit(
        2 * MIB, size -> createActivity(activity -> activity.setInput(createPayloads(size))));
    checkCommandLimit(
        1_000, length -> createActivity(activity -> activity.setActivityId(createName(length))));
    checkCommandLimit(
        1_000,
        length ->
            createActivity(
                activity -> activity.getActivityTypeBuilder().setName(createName(length))));
    checkCommandLimit(
        1_000,
        length ->
            createActivity(activity -> activity.getTaskQueueBuilder().setName(createName(length))));
    checkCommandLimit(
        256,
        size ->
            createActivity(
                activity -> activity.getPriorityBuilder().setFairnessKey(createName(size - 3))));
    checkCommandLimit(100, count -> createUpsert(count, index -> "Key" + index, 10));
  }

  @Test
  void limitsDivisionInACommand() {
    checkCommandLimit(255, length -> createUpsert(1, _ -> "TemporalNamespaceDivision", length));
  }

  @Test
  void limitsUpsertsTimesKeys() {
    IntFunction<Command> createMemoUpsert =
        index -> {
          var command =
              Command.newBuilder()
                  .setCommandType(CommandType.COMMAND_TYPE_MODIFY_WORKFLOW_PROPERTIES);
          var memo =
              command
                  .getModifyWorkflowPropertiesCommandAttributesBuilder()
                  .getUpsertedMemoBuilder();
          IntStream.range(0, index == 0 ? 1_000 : 1)
              .forEach(key -> memo.putFields("Key" + key, createKeyword(10)));
          return command.build();
        };

    assertRefusal(completeTask(1_001, createMemoUpsert), INVALID_ARGUMENT, 1_000_000);
    assertOk(completeTask(1_000, createMemoUpsert));
  }

  @Test
  void limitsHeartbeatDetails() {
    assertOk(scheduleActivities(1, NO_INPUT));
    var heartbeat =
        RecordActivityTaskHeartbeatRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setTaskToken(pollActivity());

    grpc.callMethod(
        getRecordActivityTaskHeartbeatMethod(),
        heartbeat.setDetails(createPayloads(2 * MIB)).build());
    assertThat(readHistory(grpc)).noneMatch(HistoryEvent::hasActivityTaskFailedEventAttributes);
    grpc.callMethod(
        getRecordActivityTaskHeartbeatMethod(),
        heartbeat.setDetails(createPayloads(2 * MIB + 1)).build());

    assertThat(readHistory(grpc))
        .filteredOn(HistoryEvent::hasActivityTaskFailedEventAttributes)
        .singleElement()
        .satisfies(
            event ->
                assertThat(event.getActivityTaskFailedEventAttributes().getFailure().getMessage())
                    .contains("limit " + 2 * MIB));
  }

  @ParameterizedTest
  @EnumSource
  void limitsQueryResult(Transport transport) {
    assertOk(completeTask(0, _ -> createMarker()));
    var query = REQUESTS.createQuery(workflowId).toBuilder();
    if (transport == Transport.GRPC) {
      query.getQueryBuilder().setQueryArgs(createPayloads(2 * MIB));
    }

    var answer = getClient(transport).sendCall(getQueryWorkflowMethod(), query.build());
    answerQuery(createPayloads(2 * MIB));
    assertThat(answer.join().getQueryResult().getSerializedSize()).isEqualTo(2 * MIB);

    var refusal = getClient(transport).getStatus(getQueryWorkflowMethod(), query.build());
    answerQuery(createPayloads(2 * MIB + 1));
    assertRefusal(refusal.join(), INVALID_ARGUMENT, 2 * MIB);
  }

  @ParameterizedTest
  @EnumSource
  void limitsBytesOfQueriedRuns(Transport transport) throws IOException {
    for (int index = 0; index < 8; index++) {
      assertOk(sendSignal(grpc, NO_INPUT));
      assertOk(
          completeTask(
              1, _ -> createActivity(activity -> activity.setInput(createPayloads(2 * MIB)))));
    }

    // Each query holds a little over 16 MiB, so the sixth reaches the limit.
    var queries =
        getClient(transport)
            .startCalls(7, getQueryWorkflowMethod(), _ -> REQUESTS.createQuery(workflowId));
    var first = CompletableFuture.anyOf(queries.toArray(CompletableFuture[]::new)).join();

    assertRefusal((Status) first, RESOURCE_EXHAUSTED, "runs with unanswered queries");
    assertHealthyDeployment();
    IntStream.range(0, 6).forEach(_ -> answerQuery(NO_INPUT));
    assertThat(queries).map(CompletableFuture::join).filteredOn(Status::isOk).hasSize(6);
  }

  @ParameterizedTest
  @EnumSource
  void limitsBufferedBytes(Transport transport) {
    Payloads input = createPayloads(MIB / 2 - 1_024);
    ByteString token = pollTask();
    IntStream.range(0, 4).forEach(_ -> assertOk(sendSignal(getClient(transport), input)));
    assertThat(readHistory(grpc)).hasSize(3);

    assertOk(sendSignal(getClient(transport), createPayloads(16 << 10)));

    assertThat(completeTask(token, 0, _ -> createMarker()).getCode())
        .isEqualTo(Status.Code.NOT_FOUND);
    ByteString nextToken = pollTask();
    IntStream.range(0, 4).forEach(_ -> assertOk(sendSignal(getClient(transport), input)));
    assertRefusal(
        sendSignal(getClient(transport), createPayloads(16 << 10)), RESOURCE_EXHAUSTED, "buffer");
    assertOk(completeTask(nextToken, 0, _ -> createMarker()));
  }

  @Test
  void limitsEventsBeyondTheHistoryLimitWithoutAWorkflowTask() {
    // The first timer that fires also schedules a workflow task.
    int timerCount = 4_096 - 1;
    assertOk(
        completeTask(
            51_200 - 4, index -> index < timerCount ? createTimer(index) : createMarker()));
    waitUntil("the timers", () -> describeRun().getHistoryLength() >= 51_200 + 4_096);
    assertThat(describeRun().getStatus()).isEqualTo(WORKFLOW_EXECUTION_STATUS_RUNNING);

    assertOk(
        callUntilAdmitted(
            http, getRequestCancelWorkflowExecutionMethod(), REQUESTS.createCancel(workflowId)));

    assertThat(describeRun().getStatus()).isEqualTo(WORKFLOW_EXECUTION_STATUS_TERMINATED);
  }

  @Test
  void limitsBytesBeyondTheHistoryLimitWithoutAWorkflowTask() {
    assertOk(scheduleActivities(28, NO_INPUT));
    IntStream.range(0, 27).forEach(_ -> completeActivity(createPayloads(2 * MIB - 1_024)));
    assertThat(describeRun().getStatus()).isEqualTo(WORKFLOW_EXECUTION_STATUS_RUNNING);

    completeActivity(createPayloads(32 << 10));

    assertThat(describeRun().getStatus()).isEqualTo(WORKFLOW_EXECUTION_STATUS_TERMINATED);
  }

  private void checkCommandLimit(int limit, IntFunction<Command> commandFactory) {
    assertRefusal(completeTask(1, _ -> commandFactory.apply(limit + 1)), INVALID_ARGUMENT, limit);
    assertOk(completeTask(1, _ -> commandFactory.apply(limit)));
    assertOk(sendSignal(grpc, NO_INPUT));
  }

  private void answerQuery(Payloads result) {
    var answer =
        RespondQueryTaskCompletedRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setTaskToken(pollTask())
            .setCompletedType(QueryResultType.QUERY_RESULT_TYPE_ANSWERED)
            .setQueryResult(result);
    grpc.callMethod(getRespondQueryTaskCompletedMethod(), answer.build());
  }

  private Command createActivity(Consumer<ScheduleActivityTaskCommandAttributes.Builder> setter) {
    var command =
        createCommand(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK, 0, NO_INPUT).toBuilder();
    setter.accept(
        command.getScheduleActivityTaskCommandAttributesBuilder().setActivityId(createId()));
    return command.build();
  }

  private static Command createTimer(int index) {
    var command = Command.newBuilder().setCommandType(CommandType.COMMAND_TYPE_START_TIMER);
    command
        .getStartTimerCommandAttributesBuilder()
        .setTimerId("timer-" + index)
        .setStartToFireTimeout(Durations.fromMillis(1));
    return command.build();
  }

  private static Command createUpsert(
      int keyCount, IntFunction<String> keyFactory, int valueLength) {
    var command =
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_UPSERT_WORKFLOW_SEARCH_ATTRIBUTES);
    var attributes =
        command
            .getUpsertWorkflowSearchAttributesCommandAttributesBuilder()
            .getSearchAttributesBuilder();
    IntStream.range(0, keyCount)
        .forEach(
            index ->
                attributes.putIndexedFields(keyFactory.apply(index), createKeyword(valueLength)));
    return command.build();
  }
}
