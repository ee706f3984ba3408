package dev.anabranch.simulator;

import com.google.protobuf.ByteString;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.common.v1.Header;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Bursts that exceed the server's fixed sizes of pages, batches, backlog windows and rebuild
 * slices, which the steady workload never reaches.
 */
final class LoadBursts {
  private static final int MAX_BURST_COUNT = 3;
  private static final Duration MAX_START_DELAY = Duration.ofSeconds(25);
  private static final Duration MAX_BURST_DURATION = Duration.ofSeconds(2);
  private static final int MAX_PADDING_BYTES = 200 << 10;

  private final Scenario scenario;
  private final RequestFactory requests;
  private final Workload workload;
  private final Coverage coverage;
  private final SplittableRandom random;

  private enum Kind {
    /** Many workflows, for the backlog, the cache and the timers. */
    STARTS,
    /** One workflow task that schedules many activities. */
    FAN_OUT,
    /** A long history, for paging, re-injection and rebuilds. */
    SIGNALS,
    /** Few and large events, for the limits in bytes. */
    LARGE_SIGNALS
  }

  LoadBursts(Scenario scenario, String namespace, Workload workload, Coverage coverage) {
    this.scenario = scenario;
    this.requests = scenario.getContext(namespace).requests();
    this.workload = workload;
    this.coverage = coverage;
    this.random = scenario.getScheduler().splitRandom();
  }

  void start() {
    for (int index = random.nextInt(MAX_BURST_COUNT); index >= 0; index--) {
      Kind kind = WeightedChoice.drawUniformly(random, List.of(Kind.values()));
      String workflowId = requests.getNamespace() + "-burst-" + index;
      scheduleWrite(MAX_START_DELAY, () -> sendBurst(kind, workflowId));
    }
  }

  private void sendBurst(Kind kind, String workflowId) {
    scenario.getScheduler().getLog().logAction("burst of " + kind + " at " + workflowId);
    coverage.addCount("burst." + Coverage.formatName(kind), 1);
    switch (kind) {
      case STARTS ->
          repeatWrite(
              random.nextInt(70, 140),
              index -> startWorkflow(workflowId + "-" + index, drawShortStep()));
      case FAN_OUT ->
          startWorkflow(
              workflowId,
              new Step.RunActivities(
                  random.nextInt(70, 200), Duration.ofMillis(300), random.nextInt(2), false));
      case SIGNALS -> repeatWrite(random.nextInt(150, 400), _ -> sendSignal(0));
      case LARGE_SIGNALS ->
          repeatWrite(random.nextInt(10, 30), _ -> sendSignal(random.nextInt(MAX_PADDING_BYTES)));
    }
  }

  private Step drawShortStep() {
    Duration duration = Duration.ofMillis(random.nextInt(1, 2000));
    return random.nextBoolean() ? Step.runActivity(duration) : new Step.Sleep(duration);
  }

  private void startWorkflow(String workflowId, Step step) {
    workload.sendWrite(
        WorkflowServiceGrpc.getStartWorkflowExecutionMethod(),
        requests.createStart(workflowId, scenario.getScripts().registerScript(List.of(step))));
  }

  /** Signals the steady workload's busiest ID, and keeps its run open if this call starts it. */
  private void sendSignal(int paddingBytes) {
    Payloads script =
        scenario
            .getScripts()
            .registerScript(List.of(new Step.AwaitSignal(ScriptGenerator.AWAITED_SIGNAL_NAME)));
    byte[] padding = new byte[paddingBytes];
    random.nextBytes(padding);
    Header.Builder header =
        Header.newBuilder()
            .putFields(
                "padding", Payload.newBuilder().setData(ByteString.copyFrom(padding)).build());
    workload.sendWrite(
        WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod(),
        requests
            .createSignalWithStart(workload.getBusiestWorkflowId(), script, "tracking")
            .toBuilder()
            .setHeader(header)
            .build());
  }

  /** Sends the writes at once, or spreads them so that each has a transition of its own. */
  private void repeatWrite(int writeCount, IntConsumer write) {
    Duration duration = random.nextBoolean() ? Duration.ofMillis(1) : MAX_BURST_DURATION;
    IntStream.range(0, writeCount)
        .forEach(index -> scheduleWrite(duration, () -> write.accept(index)));
  }

  private void scheduleWrite(Duration maxDelay, Runnable write) {
    scenario
        .getScheduler()
        .scheduleNanos(
            random.nextLong(maxDelay.toNanos()),
            () -> {
              if (!workload.isStopped()) {
                write.run();
              }
            });
  }
}
