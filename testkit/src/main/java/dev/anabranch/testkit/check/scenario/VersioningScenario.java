package dev.anabranch.testkit.check.scenario;

import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.Scenario;
import dev.anabranch.testkit.check.versioning.VersionedClient;
import dev.anabranch.testkit.check.versioning.VersionedWorkers;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import io.temporal.common.VersioningBehavior;
import java.io.IOException;
import java.util.List;

/**
 * Forks workflows of a draining, a current and a ramping version by a forced failover. Every task
 * of a workflow, on both branches, must run on one version.
 */
public final class VersioningScenario implements Scenario {
  private static final List<String> BUILD_IDS = List.of("draining", "current", "ramping");
  private static final int GROUP_SIZE = 15;
  private static final float RAMP_PERCENTAGE = 50;

  @Override
  public String getName() {
    return "versioning";
  }

  @Override
  public void configureCluster(ClusterOptions.Builder options) {
    new FailoverScenario().configureCluster(options);
  }

  @Override
  public void injectFaults(LocalCluster cluster, CheckRun run) throws IOException {
    try (VersionedWorkers workers = new VersionedWorkers()) {
      for (String site : run.getDeployment().getSites()) {
        BUILD_IDS.forEach(
            buildId -> workers.startWorker(run.getClients().pickClient(site), buildId));
      }
      forkWorkflows(cluster, run);
    }
  }

  private static void forkWorkflows(LocalCluster cluster, CheckRun run) throws IOException {
    String oldSite = run.waitForActiveSite();
    String newSite = run.pickRandom(run.getOtherSites(oldSite));
    VersionedClient client = new VersionedClient(run);
    client.setRouting("draining", "", 0);
    client.addWorkflows(VersioningBehavior.PINNED, GROUP_SIZE);
    client.runStep(oldSite);
    client.setRouting("current", "ramping", RAMP_PERCENTAGE);
    client.addWorkflows(VersioningBehavior.PINNED, GROUP_SIZE);
    client.addWorkflows(VersioningBehavior.AUTO_UPGRADE, GROUP_SIZE);
    client.runStep(oldSite);
    run.getReports().waitUntilReplicated();

    run.getLog().printLine("Holding the replication of %s", oldSite);
    cluster.holdReplication(oldSite);
    // The starts of these workflows roll back too.
    client.addWorkflows(VersioningBehavior.PINNED, GROUP_SIZE);
    client.runStep(oldSite);
    cluster.kill(oldSite);
    run.failOver(newSite, /* force= */ true);
    client.runStep(newSite);

    cluster.heal();
    cluster.start(oldSite);
    cluster.waitUntilReady(oldSite);
    run.getReports().waitUntilReconciled();
    client.finishWorkflows();
    for (String buildId : BUILD_IDS) {
      long rollbackCount = client.countRollbacks(oldSite, buildId);
      run.addCount("workflows of the " + buildId + " version that rolled back", rollbackCount);
      if (rollbackCount == 0) {
        run.addError("No workflow of the " + buildId + " version rolled back");
      }
    }
  }
}
