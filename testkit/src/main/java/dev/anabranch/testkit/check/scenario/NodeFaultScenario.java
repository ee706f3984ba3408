package dev.anabranch.testkit.check.scenario;

import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.Scenario;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Each of {@code faults} once, in a seeded order. With three sites, a random {@link SiteFault}
 * follows one of them. With one site nothing can roll back, so every loss is a violation.
 */
public record NodeFaultScenario(int siteCount, List<NodeFault> faults) implements Scenario {
  @Override
  public String getName() {
    return siteCount == 1 ? "single-site" : "node-faults";
  }

  @Override
  public void configureCluster(ClusterOptions.Builder options) {
    options
        .setSize(siteCount, 3)
        .setRoundTrips(Duration.ofMillis(40), Duration.ofMillis(150))
        .setRelayNodeLinks(true)
        .addJvmOptions(ClusterOptions.SHORT_RUN_JVM_OPTIONS);
  }

  @Override
  public void injectFaults(LocalCluster cluster, CheckRun run) throws IOException {
    List<NodeFault> sequence = new ArrayList<>(faults);
    Collections.shuffle(sequence, run.getRandom());
    NodeFault beforeSiteFault = run.pickRandom(sequence);
    for (NodeFault fault : sequence) {
      String site = run.waitForActiveSite();
      new NodeFaultInjector(cluster, run, site).injectFault(fault);
      cluster.waitUntilReady(site);
      if (siteCount > 1 && fault == beforeSiteFault) {
        new SiteFaultInjector(cluster, run)
            .injectFault(run.pickRandom(List.of(SiteFault.values())));
      }
      run.runWorkloadFor(1_000);
    }
  }
}
