package dev.anabranch.testkit.check.workload;

import com.google.protobuf.util.Durations;
import dev.anabranch.testkit.check.workload.CheckedWorkflow.Parameters;
import dev.anabranch.testkit.client.LatencySummary;
import dev.anabranch.testkit.client.PeriodicTasks;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAccumulator;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

/**
 * Measures how long a fault pauses writes. At a fixed rate it signals workflows in all partitions,
 * retrying at every site, and records the time to each acknowledgement.
 */
public final class WriteProbe implements AutoCloseable {
  private static final int INTERVAL_MILLIS = 25;
  private static final int WORKFLOW_COUNT = 32;
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMillis(500);

  private final SiteConnections connections;
  private final WriteRequests requests;
  private final ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
  private final ExecutorService calls = Executors.newVirtualThreadPerTaskExecutor();
  private final Histogram latencyMicros = new SynchronizedHistogram(3);
  private final AtomicLong writeCount = new AtomicLong();
  private final long probeStartNanos = System.nanoTime();

  /** For each workflow, the time from the probe's start to its latest acknowledgement. */
  private final AtomicLongArray acknowledgementNanos = new AtomicLongArray(WORKFLOW_COUNT);

  private final LongAccumulator maxGapNanos = new LongAccumulator(Math::max, 0);

  /** No worker polls the probe's task queue. Its workflows time out after ten minutes. */
  WriteProbe(SiteConnections connections, String namespace) {
    this.connections = connections;
    requests = new WriteRequests(namespace, "probe-" + UUID.randomUUID());
    PeriodicTasks.scheduleTask(
        scheduler, Duration.ofMillis(INTERVAL_MILLIS), () -> calls.execute(this::sendWrite));
  }

  /** Stops the probe and waits for the writes in progress. */
  public LatencySummary stopAndSummarize() {
    scheduler.close();
    calls.close();
    return LatencySummary.summarizeMicros(latencyMicros);
  }

  /**
   * Returns the longest time in which one workflow acknowledged no write. Under overload, one write
   * can miss the deadline of every attempt while others succeed. Call it after {@link
   * #stopAndSummarize}.
   */
  public double getMaxGapMillis() {
    return maxGapNanos.get() / 1e6;
  }

  @Override
  public void close() {
    scheduler.close();
    calls.shutdownNow();
  }

  private void sendWrite() {
    long index = writeCount.getAndIncrement();
    int workflowIndex = (int) (index % WORKFLOW_COUNT);
    String workflowId = requests.taskQueue() + "-" + workflowIndex;
    var request =
        requests
            .createSignalWithStart(workflowId, "probe-" + index, new Parameters(0, 0, -1))
            .toBuilder()
            .setWorkflowExecutionTimeout(Durations.fromMinutes(10))
            .build();
    long startNanos = System.nanoTime();
    try {
      connections.callActiveSite(
          client ->
              client
                  .getWorkflowService()
                  .withDeadlineAfter(ATTEMPT_TIMEOUT)
                  .signalWithStartWorkflowExecution(request));
      long nowNanos = System.nanoTime() - probeStartNanos;
      maxGapNanos.accumulate(
          nowNanos - acknowledgementNanos.getAndAccumulate(workflowIndex, nowNanos, Math::max));
    } catch (StatusRuntimeException _) {
      // The retries lasted a minute, which the recorded latency shows.
      maxGapNanos.accumulate(
          System.nanoTime() - probeStartNanos - acknowledgementNanos.get(workflowIndex));
    }
    latencyMicros.recordValue((System.nanoTime() - startNanos) / 1000);
  }
}
