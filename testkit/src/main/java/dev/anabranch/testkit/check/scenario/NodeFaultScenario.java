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
 * follows one of them, and a failover with a node down at each site follows another. With one site
 * nothing can roll back, so every loss is a violation.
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
        .setEmulateDisks(faults.stream().anyMatch(NodeFault::needsDiskEmulator))
        // The smallest size, so that faults meet checkpoints and the reuse of segments.
        .addDefaultSetting("resources.log-segment-size", "1MiB")
        .addJvmOptions(ClusterOptions.SHORT_RUN_JVM_OPTIONS);
  }

  @Override
  public void injectFaults(LocalCluster cluster, CheckRun run) throws IOException {
    List<NodeFault> sequence = new ArrayList<>(faults);
    Collections.shuffle(sequence, run.getRandom());
    NodeFault beforeSiteFault = run.pickRandom(sequence);
    NodeFault beforeDegradedFailover = run.pickRandom(sequence);
    for (NodeFault fault : sequence) {
      NodeFaultInjector injector = new NodeFaultInjector(cluster, run, run.waitForActiveSite());
      injector.injectFault(fault, injector.shuffleNodes());
      if (siteCount > 1 && fault == beforeDegradedFailover) {
        failOverWithNodesDown(cluster, run);
      }
      if (siteCount > 1 && fault == beforeSiteFault) {
        new SiteFaultInjector(cluster, run)
            .injectFault(run.pickRandom(List.of(SiteFault.values())));
      }
      run.runWorkloadFor(1_000);
    }
    for (String site : run.getDeployment().getSites()) {
      cluster.waitUntilReady(site);
    }
  }

  private static void failOverWithNodesDown(LocalCluster cluster, CheckRun run) throws IOException {
    List<String> nodes =
        run.getDeployment().getSites().stream()
            .map(site -> new NodeFaultInjector(cluster, run, site).shuffleNodes().getFirst())
            .toList();
    run.getLog().printLine("KILL at %s", nodes);
    for (String node : nodes) {
      cluster.kill(node);
    }
    new SiteFaultInjector(cluster, run)
        .injectFault(
            run.pickRandom(
                List.of(SiteFault.GRACEFUL_FAILOVER, SiteFault.REPEATED_FORCED_FAILOVER)));
    for (String node : nodes) {
      cluster.start(node);
    }
    for (String node : nodes) {
      cluster.waitUntilReady(node);
    }
  }
}
