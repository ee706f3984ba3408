package dev.anabranch.testkit.check.scenario;

import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.cluster.SiteControl;
import dev.anabranch.testkit.link.LinkFault;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;

/** Causes a graceful or an automatic failover, and reports how long writes waited for it. */
record TimedFailovers(SiteControl cluster, CheckRun run) {
  private static final int MAX_GRACEFUL_ATTEMPTS = 5;

  void failOverGracefully(String targetSite) throws IOException {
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

  void killSite(String site) throws IOException {
    String heldSite =
        run.getRandom().nextInt(3) == 0
            ? run.pickRandom(run.getOtherSites(site))
            : LinkFault.OTHERS;
    cluster.addFaults(new LinkFault(LinkFault.Kind.HELD_REPLICATION, site, heldSite));
    run.runWorkloadFor(2_000);
    long failureMillis = cluster.killSite(site).toEpochMilli();
    waitForTakeover("site killed", site, failureMillis);
    cluster.heal();
    cluster.restartSite(site);
  }

  void waitForTakeover(String name, String failedSite, long failureMillis) throws IOException {
    String newSite = run.getReports().waitForActiveSite(run.getOtherSites(failedSite));
    run.measureTakeover(name, newSite, failureMillis);
    run.getLog().printLine("%s has taken over", newSite);
    run.runWorkloadFor(1_500);
  }
}
