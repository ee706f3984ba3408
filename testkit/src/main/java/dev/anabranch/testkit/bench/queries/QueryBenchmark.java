package dev.anabranch.testkit.bench.queries;

import com.google.common.base.Preconditions;
import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.anabranch.testkit.client.SiteClient;
import io.grpc.StatusRuntimeException;
import io.temporal.api.workflowservice.v1.DescribeBatchOperationRequest;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.WorkflowServiceBlockingStub;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Times queries and a batch in a namespace without other workflows. A wrong answer ends the run.
 */
public final class QueryBenchmark {
  /** The default of the SDKs. */
  static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  private static final int PAGE_SIZE = 100;
  private static final int FULL_SCAN_COUNT = 8;

  private final SiteClient client;
  private final QueryPopulation population;
  private final Duration phaseDuration;
  private final Consumer<String> progress;
  private final List<QueryTiming> timings = new ArrayList<>();

  /** {@code workflowCount} is at least 50. Each call is repeated for {@code phaseDuration}. */
  public QueryBenchmark(
      SiteClient client, int workflowCount, Duration phaseDuration, Consumer<String> progress) {
    Preconditions.checkArgument(
        workflowCount >= 50, "the workflow count is %s, expected at least 50", workflowCount);
    this.client = client;
    this.population = new QueryPopulation(client, workflowCount);
    this.phaseDuration = phaseDuration;
    this.progress = progress;
  }

  public List<QueryTiming> timeQueries() {
    population.startWorkflows(progress);
    int oldCount = population.size() / 50;
    String oldRuns = "Sequence < " + oldCount;
    timeCall("no query", () -> Uninterruptibles.sleepUninterruptibly(phaseDuration));
    timeCount(
        "type and status",
        "WorkflowType = 'Shipment' AND ExecutionStatus = 'Running'",
        QueryPopulation::isShipment);
    timeCount(
        "type and keyword",
        "WorkflowType = 'Invoice' AND Carrier = 'carrier-2'",
        index -> !QueryPopulation.isShipment(index) && QueryPopulation.getCarrier(index) == 2);
    timeCount("range of old runs", oldRuns, index -> index < oldCount);
    timeCall("list: no filter", () -> checkPage("", _ -> true, population.size()));
    timeCall(
        "list: range of old runs", () -> checkPage(oldRuns, index -> index < oldCount, oldCount));
    timeCall("list: workflow ID", this::lookUpWorkflow);
    timeLookupBesideFullScans();
    timeBatch(
        "WorkflowType = 'Shipment' AND Sequence < " + 2 * oldCount,
        countMatches(index -> QueryPopulation.isShipment(index) && index < 2 * oldCount));
    return List.copyOf(timings);
  }

  private void timeCount(String name, String query, IntPredicate isMatch) {
    long expectedCount = countMatches(isMatch);
    timeCall("count: " + name, () -> checkCount(query, population.countRuns(query), expectedCount));
  }

  private long countMatches(IntPredicate isMatch) {
    return IntStream.range(0, population.size()).filter(isMatch).count();
  }

  private void lookUpWorkflow() {
    int expectedIndex = ThreadLocalRandom.current().nextInt(population.size());
    checkPage(
        "WorkflowId = '" + QueryPopulation.getWorkflowId(expectedIndex) + "'",
        index -> index == expectedIndex,
        1);
  }

  private void timeLookupBesideFullScans() {
    AtomicBoolean isStopped = new AtomicBoolean();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (int index = 0; index < FULL_SCAN_COUNT; index++) {
        executor.execute(
            () -> {
              while (!isStopped.get()) {
                var _ = tryCall(() -> checkPage("RootWorkflowId = 'absent'", _ -> false, 0));
              }
            });
      }
      try {
        timeCall("list: workflow ID beside full scans", this::lookUpWorkflow);
      } finally {
        isStopped.set(true);
      }
    }
  }

  private void timeBatch(String query, long expectedCount) {
    var start =
        StartBatchOperationRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setJobId(UUID.randomUUID().toString())
            .setReason("time-queries")
            .setVisibilityQuery(query)
            .setMaxOperationsPerSecond(10_000);
    start.getSignalOperationBuilder().setSignal("recalled");
    timeCall(
        "batch: start",
        Duration.ZERO,
        () -> {
          var _ = getService().startBatchOperation(start.build());
        });
    if (timings.getLast().failureCount() > 0) {
      return;
    }
    var request =
        DescribeBatchOperationRequest.newBuilder()
            .setNamespace(client.getNamespace())
            .setJobId(start.getJobId())
            .build();
    timeCall(
        "batch: " + expectedCount + " signals",
        Duration.ZERO,
        () -> {
          while (!getService().describeBatchOperation(request).hasCloseTime()) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
          }
          checkCount(
              query,
              getService().describeBatchOperation(request).getCompleteOperationCount(),
              expectedCount);
        });
  }

  private void checkPage(String query, IntPredicate isMatch, int matchCount) {
    var page =
        getService()
            .listWorkflowExecutions(
                ListWorkflowExecutionsRequest.newBuilder()
                    .setNamespace(client.getNamespace())
                    .setQuery(query)
                    .setPageSize(PAGE_SIZE)
                    .build());
    long listedMatchCount =
        page.getExecutionsList().stream()
            .mapToInt(run -> QueryPopulation.parseIndex(run.getExecution().getWorkflowId()))
            .filter(isMatch)
            .distinct()
            .count();
    checkCount(query, page.getExecutionsCount(), listedMatchCount);
    checkCount(query, listedMatchCount, Math.min(PAGE_SIZE, matchCount));
  }

  private static void checkCount(String query, long count, long expectedCount) {
    Preconditions.checkState(
        count == expectedCount,
        "the query \"%s\" selected %s runs, expected %s",
        query,
        count,
        expectedCount);
  }

  private void timeCall(String name, Runnable call) {
    timeCall(name, phaseDuration, call);
  }

  private void timeCall(String name, Duration duration, Runnable call) {
    progress.accept("Timing " + name);
    List<Double> samplesMillis = new ArrayList<>();
    int failureCount = 0;
    try (SignalProbe probe = new SignalProbe(population)) {
      long endNanos = System.nanoTime() + duration.toNanos();
      do {
        long startNanos = System.nanoTime();
        failureCount += tryCall(call) ? 0 : 1;
        samplesMillis.add((System.nanoTime() - startNanos) / 1e6);
      } while (System.nanoTime() - endNanos < 0);
      timings.add(
          new QueryTiming(
              name,
              samplesMillis.size(),
              failureCount,
              Quantiles.median().compute(samplesMillis),
              Collections.max(samplesMillis),
              probe.awaitP99Millis()));
    }
  }

  private boolean tryCall(Runnable call) {
    try {
      call.run();
      return true;
    } catch (StatusRuntimeException failure) {
      progress.accept("A call failed: " + failure.getMessage());
      return false;
    }
  }

  private WorkflowServiceBlockingStub getService() {
    return client.getUncompressedService().withDeadlineAfter(CALL_TIMEOUT);
  }
}
