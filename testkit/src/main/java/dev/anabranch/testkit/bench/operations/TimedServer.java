package dev.anabranch.testkit.bench.operations;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import dev.anabranch.testkit.bench.operations.TimedWorkflow.Mode;
import dev.anabranch.testkit.cluster.Polling;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import io.temporal.client.WorkflowClient;
import io.temporal.client.WorkflowClientOptions;
import io.temporal.client.WorkflowOptions;
import io.temporal.client.WorkflowStub;
import io.temporal.serviceclient.WorkflowServiceStubs;
import io.temporal.serviceclient.WorkflowServiceStubsOptions;
import io.temporal.worker.Worker;
import io.temporal.worker.WorkerFactory;
import io.temporal.worker.WorkerOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * A client and a worker on one server. Each {@code time} method prepares an operation, returns how
 * many nanoseconds the operation alone took, and checks its answer.
 */
final class TimedServer implements AutoCloseable {
  private static final Duration WAIT_TIMEOUT = Duration.ofMinutes(5);
  private static final byte[] NO_PAYLOAD = {};

  private final String address;
  private final String taskQueue = "operations-" + UUID.randomUUID();
  private final RandomGenerator random = new SplittableRandom();
  private final WorkflowServiceStubs service;
  private final WorkflowClient client;
  private final WorkerFactory workers;

  /** The workflows that several samples share, by what they were prepared for. */
  private final Map<String, WorkflowStub> fixtures = new HashMap<>();

  private int workflowCount;
  private int listedCount;

  TimedServer(String address, String namespace) {
    this.address = address;
    service =
        WorkflowServiceStubs.newServiceStubs(
            WorkflowServiceStubsOptions.newBuilder()
                .setTarget(address)
                .setRpcTimeout(Duration.ofMinutes(1))
                .build());
    client =
        WorkflowClient.newInstance(
            service, WorkflowClientOptions.newBuilder().setNamespace(namespace).build());
    workers = WorkerFactory.newInstance(client);
    Worker worker =
        workers.newWorker(
            taskQueue,
            WorkerOptions.newBuilder()
                .setDefaultDeadlockDetectionTimeout(WAIT_TIMEOUT.toMillis())
                .build());
    worker.registerWorkflowImplementationTypes(TimedWorkflow.Implementation.class);
    worker.registerActivitiesImplementations((TimedWorkflow.EchoActivity) payload -> payload);
    workers.start();
  }

  String getAddress() {
    return address;
  }

  long timeStart(int payloadBytes) {
    byte[] payload = createPayload(payloadBytes);
    WorkflowStub stub = createStub(taskQueue);
    long nanos = measureNanos(() -> stub.start(Mode.RUN_ACTIVITIES, 0, payload));
    checkResult(stub, 0);
    return nanos;
  }

  long timeSignal(int payloadBytes) {
    byte[] payload = createPayload(payloadBytes);
    WorkflowStub stub = startIdleWorkflow(Mode.AWAIT_SIGNAL, 0, NO_PAYLOAD);
    long nanos = measureNanos(() -> stub.signal("receiveSignal", (Object) payload));
    checkResult(stub, payloadBytes);
    return nanos;
  }

  long timeQuery(int payloadBytes) {
    byte[] payload = createPayload(payloadBytes);
    WorkflowStub stub = startIdleWorkflow(Mode.AWAIT_SIGNAL, 0, payload);
    long nanos =
        measureNanos(
            () ->
                verify(
                    Arrays.equals(stub.query("getPayload", byte[].class), payload),
                    "%s answered a query with another payload",
                    address));
    stub.terminate("timed");
    return nanos;
  }

  long timeUpdate(int payloadBytes) {
    byte[] payload = createPayload(payloadBytes);
    WorkflowStub stub = startIdleWorkflow(Mode.AWAIT_SIGNAL, 0, NO_PAYLOAD);
    long nanos =
        measureNanos(
            () ->
                checkCount(
                    "update result",
                    stub.update("measurePayload", Integer.class, (Object) payload),
                    payloadBytes));
    stub.terminate("timed");
    return nanos;
  }

  long timeCancellation() {
    WorkflowStub stub = startIdleWorkflow(Mode.AWAIT_SIGNAL, 0, NO_PAYLOAD);
    long nanos = measureNanos(stub::cancel);
    checkSingleEvent(stub, EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED);
    stub.terminate("timed");
    return nanos;
  }

  long timeTermination() {
    WorkflowStub stub = startIdleWorkflow(Mode.AWAIT_SIGNAL, 0, NO_PAYLOAD);
    long nanos = measureNanos(() -> stub.terminate("timed"));
    checkSingleEvent(stub, EventType.EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED);
    return nanos;
  }

  long timeDescribe(int activityCount) {
    WorkflowStub stub =
        fixtures.computeIfAbsent(
            "activities " + activityCount,
            _ -> startIdleWorkflow(Mode.AWAIT_ACTIVITIES, activityCount, NO_PAYLOAD));
    return measureNanos(
        () ->
            checkCount(
                "pending activity count",
                stub.describe().getRawDescription().getPendingActivitiesCount(),
                activityCount));
  }

  /** The listed workflows have their own queue, which has no worker. */
  long timeList(int rowCount) {
    String listedQueue = taskQueue + "-listed";
    for (; listedCount < rowCount; listedCount++) {
      WorkflowStub stub = createStub(listedQueue);
      stub.start(Mode.AWAIT_SIGNAL, 0, NO_PAYLOAD);
      stub.terminate("listed");
    }
    var request =
        ListWorkflowExecutionsRequest.newBuilder()
            .setNamespace(client.getOptions().getNamespace())
            .setQuery("TaskQueue = '%s'".formatted(listedQueue))
            .setPageSize(rowCount)
            .build();
    Supplier<Integer> list =
        () -> service.blockingStub().listWorkflowExecutions(request).getExecutionsCount();
    waitUntil("listing of " + rowCount + " workflows", () -> list.get() == rowCount);
    return measureNanos(() -> checkCount("row count", list.get(), rowCount));
  }

  long timeHistoryRead(int markerCount) {
    WorkflowExecution execution = getCompletedRun(markerCount);
    return measureNanos(
        () ->
            checkCount(
                "marker count",
                client
                    .streamHistory(execution.getWorkflowId(), execution.getRunId())
                    .filter(HistoryEvent::hasMarkerRecordedEventAttributes)
                    .count(),
                markerCount));
  }

  /** Resets to the last workflow task, whose Completed event precedes the close event. */
  long timeReset(int markerCount) {
    WorkflowExecution execution = getCompletedRun(markerCount);
    long eventCount =
        client.newUntypedWorkflowStub(execution, Optional.empty()).describe().getHistoryLength();
    var request =
        ResetWorkflowExecutionRequest.newBuilder()
            .setNamespace(client.getOptions().getNamespace())
            .setWorkflowExecution(execution)
            .setRequestId(UUID.randomUUID().toString())
            .setWorkflowTaskFinishEventId(eventCount - 1)
            .build();
    long nanos = measureNanos(() -> service.blockingStub().resetWorkflowExecution(request));
    checkResult(client.newUntypedWorkflowStub(execution.getWorkflowId()), 0);
    return nanos;
  }

  /** Times a whole workflow, from its start to its result. */
  long timeActivities(int activityCount, int payloadBytes) {
    byte[] payload = createPayload(payloadBytes);
    WorkflowStub stub = createStub(taskQueue);
    return measureNanos(
        () -> {
          stub.start(Mode.RUN_ACTIVITIES, activityCount, payload);
          checkResult(stub, (long) activityCount * payloadBytes);
        });
  }

  @Override
  public void close() {
    workers.shutdownNow();
    service.shutdownNow();
  }

  private WorkflowExecution getCompletedRun(int markerCount) {
    WorkflowStub fixture =
        fixtures.computeIfAbsent(
            "markers " + markerCount,
            _ -> {
              WorkflowStub stub = createStub(taskQueue);
              stub.start(Mode.RECORD_MARKERS, markerCount, NO_PAYLOAD);
              checkResult(stub, 0);
              return stub;
            });
    return requireNonNull(fixture.getExecution());
  }

  private WorkflowStub startIdleWorkflow(Mode mode, int count, byte[] payload) {
    WorkflowStub stub = createStub(taskQueue);
    stub.start(mode, count, payload);
    // A query is answered only after the first workflow task.
    stub.query("getPayload", byte[].class);
    return stub;
  }

  private WorkflowStub createStub(String queue) {
    return client.newUntypedWorkflowStub(
        "TimedWorkflow",
        WorkflowOptions.newBuilder()
            .setWorkflowId(taskQueue + "-" + workflowCount++)
            .setTaskQueue(queue)
            .setWorkflowTaskTimeout(Duration.ofMinutes(2))
            .setWorkflowExecutionTimeout(Duration.ofHours(1))
            .build());
  }

  private byte[] createPayload(int size) {
    byte[] payload = new byte[size];
    random.nextBytes(payload);
    return payload;
  }

  private void checkResult(WorkflowStub stub, long expected) {
    checkCount("workflow result", stub.getResult(Long.class), expected);
  }

  private void checkSingleEvent(WorkflowStub stub, EventType type) {
    String workflowId = requireNonNull(stub.getExecution()).getWorkflowId();
    checkCount(
        "count of " + type,
        client.streamHistory(workflowId).filter(event -> event.getEventType() == type).count(),
        1);
  }

  private void checkCount(String name, long actual, long expected) {
    verify(actual == expected, "the %s at %s is %s, expected %s", name, address, actual, expected);
  }

  private static void waitUntil(String description, BooleanSupplier condition) {
    try {
      Polling.waitUntil(description, WAIT_TIMEOUT, condition::getAsBoolean);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static long measureNanos(Runnable operation) {
    long startNanos = System.nanoTime();
    operation.run();
    return System.nanoTime() - startNanos;
  }
}
