package dev.anabranch.testkit.check.scenario;

import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.protocol.replication.PeerLag;
import dev.anabranch.testkit.bench.AdjustableLoad;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.Scenario;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import java.io.IOException;
import java.time.Duration;

/**
 * Starts workflows at a rate that links of 2 Mbit/s cannot carry, in a namespace with a maximum
 * replication lag of 5 s. The check fails after a failover, or if the lag reaches 7 s.
 */
public record ThinLinkScenario(Duration duration, int stepsPerSecond, int pollerCount)
    implements Scenario {
  private static final long BITS_PER_SECOND = 2_000_000;
  private static final long MAX_LAG_SETTING_MILLIS = 5_000;
  private static final long FAILING_LAG_MILLIS = 7_000;

  @Override
  public String getName() {
    return "thin-link";
  }

  @Override
  public void configureCluster(ClusterOptions.Builder options) {
    options
        .setRoundTrips(Duration.ofMillis(40), Duration.ofMillis(150))
        .setLinkQuality(Duration.ZERO, 0, BITS_PER_SECOND)
        .addJvmOptions(ClusterOptions.SHORT_RUN_JVM_OPTIONS);
  }

  @Override
  public void injectFaults(LocalCluster cluster, CheckRun run) throws IOException {
    String site = run.waitForActiveSite();
    String namespace = run.getDeployment().namespace();
    var update =
        UpdateNamespaceRequest.newBuilder()
            .setNamespace(namespace)
            .setSettings(
                SettingsUpdate.newBuilder()
                    .setMaxReplicationLag(Durations.fromMillis(MAX_LAG_SETTING_MILLIS)))
            .build();
    run.getClients().callSite(site, client -> client.getAdminService().updateNamespace(update));
    var load = new AdjustableLoad(run.getDeployment().getAddresses(site), namespace, pollerCount);
    try (load) {
      load.setRate(stepsPerSecond);
      measureLag(run, site, load);
    }
    load.getFailures().forEach(run::addError);
    if (run.getReports().describeNamespace(site).getNamespace().getFailoversCount() > 0) {
      run.addError("the load caused a failover from " + site);
    }
  }

  /** The lag of the nearer standby is an upper bound of the age of unconfirmed transitions. */
  private void measureLag(CheckRun run, String site, AdjustableLoad load) throws IOException {
    long maxLagMillis = 0;
    long stepCount = 0;
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < duration.toNanos()) {
      Polling.sleepFor(Duration.ofSeconds(1));
      long lagMillis =
          run.getReports().describeNamespace(site).getLagsList().stream()
              .mapToLong(PeerLag::getAgeMillis)
              .min()
              .orElseThrow();
      long newStepCount = load.takeStepLatency().count();
      long refusedCount = load.takeRefusedStartCount();
      run.getLog()
          .printLine(
              "lag %d ms, %d steps, %d starts refused", lagMillis, newStepCount, refusedCount);
      run.addCount("refused starts", refusedCount);
      maxLagMillis = Math.max(maxLagMillis, lagMillis);
      stepCount += newStepCount;
    }
    run.addMeasurement("longest lag", (double) maxLagMillis, "ms");
    run.addMeasurement("throughput", stepCount * 1e9 / (System.nanoTime() - startNanos), "steps/s");
    if (maxLagMillis >= FAILING_LAG_MILLIS) {
      run.addError(
          "the lag reached %d ms, with a limit of %d ms"
              .formatted(maxLagMillis, MAX_LAG_SETTING_MILLIS));
    }
  }
}
