package dev.anabranch.systemtest.limits;

import static io.grpc.Status.Code.INVALID_ARGUMENT;
import static io.grpc.Status.Code.RESOURCE_EXHAUSTED;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getCreateScheduleMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getListWorkflowExecutionsMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getQueryWorkflowMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRecordWorkerHeartbeatMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getSignalWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getStartActivityExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getStartBatchOperationMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getStartWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateTaskQueueConfigMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.simulator.client.RequestFactory;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthGrpc;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.IndexedValueType;
import io.temporal.api.enums.v1.TaskQueueType;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.operatorservice.v1.AddSearchAttributesRequest;
import io.temporal.api.operatorservice.v1.OperatorServiceGrpc;
import io.temporal.api.workflowservice.v1.CreateScheduleRequest;
import io.temporal.api.workflowservice.v1.RecordWorkerHeartbeatRequest;
import io.temporal.api.workflowservice.v1.StartActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateTaskQueueConfigRequest;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The limits of docs/limits.md on one request of a client, each at its value and beyond it. */
final class RequestLimitsIT extends LimitsFixture {
  private static final Payloads NO_INPUT = Payloads.getDefaultInstance();

  @BeforeAll
  static void registerKeys() {
    registerSearchAttributes();
  }

  @ParameterizedTest
  @EnumSource
  void limitsNames(Transport transport) {
    checkStartLimit(transport, 1_000, (start, length) -> start.setWorkflowId(createName(length)));
    checkStartLimit(transport, 1_000, (start, length) -> start.setIdentity(createName(length)));
    checkStartLimit(
        transport,
        1_000,
        (start, length) -> start.getWorkflowTypeBuilder().setName(createName(length)));
    checkStartLimit(
        transport,
        1_000,
        (start, length) -> start.getTaskQueueBuilder().setName(createName(length)));
    checkStartLimit(
        transport,
        1_000,
        (start, length) -> start.setCronSchedule("0".repeat(length - 8) + " 0 1 1 *"));
    String workflowId = startWorkflow();
    checkLimit(
        transport,
        1_000,
        getSignalWorkflowExecutionMethod(),
        length -> REQUESTS.createSignal(workflowId, createName(length)));
  }

  @ParameterizedTest
  @EnumSource
  void limitsIdsThatGetAPrefix(Transport transport) {
    checkLimit(
        transport,
        978,
        getStartActivityExecutionMethod(),
        length -> {
          var start =
              StartActivityExecutionRequest.newBuilder()
                  .setNamespace(NAMESPACE)
                  .setActivityId(createName(length))
                  .setTaskQueue(RequestFactory.TASK_QUEUE)
                  .setStartToCloseTimeout(Durations.fromHours(1));
          start.getActivityTypeBuilder().setName("step");
          return start.build();
        });
    checkLimit(
        transport,
        977,
        getCreateScheduleMethod(),
        length -> createSchedule(createName(length)).build());
    checkLimit(
        transport,
        981,
        getStartBatchOperationMethod(),
        length -> {
          var batch =
              StartBatchOperationRequest.newBuilder()
                  .setNamespace(NAMESPACE)
                  .setJobId(createName(length))
                  .setReason("limit")
                  .setVisibilityQuery("WorkflowType = 'None'");
          batch.getTerminationOperationBuilder();
          return batch.build();
        });
  }

  @ParameterizedTest
  @EnumSource
  void limitsCalendarRanges(Transport transport) {
    checkLimit(
        transport,
        128,
        getCreateScheduleMethod(),
        count -> {
          var request = createSchedule(createId());
          var calendar =
              request.getScheduleBuilder().getSpecBuilder().addStructuredCalendarBuilder();
          IntStream.range(0, count)
              .forEach(index -> calendar.addSecondBuilder().setStart(index % 60));
          return request.build();
        });
  }

  @ParameterizedTest
  @EnumSource
  void limitsSearchAttributes(Transport transport) {
    checkStartLimit(
        transport,
        100,
        (start, count) ->
            IntStream.range(0, count).forEach(index -> putAttribute(start, "Key" + index, 10)));
    checkStartLimit(
        transport,
        40 << 10,
        (start, byteCount) -> {
          IntStream.range(1, 40).forEach(index -> putAttribute(start, "Key" + index, 980));
          for (int length = 0;
              start.getSearchAttributes().getSerializedSize() < byteCount;
              length++) {
            putAttribute(start, "Key0", length);
          }
        });
    checkStartLimit(
        transport,
        255,
        (start, length) -> putAttribute(start, "TemporalNamespaceDivision", length));
  }

  @ParameterizedTest
  @EnumSource
  void limitsSearchAttributesOfASchedule(Transport transport) {
    checkLimit(
        transport,
        100,
        getCreateScheduleMethod(),
        count -> {
          var request = createSchedule(createId());
          var attributes = request.getSearchAttributesBuilder();
          IntStream.range(0, count)
              .forEach(index -> attributes.putIndexedFields("Key" + index, createKeyword(10)));
          return request.build();
        });
  }

  @Test
  void limitsNameOfASearchAttribute() {
    checkLimit(
        Transport.GRPC,
        255,
        OperatorServiceGrpc.getAddSearchAttributesMethod(),
        length ->
            AddSearchAttributesRequest.newBuilder()
                .setNamespace(NAMESPACE)
                .putSearchAttributes(
                    "a".repeat(length), IndexedValueType.INDEXED_VALUE_TYPE_KEYWORD)
                .build());
  }

  @ParameterizedTest
  @EnumSource
  void limitsPriority(Transport transport) {
    checkStartLimit(
        transport,
        256,
        (start, byteCount) -> start.getPriorityBuilder().setFairnessKey(createName(byteCount - 3)));
  }

  @ParameterizedTest
  @EnumSource
  void limitsQueueSettings(Transport transport) {
    checkLimit(
        transport, 1_000, getUpdateTaskQueueConfigMethod(), count -> createWeights(count, 8));
    checkLimit(transport, 64, getUpdateTaskQueueConfigMethod(), length -> createWeights(1, length));
  }

  @ParameterizedTest
  @EnumSource
  void limitsQueueSettingsOfANamespace(Transport transport) {
    String namespace = registerNamespace(createId());
    // A key of 58 bytes with its weight takes 67 bytes.
    IntFunction<Status> sendWeights =
        count ->
            callUntilAdmitted(
                getClient(transport),
                getUpdateTaskQueueConfigMethod(),
                createWeights(count, 58).toBuilder().setNamespace(namespace).build());
    IntStream.range(0, 3).forEach(_ -> assertOk(sendWeights.apply(1_000)));

    assertRefusal(sendWeights.apply(913), INVALID_ARGUMENT, 256 << 10);
    assertOk(sendWeights.apply(900));
  }

  @ParameterizedTest
  @EnumSource
  void limitsWorkerHeartbeat(Transport transport) {
    checkLimit(
        transport,
        16 << 10,
        getRecordWorkerHeartbeatMethod(),
        byteCount -> {
          var request = RecordWorkerHeartbeatRequest.newBuilder().setNamespace(NAMESPACE);
          var heartbeat = request.addWorkerHeartbeatBuilder().setWorkerInstanceKey(createId());
          heartbeat.setSdkName(createName(byteCount - heartbeat.build().getSerializedSize() - 3));
          return request.build();
        });
  }

  @ParameterizedTest
  @EnumSource
  void truncatesDuration(Transport transport) {
    String workflowId = createId();
    var start = createStart(workflowId).setWorkflowRunTimeout(Durations.MAX_VALUE).build();
    assertOk(callUntilAdmitted(getClient(transport), getStartWorkflowExecutionMethod(), start));

    var read = REQUESTS.createHistoryRequest(RequestFactory.createExecution(workflowId, ""));
    var page = getClient(transport).callMethod(getGetWorkflowExecutionHistoryMethod(), read);

    var started = page.getHistory().getEvents(0).getWorkflowExecutionStartedEventAttributes();
    assertThat(started.getWorkflowRunTimeout()).isEqualTo(Durations.fromDays(36_500));
  }

  @Test
  void limitsPayloads() {
    Transport transport = Transport.GRPC;
    String workflowId = startWorkflow();
    checkStartLimit(transport, 2 * MIB, (start, size) -> start.setInput(createPayloads(size)));
    checkStartLimit(
        transport,
        2 * MIB,
        (start, size) ->
            start.getMemoBuilder().putFields("k", createPayloads(size - 7).getPayloads(0)));
    checkLimit(
        transport,
        2 * MIB,
        getSignalWorkflowExecutionMethod(),
        size ->
            REQUESTS.createSignal(workflowId, "a").toBuilder()
                .setInput(createPayloads(size))
                .build());
    checkLimit(
        transport,
        2 * MIB,
        getSignalWithStartWorkflowExecutionMethod(),
        size ->
            REQUESTS.createSignalWithStart(createId(), NO_INPUT, "a").toBuilder()
                .setSignalInput(createPayloads(size))
                .build());
    var query = REQUESTS.createQuery(workflowId).toBuilder();
    query.getQueryBuilder().setQueryArgs(createPayloads(2 * MIB + 1));
    assertRefusal(
        callUntilAdmitted(grpc, getQueryWorkflowMethod(), query.build()),
        INVALID_ARGUMENT,
        2 * MIB);
  }

  @Test
  void limitsGrpcRequest() {
    IntFunction<Status> sendStart =
        byteCount -> {
          var start = createStart(createId()).setInput(createPayloads(2 * MIB));
          int memoBytes = byteCount - start.build().getSerializedSize() - 11;
          start.getMemoBuilder().putFields("k", createPayloads(memoBytes).getPayloads(0));
          assertThat(start.build().getSerializedSize()).isEqualTo(byteCount);
          return callUntilAdmitted(grpc, getStartWorkflowExecutionMethod(), start.build());
        };

    assertOk(sendStart.apply(4 * MIB));
    assertRefusal(sendStart.apply(4 * MIB + 1), RESOURCE_EXHAUSTED, 4 * MIB);
  }

  @Test
  void limitsHttpBody() {
    // Base64 has four bytes for three.
    var largest = createStart(createId()).setInput(createPayloads(MIB / 4 * 3 - 512)).build();
    var larger = createStart(createId()).setInput(createPayloads(MIB / 4 * 3)).build();

    assertOk(callUntilAdmitted(http, getStartWorkflowExecutionMethod(), largest));
    assertRefusal(
        callUntilAdmitted(http, getStartWorkflowExecutionMethod(), larger), INVALID_ARGUMENT, MIB);
  }

  @ParameterizedTest
  @EnumSource
  void limitsEmptyPayloads(Transport transport) {
    var start = createStart(createId());
    IntStream.range(0, 19_000).forEach(_ -> start.getInputBuilder().addPayloadsBuilder());

    assertRefusal(
        callUntilAdmitted(getClient(transport), getStartWorkflowExecutionMethod(), start.build()),
        INVALID_ARGUMENT,
        "payloads");
  }

  @ParameterizedTest
  @EnumSource
  void shortensADeepFailure(Transport transport) {
    Failure failure = Failure.newBuilder().setMessage("root").build();
    for (int depth = 0; depth < 90; depth++) {
      failure = Failure.newBuilder().setMessage("outer").setCause(failure).build();
    }
    String workflowId = createId();
    var start = createStart(workflowId).setContinuedFailure(failure).build();
    assertOk(callUntilAdmitted(getClient(transport), getStartWorkflowExecutionMethod(), start));

    var read = REQUESTS.createHistoryRequest(RequestFactory.createExecution(workflowId, ""));
    var page = getClient(transport).callMethod(getGetWorkflowExecutionHistoryMethod(), read);

    Failure stored =
        page.getHistory()
            .getEvents(0)
            .getWorkflowExecutionStartedEventAttributes()
            .getContinuedFailure();
    assertThat(Stream.iterate(stored, each -> each.getSerializedSize() > 0, Failure::getCause))
        .map(Failure::getMessage)
        .hasSizeBetween(60, 80)
        .endsWith("root");
  }

  @ParameterizedTest
  @EnumSource
  void truncatesAnError(Transport transport) {
    var list =
        REQUESTS.createList().toBuilder().setQuery("Unknown" + "a".repeat(5_000) + " = 1").build();

    Status status =
        callUntilAdmitted(getClient(transport), getListWorkflowExecutionsMethod(), list);

    assertThat(status.getCode()).isEqualTo(INVALID_ARGUMENT);
    assertThat(status.getDescription()).endsWith("...").hasSize(2_000 + "...".length());
  }

  @Test
  void limitsTimestamps() {
    var request = createSchedule(createId());
    request.getScheduleBuilder().getSpecBuilder().setEndTime(Timestamps.MAX_VALUE);
    assertOk(callUntilAdmitted(http, getCreateScheduleMethod(), request.build()));

    request
        .getScheduleBuilder()
        .getSpecBuilder()
        .getEndTimeBuilder()
        .setSeconds(Timestamps.MAX_VALUE.getSeconds() + 1);
    assertRefusal(
        callUntilAdmitted(grpc, getCreateScheduleMethod(), request.build()),
        INVALID_ARGUMENT,
        9_999);
  }

  @Test
  void limitsHealthRequest() {
    IntFunction<Status> sendCheck =
        byteCount ->
            grpc.getStatus(
                    HealthGrpc.getCheckMethod(),
                    HealthCheckRequest.newBuilder().setService("a".repeat(byteCount - 3)).build())
                .join();

    assertThat(sendCheck.apply(8 << 10).getCode()).isEqualTo(Status.Code.NOT_FOUND);
    assertRefusal(sendCheck.apply((8 << 10) + 1), RESOURCE_EXHAUSTED, 8 << 10);
  }

  @Test
  void limitsUrl() {
    assertThat(http.getStatusCode("/health?" + "a".repeat(32_000))).isEqualTo(200);
    assertThat(http.getStatusCode("/health?" + "a".repeat(32 << 10))).isEqualTo(400);
  }

  private void checkStartLimit(
      Transport transport,
      int limit,
      BiConsumer<StartWorkflowExecutionRequest.Builder, Integer> setter) {
    checkLimit(
        transport,
        limit,
        getStartWorkflowExecutionMethod(),
        value -> {
          var start = createStart(createId());
          setter.accept(start, value);
          return start.build();
        });
  }

  private <Q> void checkLimit(
      Transport transport,
      int limit,
      MethodDescriptor<Q, ?> method,
      IntFunction<Q> requestFactory) {
    ApiClient client = getClient(transport);
    assertOk(callUntilAdmitted(client, method, requestFactory.apply(limit)));
    Status refusal = callUntilAdmitted(client, method, requestFactory.apply(limit + 1));
    assertRefusal(refusal, INVALID_ARGUMENT, limit);
  }

  private static CreateScheduleRequest.Builder createSchedule(String scheduleId) {
    return REQUESTS.createSchedule(scheduleId, NO_INPUT, Duration.ofDays(1), 1).toBuilder();
  }

  private static UpdateTaskQueueConfigRequest createWeights(int keyCount, int keyLength) {
    var request =
        UpdateTaskQueueConfigRequest.newBuilder()
            .setNamespace(NAMESPACE)
            .setTaskQueue(createId())
            .setTaskQueueType(TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY);
    String format = "%0" + keyLength + "d";
    for (int index = 0; index < keyCount; index++) {
      request.putSetFairnessWeightOverrides(format.formatted(index), 2);
    }
    return request.build();
  }

  private static void putAttribute(
      StartWorkflowExecutionRequest.Builder start, String name, int length) {
    start.getSearchAttributesBuilder().putIndexedFields(name, createKeyword(length));
  }
}
