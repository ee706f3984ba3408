package dev.anabranch.testkit.bench;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.anabranch.testkit.client.SiteClient;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.WorkflowServiceBlockingStub;
import io.temporal.client.WorkflowStub;
import java.util.List;
import java.util.Locale;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Starts and signals {@link Script} workflows, and checks their results. */
final class ScriptClient {
  private static final int RESULT_TIMEOUT_MINUTES = 30;
  private static final int MAX_DESCRIBED_FAILURES = 10;

  /** A workflow that has been started. */
  record Started(Plan plan, StepLedger.Entry entry) {}

  private final List<SiteClient> clients;
  private final StepLedger ledger;
  private final String taskQueue;
  private final String identity;
  private final LongAdder refusedCallCount = new LongAdder();
  private final LongAdder acceptedCallCount = new LongAdder();
  private final Recorder callLatencyMicros = new Recorder(3);
  private final AtomicLong checkedWorkflowCount = new AtomicLong();
  private final AtomicLong failureCount = new AtomicLong();
  private final Queue<String> failures = new ConcurrentLinkedQueue<>();
  private volatile boolean stopsAtFailure = true;

  /** The name of {@code taskQueue} is also the prefix of the workflow IDs. */
  ScriptClient(List<SiteClient> clients, StepLedger ledger, String taskQueue) {
    this.clients = clients;
    this.ledger = ledger;
    this.taskQueue = taskQueue;
    this.identity = clients.getFirst().getWorkflowClient().getOptions().getIdentity();
  }

  Started startWorkflow(IntFunction<Plan> planForIndex, long intendedMicros) {
    StepLedger.Entry entry = ledger.addWorkflow(intendedMicros);
    Plan plan = planForIndex.apply(entry.workflowIndex);
    while (!offerStart(plan)) {
      Uninterruptibles.sleepUninterruptibly(CallRetries.REFUSAL_DELAY);
    }
    recordCall(intendedMicros);
    return new Started(plan, entry);
  }

  /** Returns false if the server refuses the start because of overload. */
  boolean offerStart(Plan plan) {
    StartWorkflowExecutionRequest request =
        OpenWorkflows.createStart(getWorkflowId(plan), Script.WORKFLOW_TYPE, taskQueue)
            .setNamespace(clients.getFirst().getNamespace())
            .setIdentity(identity)
            .setInput(ScriptReplayer.encodePayloads(plan.toBytes()))
            .build();
    return offerCall(plan, service -> service.startWorkflowExecution(request));
  }

  Started restoreWorkflow(Plan plan, int stepCount) {
    return new Started(plan, ledger.restoreWorkflow(plan.workflowIndex(), stepCount));
  }

  /** Returns false if the server refuses the signal because of overload. */
  boolean offerSignal(Started workflow, SignalPayload signal) {
    Plan plan = workflow.plan();
    // As random as an SDK's request ID, and equal for every attempt with this index.
    RandomGenerator random =
        new SplittableRandom((long) plan.workflowIndex() << 32 | signal.signalIndex());
    SignalWorkflowExecutionRequest request =
        SignalWorkflowExecutionRequest.newBuilder()
            .setNamespace(clients.getFirst().getNamespace())
            .setWorkflowExecution(WorkflowExecution.newBuilder().setWorkflowId(getWorkflowId(plan)))
            .setSignalName(Script.SIGNAL_NAME)
            .setIdentity(identity)
            .setRequestId(new UUID(random.nextLong(), random.nextLong()).toString())
            .setInput(ScriptReplayer.encodePayloads(signal.toBytes()))
            .build();
    boolean isAccepted = offerCall(plan, service -> service.signalWorkflowExecution(request));
    if (isAccepted) {
      recordCall(signal.intendedTimeMicros());
    }
    return isAccepted;
  }

  void recordRefusal() {
    refusedCallCount.increment();
    ledger.getTimeline().recordRefusal();
  }

  /** Returns the number of refused starts and signals since the previous call. */
  long takeRefusedCallCount() {
    return refusedCallCount.sumThenReset();
  }

  /** Waits for the result, and compares it with the plan and with what the workers executed. */
  void checkResult(Started workflow, int signalCount) {
    Plan plan = workflow.plan();
    ScriptResult result;
    try {
      byte[] bytes =
          createStub(plan).getResult(RESULT_TIMEOUT_MINUTES, TimeUnit.MINUTES, byte[].class);
      result = ScriptResult.decodeFrom(bytes);
    } catch (TimeoutException _) {
      recordFailure(getWorkflowId(plan) + " did not complete");
      return;
    }
    int plannedStepCount =
        plan.sequentialStepCount()
            + plan.parallelStepCount()
            + (plan.dueTimeMillis() == 0 ? 0 : 1)
            + Math.max(0, signalCount - 1);
    int stepCount = ledger.isShared() ? plannedStepCount : workflow.entry().getExecutedStepCount();
    boolean hasFixedStepCount = plan.waitsForSignals() || !workflow.entry().isSequenceEnded();
    ScriptResult expected =
        ScriptResult.computeExpected(
            plan.workflowIndex(), hasFixedStepCount ? plannedStepCount : stepCount, signalCount);
    if (!result.equals(expected) || result.stepCount() != stepCount) {
      recordFailure(
          "%s returned %s after %d executed steps, expected %s"
              .formatted(getWorkflowId(plan), result, stepCount, expected));
    }
    ledger.removeWorkflow(workflow.entry());
    checkedWorkflowCount.incrementAndGet();
  }

  /** Reads the history of a completed workflow, and checks its event IDs and its step count. */
  void checkHistory(Started workflow) {
    String workflowId = getWorkflowId(workflow.plan());
    List<HistoryEvent> events = getClient(workflow.plan()).readHistory(workflowId, "");
    long stepCount =
        events.stream().filter(HistoryEvent::hasActivityTaskCompletedEventAttributes).count();
    if (events.getLast().getEventId() != events.size()
        || stepCount != workflow.entry().getExecutedStepCount()) {
      recordFailure(
          "the history of %s has %d steps in %d events, expected %d steps and no gaps"
              .formatted(
                  workflowId, stepCount, events.size(), workflow.entry().getExecutedStepCount()));
    }
  }

  /** Runs {@code calls}, and records an exception from them as a failure. */
  void runRecordingFailure(Runnable calls) {
    try {
      calls.run();
    } catch (RuntimeException exception) {
      recordFailure(exception.getMessage() + ": " + Throwables.getRootCause(exception));
    }
  }

  void recordFailure(String description) {
    if (failureCount.incrementAndGet() <= MAX_DESCRIBED_FAILURES) {
      failures.add(description);
    }
  }

  List<String> getFailures() {
    return List.copyOf(failures);
  }

  boolean hasFailures() {
    return failureCount.get() > 0;
  }

  long getFailureCount() {
    return failureCount.get();
  }

  long getCheckedWorkflowCount() {
    return checkedWorkflowCount.get();
  }

  /** Keeps {@link #mustStop} false. Failures are still recorded. */
  void continueAfterFailures() {
    stopsAtFailure = false;
  }

  boolean mustStop() {
    return stopsAtFailure && hasFailures();
  }

  /** Returns the call latencies since the previous call of this method. */
  Histogram takeCallLatencyMicros() {
    return callLatencyMicros.getIntervalHistogram();
  }

  /** Returns a count that rises with each new step, accepted call and checked result. */
  long getProgressCount() {
    return ledger.getStepCount() + acceptedCallCount.sum() + checkedWorkflowCount.get();
  }

  BenchReport createReport(BenchOptions options, List<BenchReport.Phase> phases) {
    boolean hasProtocolWorkers =
        options.driver() == BenchOptions.Driver.PROTOCOL || options.background().fleetSize() > 0;
    long savedCount = ledger.getRepeatedSavedStepCount();
    long untrackedCount = ledger.getUntrackedStepCount();
    long repeatedCount = ledger.getRepeatedStepCount();
    long timeoutCount = Math.max(0, repeatedCount - savedCount - untrackedCount);
    return new BenchReport(
        options.workload().toString(),
        options.driver().name().toLowerCase(Locale.ROOT),
        phases,
        checkedWorkflowCount.get(),
        repeatedCount,
        hasProtocolWorkers && !ledger.isShared()
            ? new BenchReport.Repeats(savedCount, timeoutCount, untrackedCount)
            : null,
        failureCount.get(),
        getFailures());
  }

  void recordCall(long intendedMicros) {
    long latencyMicros = Math.max(0, StepLedger.getWallTimeMicros() - intendedMicros);
    acceptedCallCount.increment();
    callLatencyMicros.recordValue(latencyMicros);
    ledger.getTimeline().recordCall(latencyMicros);
  }

  private WorkflowStub createStub(Plan plan) {
    return getClient(plan).getWorkflowClient().newUntypedWorkflowStub(getWorkflowId(plan));
  }

  private boolean offerCall(Plan plan, Consumer<WorkflowServiceBlockingStub> call) {
    boolean isAccepted =
        CallRetries.callUnlessRefused(() -> call.accept(getClient(plan).getWorkflowService()));
    if (!isAccepted) {
      recordRefusal();
    }
    return isAccepted;
  }

  /** Spreads the workflows over the addresses, and avoids those of dead nodes. */
  private SiteClient getClient(Plan plan) {
    for (int offset = 0; offset < clients.size(); offset++) {
      SiteClient client = clients.get((plan.workflowIndex() + offset) % clients.size());
      if (!client.isDisconnected()) {
        return client;
      }
    }
    return clients.getFirst();
  }

  private String getWorkflowId(Plan plan) {
    return taskQueue + "-" + plan.workflowIndex();
  }
}
