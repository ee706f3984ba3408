package dev.anabranch.tools.bench;

import static java.util.Objects.requireNonNull;

import dev.anabranch.tools.client.Parallel;
import dev.anabranch.tools.client.Zipf;
import dev.anabranch.tools.cluster.Polling;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Each operation signals one of a population of open workflows, which then runs one step. Histories
 * start at a uniformly distributed length, and a workflow is completed, checked and replaced at
 * twice the mean length. The distribution therefore stays the same throughout a run.
 */
final class SignalWorkload implements Workload {
  /**
   * The busiest workflows get initial histories of steps, with this many events in total. The
   * others get markers, which one call records: a million histories of steps would take 25 million
   * steps.
   */
  private static final int STEP_HISTORY_EVENT_COUNT = 1_500_000;

  /**
   * Signals continue while a successor starts, until the history exceeds its limit by this factor.
   */
  private static final double MAX_OVERRUN_FACTOR = 1.4;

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
          if ((long) rank * maxInitialEventCount / 2 < STEP_HISTORY_EVENT_COUNT) {
            slot.startIfEmpty(() -> startWorkflow(Math.ceilDiv(addedCount, EVENTS_PER_STEP)));
            waitForSteps(slot);
          } else {
            slot.startIfEmpty(() -> client.startWithMarkers(addedCount));
          }
        });
  }

  @Override
  public void runOperation(long intendedMicros) {
    Slot slot = slots.get(Zipf.sampleIndex(ThreadLocalRandom.current(), slots.size()));
    Reservation reservation = slot.reserveSignal();
    while (reservation == null) {
      slot.replacementLock.lock();
      replaceAndUnlock(slot);
      reservation = slot.reserveSignal();
    }
    client.sendSignal(
        reservation.workflow(),
        new SignalPayload(reservation.signalIndex(), intendedMicros, false));
    if (slot.isFull() && slot.replacementLock.tryLock()) {
      replaceAndUnlock(slot);
    }
  }

  /** Completes the workflows that have received a signal. The others stay open. */
  @Override
  public void checkRemainingResults() throws IOException {
    Parallel.runForEach(
        slots.stream().filter(Slot::hasSignals).toList(),
        PREPARATION_CONCURRENCY,
        slot -> client.runRecordingFailure(() -> completeWorkflow(slot.removeWorkflow())));
  }

  private ScriptClient.Started startWorkflow(int stepCount) {
    return client.startWorkflow(
        index -> new Plan(index, 0, stepCount, 0, 0, true), StepLedger.getWallTimeMicros());
  }

  private void replaceAndUnlock(Slot slot) {
    Reservation last;
    try {
      if (!slot.isFull()) {
        return;
      }
      last = slot.replaceWorkflow(startWorkflow(0));
    } finally {
      slot.replacementLock.unlock();
    }
    completeWorkflow(last);
  }

  /** The final signal causes no step. */
  private void completeWorkflow(Reservation last) {
    client.sendSignal(
        last.workflow(),
        new SignalPayload(last.signalIndex(), StepLedger.getWallTimeMicros(), true));
    client.checkResult(last.workflow(), last.signalIndex() + 1);
  }

  private static void waitForSteps(Slot slot) throws IOException {
    Population.Member member = slot.toMember();
    StepLedger.Entry entry = slot.getWorkflow().entry();
    Polling.waitUntil(
        member.getStepCount() + " steps of workflow " + entry.workflowIndex,
        STEP_WAIT_TIMEOUT,
        () -> entry.getExecutedStepCount() == member.getStepCount());
  }

  private record Reservation(ScriptClient.Started workflow, int signalIndex) {}

  /** One rank of the Zipf distribution, and the workflow that currently has it. */
  private final class Slot {
    /** Held while the successor of a full workflow starts. */
    final Lock replacementLock = new ReentrantLock();

    private ScriptClient.@Nullable Started workflow;
    private int signalCount;

    synchronized ScriptClient.Started getWorkflow() {
      return requireNonNull(workflow, "the slot has no workflow");
    }

    synchronized void startIfEmpty(Supplier<ScriptClient.Started> starter) {
      if (workflow == null) {
        workflow = starter.get();
      }
    }

    synchronized void restoreMember(Population.Member member) {
      workflow = client.restoreWorkflow(member.plan(), member.getStepCount());
      signalCount = member.signalCount();
    }

    synchronized Population.Member toMember() {
      return new Population.Member(getWorkflow().plan(), signalCount);
    }

    synchronized boolean hasSignals() {
      return signalCount > 0;
    }

    synchronized boolean isFull() {
      return estimateEventCount() >= maxEventCount;
    }

    /** Returns null if the workflow must be replaced first. */
    synchronized @Nullable Reservation reserveSignal() {
      return estimateEventCount() > MAX_OVERRUN_FACTOR * maxEventCount
          ? null
          : new Reservation(getWorkflow(), signalCount++);
    }

    /** Returns the reservation of the removed workflow's final signal. */
    synchronized Reservation removeWorkflow() {
      Reservation last = new Reservation(getWorkflow(), signalCount);
      workflow = null;
      signalCount = 0;
      return last;
    }

    synchronized Reservation replaceWorkflow(ScriptClient.Started successor) {
      Reservation last = removeWorkflow();
      workflow = successor;
      return last;
    }

    private int estimateEventCount() {
      Plan plan = getWorkflow().plan();
      return plan.markerCount()
          + plan.sequentialStepCount() * EVENTS_PER_STEP
          + signalCount * EVENTS_PER_SIGNAL;
    }
  }
}
