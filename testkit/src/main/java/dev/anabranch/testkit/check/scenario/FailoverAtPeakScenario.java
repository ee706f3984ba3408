package dev.anabranch.testkit.check.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.EvictingQueue;
import dev.anabranch.testkit.bench.FailoverLoad;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.Scenario;
import dev.anabranch.testkit.check.workload.Deployment;
import dev.anabranch.testkit.client.LatencySummary;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.HealthProbe;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import org.HdrHistogram.Histogram;

/**
 * Kills the active site under the cold workload, and measures how soon a site that has never been
 * active carries the whole load. The check fails after a wrong result or a failed call.
 *
 * @param pollerCount the concurrent polls per node and task kind
 */
public record FailoverAtPeakScenario(int stepsPerSecond, int pollerCount) implements Scenario {
  /** The mean time between two signals to one workflow, which sets the number of workflows. */
  private static final int WAKE_INTERVAL_SECONDS = 5;

  private static final int STEADY_SECONDS = 20;
  private static final int RECOVERY_TARGET_SECONDS = 20;
  private static final int PERIOD_SECONDS = 10;
  private static final int OBSERVED_SECONDS = 60;
  private static final String STEADY_PERIOD = "before the kill";
  private static final Duration RESTART_TIMEOUT = Duration.ofMinutes(10);

  public FailoverAtPeakScenario {
    checkArgument(stepsPerSecond > 0, "the rate is %s, expected at least 1", stepsPerSecond);
    checkArgument(pollerCount > 0, "the poller count is %s, expected at least 1", pollerCount);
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
    try (FailoverLoad load = createLoad(run, site)) {
      startSignals(run, load);
      measurePeriod(run, load, STEADY_PERIOD, STEADY_SECONDS);

      long killMillis = System.currentTimeMillis();
      load.suspendRouting();
      cluster.kill(site);
      measureFailover(run, load, site, killMillis);

      cluster.start(site);
      cluster.waitUntilReady(site);
      checkResults(run, load);
    }
  }

  /** Runs the scenario on any deployment, whose operator kills and restarts the active site. */
  public void applyLoad(CheckRun run) throws IOException {
    String site = run.waitForActiveSite();
    try (FailoverLoad load = createLoad(run, site);
        HealthProbe probe = new HealthProbe(run.getDeployment().getAddresses(site).getFirst())) {
      startSignals(run, load);
      run.getLog().printLine("Kill all nodes of %s at once, at any time from now", site);
      long killMillis = measureUntilKill(run, load, probe);
      load.suspendRouting();
      measureFailover(run, load, site, killMillis);

      run.getLog().printLine("Start the nodes of %s again", site);
      Polling.waitUntil(site + " to restart", RESTART_TIMEOUT, probe::isServing);
      checkResults(run, load);
    }
  }

  private FailoverLoad createLoad(CheckRun run, String site) {
    Deployment deployment = run.getDeployment();
    return new FailoverLoad(
        deployment.addressesBySite(),
        site,
        deployment.namespace(),
        WAKE_INTERVAL_SECONDS * stepsPerSecond,
        pollerCount);
  }

  private void startSignals(CheckRun run, FailoverLoad load) throws IOException {
    run.getLog().printLine("Writing the histories of the workflows");
    load.startSignals(stepsPerSecond);
    Polling.sleepFor(Duration.ofSeconds(STEADY_SECONDS));
    load.takeStepLatencyMicros();
  }

  private static void checkResults(CheckRun run, FailoverLoad load) throws IOException {
    run.getReports().waitUntilReconciled();
    load.checkResults().forEach(run::addError);
  }

  /**
   * Reports the last seconds before {@code probe} fails, and returns the time of its last success.
   */
  private static long measureUntilKill(CheckRun run, FailoverLoad load, HealthProbe probe)
      throws IOException {
    Queue<Histogram> seconds = EvictingQueue.create(STEADY_SECONDS);
    seconds.add(measureSecond(run, load, STEADY_PERIOD));
    long servingMillis = System.currentTimeMillis();
    while (true) {
      Histogram second = measureSecond(run, load, STEADY_PERIOD);
      if (!probe.isServing()) {
        reportPeriod(run, STEADY_PERIOD, seconds);
        return servingMillis;
      }
      servingMillis = System.currentTimeMillis();
      seconds.add(second);
    }
  }

  private static void measureFailover(CheckRun run, FailoverLoad load, String site, long killMillis)
      throws IOException {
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

  private static void measurePeriod(CheckRun run, FailoverLoad load, String name, int secondCount)
      throws IOException {
    List<Histogram> seconds = new ArrayList<>();
    while (seconds.size() < secondCount) {
      seconds.add(measureSecond(run, load, name));
    }
    reportPeriod(run, name, seconds);
  }

  private static Histogram measureSecond(CheckRun run, FailoverLoad load, String name)
      throws IOException {
    long startMillis = System.currentTimeMillis();
    Polling.sleepFor(Duration.ofSeconds(1));
    Histogram micros = load.takeStepLatencyMicros();
    micros.setStartTimeStamp(startMillis);
    micros.setEndTimeStamp(System.currentTimeMillis());
    LatencySummary latency = LatencySummary.summarizeMicros(micros);
    run.getLog()
        .printLine("%s: %d steps/s, %s", name, latency.count(), latency.formatPercentiles());
    return micros;
  }

  private static void reportPeriod(CheckRun run, String name, Collection<Histogram> seconds) {
    Histogram micros = new Histogram(3);
    seconds.forEach(micros::add);
    LatencySummary latency = LatencySummary.summarizeMicros(micros);
    long periodMillis = micros.getEndTimeStamp() - micros.getStartTimeStamp();
    run.addMeasurement("throughput " + name, 1000.0 * latency.count() / periodMillis, "steps/s");
    run.addMeasurement("step p99 " + name, latency.p99Millis(), "ms");
  }
}
