package dev.anabranch.tools.check.scenario;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.anabranch.tools.check.CheckRun;
import dev.anabranch.tools.check.Scenario;
import dev.anabranch.tools.check.payment.PaymentClient;
import dev.anabranch.tools.check.payment.PaymentWorkers;
import dev.anabranch.tools.check.payment.RepetitionCheck;
import dev.anabranch.tools.cluster.ClusterOptions;
import dev.anabranch.tools.cluster.LocalCluster;
import dev.anabranch.tools.cluster.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/**
 * Kills the active site and its worker under payment traffic, {@code killCount} times. Every
 * payment that the workers' logs show twice must be in every site's report of repeated steps.
 *
 * @param directory receives the workers' logs
 */
public record PaymentScenario(int killCount, Path directory) implements Scenario {
  private static final int SENDER_COUNT = 4;
  private static final Duration SEND_INTERVAL = Duration.ofMillis(150);
  private static final int OPEN_ACCOUNT_COUNT = 20;
  private static final int PAYMENTS_PER_NEW_ACCOUNT = 5;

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
    PaymentClient payments = new PaymentClient(run);
    AtomicBoolean isStopped = new AtomicBoolean();
    try (PaymentWorkers workers = new PaymentWorkers(cluster, directory);
        ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor()) {
      for (String site : run.getDeployment().getSites()) {
        workers.startWorker(site);
      }
      List<Future<?>> traffic = new ArrayList<>();
      for (int index = 0; index < SENDER_COUNT; index++) {
        RandomGenerator random = new SplittableRandom(run.getRandom().nextLong());
        traffic.add(senders.submit(() -> sendPayments(payments, random, isStopped)));
      }
      try {
        for (int killNumber = 1; killNumber <= killCount; killNumber++) {
          killActiveSite(cluster, run, workers, killNumber);
        }
      } finally {
        isStopped.set(true);
      }
      for (Future<?> sender : traffic) {
        Futures.getChecked(sender, IOException.class);
      }
      payments.closeAccounts();
      new RepetitionCheck(run, workers.readCharges()).checkReports();
    }
  }

  /** Uses a moving range of accounts, so that failovers also strand starts. */
  private static void sendPayments(
      PaymentClient payments, RandomGenerator random, AtomicBoolean isStopped) {
    for (int sentCount = 0; !isStopped.get(); sentCount++) {
      payments.sendPayment(
          sentCount / PAYMENTS_PER_NEW_ACCOUNT + random.nextInt(OPEN_ACCOUNT_COUNT));
      Uninterruptibles.sleepUninterruptibly(SEND_INTERVAL);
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
    int expectedCount = workers.readCharges().size() + OPEN_ACCOUNT_COUNT;
    Polling.waitUntil(
        "further charges",
        run.getReports().timeout(),
        () -> workers.readCharges().size() >= expectedCount);
  }
}
