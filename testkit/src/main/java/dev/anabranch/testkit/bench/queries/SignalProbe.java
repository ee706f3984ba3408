package dev.anabranch.testkit.bench.queries;

import com.google.common.math.Quantiles;
import com.google.common.util.concurrent.MoreExecutors;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Signals random workflows at a fixed rate, to show what queries cost the live traffic. */
final class SignalProbe implements AutoCloseable {
  private static final long INTERVAL_NANOS = 5_000_000;

  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final List<CompletableFuture<Double>> latenciesMillis = new ArrayList<>();
  private final QueryPopulation population;
  private final long startNanos = System.nanoTime();

  SignalProbe(QueryPopulation population) {
    this.population = population;
    var _ = executor.scheduleAtFixedRate(this::sendSignal, 0, INTERVAL_NANOS, TimeUnit.NANOSECONDS);
  }

  /** Stops the probe, and waits for the replies. A failed signal has an infinite latency. */
  double awaitP99Millis() {
    close();
    return latenciesMillis.isEmpty()
        ? 0
        : Quantiles.percentiles()
            .index(99)
            .compute(latenciesMillis.stream().map(CompletableFuture::join).toList());
  }

  @Override
  public void close() {
    executor.close();
  }

  private void sendSignal() {
    long intendedNanos = startNanos + INTERVAL_NANOS * latenciesMillis.size();
    var request =
        SignalWorkflowExecutionRequest.newBuilder()
            .setNamespace(population.client().getNamespace())
            .setSignalName("probe")
            .setRequestId(UUID.randomUUID().toString());
    request
        .getWorkflowExecutionBuilder()
        .setWorkflowId(
            QueryPopulation.getWorkflowId(ThreadLocalRandom.current().nextInt(population.size())));
    var reply = population.client().getFutureService().signalWorkflowExecution(request.build());
    CompletableFuture<Double> latency = new CompletableFuture<>();
    reply.addListener(
        () ->
            latency.complete(
                reply.state() == Future.State.SUCCESS
                    ? (System.nanoTime() - intendedNanos) / 1e6
                    : Double.POSITIVE_INFINITY),
        MoreExecutors.directExecutor());
    latenciesMillis.add(latency);
  }
}
