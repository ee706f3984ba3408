package dev.anabranch.testkit.bench;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Executes steps for all workers, and records their count and latency. Thread-safe. */
final class StepLedger {
  /** What the workers have executed for one workflow. */
  static final class Entry {
    final int workflowIndex;
    private final long intendedStartMicros;
    private final BitSet executedSteps = new BitSet();
    private final BitSet acknowledgedSteps = new BitSet(0);

    /** The highest attempt of each step that was executed in another than its first. */
    private final Map<Integer, Integer> lastAttempts = new HashMap<>(0);

    private boolean sequenceEnded;

    private Entry(int workflowIndex, long intendedStartMicros) {
      this.workflowIndex = workflowIndex;
      this.intendedStartMicros = intendedStartMicros;
    }

    synchronized int getExecutedStepCount() {
      return executedSteps.cardinality();
    }

    synchronized void waitForSteps(int stepCount, Duration timeout) throws IOException {
      long deadlineNanos = System.nanoTime() + timeout.toNanos();
      while (getExecutedStepCount() < stepCount) {
        long remainingNanos = deadlineNanos - System.nanoTime();
        if (remainingNanos <= 0) {
          throw new IOException(
              "timeout while waiting for %d steps of workflow %d"
                  .formatted(stepCount, workflowIndex));
        }
        try {
          TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
        } catch (InterruptedException _) {
          Thread.currentThread().interrupt();
          throw new InterruptedIOException("interrupted");
        }
      }
    }

    /** Returns whether a step has told the workflow to omit its remaining sequential steps. */
    synchronized boolean isSequenceEnded() {
      return sequenceEnded;
    }

    /** Returns false if the step has been executed before. */
    private synchronized boolean markExecuted(StepPayload step, boolean endsSequence) {
      boolean isFirst = !executedSteps.get(step.stepIndex());
      executedSteps.set(step.stepIndex());
      sequenceEnded |= endsSequence;
      notifyAll();
      return isFirst;
    }

    /** An earlier attempt can be delivered late, so only a later one repeats a saved step. */
    private synchronized boolean recordAttempt(int stepIndex, int attempt) {
      if (attempt <= lastAttempts.getOrDefault(stepIndex, 1)) {
        return false;
      }
      lastAttempts.put(stepIndex, attempt);
      return acknowledgedSteps.get(stepIndex);
    }

    private synchronized void markAcknowledged(int stepIndex) {
      acknowledgedSteps.set(stepIndex);
    }
  }

  private final Map<Integer, Entry> entries = new ConcurrentHashMap<>();
  private final AtomicInteger nextWorkflowIndex = new AtomicInteger();
  private final LongAdder stepCount = new LongAdder();
  private final LongAdder repeatedStepCount = new LongAdder();
  private final LongAdder repeatedSavedStepCount = new LongAdder();
  private final LongAdder untrackedStepCount = new LongAdder();
  private final Recorder stepLatencyMicros = new Recorder(3);
  private final Timeline timeline = new Timeline();
  private final boolean isShared;
  private final int firstIndex;
  private volatile boolean endingSequences;

  /**
   * With {@code isShared}, workers also execute the steps of other processes. Each process then
   * numbers its workflows and workers from a random index, and none sees all steps of a workflow.
   */
  StepLedger(boolean isShared) {
    this.isShared = isShared;
    firstIndex = isShared ? ThreadLocalRandom.current().nextInt(1 << 30) : 0;
    nextWorkflowIndex.set(firstIndex);
  }

  int getFirstIndex() {
    return firstIndex;
  }

  Timeline getTimeline() {
    return timeline;
  }

  boolean isShared() {
    return isShared;
  }

  static long getWallTimeMicros() {
    return ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
  }

  Entry addWorkflow(long intendedStartMicros) {
    Entry entry = new Entry(nextWorkflowIndex.getAndIncrement(), intendedStartMicros);
    entries.put(entry.workflowIndex, entry);
    return entry;
  }

  /** Adds a workflow of an earlier run, which has executed {@code stepCount} steps. */
  Entry restoreWorkflow(int workflowIndex, int stepCount) {
    Entry entry = new Entry(workflowIndex, 0);
    entry.executedSteps.set(0, stepCount);
    entries.put(workflowIndex, entry);
    nextWorkflowIndex.accumulateAndGet(workflowIndex + 1, Math::max);
    return entry;
  }

  void removeWorkflow(Entry entry) {
    entries.remove(entry.workflowIndex);
  }

  /** While set, each step ends its workflow's sequential stage, so that a phase drains quickly. */
  void setEndingSequences(boolean ending) {
    endingSequences = ending && !isShared;
  }

  byte[] executeStep(byte[] input) {
    StepPayload step = StepPayload.decodeFrom(input, false);
    long nowMicros = getWallTimeMicros();
    boolean endsSequence = endingSequences;
    Entry entry = entries.get(step.workflowIndex());
    if (entry == null && isShared) {
      // Only the process that started a workflow knows when its first step was due.
      if (step.triggerTimeMicros() != 0) {
        recordStep(nowMicros - step.triggerTimeMicros());
      }
    } else if (entry != null && entry.markExecuted(step, endsSequence)) {
      long triggerMicros =
          step.triggerTimeMicros() == 0 ? entry.intendedStartMicros : step.triggerTimeMicros();
      recordStep(nowMicros - triggerMicros);
    } else {
      repeatedStepCount.increment();
      untrackedStepCount.add(entry == null ? 1 : 0);
    }
    return new StepPayload(step.workflowIndex(), step.stepIndex(), nowMicros, endsSequence)
        .toBytes(true);
  }

  /** Call it before {@link #executeStep} if the worker also reports its acknowledgements. */
  void recordAttempt(byte[] input, int attempt) {
    if (attempt > 1) {
      StepPayload step = StepPayload.decodeFrom(input, false);
      Entry entry = entries.get(step.workflowIndex());
      if (entry != null && entry.recordAttempt(step.stepIndex(), attempt)) {
        repeatedSavedStepCount.increment();
      }
    }
  }

  /** Records that the server has acknowledged {@code result} of {@link #executeStep}. */
  void recordAcknowledgement(byte[] result) {
    StepPayload step = StepPayload.decodeFrom(result, true);
    Entry entry = entries.get(step.workflowIndex());
    if (entry != null) {
      entry.markAcknowledged(step.stepIndex());
    }
  }

  /** Returns the number of distinct steps executed. */
  long getStepCount() {
    return stepCount.sum();
  }

  long getRepeatedStepCount() {
    return repeatedStepCount.sum();
  }

  /** Returns the repeated steps whose earlier attempt had been acknowledged. */
  long getRepeatedSavedStepCount() {
    return repeatedSavedStepCount.sum();
  }

  /** Returns the repeated steps whose workflow had been removed: completed, or refused. */
  long getUntrackedStepCount() {
    return untrackedStepCount.sum();
  }

  /** Returns the step latencies since the previous call. */
  Histogram takeStepLatencyMicros() {
    return stepLatencyMicros.getIntervalHistogram();
  }

  private void recordStep(long latencyMicros) {
    stepLatencyMicros.recordValue(Math.max(0, latencyMicros));
    timeline.recordStep(Math.max(0, latencyMicros));
    stepCount.increment();
  }
}
