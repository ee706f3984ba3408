package dev.anabranch.testkit.bench;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.primitives.Doubles;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.anabranch.testkit.client.Parallel;
import dev.anabranch.testkit.client.PeriodicTasks;
import dev.anabranch.testkit.client.SiteClient;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientInterceptors;
import io.grpc.CompressorRegistry;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;

/**
 * One load generator of a run on many machines: the workload {@code cold}, with workers at every
 * site and clients that follow the active one. It continues after a failure, because its population
 * takes long to build. tools/scale/README.md has the procedure.
 */
public final class ScaleLoad {
  private static final int MEAN_EVENT_COUNT = 150;
  private static final int WORKER_CACHE_SIZE = 200;
  private static final Duration RATE_POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration RAMP_TIME = Duration.ofSeconds(2);
  private static final String FINISH_KEYWORD = "finish";
  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * The size and the files of one generator.
   *
   * @param name the task queue and the prefix of the workflow IDs; unique among the generators
   * @param addresses the client addresses of the nodes of all sites, over which workers are spread
   * @param rateFile holds the steps per second, or "finish"; a missing file means 0
   */
  public record Options(
      String name,
      String namespace,
      List<String> addresses,
      int signalledWorkflowCount,
      int idleWorkflowCount,
      int workerCount,
      Path rateFile,
      Path timelineFile) {}

  /** The totals so far. {@code failures} describes only the first few. */
  public record Totals(
      long stepCount,
      long repeatedStepCount,
      long repeatedSavedStepCount,
      int pendingStepCount,
      long checkedWorkflowCount,
      long failureCount,
      List<String> failures) {}

  private record TimelineRow(
      long timeMillis,
      String stage,
      int activeNodeCount,
      long refusedCount,
      Totals totals,
      BenchReport.WorkerCache workerCache,
      Map<String, Long> calls,
      Map<Integer, long[]> steps) {}

  private final Options options;
  private final Consumer<String> progressPrinter;
  private final ActiveSiteRouter router;
  private final StepLedger ledger = new StepLedger(false);
  private final StepTracer tracer = new StepTracer(StepLedger::getWallTimeMicros);
  private final CacheMissCounter missCounter = new CacheMissCounter();
  private final ClientInterceptor[] observers = {
    new SingleWakeUpInterceptor(), missCounter, tracer, ActiveSiteRouter.createBackoffInterceptor()
  };
  private final SiteClient site;
  private final ScriptClient client;
  private volatile String stage = "connect";

  private ScaleLoad(Options options, Consumer<String> progressPrinter, ActiveSiteRouter router) {
    this.options = options;
    this.progressPrinter = progressPrinter;
    this.router = router;
    site =
        new SiteClient(
            options.addresses().getFirst(), options.namespace(), router, this::observeCall);
    client = new ScriptClient(List.of(site), ledger, options.name());
    client.continueAfterFailures();
  }

  /**
   * Builds the population, follows the rate file until it says "finish", and checks all results.
   */
  public static Totals runLoad(Options options, Consumer<String> progressPrinter)
      throws IOException {
    CompressorRegistry.getDefaultInstance().register(new PooledGzipCompressor());
    Files.writeString(options.timelineFile(), "");
    try (var router = new ActiveSiteRouter(options.addresses(), options.namespace())) {
      return new ScaleLoad(options, progressPrinter, router).runStages();
    }
  }

  private Totals runStages() throws IOException {
    try (SiteClient _ = site;
        ScheduledExecutorService scheduler = Executors.newSingleThreadScheduledExecutor();
        WorkerFleet _ = startWorkers()) {
      PeriodicTasks.scheduleTask(scheduler, Duration.ofSeconds(1), this::appendTimelineRow);
      SignalWorkload workload =
          SignalWorkload.createCold(client, options.signalledWorkflowCount(), MEAN_EVENT_COUNT);
      setStage("populate");
      Parallel.<Parallel.Action<SignalWorkload>>runForEach(
          List.of(
              SignalWorkload::prepareState, _ -> useIdleWorkflows(OpenWorkflows::createWorkflows)),
          2,
          action -> action.applyTo(workload));
      followRateFile(workload);
      setStage("check");
      router.requireAllWorkflows();
      useIdleWorkflows(workflows -> workflows.checkWorkflows(client::recordFailure));
      workload.checkRemainingResults();
      setStage("done");
    }
    return getTotals();
  }

  private WorkerFleet startWorkers() {
    ClientInterceptor interceptor =
        new ClientInterceptor() {
          @Override
          public <Q, R> ClientCall<Q, R> interceptCall(
              MethodDescriptor<Q, R> method, CallOptions callOptions, Channel next) {
            // The polls of a dead site's workers would otherwise fail in a loop.
            return observeCall(method, callOptions.withWaitForReady(), next);
          }
        };
    return new WorkerFleet(
        options.addresses(),
        options.workerCount(),
        site,
        ledger,
        interceptor,
        new BenchWorker.Settings(options.name(), 0, WORKER_CACHE_SIZE, true));
  }

  private <Q, R> ClientCall<Q, R> observeCall(
      MethodDescriptor<Q, R> method, CallOptions callOptions, Channel next) {
    return ClientInterceptors.intercept(next, observers).newCall(method, callOptions);
  }

  private void useIdleWorkflows(Parallel.Action<OpenWorkflows> action) {
    // The health checks of all nodes must have answered.
    Uninterruptibles.sleepUninterruptibly(RAMP_TIME);
    List<SiteClient> clients =
        router.awaitActiveAddresses().stream()
            .map(address -> new SiteClient(address, options.namespace()))
            .toList();
    try {
      action.applyTo(
          new OpenWorkflows(clients, options.name() + "-idle", options.idleWorkflowCount()));
      progressPrinter.accept("The idle workflows have finished stage " + stage);
    } catch (IOException | RuntimeException exception) {
      client.recordFailure("idle workflows in stage " + stage + ": " + exception);
    } finally {
      clients.forEach(SiteClient::close);
    }
  }

  private void followRateFile(SignalWorkload workload) throws IOException {
    for (String text = readRate(); !text.equals(FINISH_KEYWORD); ) {
      Double rate = Doubles.tryParse(text);
      try (LoadSource source = new LoadSource(workload, client, ledger)) {
        if (rate == null || rate < 0) {
          setStage("idle: expected a rate or \"%s\", found \"%s\"".formatted(FINISH_KEYWORD, text));
        } else {
          setStage("rate " + text);
          if (rate > 0) {
            source.startOpenLoop(rate, RAMP_TIME);
          }
        }
        text = awaitRateChange(text);
      }
    }
  }

  /** A file that is being written can be empty, which is no change. */
  private String awaitRateChange(String currentText) throws IOException {
    String text;
    do {
      Uninterruptibles.sleepUninterruptibly(RATE_POLL_INTERVAL);
      text = readRate();
    } while (text.isEmpty() || text.equals(currentText));
    return text;
  }

  private String readRate() throws IOException {
    return Files.exists(options.rateFile()) ? Files.readString(options.rateFile()).strip() : "0";
  }

  private void setStage(String newStage) {
    stage = newStage;
    progressPrinter.accept("Stage: " + newStage);
  }

  private Totals getTotals() {
    return new Totals(
        ledger.getStepCount(),
        ledger.getRepeatedStepCount(),
        ledger.getRepeatedSavedStepCount(),
        tracer.getPendingStepCount(),
        client.getCheckedWorkflowCount(),
        client.getFailureCount(),
        client.getFailures());
  }

  private void appendTimelineRow() {
    var row =
        new TimelineRow(
            System.currentTimeMillis(),
            stage,
            router.getActiveNodeCount(),
            client.takeRefusedCallCount(),
            getTotals(),
            missCounter.takeSummary(),
            tracer.takeCallCounts(),
            tracer.takeSteps());
    try {
      Files.writeString(
          options.timelineFile(), JSON.writeValueAsString(row) + "\n", StandardOpenOption.APPEND);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
