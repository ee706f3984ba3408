package dev.anabranch.testkit.check.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.Scenario;
import dev.anabranch.testkit.check.payment.ChargeMode;
import dev.anabranch.testkit.check.payment.PaymentClient;
import dev.anabranch.testkit.check.payment.PaymentTraffic;
import dev.anabranch.testkit.check.payment.PaymentWorkers;
import dev.anabranch.testkit.check.payment.RepetitionCheck;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/**
 * Kills the active site and its worker under payment traffic, {@code killCount} times. Every
 * payment that the workers' logs show twice must be in every site's report of repeated steps.
 * Children make two thirds of the payments.
 *
 * @param directory receives the workers' logs
 */
public record PaymentScenario(int killCount, Path directory) implements Scenario {
  public PaymentScenario {
    checkArgument(killCount > 0, "the kill count is %s, expected at least 1", killCount);
  }

  @Override
  public String getName() {
    return "payments";
  }

  @Override
  public void configureCluster(ClusterOptions.Builder options) {
    new FailoverScenario().configureCluster(options);
  }

  @Override
  public void injectFaults(LocalCluster cluster, CheckRun run) throws IOException {
    PaymentClient payments = new PaymentClient(run, List.of(ChargeMode.values()));
    try (PaymentWorkers workers = new PaymentWorkers(cluster, directory)) {
      for (String site : run.getDeployment().getSites()) {
        workers.startWorker(site);
      }
      PaymentTraffic.runWithPayments(
          payments,
          run.getRandom(),
          () -> {
            for (int killNumber = 1; killNumber <= killCount; killNumber++) {
              killActiveSite(cluster, run, workers, killNumber);
            }
          });
      payments.closeAccounts();
      new RepetitionCheck(run, workers.readCharges()).checkReports();
    }
  }

  private static void killActiveSite(
      LocalCluster cluster, CheckRun run, PaymentWorkers workers, int killNumber)
      throws IOException {
    String site = run.waitForActiveSite();
    waitForCharges(run, workers);
    if (killNumber % 2 == 1) {
      cluster.holdReplication(site);
    }
    waitForCharges(run, workers);
    workers.killWithSite(site);
    String newSite = run.getReports().waitForActiveSite(run.getOtherSites(site));
    run.getLog().printLine("Kill %d: %s has taken over from %s", killNumber, newSite, site);
    run.addCount("sites killed with their workers", 1);
    waitForCharges(run, workers);
    if (run.getReports().listRepeatedSteps(newSite).getGapsList().stream()
        .noneMatch(gap -> gap.getSite().equals(site))) {
      run.addError("the report of %s has no gap for %s, which is down".formatted(newSite, site));
    }
    cluster.heal();
    cluster.start(site);
    cluster.waitUntilReady(site);
    workers.startWorker(site);
  }

  private static void waitForCharges(CheckRun run, PaymentWorkers workers) throws IOException {
    workers.waitForCharges(PaymentTraffic.OPEN_ACCOUNT_COUNT, run.getReports().timeout());
  }
}
