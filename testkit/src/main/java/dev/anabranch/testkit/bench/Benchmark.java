package dev.anabranch.testkit.bench;

import static com.google.common.base.Preconditions.checkArgument;

import dev.anabranch.testkit.client.SiteClient;
import dev.anabranch.testkit.cluster.Polling;
import io.grpc.CompressorRegistry;
import io.temporal.api.workflowservice.v1.DescribeNamespaceRequest;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs one workload, on a new task queue and with new workflow IDs. */
public final class Benchmark {
  /** The share of the saturation throughput that the open-loop phase offers by default. */
  private static final double DEFAULT_UTILIZATION = 0.7;

  private static final int WARM_CACHE_SIZE = 25_000;

  /** Holds a woken workflow until its step completes, but rarely until its next signal. */
  private static final int COLD_CACHE_SIZE = 200;

  private static final int BURST_NEIGHBOR_STEP_COUNT = 16;
  private static final Duration SEARCH_WARM_UP = Duration.ofSeconds(2);
  private static final int MAX_RAMP_UP_SECONDS = 30;
  private static final double RAMPED_UP_SHARE = 0.9;
  private static final double MIN_SATURATION_GAIN = 1.05;

  private final BenchOptions options;
  private final Consumer<String> progress;
  private final StepLedger ledger;
  private final Population population;
  private final String taskQueue;
  private final CacheMissCounter missCounter;
  private final ScriptClient client;
  private final PhaseMeter meter;
  private final OpenWorkflows openWorkflows;

  private Benchmark(
      BenchOptions options,
      List<SiteClient> sites,
      CacheMissCounter missCounter,
      Consumer<String> progress)
      throws IOException {
    this.options = options;
    this.progress = progress;
    this.missCounter = missCounter;
    population = Population.readOrCreate(options.cold().populationFile());
    String sharedQueue = options.background().sharedQueue();
    taskQueue = sharedQueue == null ? population.taskQueue() : sharedQueue;
    ledger = new StepLedger(sharedQueue != null);
    client = new ScriptClient(sites, ledger, taskQueue);
    meter = new PhaseMeter(ledger, client, sites.getFirst(), missCounter, options);
    openWorkflows =
        new OpenWorkflows(
            sites, population.taskQueue() + "-open", options.background().openWorkflowCount());
  }

  public static BenchReport runBenchmark(BenchOptions options, Consumer<String> progress)
      throws IOException {
    List<SiteClient> sites = new ArrayList<>();
    List<SiteClient> workerConnections = new ArrayList<>();
    List<BenchWorker> workers = new ArrayList<>();
    CacheMissCounter missCounter = new CacheMissCounter();
    if (options.driver() == BenchOptions.Driver.PROTOCOL) {
      CompressorRegistry.getDefaultInstance().register(new PooledGzipCompressor());
    }
    try {
      options.addresses().forEach(address -> sites.add(connectTo(address, options, missCounter)));
      Benchmark benchmark = new Benchmark(options, sites, missCounter, progress);
      sites.forEach(Benchmark::checkNamespace);
      benchmark.createOpenWorkflows();
      if (options.background().fleetSize() > 0) {
        workers.add(benchmark.startFleet(sites.getFirst()));
      } else {
        for (String address : options.addresses()) {
          Supplier<SiteClient> connector =
              () -> {
                workerConnections.add(connectTo(address, options, missCounter));
                return workerConnections.getLast();
              };
          workers.add(benchmark.startWorker(workers.size(), sites.get(workers.size()), connector));
        }
      }
      try (Closeable _ = benchmark.startTimeline()) {
        List<BenchReport.Phase> phases = benchmark.measureWithTimeout();
        benchmark.checkOpenWorkflows();
        return benchmark.client.createReport(options, phases);
      }
    } finally {
      workers.forEach(BenchWorker::close);
      workerConnections.forEach(SiteClient::close);
      sites.forEach(SiteClient::close);
    }
  }

  private static SiteClient connectTo(
      String address, BenchOptions options, CacheMissCounter missCounter) {
    // The last interceptor is the outermost, so missCounter receives parsed responses.
    return options.driver() == BenchOptions.Driver.PROTOCOL
        ? new SiteClient(address, options.namespace(), new SingleWakeUpInterceptor(), missCounter)
        : new SiteClient(address, options.namespace(), missCounter);
  }

  /** Reports a wrong address or namespace at once, where the SDK would retry for a minute. */
  private static void checkNamespace(SiteClient site) {
    site.getWorkflowService()
        .describeNamespace(
            DescribeNamespaceRequest.newBuilder().setNamespace(site.getNamespace()).build());
  }

  private Closeable startTimeline() throws IOException {
    Path file = options.timelineFile();
    return file == null ? () -> {} : ledger.getTimeline().startWriting(file);
  }

  private void createOpenWorkflows() throws IOException {
    int count = options.background().openWorkflowCount();
    if (count > 0) {
      progress.accept("Creating " + count + " open workflows");
      openWorkflows.createWorkflows();
    }
  }

  private void checkOpenWorkflows() throws IOException {
    if (options.background().openWorkflowCount() > 0 && !client.hasFailures()) {
      progress.accept("Checking the open workflows");
      openWorkflows.checkWorkflows(client::recordFailure);
    }
  }

  /** One thread serves a connection, so a protocol worker spreads its calls over three. */
  private BenchWorker startWorker(
      int workerIndex, SiteClient site, Supplier<SiteClient> connector) {
    BenchWorker.Settings settings = getWorkerSettings();
    return switch (options.driver()) {
      case SDK -> new SdkWorker(connector.get(), ledger, settings, /* scalesPollers= */ false);
      case AUTOSCALING ->
          new SdkWorker(connector.get(), ledger, settings, /* scalesPollers= */ true);
      case PROTOCOL ->
          new ProtocolWorker(
              workerIndex,
              site,
              connector.get().getWorkflowService(),
              connector.get().getWorkflowService(),
              ledger,
              settings);
    };
  }

  private BenchWorker startFleet(SiteClient site) {
    BenchOptions.Background background = options.background();
    progress.accept("Starting " + background.fleetSize() + " workers");
    return new WorkerFleet(
        background.fleetAddresses(),
        background.fleetSize(),
        site,
        ledger,
        missCounter,
        getWorkerSettings());
  }

  private BenchWorker.Settings getWorkerSettings() {
    int pollerCount = options.pollerCount();
    if (options.workload() != WorkloadKind.COLD) {
      return new BenchWorker.Settings(taskQueue, pollerCount, WARM_CACHE_SIZE, false);
    }
    int cacheSize = options.cold().workerCacheSize();
    return cacheSize > 0
        ? new BenchWorker.Settings(taskQueue, pollerCount, cacheSize, false)
        : new BenchWorker.Settings(taskQueue, pollerCount, COLD_CACHE_SIZE, true);
  }

  private List<BenchReport.Phase> measureWithTimeout() throws IOException {
    Optional<List<BenchReport.Phase>> phases =
        ProgressWatchdog.runTask(
            this::measureWorkload, client::getProgressCount, options.progressTimeout());
    if (phases.isEmpty()) {
      String description =
          "Progress timeout: no step, accepted call or result for %d s"
              .formatted(options.progressTimeout().toSeconds());
      progress.accept(description);
      client.recordFailure(description);
    }
    return phases.orElseGet(meter::getCompletedPhases);
  }

  private List<BenchReport.Phase> measureWorkload() throws IOException {
    int size = options.getSizeOrDefault();
    return switch (options.workload()) {
      case WARM -> measurePhases(StartWorkload.createWarm(client, size));
      case BURST -> measurePhases(StartWorkload.createWarm(client, BURST_NEIGHBOR_STEP_COUNT));
      case FANOUT -> measurePhases(StartWorkload.createFanout(client, size));
      case LONG_HISTORY -> measurePhases(StartWorkload.createLongHistory(client, size));
      case COLD -> measureCold(size);
      case SIGNALS -> measurePhases(SignalWorkload.createHot(client, size));
      case TIMERS ->
          List.of(
              new TimerBurst(client, ledger, meter)
                  .measureBurst(size, options.duration(), progress));
    };
  }

  private List<BenchReport.Phase> measureCold(int size) throws IOException {
    SignalWorkload workload =
        SignalWorkload.createCold(client, size, options.cold().meanEventCount());
    Path file = options.cold().populationFile();
    if (file == null) {
      return measurePhases(workload);
    }
    checkArgument(
        population.members().size() <= size,
        "%s lists %s workflows, more than the size %s",
        file,
        population.members().size(),
        size);
    workload.restoreMembers(population.members());
    // The file is outdated from the first signal on, and a failed run must not leave it.
    Files.deleteIfExists(file);
    if (options.cold().completesPopulation()) {
      return measurePhases(workload);
    }
    List<BenchReport.Phase> phases = runPhases(workload);
    if (!client.hasFailures()) {
      new Population(taskQueue, workload.listMembers()).writeTo(file);
    }
    return phases;
  }

  private List<BenchReport.Phase> measurePhases(Workload workload) throws IOException {
    List<BenchReport.Phase> phases = runPhases(workload);
    workload.checkRemainingResults();
    return phases;
  }

  private List<BenchReport.Phase> runPhases(Workload workload) throws IOException {
    progress.accept("Preparing the workload " + options.workload());
    workload.prepareState();
    List<BenchReport.Phase> phases = new ArrayList<>();
    List<Double> rates = options.rates();
    if (rates.isEmpty()) {
      phases.addAll(measureLoad(workload, 0, options.warmUp()));
      rates =
          List.of(Math.max(1, Math.rint(phases.getLast().stepsPerSecond() * DEFAULT_UTILIZATION)));
    }
    for (double rate : rates) {
      phases.addAll(
          measureLoad(workload, rate, phases.isEmpty() ? options.warmUp() : Duration.ZERO));
    }
    if (options.maxP99() != null && rates.getLast() > 0) {
      RateSearch search = new RateSearch(options.maxP99());
      phases.stream().filter(phase -> phase.offeredStepsPerSecond() > 0).forEach(search::addPhase);
      while (!search.isFinished()) {
        waitUntilIdle();
        phases.addAll(measureLoad(workload, search.getNextRate(), SEARCH_WARM_UP));
        search.addPhase(phases.getLast());
      }
    }
    if (options.saturates()) {
      phases.addAll(measureSaturation(workload));
    }
    return phases;
  }

  /** Doubles the concurrency of a closed loop until the throughput stops rising. */
  private List<BenchReport.Phase> measureSaturation(Workload workload) throws IOException {
    List<BenchReport.Phase> phases = new ArrayList<>();
    int concurrency = options.concurrency();
    double previousThroughput;
    do {
      previousThroughput = RateSearch.findSaturationThroughput(phases);
      waitUntilIdle();
      phases.addAll(measureLoad(workload, 0, SEARCH_WARM_UP, concurrency));
      concurrency *= 2;
    } while (RateSearch.findSaturationThroughput(phases)
        > MIN_SATURATION_GAIN * previousThroughput);
    return phases;
  }

  /** Keeps the backlog of an overloaded phase out of the next one. */
  private void waitUntilIdle() throws IOException {
    long previousStepCount;
    do {
      previousStepCount = ledger.getStepCount();
      Polling.sleepFor(Duration.ofSeconds(1));
    } while (ledger.getStepCount() > previousStepCount);
  }

  private List<BenchReport.Phase> measureLoad(Workload workload, double rate, Duration warmUp)
      throws IOException {
    return measureLoad(workload, rate, warmUp, options.concurrency());
  }

  /** Runs open loop at {@code rate} steps per second, or closed loop if it is 0. */
  private List<BenchReport.Phase> measureLoad(
      Workload workload, double rate, Duration warmUp, int concurrency) throws IOException {
    try (LoadSource load = new LoadSource(workload, client, ledger)) {
      if (rate == 0) {
        progress.accept("Closed loop with " + concurrency + " concurrent operations");
        load.startClosedLoop(concurrency);
      } else {
        progress.accept("Open loop at " + Math.round(rate) + " steps/s");
        load.startOpenLoop(rate, warmUp.dividedBy(2));
      }
      Polling.sleepFor(warmUp);
      waitForRampUp(rate);
      List<BenchReport.Phase> phases = new ArrayList<>();
      for (int index = 0; index < options.phasesPerRate(); index++) {
        phases.addAll(measureInterval(rate));
        BenchReport.Phase last = phases.getLast();
        progress.accept(
            Math.round(last.stepsPerSecond())
                + " steps/s, "
                + last.stepLatency().formatPercentiles());
      }
      return phases;
    }
  }

  private List<BenchReport.Phase> measureInterval(double rate) throws IOException {
    if (options.workload() != WorkloadKind.BURST) {
      return List.of(meter.measurePhase(rate, options.duration()));
    }
    try (SiteClient site = new SiteClient(options.addresses().getFirst(), options.namespace())) {
      return new SignalBurst(site, client, meter)
          .measureBurst(options.getSizeOrDefault(), rate, options.duration());
    }
  }

  /** Throughput reaches the offered rate only when the first workflows begin to complete. */
  private void waitForRampUp(double rate) throws IOException {
    for (int second = 0; second < MAX_RAMP_UP_SECONDS && rate > 0; second++) {
      long previousStepCount = ledger.getStepCount();
      Polling.sleepFor(Duration.ofSeconds(1));
      if (ledger.getStepCount() - previousStepCount >= RAMPED_UP_SHARE * rate) {
        return;
      }
    }
  }
}
