package dev.anabranch.testkit.bench;

import dev.anabranch.testkit.client.Parallel;
import dev.anabranch.testkit.client.Zipf;
import dev.anabranch.testkit.cluster.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Each operation signals one of a population of open workflows, which then runs a step. Signals
 * that arrive during a step share the next one. A workflow is completed, checked and replaced after
 * {@code signalLimit} signals. Workflows that received no signal stay open.
 */
final class SignalWorkload implements Workload {
  /** The mean of 25 steps gives a mean history of about 150 events. */
  private static final int MAX_COLD_STEP_COUNT = 49;

  /** One start per 50 steps. A higher limit lets the mean history grow throughout a long run. */
  private static final int COLD_SIGNAL_LIMIT = 50;

  /** Keeps the busiest workflows below the history limit of 51,200 events. */
  private static final int HOT_SIGNAL_LIMIT = 4_000;

  private static final int PREPARATION_CONCURRENCY = 512;
  private static final Duration PREPARATION_TIMEOUT = Duration.ofMinutes(10);

  private final ScriptClient client;
  private final List<Slot> slots;
  private final int maxInitialStepCount;
  private final int signalLimit;

  private SignalWorkload(
      ScriptClient client, int workflowCount, int maxInitialStepCount, int signalLimit) {
    this.client = client;
    this.slots = Stream.generate(Slot::new).limit(workflowCount).toList();
    this.maxInitialStepCount = maxInitialStepCount;
    this.signalLimit = signalLimit;
  }

  static SignalWorkload createCold(ScriptClient client, int workflowCount) {
    return new SignalWorkload(client, workflowCount, MAX_COLD_STEP_COUNT, COLD_SIGNAL_LIMIT);
  }

  static SignalWorkload createHot(ScriptClient client, int workflowCount) {
    return new SignalWorkload(client, workflowCount, 1, HOT_SIGNAL_LIMIT);
  }

  @Override
  public double getStepsPerOperation() {
    return 1;
  }

  @Override
  public void prepareState() throws IOException {
    Parallel.runForEach(
        slots,
        PREPARATION_CONCURRENCY,
        slot -> {
          int stepCount = ThreadLocalRandom.current().nextInt(1, maxInitialStepCount + 1);
          StepLedger.Entry entry = slot.getOrStartWorkflow(stepCount).entry();
          Polling.waitUntil(
              "the initial steps of workflow " + entry.workflowIndex,
              PREPARATION_TIMEOUT,
              () -> entry.getExecutedStepCount() == stepCount);
        });
  }

  @Override
  public void runOperation(long intendedMicros) {
    Slot slot = slots.get(Zipf.sampleIndex(ThreadLocalRandom.current(), slots.size()));
    sendSignal(slot.reserveSignal(false), intendedMicros);
  }

  @Override
  public void checkRemainingResults() throws IOException {
    Parallel.runForEach(
        slots.stream().filter(Slot::hasSignals).toList(),
        PREPARATION_CONCURRENCY,
        slot ->
            client.runRecordingFailure(
                () -> sendSignal(slot.reserveSignal(true), StepLedger.getWallTimeMicros())));
  }

  private void sendSignal(Reservation reservation, long intendedMicros) {
    client.sendSignal(
        reservation.workflow(),
        new SignalPayload(reservation.signalIndex(), intendedMicros, reservation.isFinal()));
    if (reservation.isFinal()) {
      client.checkResult(reservation.workflow(), reservation.signalIndex() + 1);
    }
  }

  private record Reservation(ScriptClient.Started workflow, int signalIndex, boolean isFinal) {}

  /** One rank of the Zipf distribution, and the workflow that currently has it. */
  private final class Slot {
    private ScriptClient.@Nullable Started workflow;
    private int signalCount;

    synchronized ScriptClient.Started getOrStartWorkflow(int stepCount) {
      if (workflow == null) {
        workflow =
            client.startWorkflow(
                index -> new Plan(index, stepCount, 0, 0, true), StepLedger.getWallTimeMicros());
      }
      return workflow;
    }

    synchronized boolean hasSignals() {
      return signalCount > 0;
    }

    synchronized Reservation reserveSignal(boolean isFinal) {
      Reservation reservation =
          new Reservation(
              getOrStartWorkflow(0), signalCount, isFinal || signalCount == signalLimit);
      signalCount++;
      if (reservation.isFinal()) {
        workflow = null;
        signalCount = 0;
      }
      return reservation;
    }
  }
}
