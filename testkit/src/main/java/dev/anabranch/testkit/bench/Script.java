package dev.anabranch.testkit.bench;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** The benchmark workflow as a deterministic state machine, which both kinds of worker drive. */
final class Script {
  static final String WORKFLOW_TYPE = "Script";
  static final String ACTIVITY_TYPE = "Step";
  static final String SIGNAL_NAME = "wake";
  static final Duration STEP_TIMEOUT = Duration.ofSeconds(30);

  sealed interface Action {}

  record RunStep(byte[] input) implements Action {}

  record StartTimer(Duration delay) implements Action {}

  record Complete(byte[] result) implements Action {}

  private final Plan plan;
  private int remainingSequentialSteps;
  private int remainingParallelSteps;
  private boolean timerRequired;
  private int pendingActionCount;
  private int stepCount;
  private long stepChecksum;
  private int signalCount;
  private int finalSignalCount = Integer.MAX_VALUE;
  private long signalChecksum;
  private long lastReturnTimeMicros;

  /** The time of the oldest signal or timer that has not yet caused a step, or 0. */
  private long wakeTimeMicros;

  Script(Plan plan) {
    this.plan = plan;
    remainingSequentialSteps = plan.sequentialStepCount();
    remainingParallelSteps = plan.parallelStepCount();
    timerRequired = plan.dueTimeMillis() != 0;
  }

  void applyStepResult(byte[] result) {
    StepPayload payload = StepPayload.decodeFrom(result, true);
    pendingActionCount--;
    stepChecksum += payload.computeChecksum();
    lastReturnTimeMicros = payload.triggerTimeMicros();
    if (payload.endsSequence()) {
      remainingSequentialSteps = 0;
    }
  }

  void applyTimerFired() {
    pendingActionCount--;
    wakeTimeMicros = plan.dueTimeMillis() * 1000;
  }

  void applySignal(byte[] input) {
    SignalPayload signal = SignalPayload.decodeFrom(input);
    signalCount++;
    signalChecksum += (signal.signalIndex() + 1L) * (signal.signalIndex() + 1L);
    if (signal.isFinal()) {
      finalSignalCount = signal.signalIndex() + 1;
    } else if (wakeTimeMicros == 0) {
      wakeTimeMicros = signal.intendedTimeMicros();
    }
  }

  boolean hasActions() {
    return pendingActionCount == 0
        && (remainingSequentialSteps > 0
            || remainingParallelSteps > 0
            || timerRequired
            || wakeTimeMicros != 0
            || !plan.waitsForSignals()
            || signalCount >= finalSignalCount);
  }

  /** Returns the actions of the workflow task that started at {@code workflowTimeMillis}. */
  List<Action> takeActions(long workflowTimeMillis) {
    List<Action> actions = new ArrayList<>();
    if (!hasActions()) {
      return actions;
    }
    if (remainingSequentialSteps > 0) {
      remainingSequentialSteps--;
      actions.add(createStep(lastReturnTimeMicros));
    } else if (remainingParallelSteps > 0) {
      for (; remainingParallelSteps > 0; remainingParallelSteps--) {
        actions.add(createStep(lastReturnTimeMicros));
      }
    } else if (timerRequired) {
      timerRequired = false;
      long delayMillis = Math.max(1, plan.dueTimeMillis() - workflowTimeMillis);
      actions.add(new StartTimer(Duration.ofMillis(delayMillis)));
    } else if (wakeTimeMicros != 0) {
      actions.add(createStep(wakeTimeMicros));
      wakeTimeMicros = 0;
    } else {
      actions.add(
          new Complete(new ScriptResult(stepCount, stepChecksum, signalChecksum).toBytes()));
    }
    pendingActionCount = actions.size();
    return actions;
  }

  private RunStep createStep(long triggerTimeMicros) {
    StepPayload input =
        new StepPayload(plan.workflowIndex(), stepCount++, triggerTimeMicros, false);
    return new RunStep(input.toBytes(false));
  }
}
