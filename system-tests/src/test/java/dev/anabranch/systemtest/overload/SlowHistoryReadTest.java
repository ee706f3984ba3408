package dev.anabranch.systemtest.overload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.worker.SimulatedWorker;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.simulator.worker.WorkerOptions;
import dev.anabranch.systemtest.fixture.MemoryFixture;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workflow tasks need history reads faster than the disk can serve them. */
final class SlowHistoryReadTest extends MemoryFixture {
  private static final int WORKFLOW_COUNT = 800;
  private static final String WAITING_TASKS = "anabranch.partition.task.reads.waiting";
  private static final Duration READ_LATENCY = Duration.ofMillis(60);

  private int readCount;
  private final SimulatedNode node = east.getNodes().getFirst();
  private final Payloads script =
      scenario.getScripts().registerScript(List.of(new Step.AwaitSignal("go")));

  SlowHistoryReadTest() {
    super(ONE_NODE.withPartitionCount(16));
  }

  @BeforeEach
  void startIdleWorkflows() {
    SimulatedWorker worker = startWorker(32);
    for (int index = 0; index < WORKFLOW_COUNT; index++) {
      startWorkflow(
          requests.createStart(getWorkflowId(index), script).toBuilder()
              .setWorkflowTaskTimeout(Durations.fromSeconds(10)));
    }
    scenario.runFor(Duration.ofSeconds(1));
    worker.kill();
    scenario.runFor(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 400})
  void backlogDrainsAtTheDiskRateWithoutAFailedTask(int pollCount) {
    awaitResults(sendSignals(0, WORKFLOW_COUNT));
    slowDownReads();

    startWorker(pollCount);
    scenario.tryWaitUntil(
        getReadTime(WORKFLOW_COUNT).multipliedBy(5).dividedBy(4),
        () -> countClosedRuns() == WORKFLOW_COUNT);

    assertThat(countClosedRuns()).isEqualTo(WORKFLOW_COUNT);
    assertThat(node.getGaugeValue(WAITING_TASKS)).isZero();
    scenario.healFaults();
    assertThat(listEventTypes())
        .doesNotContain(
            EventType.EVENT_TYPE_WORKFLOW_TASK_TIMED_OUT,
            EventType.EVENT_TYPE_WORKFLOW_TASK_FAILED);
  }

  @Test
  void refusesOnlyTheSignalsThatAddAReadToAStandingQueue() {
    awaitResults(sendSignals(1, WORKFLOW_COUNT));
    slowDownReads();
    startWorker(16);
    scenario.runFor(Duration.ofSeconds(5));

    var signal = sendSignals(0, 1).getFirst();
    var start =
        sendCall(
            WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod(),
            requests.createSignalWithStart("new", script, "go"));
    scenario.waitUntil("the replies", () -> signal.isDone() && start.isDone());

    assertThat(signal).isCompletedExceptionally();
    assertThat(ApiException.fromFailure(signal.exceptionNow()).getCode())
        .isEqualTo(Code.RESOURCE_EXHAUSTED);
    assertThat(start).isCompleted();
    assertThat(node.getGaugeValue(WAITING_TASKS)).isPositive();
    scenario.waitUntil("the backlog's end", () -> countClosedRuns() == WORKFLOW_COUNT);
    awaitResults(sendSignals(0, 1));
  }

  @Test
  void tasksOfAVanishedWorkerReturnTheirPermitsAtOnce() {
    awaitResults(sendSignals(0, WORKFLOW_COUNT));
    slowDownReads();
    SimulatedWorker worker = startWorker(16);
    scenario.waitUntil("a queue for permits", () -> node.getGaugeValue(WAITING_TASKS) > 500);

    worker.kill();
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(1));

    assertThat(node.getGaugeValue(WAITING_TASKS)).isZero();
    startWorker(16);
    scenario.waitUntil("the backlog's end", () -> countClosedRuns() == WORKFLOW_COUNT);
  }

  @Test
  void historyCallsLeaveNoReadsBehindAfterTheirDeadline() {
    slowDownReads();
    var calls =
        sendCalls(
            5_000,
            WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(),
            requests
                .createHistoryRequest(RequestFactory.createExecution(getWorkflowId(0), ""))
                .toBuilder()
                .setMaximumPageSize(1)
                .build());
    scenario.waitUntil("all replies", () -> calls.stream().allMatch(CompletableFuture::isDone));
    scenario.runFor(Duration.ofSeconds(6));
    readCount = 0;

    scenario.runFor(Duration.ofSeconds(5));

    assertThat(readCount).isLessThan(50);
    assertThat(node.getGaugeValue("anabranch.partition.history.reads.waiting")).isZero();
  }

  /** A simulated node has three background threads, and a history takes two reads. */
  private static Duration getReadTime(int historyCount) {
    return READ_LATENCY.multipliedBy(2L * historyCount).dividedBy(3);
  }

  private long countClosedRuns() {
    return node.getCounterTotal("anabranch.workflows.closed");
  }

  private List<EventType> listEventTypes() {
    return IntStream.range(0, WORKFLOW_COUNT)
        .mapToObj(index -> east.getClient().getHistory(getWorkflowId(index), ""))
        .flatMap(List::stream)
        .map(HistoryEvent::getEventType)
        .distinct()
        .toList();
  }

  private void slowDownReads() {
    node.getMachine().getDisk().setReadLatency(READ_LATENCY);
    node.getMachine().getDisk().setReadListener(_ -> readCount++);
  }

  private SimulatedWorker startWorker(int pollCount) {
    return east.startWorker(new WorkerOptions(WorkerOptions.Sdk.JAVA, pollCount, 0, false));
  }

  private List<CompletableFuture<SignalWorkflowExecutionResponse>> sendSignals(
      int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex)
        .mapToObj(index -> requests.createSignal(getWorkflowId(index), "go"))
        .map(signal -> sendCall(WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(), signal))
        .toList();
  }

  private static String getWorkflowId(int index) {
    return "shipment-" + index;
  }
}
