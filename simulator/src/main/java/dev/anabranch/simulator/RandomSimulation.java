package dev.anabranch.simulator;

import static java.util.Objects.requireNonNull;

import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.partition.store.HistoryExtents;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.environment.Scheduler;
import dev.anabranch.simulator.environment.SimulationFailure;
import dev.anabranch.simulator.environment.SimulationLog;
import dev.anabranch.simulator.environment.VirtualEnvironment;
import dev.anabranch.simulator.invariant.EventCounter;
import dev.anabranch.simulator.ledger.RunEvent;
import dev.anabranch.simulator.ledger.WorkflowTree;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * One seed: a deployment of random shape runs a random workload under random faults. The faults are
 * then healed, every workflow must finish, and all sites must converge.
 */
public final class RandomSimulation {
  private static final Duration PROGRESS_TIMEOUT = Duration.ofMinutes(3);
  private static final Duration SIGNAL_INTERVAL = Duration.ofMillis(500);

  private static final Duration BACKLOG_CHECK_INTERVAL = Duration.ofSeconds(1);

  private static final Duration RETRY_PERIOD = Duration.ofMinutes(2);

  /** A retry is recognized only within the tombstone retention, less the clock differences. */
  private static final Duration SHORT_RETRY_PERIOD = Duration.ofSeconds(6);

  /** A seed with bursts costs several times as much as one without. */
  private static final int SEEDS_PER_REPLACEMENT_SEED = 5;

  private static final int SEEDS_PER_BURST_SEED = 8;

  /** The modulus 7 makes this choice independent of the others that derive from the seed. */
  private static final int CONTROL_SEEDS_PER_SEVEN = 4;

  /** Of 11 seeds with a short retention, 5 have an archive. */
  private static final int SEEDS_PER_ARCHIVE_CYCLE = 11;

  private static final int ARCHIVE_SEED_COUNT = 5;

  /** Of 13 seeds, 5 limit the activity queue, pause activities and stop their workers. */
  private static final int SEEDS_PER_QUEUE_CYCLE = 13;

  private static final int QUEUE_SEED_COUNT = 5;

  /** Of 13 seeds, one restores two sites and one has clocks that are off by weeks. */
  private static final int SEEDS_PER_VARIANT_CYCLE = 13;

  private static final int RESTORE_VARIANT = 9;
  private static final int WRONG_CLOCK_VARIANT = 10;

  private final VirtualEnvironment environment;
  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final Coverage coverage = new Coverage();
  private final List<String> namespaces = new ArrayList<>(List.of(Scenario.NAMESPACE));
  private boolean allowsShortTombstoneRetention = true;
  private boolean reclaimsTombstones;
  private boolean usesWorkerVersioning;
  private boolean injectsFaults = true;

  public RandomSimulation(long seed) {
    this.environment = new VirtualEnvironment(seed, HistoryExtents.LAYOUT.prefixLength());
    this.scheduler = environment.getScheduler();
    this.random = scheduler.splitRandom();
  }

  public SimulationLog getLog() {
    return scheduler.getLog();
  }

  /** Keeps the long retries and large clock shifts that a short retention excludes. */
  public void disableShortTombstoneRetention() {
    allowsShortTombstoneRetention = false;
  }

  /** Adds versioned workers, and changes of their routing, to the seed's workload. */
  public void enableWorkerVersioning() {
    usesWorkerVersioning = true;
  }

  /**
   * Injects no fault, always adds {@link TaskQueueLoad}, and checks {@link IdlePollerInvariant}. An
   * even seed ends its workload with a backlog that outlasts the offers of its tasks.
   */
  public void disableFaults() {
    injectsFaults = false;
  }

  /** Call it after {@link #run}. */
  public boolean hasShortTombstoneRetention() {
    return reclaimsTombstones;
  }

  /** Runs the simulation. Call it once. */
  public SeedResult run() {
    Throwable failure = null;
    try {
      runPhases();
    } catch (SimulationFailure simulationFailure) {
      failure = simulationFailure;
    } catch (RuntimeException exception) {
      failure = scheduler.createFailure(exception.toString(), exception);
    }
    coverage.addCount("virtual-seconds", TimeUnit.NANOSECONDS.toSeconds(scheduler.getNowNanos()));
    coverage.addCount("frames", environment.getNetwork().getFrameCount());
    return new SeedResult(scheduler.getSeed(), scheduler.getTraceHash(), coverage, failure);
  }

  private void runPhases() {
    ScenarioOptions options =
        DeploymentGenerator.withDiskTrustOfSeed(
            DeploymentGenerator.generateOptions(scheduler.getSeed(), random)
                .withSeed(scheduler.getSeed()));
    reclaimsTombstones =
        allowsShortTombstoneRetention && DeploymentGenerator.hasShortTombstoneRetention(options);
    if (!allowsShortTombstoneRetention) {
      options = options.withConfigValue("reconciliation.tombstone-retention", "24h");
    }
    // Only a short retention deletes runs within a seed.
    boolean hasArchive =
        options.settings().hasRetention()
            && options.seed() % SEEDS_PER_ARCHIVE_CYCLE < ARCHIVE_SEED_COUNT;
    Scenario scenario =
        startScenario(hasArchive ? options.withConfigValue("archive.interval", "1s") : options);
    ArchiveFaults archive = hasArchive ? new ArchiveFaults(scenario, coverage) : null;
    if (archive != null) {
      archive.start();
    }
    Duration retryPeriod = reclaimsTombstones ? SHORT_RETRY_PERIOD : RETRY_PERIOD;
    WorkerPool workers = new WorkerPool(scenario, namespaces, coverage);
    List<Workload> workloads =
        namespaces.stream()
            .map(namespace -> new Workload(scenario, namespace, retryPeriod))
            .toList();
    FaultSchedule faults = new FaultSchedule(scenario, namespaces, workers, coverage);
    if (usesWorkerVersioning) {
      new VersionChanges(scenario).start();
    }
    workloads.forEach(Workload::start);
    startOptionalLoads(scenario, workloads.getFirst());
    Optional<TaskQueueLoad> queueLoad = startQueueLoad(scenario, workloads.getFirst(), workers);
    if (reclaimsTombstones) {
      faults.disableLargeClockShifts();
    }
    if (injectsFaults) {
      faults.start();
    }
    checkBacklogPeriodically(scenario, 0);
    runFaults(scenario, options, faults, queueLoad);

    workloads.forEach(Workload::stop);
    queueLoad.ifPresent(TaskQueueLoad::startCleanup);
    if (injectsFaults && options.seed() % SEEDS_PER_REPLACEMENT_SEED == 0) {
      new MajorityReplacement(scenario, coverage).replaceNodes();
    }
    if (injectsFaults && random.nextInt(3) == 0) {
      new PartialOutage(scenario, coverage).checkProgress(namespaces, options);
    }
    sendAwaitedSignals(scenario);
    if (archive != null) {
      archive.finish();
    }
    do {
      awaitProgress(scenario);
      // The invariants learn of an attempt only when it ends.
      scenario.waitUntil(
          "the end of all writes", () -> workloads.stream().noneMatch(Workload::hasWriteInFlight));
      scenario.finish();
    } while (!findOpenTrees(scenario).isEmpty());
    scenario.getNodes().stream().filter(SimulatedNode::isReady).forEach(scenario::checkIndexes);
    new BacklogCountInvariant(scenario, coverage).awaitAgreement();
    countCoverage(scenario);
  }

  private void startOptionalLoads(Scenario scenario, Workload workload) {
    long seed = scheduler.getSeed();
    if (random.nextInt(SEEDS_PER_BURST_SEED) == 0) {
      new LoadBursts(scenario, namespaces.getFirst(), workload, coverage).start();
    }
    if (seed % 4 >= 2) {
      new RelatedWorkflowLoad(scenario, workload, seed % 3 == 0).start();
    }
    if (seed % 7 < CONTROL_SEEDS_PER_SEVEN) {
      new ControlLoad(scenario, workload).start();
      new OperatorLoad(scenario, workload).start();
    }
  }

  private Optional<TaskQueueLoad> startQueueLoad(
      Scenario scenario, Workload workload, WorkerPool workers) {
    if (injectsFaults && scheduler.getSeed() % SEEDS_PER_QUEUE_CYCLE >= QUEUE_SEED_COUNT) {
      return Optional.empty();
    }
    TaskQueueLoad load = new TaskQueueLoad(scenario, workload, workers, coverage);
    load.start();
    if (!injectsFaults) {
      new IdlePollerInvariant(scenario, workers, load::getLimits, coverage).checkPeriodically();
      new BacklogCountInvariant(scenario, coverage).checkPeriodically();
    }
    return Optional.of(load);
  }

  private void runFaults(
      Scenario scenario,
      ScenarioOptions options,
      FaultSchedule faults,
      Optional<TaskQueueLoad> queueLoad) {
    long variant = injectsFaults ? options.seed() % SEEDS_PER_VARIANT_CYCLE : 0;
    SiteRestores restores =
        variant == RESTORE_VARIANT
            ? new SiteRestores(scenario, environment, options, coverage)
            : null;
    if (restores != null) {
      restores.createBackups();
    }
    scenario.runFor(Duration.ofSeconds(random.nextInt(15, 45) + (reclaimsTombstones ? 30 : 0)));
    if (!injectsFaults && options.seed() % 2 == 0) {
      queueLoad.orElseThrow().suspendDispatch();
    }
    faults.stop();
    if (restores != null) {
      restores.restoreSites();
    }
    if (variant == WRONG_CLOCK_VARIANT) {
      new WrongClocks(scenario, coverage).injectFaults();
    }
  }

  private void countCoverage(Scenario scenario) {
    EventCounter events = scenario.getEventCounter();
    events.getCounts().forEachEntry(coverage::addCount);
    for (WorkflowTree tree : scenario.getLedger().getTrees()) {
      coverage.countHistory(tree, events.hasDeleteRequest(tree.getWorkflowId()));
    }
    scenario.getSites().forEach(coverage::countMeters);
    for (String namespace : namespaces) {
      String site = scenario.getSites().getFirst().getName();
      NamespaceRecord record =
          scenario.createClient(site, namespace).describeNamespace().getNamespace();
      coverage.countFailovers(record);
      new DeletionTimeCheck(scenario).checkNamespace(record);
    }
  }

  private Scenario startScenario(ScenarioOptions options) {
    getLog().logAction(options.toString().replace('\n', ' '));
    for (String firstSite : options.sites()) {
      for (String secondSite : options.sites()) {
        environment
            .getNetwork()
            .setRoundTrip(firstSite, secondSite, Duration.ofMillis(random.nextInt(40, 151)));
      }
    }
    Scenario scenario = Scenario.start(options, environment);
    scenario.expectConfirmedControlOperations();
    if (options.seed() % 2 == 0) {
      scenario.getNodes().forEach(SimulatedNode::enableHealthChecks);
    }
    if (random.nextInt(5) == 0) {
      namespaces.add("second");
      scenario.createNamespace("second", options.sites().getLast(), options.settings());
    }
    return scenario;
  }

  /** The final state has no waiting task, so one node after another is checked during the run. */
  private void checkBacklogPeriodically(Scenario scenario, int checkCount) {
    SimulatedNode node = scenario.getNodes().get(checkCount % scenario.getNodes().size());
    if (node.isReady()) {
      scenario.checkIndexes(node);
    }
    scheduler.schedule(
        BACKLOG_CHECK_INTERVAL, () -> checkBacklogPeriodically(scenario, checkCount + 1));
  }

  private void awaitProgress(Scenario scenario) {
    if (!scenario.tryWaitUntil(PROGRESS_TIMEOUT, () -> findOpenTrees(scenario).isEmpty())) {
      throw scenario.createFailure(
          "Progress: %s is still open %s after healing"
              .formatted(findOpenTrees(scenario).getFirst().getWorkflowId(), PROGRESS_TIMEOUT));
    }
  }

  /** Signals only the runs whose script waits for it: a signal would hide a lost task or timer. */
  private void sendAwaitedSignals(Scenario scenario) {
    findOpenTrees(scenario).forEach(tree -> sendAwaitedSignal(scenario, tree));
    findOpenTrees(scenario).stream()
        .filter(tree -> tree.getWinningTip().isPaused())
        .forEach(tree -> sendUnpause(scenario, tree.getWorkflowId()));
    scheduler.schedule(SIGNAL_INTERVAL, () -> sendAwaitedSignals(scenario));
  }

  private static void sendUnpause(Scenario scenario, String workflowId) {
    var request = scenario.getRequests().createUnpause(workflowId);
    for (SimulatedSite site : scenario.getSites()) {
      site.getClient()
          .getChannel()
          .sendCall(
              WorkflowServiceGrpc.getUnpauseWorkflowExecutionMethod(),
              request,
              ApiChannel.CALL_TIMEOUT);
    }
  }

  private void sendAwaitedSignal(Scenario scenario, WorkflowTree tree) {
    String workflowId = tree.getWorkflowId();
    RunEvent lastEvent = requireNonNull(tree.getWinningTip().findLastEvent());
    String signalName = scenario.getScripts().findAwaitedSignal(workflowId, lastEvent.getHistory());
    if (signalName != null) {
      String namespace =
          namespaces.stream().filter(workflowId::startsWith).findFirst().orElseThrow();
      var request = scenario.getContext(namespace).requests().createSignal(workflowId, signalName);
      for (SimulatedSite site : scenario.getSites()) {
        site.getClient()
            .getChannel()
            .sendCall(
                WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(),
                request,
                ApiChannel.CALL_TIMEOUT);
      }
    }
  }

  private static List<WorkflowTree> findOpenTrees(Scenario scenario) {
    return scenario.getLedger().getTrees().stream()
        .filter(tree -> tree.getWinningTip().isOpen())
        .filter(tree -> requireNonNull(tree.getWinningTip().findLastEvent()).isScripted())
        .toList();
  }
}
