package dev.anabranch.testkit.check.scenario;

import dev.anabranch.protocol.admin.RetireSiteRequest;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.record.Outage;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import java.io.IOException;
import java.time.Duration;

/**
 * Holds the replication of the active site for 20 s, and kills the site. It returns after {@code
 * duration}, or is then retired if the outage is permanent.
 */
public record SiteOutage(Duration duration, boolean isPermanent) {
  private static final Duration FAULT_FREE_DURATION = Duration.ofSeconds(8);
  private static final Duration HOLD_DURATION = Duration.ofSeconds(20);

  void injectFault(LocalCluster cluster, CheckRun run) throws IOException {
    run.getReports().waitUntilReconciled();
    String site = run.waitForActiveSite();
    long startMillis = System.currentTimeMillis();
    Polling.sleepFor(FAULT_FREE_DURATION);

    run.getLog()
        .printLine("Holding the replication of %s for %d s", site, HOLD_DURATION.toSeconds());
    long holdMillis = System.currentTimeMillis();
    cluster.holdReplication(site);
    Polling.sleepFor(HOLD_DURATION);
    cluster.kill(site);
    long killMillis = System.currentTimeMillis();
    cluster.heal();

    String newSite = run.getReports().waitForActiveSite(run.getOtherSites(site));
    long takeoverMillis = System.currentTimeMillis();
    run.getLog().printLine("%s has taken over from the killed site %s", newSite, site);
    Polling.sleepFor(duration.minusMillis(takeoverMillis - killMillis));

    run.getLog().printLine(isPermanent ? "Retiring %s" : "Restarting %s", site);
    if (!isPermanent) {
      cluster.restartSite(site);
      run.getReports().waitUntilReconciled();
    }
    run.recordOutage(
        new Outage(
            site,
            startMillis,
            holdMillis,
            killMillis,
            takeoverMillis,
            System.currentTimeMillis(),
            isPermanent));
    if (isPermanent) {
      RetireSiteRequest request = RetireSiteRequest.newBuilder().setSite(site).build();
      run.getClients().callSite(newSite, client -> client.getAdminService().retireSite(request));
    }
  }
}
