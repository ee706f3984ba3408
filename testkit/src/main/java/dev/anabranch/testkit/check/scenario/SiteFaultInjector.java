package dev.anabranch.testkit.check.scenario;

import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.record.Isolation;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.link.LinkFault;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;

/** Carries out a {@link SiteFault}, and ends it once another site has taken over. */
record SiteFaultInjector(LocalCluster cluster, CheckRun run) {
  private static final int MAX_GRACEFUL_ATTEMPTS = 5;

  void injectFault(SiteFault fault) throws IOException {
    String activeSite = run.waitForActiveSite();
    run.getLog().printLine("%s at %s", fault, activeSite);
    switch (fault) {
      case GRACEFUL_FAILOVER -> failOverGracefully(run.pickRandom(run.getOtherSites(activeSite)));
      case KILL -> killSite(activeSite);
      case ISOLATION -> isolateSite(activeSite);
      case PAUSE -> pauseSite(activeSite);
      case REPEATED_FORCED_FAILOVER -> forceTwoFailovers(activeSite);
    }
  }

  private void failOverGracefully(String targetSite) throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        run.measureWritePause("graceful failover", () -> run.failOver(targetSite, false));
        return;
      } catch (StatusRuntimeException failure) {
        // It may abort while the target is still catching up after the previous fault.
        if (failure.getStatus().getCode() != Status.Code.ABORTED
            || attempt == MAX_GRACEFUL_ATTEMPTS) {
          throw failure;
        }
        run.getLog().printLine("Retrying after %s", failure.getStatus());
      }
    }
  }

  private void killSite(String site) throws IOException {
    String heldSite =
        run.getRandom().nextInt(3) == 0
            ? run.pickRandom(run.getOtherSites(site))
            : LinkFault.OTHERS;
    cluster.addFaults(new LinkFault(LinkFault.Kind.HELD_REPLICATION, site, heldSite));
    run.runWorkloadFor(2_000);
    long failureMillis = System.currentTimeMillis();
    cluster.kill(site);
    waitForTakeover("site killed", site, failureMillis);
    cluster.heal();
    cluster.start(site);
    cluster.waitUntilReady(site);
  }

  private void isolateSite(String site) throws IOException {
    if (run.getRandom().nextBoolean()) {
      cluster.isolate(site);
    } else {
      cluster.addFaults(new LinkFault(LinkFault.Kind.CUT, site, LinkFault.OTHERS));
    }
    long failureMillis = System.currentTimeMillis();
    waitForTakeover("site isolated", site, failureMillis);
    run.addIsolation(new Isolation(site, failureMillis, System.currentTimeMillis()));
    cluster.heal();
  }

  private void pauseSite(String site) throws IOException {
    cluster.holdReplication(site);
    run.runWorkloadFor(500);
    long failureMillis = System.currentTimeMillis();
    cluster.pause(site);
    waitForTakeover("site paused", site, failureMillis);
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

  private void waitForTakeover(String name, String failedSite, long failureMillis)
      throws IOException {
    String newSite = run.getReports().waitForActiveSite(run.getOtherSites(failedSite));
    run.measureTakeover(name, newSite, failureMillis);
    run.getLog().printLine("%s has taken over", newSite);
    run.runWorkloadFor(1_500);
  }
}
