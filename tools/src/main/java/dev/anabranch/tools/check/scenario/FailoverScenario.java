package dev.anabranch.tools.check.scenario;

import dev.anabranch.tools.check.CheckRun;
import dev.anabranch.tools.check.Scenario;
import dev.anabranch.tools.cluster.ClusterOptions;
import dev.anabranch.tools.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Every kind of {@link SiteFault} once, in a seeded order, over links with delay and loss. */
public final class FailoverScenario implements Scenario {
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
  public void injectFaults(LocalCluster cluster, CheckRun run) throws IOException {
    List<SiteFault> faults = new ArrayList<>(List.of(SiteFault.values()));
    Collections.shuffle(faults, run.getRandom());
    for (SiteFault fault : faults) {
      new SiteFaultInjector(cluster, run).injectFault(fault);
      // Short, so that the next fault often meets an unfinished reconciliation.
      run.runWorkloadFor(1_000);
    }
  }
}
