package dev.anabranch.testkit.check.scenario;

import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.record.Isolation;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.link.LinkFault;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Carries out a {@link SiteFault}, and ends it once another site has taken over. */
record SiteFaultInjector(LocalCluster cluster, CheckRun run) {
  private static final int MAX_FORK_ATTEMPTS = 3;

  void injectFault(SiteFault fault) throws IOException {
    String activeSite = run.waitForActiveSite();
    run.getLog().printLine("%s at %s", fault, activeSite);
    TimedFailovers failovers = new TimedFailovers(cluster, run);
    switch (fault) {
      case GRACEFUL_FAILOVER ->
          failovers.failOverGracefully(run.pickRandom(run.getOtherSites(activeSite)));
      case KILL -> failovers.killSite(activeSite);
      case ISOLATION -> isolateSite(activeSite);
      case PAUSE -> pauseSite(activeSite);
      case REPEATED_FORCED_FAILOVER -> forceTwoFailovers(activeSite);
      case KILL_WITH_UNEQUAL_LAG -> killSiteWithUnequalLag(activeSite);
      case FORCED_FAILOVER_WITH_STALE_TOKENS -> presentStaleTokens(activeSite);
    }
  }

  private void killSiteWithUnequalLag(String site) throws IOException {
    List<String> survivors = new ArrayList<>(run.getOtherSites(site));
    Collections.shuffle(survivors, run.getRandom());
    String informedSite = survivors.getFirst();
    String laggingSite = survivors.getLast();
    cluster.addFaults(
        new LinkFault(LinkFault.Kind.HELD_REPLICATION, site, laggingSite),
        new LinkFault(LinkFault.Kind.HELD_REPLICATION, informedSite, laggingSite));
    run.runWorkloadFor(1_500);
    ScriptedWorkflow workflow = ScriptedWorkflow.startWorkflow(run, site);
    workflow.waitUntilStored(informedSite);
    cluster.kill(site);
    // The held data of a closed connection is discarded, so only a relay can supply it now.
    cluster.heal();
    run.getLog().printLine("%s has taken over", run.getReports().waitForActiveSite(survivors));
    workflow.waitUntilStored(laggingSite);
    run.getReports().withSites(survivors).waitUntilReplicated();
    run.addCount("starts relayed for a dead site", 1);
    cluster.restartSite(site);
  }

  private StaleTokenProbe forkWorkflows(String activeSite) throws IOException {
    String site = activeSite;
    for (int attempt = 1; attempt <= MAX_FORK_ATTEMPTS; attempt++) {
      String newSite = run.pickRandom(run.getOtherSites(site));
      StaleTokenProbe probe = new StaleTokenProbe(run, site, newSite);
      cluster.holdReplication(LinkFault.OTHERS);
      probe.startLosingTasks();
      run.failOver(newSite, true);
      if (probe.tryStartWinningTasks()) {
        return probe;
      }
      run.getLog().printLine("%s has fetched the tasks of %s, so no token is stale", newSite, site);
      cluster.heal();
      run.getReports().waitUntilReplicated();
      site = run.waitForActiveSite();
    }
    throw new IOException(
        "None of " + MAX_FORK_ATTEMPTS + " forced failovers with held replication caused a fork");
  }

  private void presentStaleTokens(String site) throws IOException {
    StaleTokenProbe probe = forkWorkflows(site);
    probe.presentLosingTokens(/* isReplicationHeld= */ true);
    cluster.heal();
    run.getReports().waitUntilReplicated();
    probe.presentLosingTokens(/* isReplicationHeld= */ false);
    probe.completeWinningTasks();
  }

  private void isolateSite(String site) throws IOException {
    if (run.getRandom().nextBoolean()) {
      cluster.isolate(site);
    } else {
      cluster.addFaults(new LinkFault(LinkFault.Kind.CUT, site, LinkFault.OTHERS));
    }
    long failureMillis = System.currentTimeMillis();
    new TimedFailovers(cluster, run).waitForTakeover("site isolated", site, failureMillis);
    run.addIsolation(new Isolation(site, failureMillis, System.currentTimeMillis()));
    cluster.heal();
  }

  private void pauseSite(String site) throws IOException {
    cluster.holdReplication(site);
    run.runWorkloadFor(500);
    long failureMillis = System.currentTimeMillis();
    cluster.pause(site);
    new TimedFailovers(cluster, run).waitForTakeover("site paused", site, failureMillis);
    cluster.resume(site);
    cluster.heal();
  }

  private void forceTwoFailovers(String site) throws IOException {
    cluster.holdReplication(LinkFault.OTHERS);
    String secondSite = run.pickRandom(run.getOtherSites(site));
    run.runWorkloadFor(1_500);
    run.failOver(secondSite, true);
    run.runWorkloadFor(1_500);
    run.failOver(run.pickRandom(run.getOtherSites(secondSite)), true);
    run.runWorkloadFor(1_500);
    cluster.heal();
  }
}
