package dev.anabranch.tools.simulation.scenario;

import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DeclareSitesLostRequest;
import dev.anabranch.tools.simulation.environment.Route;
import java.time.Duration;
import java.util.List;

/**
 * Loses confirmed history, which creates orphans: one site lacks what the two others store, and
 * declares them lost. They return when the test heals all faults.
 */
public final class DeclaredLoss {
  private static final Duration LEASE_EXPIRY = Duration.ofSeconds(10);
  private static final Duration RECONCILIATION_DELAY = Duration.ofSeconds(30);

  private DeclaredLoss() {}

  /** Holds all replication to {@code survivor}. The third site still confirms. */
  public static void holdReplicationTo(Scenario scenario, String survivor) {
    for (String site : listOtherSites(scenario, survivor)) {
      scenario
          .getNetwork()
          .holdFrames(Route.matchReplication().and(Route.matchOneWay(site, survivor)));
    }
  }

  public static void declareOtherSitesLost(Scenario scenario, String survivor) {
    scenario.expectLossOfConfirmedHistory();
    SimulatedSite site = scenario.getSite(survivor);
    site.isolate();
    scenario.getSites().stream()
        .filter(other -> !other.equals(site))
        .forEach(SimulatedSite::killNodes);
    scenario.runFor(LEASE_EXPIRY);
    site.getClient()
        .call(
            AdminServiceGrpc.getDeclareSitesLostMethod(),
            DeclareSitesLostRequest.newBuilder()
                .addAllLostSites(listOtherSites(scenario, survivor))
                .setConfirmed(true)
                .build());
    site.getClient().awaitActive();
  }

  /** Makes {@code survivor} fork only {@code workflowId}, and returns the lost sites. */
  public static void rollBackWorkflow(Scenario scenario, String survivor, String workflowId) {
    declareOtherSitesLost(scenario, survivor);
    scenario.getSite(survivor).getClient().signalWorkflow(workflowId, "rival");
    returnLostSites(scenario);
  }

  public static void returnLostSites(Scenario scenario) {
    scenario.healFaults();
    scenario.awaitReplication();
    scenario.runFor(RECONCILIATION_DELAY);
  }

  private static List<String> listOtherSites(Scenario scenario, String survivor) {
    return scenario.getSites().stream()
        .map(SimulatedSite::getName)
        .filter(name -> !name.equals(survivor))
        .toList();
  }
}
