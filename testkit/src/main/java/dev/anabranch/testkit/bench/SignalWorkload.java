package dev.anabranch.testkit.bench;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.anabranch.testkit.client.Parallel;
import dev.anabranch.testkit.client.Zipf;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Each operation signals one of a population of open workflows, which then runs one step. Histories
 * start at a uniformly distributed length, and a workflow is completed, checked and replaced at
 * twice the mean length. The distribution therefore stays the same throughout a run.
 */
final class SignalWorkload implements Workload {
  /** Fewer for a busy workflow, whose signals share workflow tasks. */
  private static final int EVENTS_PER_SIGNAL = 10;

  private static final double COLD_BUSY_SHARE = 0.2;
  private static final int COLD_BUSY_WORKFLOW_COUNT = 1_000;

  /** With the signals that arrive during its replacement, a history stays below 51,200 events. */
  private static final int HOT_MAX_SIGNAL_COUNT = 3_000;

  /** Few enough to stay in the caches of three workers. */
  private static final int PREPARATION_CONCURRENCY = 384;

  private static final int ATTEMPTS_BEFORE_BACKOFF = 16;
  private static final Duration STEP_WAIT_TIMEOUT = Duration.ofMinutes(10);

  /**
   * The lengths of the histories and the distribution of the signals.
   *
   * @param busyShare the share of the signals that go to the first {@code busyCount} workflows by a
   *     Zipf distribution; the others are uniform over all workflows
   */
  private record Shape(
      int maxInitialSignalCount, int maxSignalCount, double busyShare, int busyCount) {}

  private final ScriptClient client;
  private final AtomicReferenceArray<SignalTarget> targets;
  private final Shape shape;
  private int restoredCount;

  private SignalWorkload(ScriptClient client, int workflowCount, Shape shape) {
    this.client = client;
    this.targets = new AtomicReferenceArray<>(workflowCount);
    this.shape = shape;
  }

  static SignalWorkload createCold(ScriptClient client, int workflowCount, int meanEventCount) {
    int maxSignalCount = 2 * meanEventCount / EVENTS_PER_SIGNAL;
    int busyCount = Math.clamp(workflowCount / 100, 1, COLD_BUSY_WORKFLOW_COUNT);
    return new SignalWorkload(
        client,
        workflowCount,
        new Shape(maxSignalCount - 1, maxSignalCount, COLD_BUSY_SHARE, busyCount));
  }

  static SignalWorkload createHot(ScriptClient client, int workflowCount) {
    return new SignalWorkload(
        client, workflowCount, new Shape(0, HOT_MAX_SIGNAL_COUNT, 1, workflowCount));
  }

  /** Continues with the workflows of an earlier run, which {@link #prepareState} then keeps. */
  void restoreMembers(List<Population.Member> members) {
    for (Population.Member member : members) {
      ScriptClient.Started workflow = client.restoreWorkflow(member.plan(), member.getStepCount());
      targets.set(restoredCount++, new SignalTarget(workflow, member.signalCount()));
    }
  }

  /** Waits until every signal has caused its step, and returns the workflows by rank. */
  List<Population.Member> listMembers() throws IOException {
    Parallel.runForEach(
        listTargets(),
        PREPARATION_CONCURRENCY,
        target -> {
          sendRefusedSignals(target);
          waitForSteps(target);
        });
    return listTargets().stream()
        .map(target -> new Population.Member(target.getWorkflow().plan(), target.getSignalCount()))
        .toList();
  }

  @Override
  public double getStepsPerOperation() {
    return 1;
  }

  /**
   * Writes the histories in rounds of one step per workflow, so that the steps of one workflow lie
   * as far apart in the store as those of real traffic.
   */
  @Override
  public void prepareState() throws IOException {
    int newCount = targets.length() - restoredCount;
    int roundCount = shape.maxInitialSignalCount() + 1;
    int[] startRounds = ThreadLocalRandom.current().ints(newCount, 0, roundCount).toArray();
    for (int round = 0; round < roundCount; round++) {
      runPreparationRound(round, startRounds);
    }
  }

  /** No operation waits for another: a signal avoids a workflow whose replacement is overdue. */
  @Override
  public void runOperation(long intendedMicros) {
    signalAnyWorkflow(intendedMicros, /* awaitsStep= */ false);
  }

  /** A server accepts signals faster than it runs steps, so its backlog would have no bound. */
  @Override
  public void runClosedLoopOperation() {
    signalAnyWorkflow(StepLedger.getWallTimeMicros(), /* awaitsStep= */ true);
  }

  private void signalAnyWorkflow(long intendedMicros, boolean awaitsStep) {
    RandomGenerator random = ThreadLocalRandom.current();
    int rank =
        random.nextDouble() < shape.busyShare()
            ? Zipf.sampleIndex(random, shape.busyCount())
            : random.nextInt(targets.length());
    for (int attempt = 1;
        !client.mustStop() && !trySignal(rank, intendedMicros, awaitsStep);
        attempt++) {
      rank = random.nextInt(targets.length());
      if (attempt % ATTEMPTS_BEFORE_BACKOFF == 0) {
        // Thousands of spinning operations would starve the workers that complete the workflows.
        Uninterruptibles.sleepUninterruptibly(CallRetries.REFUSAL_DELAY);
      }
    }
  }

  @Override
  public void checkRemainingResults() throws IOException {
    Parallel.runForEach(
        listTargets(),
        PREPARATION_CONCURRENCY,
        target -> client.runRecordingFailure(() -> completeWorkflow(target)));
  }

  private void runPreparationRound(int round, int[] startRounds) throws IOException {
    Parallel.runForRange(
        startRounds.length,
        PREPARATION_CONCURRENCY,
        index -> {
          if (startRounds[index] == round) {
            targets.set(restoredCount + index, startWorkflow());
          } else if (startRounds[index] < round) {
            SignalTarget target = targets.get(restoredCount + index);
            sendSignal(target, target.reserveIndex(Integer.MAX_VALUE), false);
            waitForSteps(target);
          }
        });
  }

  /** Returns false if the workflow at {@code rank} takes no more signals. */
  private boolean trySignal(int rank, long intendedMicros, boolean awaitsStep) {
    SignalTarget target = targets.get(rank);
    int signalIndex = target.reserveIndex(shape.maxSignalCount() * 3 / 2);
    if (signalIndex == SignalTarget.NO_INDEX) {
      return false;
    }
    SignalPayload signal = new SignalPayload(signalIndex, intendedMicros, false);
    boolean isAccepted = client.offerSignal(target.getWorkflow(), signal);
    if (!isAccepted && !target.releaseIndex(signalIndex)) {
      sendSignal(target, signalIndex, false);
    }
    if (isAccepted) {
      int acceptedCount = target.countAcceptedSignal();
      if (awaitsStep) {
        try {
          target.getWorkflow().entry().waitForSteps(acceptedCount, STEP_WAIT_TIMEOUT);
        } catch (IOException exception) {
          throw new UncheckedIOException(exception);
        }
      }
    }
    if (target.claimReplacement(shape.maxSignalCount())) {
      targets.set(rank, startWorkflow());
      completeWorkflow(target);
    }
    return true;
  }

  private SignalTarget startWorkflow() {
    return new SignalTarget(
        client.startWorkflow(
            index -> new Plan(index, 0, 0, 0, true), StepLedger.getWallTimeMicros()),
        0);
  }

  /** The final signal causes no step. */
  private void completeWorkflow(SignalTarget target) {
    sendRefusedSignals(target);
    sendSignal(target, target.getSignalCount(), true);
    client.checkResult(target.getWorkflow(), target.getSignalCount() + 1);
  }

  private void sendRefusedSignals(SignalTarget target) {
    target.closeReservations().forEach(signalIndex -> sendSignal(target, signalIndex, false));
  }

  private void sendSignal(SignalTarget target, int signalIndex, boolean isFinal) {
    while (!client.offerSignal(
        target.getWorkflow(),
        new SignalPayload(signalIndex, StepLedger.getWallTimeMicros(), isFinal))) {
      Uninterruptibles.sleepUninterruptibly(CallRetries.REFUSAL_DELAY);
    }
    if (!isFinal) {
      target.countAcceptedSignal();
    }
  }

  private List<SignalTarget> listTargets() {
    return IntStream.range(0, targets.length()).mapToObj(targets::get).toList();
  }

  private static void waitForSteps(SignalTarget target) throws IOException {
    target.getWorkflow().entry().waitForSteps(target.getSignalCount(), STEP_WAIT_TIMEOUT);
  }
}
