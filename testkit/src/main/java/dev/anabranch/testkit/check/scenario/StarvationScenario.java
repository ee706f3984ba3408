package dev.anabranch.testkit.check.scenario;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.anabranch.protocol.membership.SlowResource;
import dev.anabranch.protocol.node.ListNodesRequest;
import dev.anabranch.testkit.bench.FailoverLoad;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.Scenario;
import dev.anabranch.testkit.client.LatencySummary;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * Runs the cold workload with a small workflow cache, while busy threads compete for the cores. The
 * check fails if a node is evicted, or if the full rate is not back 10 s after the threads have
 * ended.
 *
 * @param duration how long the busy threads run
 */
public record StarvationScenario(Duration duration, int stepsPerSecond, int pollerCount)
    implements Scenario {
  private static final int THREADS_PER_CORE = 8;
  private static final int WAKE_INTERVAL_SECONDS = 5;
  private static final Duration INTERVAL = Duration.ofSeconds(5);
  private static final Duration WARM_UP_TIME = Duration.ofSeconds(20);
  private static final Duration RECOVERY_TIME = Duration.ofSeconds(10);
  private static final Duration OBSERVED_TIME = Duration.ofSeconds(20);
  private static final double MIN_RATE_SHARE = 0.9;

  @Override
  public String getName() {
    return "starvation";
  }

  @Override
  public void configureCluster(ClusterOptions.Builder options) {
    options
        .setRoundTrips(Duration.ofMillis(40), Duration.ofMillis(150))
        .addDefaultSetting("resources.workflow-cache-size", "8MiB")
        .addJvmOptions(ClusterOptions.SHORT_RUN_JVM_OPTIONS);
  }

  @Override
  public void injectFaults(LocalCluster cluster, CheckRun run) throws IOException {
    String site = run.waitForActiveSite();
    try (var load =
        new FailoverLoad(
            run.getDeployment().addressesBySite(),
            site,
            run.getDeployment().namespace(),
            WAKE_INTERVAL_SECONDS * stepsPerSecond,
            pollerCount)) {
      load.startSignals(stepsPerSecond);
      load.takeStepLatencyMicros();
      var meter = new Meter(run, site, load, new TreeSet<>());
      meter.measureRate("warm-up", WARM_UP_TIME);
      int threadCount = THREADS_PER_CORE * Runtime.getRuntime().availableProcessors();
      try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
        for (int index = 0; index < threadCount; index++) {
          threads.execute(StarvationScenario::spinUntilInterrupted);
        }
        try {
          meter.measureRate("starved", duration);
        } finally {
          threads.shutdownNow();
        }
      }
      meter.measureRate("recovery", RECOVERY_TIME);
      double rate = meter.measureRate("after the recovery", OBSERVED_TIME);
      if (rate < MIN_RATE_SHARE * stepsPerSecond) {
        run.addError(
            "the rate after the recovery is %.0f of %d steps/s".formatted(rate, stepsPerSecond));
      }
      meter
          .evictedNodeNames()
          .forEach(name -> run.addError("the healthy node " + name + " was evicted"));
      run.getReports().waitUntilReconciled();
      load.checkResults().forEach(run::addError);
    }
  }

  private static void spinUntilInterrupted() {
    while (!Thread.currentThread().isInterrupted()) {
      Thread.onSpinWait();
    }
  }

  private record Meter(CheckRun run, String site, FailoverLoad load, Set<String> evictedNodeNames) {
    @CanIgnoreReturnValue
    double measureRate(String phase, Duration phaseDuration) throws IOException {
      long startNanos = System.nanoTime();
      long stepCount = 0;
      while (System.nanoTime() - startNanos < phaseDuration.toNanos()) {
        Polling.sleepFor(INTERVAL);
        run
            .getClients()
            .callSite(
                site,
                client -> client.getNodeService().listNodes(ListNodesRequest.getDefaultInstance()))
            .getNodesList()
            .stream()
            .filter(node -> node.getSlowResource() != SlowResource.SLOW_RESOURCE_NONE)
            .forEach(node -> evictedNodeNames.add(node.getMember().getName()));
        LatencySummary latency = LatencySummary.summarizeMicros(load.takeStepLatencyMicros());
        stepCount += latency.count();
        run.getLog()
            .printLine("%s: %d steps, %s", phase, latency.count(), latency.formatPercentiles());
      }
      double rate = stepCount * 1e9 / (System.nanoTime() - startNanos);
      run.addMeasurement("throughput, " + phase, rate, "steps/s");
      return rate;
    }
  }
}
