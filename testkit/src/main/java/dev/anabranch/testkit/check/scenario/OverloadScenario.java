package dev.anabranch.testkit.check.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CaseFormat;
import com.google.common.math.Stats;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.anabranch.testkit.bench.AdjustableLoad;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.Scenario;
import dev.anabranch.testkit.check.workload.Deployment;
import dev.anabranch.testkit.client.LatencySummary;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import dev.anabranch.testkit.cluster.Slowdown;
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
public record OverloadScenario(Duration duration, int pollerCount, Variant variant)
    implements Scenario {
  /** What else happens to a local cluster. */
  public enum Variant {
    PLAIN,
    /** Every sync at the active site takes {@code SLOW_SYNC_DELAY} longer, from the start. */
    SLOW_DISK,
    /** The overload begins at a site that has just taken over, while the killed one returns. */
    AFTER_FAILOVER;

    @Override
    public String toString() {
      return CaseFormat.UPPER_UNDERSCORE.to(CaseFormat.LOWER_HYPHEN, name());
    }
  }

  private static final Duration SLOW_SYNC_DELAY = Duration.ofMillis(20);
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
    if (variant == Variant.SLOW_DISK) {
      options.setEmulateDisks(true);
    }
  }

  @Override
  public void injectFaults(LocalCluster cluster, CheckRun run) throws IOException {
    String site = run.waitForActiveSite();
    if (variant == Variant.SLOW_DISK) {
      cluster.slowDown(site, Slowdown.Resource.DISK, SLOW_SYNC_DELAY);
    }
    if (variant != Variant.AFTER_FAILOVER) {
      applyLoad(run);
      return;
    }
    Baseline baseline = runWithLoad(run, site, OverloadScenario::measureBaseline);
    cluster.kill(site);
    List<String> otherSites = new ArrayList<>(run.getDeployment().getSites());
    otherSites.remove(site);
    String newSite = run.getReports().waitForActiveSite(otherSites);
    cluster.start(site);
    runWithLoad(run, newSite, meter -> applyOverload(meter, newSite, baseline));
    cluster.waitUntilReady(site);
  }

  /** Runs the plain variant on any deployment. */
  public void applyLoad(CheckRun run) throws IOException {
    String site = run.waitForActiveSite();
    runWithLoad(run, site, meter -> applyOverload(meter, site, measureBaseline(meter)));
  }

  private static Baseline measureBaseline(LoadMeter meter) throws IOException {
    meter.load().setConcurrency(SATURATING_WORKFLOW_COUNT);
    double saturationRate = measureSaturation(meter);
    meter.run().addMeasurement("saturation throughput", saturationRate, "steps/s");
    meter.load().setRate(MODERATE_LOAD_FACTOR * saturationRate);
    meter.measureRates("settling", 2);
    return new Baseline(saturationRate, meter.measureLatency("before the overload"));
  }

  private Baseline applyOverload(LoadMeter meter, String site, Baseline baseline)
      throws IOException {
    CheckRun run = meter.run();
    double moderateRate = MODERATE_LOAD_FACTOR * baseline.saturationRate();
    meter.load().setRate(OVERLOAD_FACTOR * baseline.saturationRate());
    measureOverload(run, meter, baseline.saturationRate());
    meter.load().setRate(moderateRate);
    measureRecovery(run, meter, baseline.p99Millis());
    for (Interference interference : Interference.values()) {
      interference.runDuring(
          run, site, moderateRate, () -> meter.measureLatency("beside " + interference));
      meter.measureRates("settling", 1);
    }
    return baseline;
  }

  /** Runs {@code phase} with workers at {@code site}, and then checks the load's results. */
  @CanIgnoreReturnValue
  private Baseline runWithLoad(CheckRun run, String site, Phase phase) throws IOException {
    long failoverVersion = getFailoverVersion(run, site);
    Deployment deployment = run.getDeployment();
    AdjustableLoad load =
        new AdjustableLoad(deployment.getAddresses(site), deployment.namespace(), pollerCount);
    Baseline baseline;
    try (load) {
      baseline = phase.applyLoad(new LoadMeter(run, load));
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
    return baseline;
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

  /** The throughput at saturation, and the step p99 at a moderate load. */
  private record Baseline(double saturationRate, double p99Millis) {}

  private interface Phase {
    /** Returns the baseline that the phase has measured or used. */
    Baseline applyLoad(LoadMeter meter) throws IOException;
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
