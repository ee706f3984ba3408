package dev.anabranch.testkit.check.scenario;

import dev.anabranch.testkit.check.CheckReport;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.Scenario;
import dev.anabranch.testkit.client.ProgressLog;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Every kind of {@link SiteFault} once, in a seeded order, over links with delay and loss. A {@link
 * SiteOutage} can follow in a second round, because a lost site takes its rollback records with it.
 */
public final class FailoverScenario implements Scenario {
  private final @Nullable SiteOutage outage;
  private boolean hasInjectedSiteFaults;

  public FailoverScenario() {
    this(null);
  }

  public FailoverScenario(@Nullable SiteOutage outage) {
    this.outage = outage;
  }

  @Override
  public String getName() {
    return "failover";
  }

  @Override
  public void configureCluster(ClusterOptions.Builder options) {
    options
        .setRoundTrips(Duration.ofMillis(40), Duration.ofMillis(150))
        .setLinkQuality(Duration.ofMillis(10), 0.01, 0)
        .addJvmOptions(ClusterOptions.SHORT_RUN_JVM_OPTIONS);
  }

  @Override
  public CheckReport runRounds(LocalCluster cluster, Round round, ProgressLog log)
      throws IOException {
    CheckReport report = round.runRound(0);
    return outage != null && report.hasPassed() ? report.addRound(round.runRound(1)) : report;
  }

  @Override
  public void injectFaults(LocalCluster cluster, CheckRun run) throws IOException {
    run.startControlTraffic();
    if (outage != null && hasInjectedSiteFaults) {
      outage.injectFault(cluster, run);
      return;
    }
    hasInjectedSiteFaults = true;
    List<SiteFault> faults = new ArrayList<>(List.of(SiteFault.values()));
    Collections.shuffle(faults, run.getRandom());
    for (SiteFault fault : faults) {
      new SiteFaultInjector(cluster, run).injectFault(fault);
      // Short, so that the next fault often meets an unfinished reconciliation.
      run.runWorkloadFor(1_000);
    }
  }
}
