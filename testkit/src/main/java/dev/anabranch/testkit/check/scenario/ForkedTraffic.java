package dev.anabranch.testkit.check.scenario;

import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.client.LatencySummary;
import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.Polling;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * Signals to forked workflows at a fixed rate, each of which causes a step. A step's latency runs
 * from the intended time of its signal until a worker receives its activity, and counts for the
 * period of that signal.
 */
final class ForkedTraffic implements AutoCloseable {
  private static final Duration SIGNAL_INTERVAL = Duration.ofMillis(5);
  private static final Duration SLOW_STEP_TIME = Duration.ofSeconds(5);
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(6);
  private static final double BUSY_SIGNAL_SHARE = 0.2;
  private static final int BUSY_WORKFLOW_COUNT = 50;

  private final CheckRun run;
  private final StormWorkflows storm;
  private final String site;
  private final List<String> workflowIds;
  private final SplittableRandom random;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private final ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor();
  private volatile Period period = new Period();
  private long startNanos;
  private long signalCount;

  /** The signals between two calls of {@link #startPeriod}. */
  record Period(Histogram stepMicros, LongAdder refusalCount, Set<String> waitingNames) {
    Period() {
      this(new ConcurrentHistogram(3), new LongAdder(), ConcurrentHashMap.newKeySet());
    }
  }

  ForkedTraffic(CheckRun run, StormWorkflows storm, String site, List<String> workflowIds) {
    this.run = run;
    this.storm = storm;
    this.site = site;
    this.workflowIds = workflowIds;
    this.random = new SplittableRandom(run.getRandom().nextLong());
  }

  void start() {
    startNanos = System.nanoTime();
    var _ =
        timer.scheduleAtFixedRate(
            this::sendNextSignal, 0, SIGNAL_INTERVAL.toNanos(), TimeUnit.NANOSECONDS);
  }

  Period startPeriod() {
    period = new Period();
    return period;
  }

  /** Waits for the steps of {@code endedPeriod}, and reports their latency. */
  void reportPeriod(Period endedPeriod, String periodName) throws IOException {
    Polling.waitUntil(
        "the live steps of forked workflows", DRAIN_TIMEOUT, endedPeriod.waitingNames()::isEmpty);
    Histogram micros = endedPeriod.stepMicros();
    LatencySummary summary = LatencySummary.summarizeMicros(micros);
    long slowMicros = TimeUnit.MICROSECONDS.convert(SLOW_STEP_TIME);
    long fastCount = micros.getCountBetweenValues(0, Math.min(slowMicros, micros.getMaxValue()));
    String suffix = " of forked workflows, " + periodName;
    run.addMeasurement("live step p99" + suffix, summary.p99Millis(), "ms");
    run.addMeasurement("longest live step" + suffix, summary.maxMillis(), "ms");
    run.addMeasurement(
        "live steps over 5 s" + suffix,
        (double) (summary.count() - fastCount),
        "of " + summary.count());
    run.addMeasurement(
        "refused signals" + suffix, endedPeriod.refusalCount().doubleValue(), "calls");
  }

  /** Returns once every signal has its response. */
  @Override
  public void close() {
    timer.close();
    senders.close();
  }

  private void sendNextSignal() {
    long intendedNanos = startNanos + signalCount * SIGNAL_INTERVAL.toNanos();
    String name = StormWorkflows.LIVE_SIGNAL_PREFIX + signalCount++;
    int busyStride = Math.max(1, workflowIds.size() / BUSY_WORKFLOW_COUNT);
    int index = random.nextInt(workflowIds.size());
    String workflowId =
        workflowIds.get(
            random.nextDouble() < BUSY_SIGNAL_SHARE ? index - index % busyStride : index);
    Period current = period;
    current.waitingNames().add(name);
    var _ =
        storm
            .getSteps()
            .addStep(workflowId, name)
            .thenRun(
                () -> {
                  long elapsedNanos = Math.max(0, System.nanoTime() - intendedNanos);
                  current.stepMicros().recordValue(TimeUnit.NANOSECONDS.toMicros(elapsedNanos));
                  current.waitingNames().remove(name);
                });
    senders.execute(
        () -> {
          try {
            run.getClients()
                .callSite(site, client -> sendSignal(client, workflowId, name, current));
          } catch (StatusRuntimeException failure) {
            run.addError("A live signal to " + workflowId + " failed: " + failure.getMessage());
            current.waitingNames().remove(name);
          }
        });
  }

  private Object sendSignal(SiteClient client, String workflowId, String name, Period current) {
    try {
      return storm.sendLiveSignal(client, workflowId, name);
    } catch (StatusRuntimeException failure) {
      if (failure.getStatus().getCode() == Status.Code.RESOURCE_EXHAUSTED) {
        current.refusalCount().increment();
      }
      throw failure;
    }
  }
}
