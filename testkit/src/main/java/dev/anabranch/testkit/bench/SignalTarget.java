package dev.anabranch.testkit.bench;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** An open workflow of a {@link SignalWorkload}, and the indexes of its signals. Thread-safe. */
final class SignalTarget {
  static final int NO_INDEX = -1;

  private final ScriptClient.Started workflow;

  /** The indexes of refused signals. The workflow expects every index, so each is used again. */
  private final Queue<Integer> refusedIndexes = new ArrayDeque<>(0);

  private int signalCount;
  private int acceptedCount;
  private boolean isReplacementClaimed;
  private boolean isClosed;

  SignalTarget(ScriptClient.Started workflow, int signalCount) {
    this.workflow = workflow;
    this.signalCount = signalCount;
    this.acceptedCount = signalCount;
  }

  ScriptClient.Started getWorkflow() {
    return workflow;
  }

  synchronized int getSignalCount() {
    return signalCount;
  }

  /** Returns the number of accepted signals that cause a step, including this one. */
  @CanIgnoreReturnValue
  synchronized int countAcceptedSignal() {
    return ++acceptedCount;
  }

  /** Returns the index for a signal, or {@link #NO_INDEX} if it would exceed the maximum count. */
  synchronized int reserveIndex(int maxSignalCount) {
    if (!refusedIndexes.isEmpty()) {
      return refusedIndexes.remove();
    }
    return isClosed || signalCount >= maxSignalCount ? NO_INDEX : signalCount++;
  }

  /** Returns false if no later signal can take the index, so that the caller must send it. */
  synchronized boolean releaseIndex(int signalIndex) {
    return !isClosed && refusedIndexes.add(signalIndex);
  }

  /** Returns true to the first caller that finds at least {@code minSignalCount} signals. */
  synchronized boolean claimReplacement(int minSignalCount) {
    boolean isClaimed = !isReplacementClaimed && signalCount >= minSignalCount;
    isReplacementClaimed |= isClaimed;
    return isClaimed;
  }

  /** Ends the reservations. Returns the indexes that the caller must send. */
  synchronized List<Integer> closeReservations() {
    isClosed = true;
    List<Integer> indexes = List.copyOf(refusedIndexes);
    refusedIndexes.clear();
    return indexes;
  }
}
