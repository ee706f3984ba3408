package dev.anabranch.testkit.check.scenario;

import dev.anabranch.testkit.check.CheckReport;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.Scenario;
import dev.anabranch.testkit.client.ProgressLog;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * Random node and site faults on one cluster, in rounds. Each round has its own workflows and is
 * judged separately, which bounds the checker's memory. No fault ends the process of {@link
 * #LONG_RUNNING_NODE}, so a leak accumulates there.
 */
public final class SoakScenario implements Scenario {
  private static final String LONG_RUNNING_SITE = "east";
  private static final String LONG_RUNNING_NODE = "east-1";
  private static final int FAULTS_PER_ROUND = 8;
  private static final int FAULTS_PER_SITE_FAULT = 3;

  private final Duration duration;
  private final ResourceMonitor resources = new ResourceMonitor();

  public SoakScenario(Duration duration) {
    this.duration = duration;
  }

  @Override
  public String getName() {
    return "soak";
  }

  @Override
  public void configureCluster(ClusterOptions.Builder options) {
    new NodeFaultScenario(3, List.of(NodeFault.values())).configureCluster(options);
    options
        .setLinkQuality(Duration.ofMillis(10), 0.01, 0)
        // Small enough to fill early, so that later growth of the heap is a leak.
        .addDefaultSetting("resources.workflow-cache-size", "8MiB");
  }

  @Override
  public void injectFaults(LocalCluster cluster, CheckRun run) throws IOException {
    for (int index = 0; index < FAULTS_PER_ROUND; index++) {
      if (run.getRandom().nextInt(FAULTS_PER_SITE_FAULT) == 0) {
        injectSiteFault(cluster, run);
      } else {
        injectNodeFault(cluster, run);
      }
      run.runWorkloadFor(3_000);
    }
    for (String site : run.getDeployment().getSites()) {
      cluster.waitUntilReady(site);
    }
  }

  @Override
  public CheckReport runRounds(LocalCluster cluster, Round round, ProgressLog log)
      throws IOException {
    long endNanos = System.nanoTime() + duration.toNanos();
    CheckReport report = round.runRound(0);
    for (int index = 1; report.hasPassed(); index++) {
      resources.sampleNodes(cluster);
      log.printLine(
          "Round %d passed. %s: %s",
          index, LONG_RUNNING_NODE, resources.getLastSample(LONG_RUNNING_NODE));
      if (System.nanoTime() - endNanos >= 0) {
        break;
      }
      report = report.addRound(round.runRound(index));
    }
    return report.addFindings(resources.findLeaks(), resources.measureGrowth());
  }

  private static void injectSiteFault(LocalCluster cluster, CheckRun run) throws IOException {
    boolean canKillSite = !run.waitForActiveSite().equals(LONG_RUNNING_SITE);
    List<SiteFault> faults =
        Stream.of(SiteFault.values())
            .filter(fault -> canKillSite || !fault.restartsAllNodes())
            .toList();
    new SiteFaultInjector(cluster, run).injectFault(run.pickRandom(faults));
  }

  /** Half of the faults are at the active site, and the others at any site. */
  private static void injectNodeFault(LocalCluster cluster, CheckRun run) throws IOException {
    String activeSite = run.waitForActiveSite();
    String site =
        run.getRandom().nextBoolean() ? activeSite : run.pickRandom(run.getDeployment().getSites());
    NodeFaultInjector injector = new NodeFaultInjector(cluster, run, site);
    List<String> nodes = injector.shuffleNodes();
    boolean canKillSite = !nodes.remove(LONG_RUNNING_NODE);
    List<NodeFault> faults =
        Stream.of(NodeFault.values())
            .filter(fault -> canKillSite || !fault.restartsAllNodes())
            .toList();
    injector.injectFault(run.pickRandom(faults), nodes);
  }
}
