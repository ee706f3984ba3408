package dev.anabranch.testkit.check.scenario;

import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.Scenario;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Upgrades a deployment of the previous release to this one, by the procedure in
 * docs/deployment.md. Workflows fork before the upgrade, while the releases are mixed, and after.
 *
 * @param previousRelease the installation directory of the previous release
 */
public record UpgradeScenario(Path previousRelease) implements Scenario {
  @Override
  public String getName() {
    return "upgrade";
  }

  @Override
  public void configureCluster(ClusterOptions.Builder options) {
    options
        .setInitialRelease(previousRelease)
        .setRoundTrips(Duration.ofMillis(40), Duration.ofMillis(150))
        .addJvmOptions(ClusterOptions.SHORT_RUN_JVM_OPTIONS);
  }

  @Override
  public void injectFaults(LocalCluster cluster, CheckRun run) throws IOException {
    String lastSite = run.pickRandom(run.getOtherSites(run.waitForActiveSite()));
    forkWorkflows(cluster, run, lastSite);
    run.getReports().waitUntilReconciled();
    int rollbackCount = run.getReports().listRollbacks(lastSite).size();
    run.addCount("rollbacks before the upgrade", rollbackCount);
    if (rollbackCount == 0) {
      run.addError("no workflow forked before the upgrade");
    }

    List<String> standbySites = run.getOtherSites(lastSite);
    String firstSite = standbySites.getFirst();
    upgradeSite(cluster, run, firstSite);
    // Each release has to reconcile a losing branch that the other has written.
    forkWorkflows(cluster, run, firstSite);
    forkWorkflows(cluster, run, lastSite);
    upgradeSite(cluster, run, standbySites.getLast());
    new TimedFailovers(cluster, run).failOverGracefully(firstSite);
    run.runWorkloadFor(3_000);
    if (getFormatVersion(run, firstSite) >= FormatVersions.CURRENT) {
      run.addError("the format version rose while " + lastSite + " ran the previous release");
    }
    upgradeSite(cluster, run, lastSite);
    run.excuseDroppedOperations();

    for (String site : run.getDeployment().getSites()) {
      Polling.waitUntil(
          site + " to report format version " + FormatVersions.CURRENT,
          run.getReports().timeout(),
          () -> getFormatVersion(run, site) == FormatVersions.CURRENT);
    }
    forkWorkflows(cluster, run, lastSite);
  }

  private static void upgradeSite(LocalCluster cluster, CheckRun run, String site)
      throws IOException {
    run.getLog().printLine("Upgrading %s", site);
    run.measureWritePause(
        "upgrade of " + site,
        () -> {
          cluster.stop(site);
          cluster.selectCurrentRelease(site);
          cluster.start(site);
          cluster.waitUntilReady(site);
          run.getReports().waitUntilReplicated();
        });
  }

  private static void forkWorkflows(LocalCluster cluster, CheckRun run, String targetSite)
      throws IOException {
    String activeSite = run.waitForActiveSite();
    run.getLog().printLine("Forcing a failover from %s to %s", activeSite, targetSite);
    run.runWorkloadFor(2_000);
    cluster.holdReplication(activeSite);
    run.runWorkloadFor(2_000);
    run.failOver(targetSite, true);
    run.runWorkloadFor(2_000);
    cluster.heal();
  }

  private static int getFormatVersion(CheckRun run, String site) throws IOException {
    return run.getReports().describeNamespace(site).getDeploymentFormatVersion();
  }
}
