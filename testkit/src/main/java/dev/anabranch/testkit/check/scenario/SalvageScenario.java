package dev.anabranch.testkit.check.scenario;

import com.google.common.collect.Multiset;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.Scenario;
import dev.anabranch.testkit.check.payment.AccountWorkflow;
import dev.anabranch.testkit.check.payment.PaymentClient;
import dev.anabranch.testkit.check.payment.PaymentWorkers;
import dev.anabranch.testkit.check.payment.RepetitionCheck;
import dev.anabranch.testkit.client.Parallel;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * Strands ten seconds of payments at a site that is killed and returns. With salvage by input, the
 * re-injected signals must repeat no charge.
 *
 * @param directory receives the workers' logs
 */
public record SalvageScenario(Path directory) implements Scenario {
  private static final int ACCOUNT_COUNT = 200;
  private static final int FORKED_ACCOUNT_COUNT = 150;
  private static final int SENDER_COUNT = 4;
  private static final Duration SEND_INTERVAL = Duration.ofMillis(100);
  private static final Duration HOLD_DURATION = Duration.ofSeconds(10);

  @Override
  public String getName() {
    return "salvage";
  }

  @Override
  public void configureCluster(ClusterOptions.Builder options) {
    new FailoverScenario().configureCluster(options);
  }

  @Override
  public void injectFaults(LocalCluster cluster, CheckRun run) throws IOException {
    String oldSite = run.waitForActiveSite();
    PaymentClient payments = new PaymentClient(run);
    try (PaymentWorkers workers = new PaymentWorkers(cluster, directory)) {
      for (String site : run.getDeployment().getSites()) {
        workers.startWorker(site);
      }
      enableSalvage(run, oldSite);
      sendPayments(payments, ACCOUNT_COUNT);
      payments.waitUntilCharged(oldSite);
      run.getReports().waitUntilReplicated();

      run.getLog().printLine("Holding the replication of %s", oldSite);
      cluster.holdReplication(oldSite);
      long endNanos = System.nanoTime() + HOLD_DURATION.toNanos();
      while (System.nanoTime() - endNanos < 0) {
        sendPayments(payments, ACCOUNT_COUNT);
      }
      payments.waitUntilCharged(oldSite);
      workers.killWithSite(oldSite);
      Multiset<String> completedCharges = workers.readCharges();
      run.addCount(
          "completed payments that were stranded",
          completedCharges.elementSet().size() - ACCOUNT_COUNT);

      run.getLog()
          .printLine(
              "%s has taken over", run.getReports().waitForActiveSite(run.getOtherSites(oldSite)));
      sendPayments(payments, FORKED_ACCOUNT_COUNT);
      cluster.heal();
      cluster.start(oldSite);
      cluster.waitUntilReady(oldSite);
      payments.closeAccounts();
      checkCharges(run, completedCharges, workers.readCharges());
    }
  }

  private static void enableSalvage(CheckRun run, String site) {
    var request = UpdateNamespaceRequest.newBuilder().setNamespace(run.getDeployment().namespace());
    request
        .getSettingsBuilder()
        .getSalvageByInputActivityTypesBuilder()
        .addNames(AccountWorkflow.ACTIVITY_TYPE);
    run.getClients()
        .callSite(site, client -> client.getAdminService().updateNamespace(request.build()));
  }

  private static void sendPayments(PaymentClient payments, int accountCount) throws IOException {
    Parallel.runForRange(
        accountCount,
        SENDER_COUNT,
        accountIndex -> {
          payments.sendPayment(accountIndex);
          Polling.sleepFor(SEND_INTERVAL);
        });
  }

  private static void checkCharges(
      CheckRun run, Multiset<String> completedCharges, Multiset<String> allCharges)
      throws IOException {
    List<String> repeatedIds =
        completedCharges.elementSet().stream()
            .filter(paymentId -> allCharges.count(paymentId) > completedCharges.count(paymentId))
            .toList();
    if (!repeatedIds.isEmpty()) {
      run.addError(
          "%d completed payments ran again, such as %s"
              .formatted(repeatedIds.size(), repeatedIds.getFirst()));
    }
    new RepetitionCheck(run, allCharges).checkReports();
  }
}
