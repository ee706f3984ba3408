package dev.anabranch.testkit.check.scenario;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;

import dev.anabranch.protocol.replication.PeerLag;
import dev.anabranch.testkit.check.CheckRun;
import dev.anabranch.testkit.check.Scenario;
import dev.anabranch.testkit.cluster.ClusterOptions;
import dev.anabranch.testkit.cluster.LocalCluster;
import dev.anabranch.testkit.cluster.Polling;
import dev.anabranch.testkit.cluster.SiteControl;
import dev.anabranch.testkit.link.LinkFault;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A forced failover strands events of many workflows, and the new site forks each of them. When the
 * links heal, the old site rebuilds them all and the new site re-injects their signals, while both
 * serve live traffic in other namespaces, and the new site on the forked workflows too. A tenth of
 * those get none, and have a stranded step that must not run again. A graceful failover and a site
 * kill follow, timed with all those workflows open.
 *
 * @param scale 1 gives 1.2 million stranded events, 3,000 forked workflows of 1,000 to 40,000
 *     events and 200,000 small forks
 */
public record StrandedStormScenario(double scale) implements Scenario {
  private static final int LARGE_WORKFLOW_COUNT = 3_000;
  private static final int SMALL_WORKFLOW_COUNT = 200_000;
  private static final int MIN_LARGE_EVENT_COUNT = 1_000;
  private static final int MAX_LARGE_EVENT_COUNT = 40_000;
  private static final int STRANDED_STEP_STRIDE = 10;
  private static final String STRANDED_STEP = "stranded";
  private static final Duration STEADY_DURATION = Duration.ofSeconds(10);
  private static final String OLD_SITE = "east";
  private static final String NEW_SITE = "central";

  public StrandedStormScenario {
    checkArgument(
        scale > 0 && scale <= 10, "the scale is %s, expected above 0 and up to 10", scale);
  }

  @Override
  public String getName() {
    return "stranded-storm";
  }

  @Override
  public void configureCluster(ClusterOptions.Builder options) {
    options.setRoundTrips(Duration.ofMillis(40), Duration.ofMillis(150)).setPartitionCount(12);
  }

  @Override
  public void injectFaults(LocalCluster cluster, CheckRun run) throws IOException {
    injectSiteFaults(cluster, run);
  }

  public void injectSiteFaults(SiteControl cluster, CheckRun run) throws IOException {
    int largeCount = (int) Math.ceil(LARGE_WORKFLOW_COUNT * scale);
    int workflowCount = largeCount + (int) (SMALL_WORKFLOW_COUNT * scale);
    try (StormWorkflows storm = new StormWorkflows(run.getClients(), workflowCount)) {
      run.getLog().printLine("Creating %d workflows, %d of them large", workflowCount, largeCount);
      storm.signalAll(
          OLD_SITE, "first", index -> index < largeCount ? getTimerCount(index, largeCount) : 0);
      run.getReports().waitUntilReplicated();
      Map<Boolean, List<String>> idsByStrandedStep =
          IntStream.range(0, workflowCount)
              .boxed()
              .collect(
                  partitioningBy(
                      index -> index % STRANDED_STEP_STRIDE == 1,
                      mapping(StormWorkflows::getWorkflowId, toList())));
      List<String> salvagingIds = idsByStrandedStep.getOrDefault(true, List.of());
      forkWorkflows(cluster, run, storm, salvagingIds);
      // The next task of these workflows is that of the re-injected signal.
      salvagingIds.forEach(id -> addStrandedStep(storm, id));
      try (ForkedTraffic forkedTraffic =
          new ForkedTraffic(
              run, storm, NEW_SITE, idsByStrandedStep.getOrDefault(false, List.of()))) {
        measureReconciliation(cluster, run, forkedTraffic);
      }
      storm.waitForLiveTasks(NEW_SITE);
      run.getReports().waitUntilReplicated();
      run.getLog().printLine("Comparing the forked workflows at all sites");
      List<String> problems = storm.findWrongHistories(List.of("winning", "stranded"));
      if (!problems.isEmpty()) {
        run.addError(problems.size() + " wrong histories, such as " + problems.getFirst());
      }
      int repeatedCount = storm.getSteps().countCompletions(STRANDED_STEP) - salvagingIds.size();
      run.addMeasurement("repeated steps", repeatedCount, "of " + salvagingIds.size());
      if (repeatedCount > 0) {
        run.addError(repeatedCount + " stranded steps ran again, although they could be salvaged");
      }
    }
    TimedFailovers failovers = new TimedFailovers(cluster, run);
    String lastSite = run.pickRandom(run.getOtherSites(run.waitForActiveSite()));
    run.getLog().printLine("Failing over gracefully to %s, and then killing it", lastSite);
    failovers.failOverGracefully(lastSite);
    failovers.killSite(lastSite);
  }

  /** Spreads the history lengths evenly on a logarithmic scale. A timer is two events. */
  private static int getTimerCount(int index, int largeCount) {
    double ratio = (double) MAX_LARGE_EVENT_COUNT / MIN_LARGE_EVENT_COUNT;
    return (int) (MIN_LARGE_EVENT_COUNT * Math.pow(ratio, (index + 1.0) / largeCount)) / 2;
  }

  private static void forkWorkflows(
      SiteControl cluster, CheckRun run, StormWorkflows storm, List<String> salvagingIds)
      throws IOException {
    run.getLog().printLine("Stranding six events of each workflow at %s", OLD_SITE);
    cluster.holdReplication(OLD_SITE);
    salvagingIds.forEach(id -> addStrandedStep(storm, id));
    storm.signalAll(OLD_SITE, "stranded", _ -> 1);
    Polling.waitUntil(
        "the stranded steps",
        run.getReports().timeout(),
        () -> storm.getSteps().countCompletions(STRANDED_STEP) >= salvagingIds.size());
    long strandedCount =
        run.getReports().describeNamespace(OLD_SITE).getLagsList().stream()
            .mapToLong(PeerLag::getEventCount)
            .max()
            .orElse(0);
    run.addMeasurement("stranded events", (double) strandedCount, "events");
    cluster.addFaults(new LinkFault(LinkFault.Kind.HELD_REPLICATION, LinkFault.OTHERS, OLD_SITE));
    run.failOver(NEW_SITE, true);
    run.getLog().printLine("Forking each workflow at %s", NEW_SITE);
    storm.signalAll(NEW_SITE, "winning", _ -> 0);
  }

  private static void addStrandedStep(StormWorkflows storm, String workflowId) {
    var _ = storm.getSteps().addStep(workflowId, STRANDED_STEP);
  }

  private static void measureReconciliation(
      SiteControl cluster, CheckRun run, ForkedTraffic forkedTraffic) throws IOException {
    try (LiveTraffic traffic = new LiveTraffic(run)) {
      traffic.start(List.of(OLD_SITE, NEW_SITE));
      forkedTraffic.start();
      run.getLog().printLine("Measuring the steady latency of live traffic");
      Polling.sleepFor(STEADY_DURATION);
      traffic.discardPeriod();
      ForkedTraffic.Period steadyPeriod = forkedTraffic.startPeriod();
      Polling.sleepFor(STEADY_DURATION);
      traffic.reportPeriod("steady");
      run.getLog().printLine("Healing the links");
      ForkedTraffic.Period healedPeriod = forkedTraffic.startPeriod();
      long healNanos = System.nanoTime();
      cluster.heal();
      run.getReports().waitUntilReconciled();
      run.addMeasurement("reconciliation", (System.nanoTime() - healNanos) / 1e9, "s");
      traffic.reportPeriod("during reconciliation");
      forkedTraffic.startPeriod();
      forkedTraffic.reportPeriod(steadyPeriod, "steady");
      forkedTraffic.reportPeriod(healedPeriod, "during reconciliation");
    }
  }
}
