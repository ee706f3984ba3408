package dev.anabranch.tools.check.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import dev.anabranch.tools.bench.FailoverLoad;
import dev.anabranch.tools.check.CheckRun;
import dev.anabranch.tools.check.Scenario;
import dev.anabranch.tools.check.workload.Deployment;
import dev.anabranch.tools.client.LatencySummary;
import dev.anabranch.tools.cluster.ClusterOptions;
import dev.anabranch.tools.cluster.LocalCluster;
import dev.anabranch.tools.cluster.Polling;
import java.io.IOException;
import java.time.Duration;
import org.HdrHistogram.Histogram;

/**
 * Kills the active site under the cold workload, and measures how soon a site that has never been
 * active carries the whole load. The check fails after a wrong result or a failed call.
 */
public record FailoverAtPeakScenario(int stepsPerSecond) implements Scenario {
  /** The mean time between two signals to one workflow, which sets the number of workflows. */
  private static final int WAKE_INTERVAL_SECONDS = 5;

  private static final int STEADY_SECONDS = 20;
  private static final int RECOVERY_TARGET_SECONDS = 20;
  private static final int PERIOD_SECONDS = 10;
  private static final int OBSERVED_SECONDS = 60;

  public FailoverAtPeakScenario {
    checkArgument(stepsPerSecond > 0, "the rate is %s, expected at least 1", stepsPerSecond);
  }

  @Override
  public String getName() {
    return "failover-at-peak";
  }

  @Override
  public void configureCluster(ClusterOptions.Builder options) {
    options.setRoundTrips(Duration.ofMillis(40), Duration.ofMillis(150));
  }

  @Override
  public void injectFaults(LocalCluster cluster, CheckRun run) throws IOException {
    String site = run.waitForActiveSite();
    Deployment deployment = run.getDeployment();
    int workflowCount = WAKE_INTERVAL_SECONDS * stepsPerSecond;
    try (FailoverLoad load =
        new FailoverLoad(
            deployment.addressesBySite(), site, deployment.namespace(), workflowCount)) {
      run.getLog().printLine("Writing the histories of %d workflows", workflowCount);
      load.startSignals(stepsPerSecond);
      Polling.sleepFor(Duration.ofSeconds(STEADY_SECONDS));
      load.takeStepLatencyMicros();
      measurePeriod(run, load, "before the kill", STEADY_SECONDS);

      measureFailover(cluster, run, load, site);

      cluster.start(site);
      cluster.waitUntilReady(site);
      run.getReports().waitUntilReconciled();
      load.checkResults().forEach(run::addError);
    }
  }

  private static void measureFailover(
      LocalCluster cluster, CheckRun run, FailoverLoad load, String site) throws IOException {
    long killMillis = System.currentTimeMillis();
    load.suspendRouting();
    cluster.kill(site);
    String newSite = run.getReports().waitForActiveSite(run.getOtherSites(site));
    load.routeTo(newSite);
    long takeoverMillis = System.currentTimeMillis() - killMillis;
    run.addMeasurement(newSite + " active after", (double) takeoverMillis, "ms");

    int remainingSeconds = RECOVERY_TARGET_SECONDS - Math.round(takeoverMillis / 1000f);
    measurePeriod(run, load, "with the backlog", Math.max(1, remainingSeconds));
    for (int second = RECOVERY_TARGET_SECONDS;
        second < OBSERVED_SECONDS;
        second += PERIOD_SECONDS) {
      String name = "%d to %d s after the kill".formatted(second, second + PERIOD_SECONDS);
      measurePeriod(run, load, name, PERIOD_SECONDS);
    }
  }

  /** Logs each second, and reports the rate and the p99 of the whole period. */
  private static void measurePeriod(CheckRun run, FailoverLoad load, String name, int seconds)
      throws IOException {
    Histogram periodMicros = new Histogram(3);
    for (int second = 0; second < seconds; second++) {
      Polling.sleepFor(Duration.ofSeconds(1));
      Histogram micros = load.takeStepLatencyMicros();
      periodMicros.add(micros);
      LatencySummary latency = LatencySummary.summarizeMicros(micros);
      run.getLog()
          .printLine("%s: %d steps/s, %s", name, latency.count(), latency.formatPercentiles());
    }
    LatencySummary latency = LatencySummary.summarizeMicros(periodMicros);
    run.addMeasurement("throughput " + name, (double) latency.count() / seconds, "steps/s");
    run.addMeasurement("step p99 " + name, latency.p99Millis(), "ms");
  }
}
