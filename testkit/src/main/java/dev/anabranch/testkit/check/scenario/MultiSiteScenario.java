package dev.anabranch.testkit.check.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.protocol.namespace.Durability;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.Scenario;
import dev.anabranch.testkit.check.payment.AccountWorkflow;
import dev.anabranch.testkit.check.payment.DurabilityCheck;
import dev.anabranch.testkit.check.payment.PaymentClient;
import dev.anabranch.testkit.check.payment.PaymentTraffic;
import dev.anabranch.testkit.check.payment.PaymentWorkers;
import dev.anabranch.testkit.check.record.StepText;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import dev.anabranch.testkit.link.LinkFault;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Kills, isolates and forcibly replaces the active site, each time after up to 20 s of lag, under
 * payment traffic with multi-site durability. One standby site is killed first.
 *
 * @param durability of the namespace. The activity types are multi-site in either case.
 * @param directory receives the workers' logs
 */
public record MultiSiteScenario(Durability durability, int faultCount, Path directory)
    implements Scenario {
  private static final int MAX_LAG_MILLIS = 20_000;

  private enum Fault {
    KILL,
    ISOLATION,
    FORCED_FAILOVER
  }

  public MultiSiteScenario {
    checkArgument(faultCount > 0, "the fault count is %s, expected at least 1", faultCount);
  }

  @Override
  public String getName() {
    return durability == Durability.DURABILITY_MULTI_SITE
        ? "multi-site-writes"
        : "multi-site-steps";
  }

  @Override
  public void configureCluster(ClusterOptions.Builder options) {
    new FailoverScenario().configureCluster(options);
  }

  @Override
  public void injectFaults(LocalCluster cluster, CheckRun run) throws IOException {
    enableDurability(run);
    PaymentClient payments = new PaymentClient(run);
    try (PaymentWorkers workers = new PaymentWorkers(cluster, directory)) {
      for (String site : run.getDeployment().getSites()) {
        workers.startWorker(site);
      }
      DurabilityCheck check = new DurabilityCheck(run, payments, workers);
      FaultInjector injector = new FaultInjector(cluster, run, workers, check, durability);
      PaymentTraffic.runWithPayments(
          payments, run.getRandom(), () -> injector.injectFaults(faultCount));
      payments.closeAccounts();
      check.checkWorkerLogs(run.waitForActiveSite());
    }
  }

  private void enableDurability(CheckRun run) throws IOException {
    var request = UpdateNamespaceRequest.newBuilder().setNamespace(run.getDeployment().namespace());
    request
        .getSettingsBuilder()
        .setDurability(durability)
        .getMultiSiteActivityTypesBuilder()
        .addNames(AccountWorkflow.ACTIVITY_TYPE)
        .addNames(StepText.ACTIVITY_TYPE);
    run.getClients()
        .callSite(
            run.waitForActiveSite(),
            client -> client.getAdminService().updateNamespace(request.build()));
  }

  private record FaultInjector(
      LocalCluster cluster,
      CheckRun run,
      PaymentWorkers workers,
      DurabilityCheck check,
      Durability durability) {
    void injectFaults(int faultCount) throws IOException {
      String standby = run.pickRandom(run.getOtherSites(run.waitForActiveSite()));
      run.getLog().printLine("Killing the standby %s", standby);
      workers.killWithSite(standby);
      waitForCharges();
      restartSite(standby);
      List<Fault> faults = List.of(Fault.values());
      for (int index = 0; index < faultCount; index++) {
        injectFault(faults.get(index % faults.size()), index + 1);
      }
    }

    private void injectFault(Fault fault, int faultNumber) throws IOException {
      String site = run.waitForActiveSite();
      List<String> otherSites = new ArrayList<>(run.getOtherSites(site));
      Collections.shuffle(otherSites, run.getRandom());
      waitForCharges();
      int lagMillis = run.getRandom().nextInt(MAX_LAG_MILLIS);
      holdReplication(site, otherSites.getFirst());
      Polling.sleepFor(Duration.ofMillis(lagMillis));
      run.getLog()
          .printLine("Fault %d: %s at %s with %d ms of lag", faultNumber, fault, site, lagMillis);
      switch (fault) {
        case KILL -> workers.killWithSite(site);
        case ISOLATION -> cluster.isolate(site);
        case FORCED_FAILOVER -> run.failOver(otherSites.getFirst(), true);
      }
      String newSite = run.getReports().waitForActiveSite(otherSites);
      if (durability == Durability.DURABILITY_MULTI_SITE) {
        check.checkAcknowledgedPayments(newSite);
      }
      // The new site writes, so that whatever the old one has stranded loses.
      run.runWorkloadFor(2_000);
      cluster.heal();
      if (fault == Fault.KILL) {
        restartSite(site);
      }
      run.addCount("faults at the active site", 1);
    }

    /** Holds either all that {@code activeSite} sends, or all that {@code standby} receives. */
    private void holdReplication(String activeSite, String standby) throws IOException {
      if (run.getRandom().nextBoolean()) {
        cluster.holdReplication(activeSite);
      } else {
        cluster.addFaults(
            new LinkFault(LinkFault.Kind.HELD_REPLICATION, LinkFault.OTHERS, standby));
      }
    }

    private void restartSite(String site) throws IOException {
      cluster.start(site);
      cluster.waitUntilReady(site);
      workers.startWorker(site);
    }

    private void waitForCharges() throws IOException {
      workers.waitForCharges(PaymentTraffic.OPEN_ACCOUNT_COUNT, run.getReports().timeout());
    }
  }
}
