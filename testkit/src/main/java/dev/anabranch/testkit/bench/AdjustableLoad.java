package dev.anabranch.testkit.bench;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.anabranch.testkit.client.LatencySummary;
import dev.anabranch.testkit.client.SiteClient;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * The warm workload at a rate that can change while its workflows keep running. A start that the
 * server refuses is counted and not retried, so the offered load is exactly the rate.
 */
public final class AdjustableLoad implements AutoCloseable {
  private static final int MAX_STEP_COUNT = 50;
  private static final int CACHE_SIZE = 100_000;

  /** Long enough that the refusals of a closed loop cost the server little. */
  private static final Duration REFUSAL_BACKOFF = Duration.ofSeconds(2);

  private final StepLedger ledger = new StepLedger(false);
  private final String taskQueue = "adjustable-" + UUID.randomUUID();
  private final LongAdder refusedStartCount = new LongAdder();
  private final ExecutorService operations = Executors.newVirtualThreadPerTaskExecutor();
  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
  private final List<SiteClient> clientConnections;
  private final List<SiteClient> workerConnections;
  private final List<ProtocolWorker> workers;
  private final ScriptClient client;
  private final StartWorkload workload;

  /** Cancelled to end the current load. */
  private Future<?> currentLoad = CompletableFuture.completedFuture(true);

  /** Starts a worker with {@code pollerCount} polls of each kind for each address. */
  public AdjustableLoad(List<String> addresses, String namespace, int pollerCount) {
    BenchWorker.Settings settings =
        new BenchWorker.Settings(taskQueue, pollerCount, CACHE_SIZE, false);
    clientConnections =
        addresses.stream().map(address -> new SiteClient(address, namespace)).toList();
    workerConnections =
        addresses.stream().map(address -> new SiteClient(address, namespace)).toList();
    workers =
        IntStream.range(0, addresses.size())
            .mapToObj(
                index -> new ProtocolWorker(index, workerConnections.get(index), ledger, settings))
            .toList();
    client = new ScriptClient(clientConnections, ledger, taskQueue);
    workload = StartWorkload.createWarm(client, MAX_STEP_COUNT);
  }

  /** From now on starts workflows at equal intervals, whether or not earlier ones complete. */
  public void setRate(double stepsPerSecond) {
    currentLoad.cancel(false);
    long intervalNanos = (long) (1e9 * workload.getStepsPerOperation() / stepsPerSecond);
    currentLoad =
        scheduler.scheduleAtFixedRate(
            () -> operations.execute(this::runWorkflow), 0, intervalNanos, TimeUnit.NANOSECONDS);
  }

  /** From now on keeps {@code workflowCount} workflows running. */
  public void setConcurrency(int workflowCount) {
    currentLoad.cancel(false);
    Future<?> load = new CompletableFuture<>();
    currentLoad = load;
    for (int index = 0; index < workflowCount; index++) {
      operations.execute(
          () -> {
            while (!load.isCancelled()) {
              if (!runWorkflow()) {
                LockSupport.parkNanos(REFUSAL_BACKOFF.toNanos());
              }
            }
          });
    }
  }

  /** Returns the number and the latency of the steps since the previous call. */
  public LatencySummary takeStepLatency() {
    return LatencySummary.summarizeMicros(ledger.takeStepLatencyMicros());
  }

  /** Returns the number of refused starts since the previous call. */
  public long takeRefusedStartCount() {
    return refusedStartCount.sumThenReset();
  }

  /** Returns the executions of tracked workflows' steps after their first. */
  public long getRepeatedStepCount() {
    return ledger.getRepeatedStepCount() - ledger.getUntrackedStepCount();
  }

  /** Returns the attempts that followed an acknowledged completion of their step. */
  public long getRepeatedSavedStepCount() {
    return ledger.getRepeatedSavedStepCount();
  }

  /** Returns the steps of workflows whose start was refused, or that had completed. */
  public long getUntrackedStepCount() {
    return ledger.getUntrackedStepCount();
  }

  /** Returns the first few wrong results and failed calls. Complete after {@link #close}. */
  public List<String> getFailures() {
    return client.getFailures();
  }

  /** Waits for the running workflows, which end at their next step. */
  @Override
  public void close() {
    currentLoad.cancel(false);
    scheduler.close();
    ledger.setEndingSequences(true);
    operations.close();
    workers.forEach(BenchWorker::close);
    workerConnections.forEach(SiteClient::close);
    clientConnections.forEach(SiteClient::close);
  }

  /** Returns false if the workflow did not start. */
  @CanIgnoreReturnValue
  private boolean runWorkflow() {
    StepLedger.Entry entry = ledger.addWorkflow(StepLedger.getWallTimeMicros());
    Plan plan = workload.planForIndex().apply(entry.workflowIndex);

    AtomicBoolean isStarted = new AtomicBoolean();
    client.runRecordingFailure(() -> isStarted.set(client.offerStart(plan)));
    if (isStarted.get()) {
      client.runRecordingFailure(
          () -> client.checkResult(new ScriptClient.Started(plan, entry), 0));
    } else {
      refusedStartCount.increment();
      ledger.removeWorkflow(entry);
    }
    return isStarted.get();
  }
}
