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
 * Each operation signals one of a population of open workflows, which then runs one step. Histories
 * start at a uniformly distributed length, and a workflow is completed, checked and replaced at
 * twice the mean length. The distribution therefore stays the same throughout a run.
 */
final class SignalWorkload implements Workload {
  /**
   * The busiest workflows get their initial history from steps. The others get it from markers,
   * which one call records: a million histories of steps would take 25 million steps.
   */
  private static final int STEP_HISTORY_WORKFLOW_COUNT = 10_000;

  private static final int START_EVENT_COUNT = 4;
  private static final int EVENTS_PER_STEP = 6;

  /** Up to 10, and fewer for a busy workflow, whose signals share workflow tasks. */
  private static final int EVENTS_PER_SIGNAL = 9;

  /** Few enough to stay in the caches of three workers. */
  private static final int PREPARATION_CONCURRENCY = 384;

  private static final Duration STEP_WAIT_TIMEOUT = Duration.ofMinutes(10);

  private final ScriptClient client;
  private final List<Slot> slots;
  private final int maxInitialEventCount;
  private final int maxEventCount;

  private SignalWorkload(
      ScriptClient client, int workflowCount, int maxInitialEventCount, int maxEventCount) {
    this.client = client;
    this.slots = Stream.generate(Slot::new).limit(workflowCount).toList();
    this.maxInitialEventCount = maxInitialEventCount;
    this.maxEventCount = maxEventCount;
  }

  static SignalWorkload createCold(ScriptClient client, int workflowCount, int meanEventCount) {
    return new SignalWorkload(client, workflowCount, 2 * meanEventCount, 2 * meanEventCount);
  }

  /** The busiest workflows stay below the history limit of 51,200 events. */
  static SignalWorkload createHot(ScriptClient client, int workflowCount) {
    return new SignalWorkload(client, workflowCount, 0, 36_000);
  }

  /** Continues with the workflows of an earlier run, which {@link #prepareState} then keeps. */
  void restoreMembers(List<Population.Member> members) {
    for (int rank = 0; rank < Math.min(members.size(), slots.size()); rank++) {
      slots.get(rank).restoreMember(members.get(rank));
    }
  }

  /** Waits until every signal has caused its step, and returns the workflows by rank. */
  List<Population.Member> listMembers() throws IOException {
    for (Slot slot : slots) {
      waitForSteps(slot);
    }
    return slots.stream().map(Slot::toMember).toList();
  }

  @Override
  public double getStepsPerOperation() {
    return 1;
  }

  @Override
  public void prepareState() throws IOException {
    Parallel.runForRange(
        slots.size(),
        PREPARATION_CONCURRENCY,
        rank -> {
          int eventCount = ThreadLocalRandom.current().nextInt(maxInitialEventCount + 1);
          int addedCount = Math.max(1, eventCount - START_EVENT_COUNT);
          Slot slot = slots.get(rank);
          if (rank < STEP_HISTORY_WORKFLOW_COUNT) {
            slot.getOrStartWorkflow(Math.ceilDiv(addedCount, EVENTS_PER_STEP));
            waitForSteps(slot);
          } else {
            slot.startWithMarkersIfEmpty(addedCount);
          }
        });
  }

  @Override
  public void runOperation(long intendedMicros) {
    Slot slot = slots.get(Zipf.sampleIndex(ThreadLocalRandom.current(), slots.size()));
    Reservation reservation = slot.reserveSignal(false);
    sendSignal(reservation, intendedMicros);
    if (reservation.isFinal()) {
      slot.getOrStartWorkflow(0);
    }
  }

  /** Completes the workflows that have received a signal. The others stay open. */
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

  private static void waitForSteps(Slot slot) throws IOException {
    Population.Member member = slot.toMember();
    StepLedger.Entry entry = slot.getOrStartWorkflow(0).entry();
    Polling.waitUntil(
        member.getStepCount() + " steps of workflow " + entry.workflowIndex,
        STEP_WAIT_TIMEOUT,
        () -> entry.getExecutedStepCount() == member.getStepCount());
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
                index -> new Plan(index, 0, stepCount, 0, 0, true), StepLedger.getWallTimeMicros());
      }
      return workflow;
    }

    synchronized void startWithMarkersIfEmpty(int markerCount) {
      if (workflow == null) {
        workflow = client.startWithMarkers(markerCount);
      }
    }

    synchronized void restoreMember(Population.Member member) {
      workflow = client.restoreWorkflow(member.plan(), member.getStepCount());
      signalCount = member.signalCount();
    }

    synchronized Population.Member toMember() {
      return new Population.Member(getOrStartWorkflow(0).plan(), signalCount);
    }

    synchronized boolean hasSignals() {
      return signalCount > 0;
    }

    synchronized Reservation reserveSignal(boolean isFinal) {
      ScriptClient.Started target = getOrStartWorkflow(0);
      int signalIndex = signalCount++;
      int eventCount =
          target.plan().markerCount()
              + target.plan().sequentialStepCount() * EVENTS_PER_STEP
              + signalCount * EVENTS_PER_SIGNAL;
      Reservation reservation =
          new Reservation(target, signalIndex, isFinal || eventCount >= maxEventCount);
      if (reservation.isFinal()) {
        workflow = null;
        signalCount = 0;
      }
      return reservation;
    }
  }
}
