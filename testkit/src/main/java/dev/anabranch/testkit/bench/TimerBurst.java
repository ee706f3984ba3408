package dev.anabranch.testkit.bench;

import dev.anabranch.testkit.client.Parallel;
import dev.anabranch.testkit.cluster.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** The timers workload: many sleeping workflows that each run one step when their timer fires. */
record TimerBurst(ScriptClient client, StepLedger ledger, PhaseMeter meter) {
  private static final int CONCURRENCY = 256;
  private static final int MAX_CALIBRATION_COUNT = 20_000;
  private static final Duration COMPLETION_TIMEOUT = Duration.ofMinutes(30);

  /** The step latency of the returned phase is the time from each due time to its step. */
  BenchReport.Phase measureBurst(int timerCount, Duration window, Consumer<String> progress)
      throws IOException {
    Duration leadTime = estimateStartDuration(timerCount).plusSeconds(1);
    long firstDueMillis = System.currentTimeMillis() + leadTime.toMillis();
    progress.accept(
        "Starting %d workflows; the first is due in %d s"
            .formatted(timerCount, leadTime.toSeconds()));
    long finalStepCount = ledger.getStepCount() + timerCount;
    List<ScriptClient.Started> workflows = Collections.synchronizedList(new ArrayList<>());
    Parallel.runForRange(
        timerCount,
        CONCURRENCY,
        position -> {
          long dueMillis = firstDueMillis + window.toMillis() * position / timerCount;
          workflows.add(startWorkflow(dueMillis));
        });
    long remainingMillis = firstDueMillis - System.currentTimeMillis();
    if (remainingMillis < 0) {
      client.recordFailure(
          "the last start was " + -remainingMillis + " ms after the first due time");
    }
    Polling.sleepFor(Duration.ofMillis(remainingMillis));
    long deadlineMillis = firstDueMillis + window.plus(COMPLETION_TIMEOUT).toMillis();
    BenchReport.Phase phase =
        meter.measurePhase(
            timerCount * 1000.0 / Math.max(1, window.toMillis()),
            () ->
                ledger.getStepCount() >= finalStepCount
                    || System.currentTimeMillis() > deadlineMillis);
    Parallel.runForEach(workflows, CONCURRENCY, workflow -> client.checkResult(workflow, 0));
    return phase;
  }

  /** Extrapolates from whole workflows without a timer, which take longer than a start. */
  private Duration estimateStartDuration(int timerCount) throws IOException {
    int sampleCount = Math.clamp(timerCount / 5, 1, MAX_CALIBRATION_COUNT);
    long startNanos = System.nanoTime();
    Parallel.runForRange(sampleCount, CONCURRENCY, _ -> client.checkResult(startWorkflow(0), 0));
    return Duration.ofNanos(System.nanoTime() - startNanos)
        .dividedBy(sampleCount)
        .multipliedBy(timerCount * 3L / 2);
  }

  private ScriptClient.Started startWorkflow(long dueMillis) {
    return client.startWorkflow(
        index -> new Plan(index, 0, 0, dueMillis, false), StepLedger.getWallTimeMicros());
  }
}
