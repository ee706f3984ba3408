package dev.anabranch.testkit.check.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.Stats;
import dev.anabranch.testkit.bench.AdjustableLoad;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.Scenario;
import dev.anabranch.testkit.check.workload.Deployment;
import dev.anabranch.testkit.client.LatencySummary;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Measures the active site's saturation throughput, offers three times as much for {@code
 * duration}, and measures the recovery. Then each {@link Interference} runs beside a moderate load.
 * The check fails after a failover, a wrong result, a repeated saved step or a failed call other
 * than a refused start.
 *
 * @param pollerCount the concurrent polls per node and task kind
 */
public record OverloadScenario(Duration duration, int pollerCount) implements Scenario {
  private static final Duration INTERVAL = Duration.ofSeconds(10);
  private static final Duration RECOVERY_INTERVAL = Duration.ofSeconds(1);
  private static final int RECOVERY_INTERVAL_COUNT = 40;
  private static final int WARM_UP_INTERVAL_COUNT = 3;
  private static final double WARM_UP_GAIN_FACTOR = 1.03;
  private static final int SATURATING_WORKFLOW_COUNT = 1_024;
  private static final double OVERLOAD_FACTOR = 3;
  private static final double MODERATE_LOAD_FACTOR = 0.3;

  /** Latency is normal while the p99 of each second is at most this multiple of the baseline's. */
  private static final double NORMAL_LATENCY_FACTOR = 2;

  private static final int NORMAL_INTERVAL_COUNT = 5;

  public OverloadScenario {
    checkArgument(
        duration.compareTo(INTERVAL) >= 0,
        "the duration is %s, expected at least %s",
        duration,
        INTERVAL);
    checkArgument(pollerCount > 0, "the poller count is %s, expected at least 1", pollerCount);
  }

  @Override
  public String getName() {
    return "overload";
  }

  @Override
  public void configureCluster(ClusterOptions.Builder options) {
    options.setRoundTrips(Duration.ofMillis(40), Duration.ofMillis(150)).setPartitionCount(12);
  }

  @Override
  public void injectFaults(LocalCluster cluster, CheckRun run) throws IOException {
    applyLoad(run);
  }

  /** Runs the scenario on any deployment. */
  public void applyLoad(CheckRun run) throws IOException {
    String site = run.waitForActiveSite();
    long failoverVersion = getFailoverVersion(run, site);
    Deployment deployment = run.getDeployment();
    AdjustableLoad load =
        new AdjustableLoad(deployment.getAddresses(site), deployment.namespace(), pollerCount);
    try (load) {
      LoadMeter meter = new LoadMeter(run, load);
      load.setConcurrency(SATURATING_WORKFLOW_COUNT);
      double saturationRate = measureSaturation(meter);
      run.addMeasurement("saturation throughput", saturationRate, "steps/s");
      double moderateRate = MODERATE_LOAD_FACTOR * saturationRate;
      load.setRate(moderateRate);
      meter.measureRates("settling", 2);
      double baselineMillis = meter.measureLatency("before the overload");
      load.setRate(OVERLOAD_FACTOR * saturationRate);
      measureOverload(run, meter, saturationRate);
      load.setRate(moderateRate);
      measureRecovery(run, meter, baselineMillis);
      for (Interference interference : Interference.values()) {
        interference.runDuring(
            run, site, moderateRate, () -> meter.measureLatency("beside " + interference));
        meter.measureRates("settling", 1);
      }
    }
    load.getFailures().forEach(run::addError);
    run.addCount("repeated steps of the load", load.getRepeatedStepCount());
    run.addCount("steps of refused or completed workflows", load.getUntrackedStepCount());
    if (load.getRepeatedSavedStepCount() > 0) {
      run.addError(load.getRepeatedSavedStepCount() + " acknowledged steps of the load ran again");
    }
    if (getFailoverVersion(run, site) != failoverVersion) {
      run.addError("the load caused a failover from " + site);
    }
  }

  /** Continues while the JIT compiler still raises the throughput. */
  private static double measureSaturation(LoadMeter meter) throws IOException {
    double previousRate = 0;
    double rate = Collections.max(meter.measureRates("closed loop", WARM_UP_INTERVAL_COUNT));
    while (rate > WARM_UP_GAIN_FACTOR * previousRate) {
      previousRate = rate;
      rate = Collections.max(meter.measureRates("closed loop", WARM_UP_INTERVAL_COUNT));
    }
    return Math.max(rate, previousRate);
  }

  private void measureOverload(CheckRun run, LoadMeter meter, double saturationRate)
      throws IOException {
    List<Double> rates = meter.measureRates("overload", (int) duration.dividedBy(INTERVAL));
    double peakRate = Math.max(saturationRate, Collections.max(rates));
    run.addMeasurement("peak throughput in 10 s", peakRate, "steps/s");
    run.addMeasurement(
        "mean throughput under overload", 100 * Stats.meanOf(rates) / peakRate, "% of peak");
    run.addMeasurement(
        "lowest throughput in 10 s of overload",
        100 * Collections.min(rates) / peakRate,
        "% of peak");
  }

  /** Reports the start of the first five seconds of normal latency. */
  private static void measureRecovery(CheckRun run, LoadMeter meter, double baselineMillis)
      throws IOException {
    int normalCount = 0;
    int intervalCount = 0;
    while (normalCount < NORMAL_INTERVAL_COUNT && intervalCount < RECOVERY_INTERVAL_COUNT) {
      LatencySummary latency = meter.measureInterval("recovery", RECOVERY_INTERVAL);
      boolean isNormal =
          latency.count() > 0 && latency.p99Millis() <= NORMAL_LATENCY_FACTOR * baselineMillis;
      normalCount = isNormal ? normalCount + 1 : 0;
      intervalCount++;
    }
    String name =
        normalCount == NORMAL_INTERVAL_COUNT ? "latency normal after" : "latency not normal after";
    run.addMeasurement(name, intervalCount - normalCount, "s");
    meter.measureLatency("after the overload");
  }

  private static long getFailoverVersion(CheckRun run, String site) throws IOException {
    return run.getReports().describeNamespace(site).getNamespace().getFailoverVersion();
  }

  private record LoadMeter(CheckRun run, AdjustableLoad load) {
    List<Double> measureRates(String phase, int intervalCount) throws IOException {
      List<Double> rates = new ArrayList<>();
      while (rates.size() < intervalCount) {
        rates.add((double) measureInterval(phase, INTERVAL).count() / INTERVAL.toSeconds());
      }
      return rates;
    }

    /** Reports and returns the p99 step latency of one interval, in milliseconds. */
    double measureLatency(String phase) throws IOException {
      LatencySummary latency = measureInterval(phase, INTERVAL);
      run.addMeasurement("step p50 " + phase, latency.p50Millis(), "ms");
      run.addMeasurement("step p99 " + phase, latency.p99Millis(), "ms");
      return latency.p99Millis();
    }

    LatencySummary measureInterval(String phase, Duration interval) throws IOException {
      load.takeStepLatency();
      Polling.sleepFor(interval);
      LatencySummary latency = load.takeStepLatency();
      long refusedCount = load.takeRefusedStartCount();
      run.addCount("refused starts", refusedCount);
      run.getLog()
          .printLine(
              "%s: %d steps/s, %s, %d starts refused",
              phase,
              latency.count() / interval.toSeconds(),
              latency.formatPercentiles(),
              refusedCount);
      return latency;
    }
  }
}
