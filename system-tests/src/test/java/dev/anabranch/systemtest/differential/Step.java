package dev.anabranch.systemtest.differential;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** One statement of a generated workflow program. */
public enum Step {
  ACTIVITY,
  RETRIED_ACTIVITY,
  NON_RETRYABLE_ACTIVITY,
  EXHAUSTED_ACTIVITY,
  START_TO_CLOSE_TIMEOUT,
  HEARTBEAT_TIMEOUT,
  SCHEDULE_TO_START_TIMEOUT,
  SCHEDULE_TO_CLOSE_TIMEOUT,
  CANCELED_WAITING_ACTIVITY,
  LOCAL_ACTIVITY,
  SIDE_EFFECT,
  VERSION_MARKER,
  TIMER,
  CANCELED_TIMER,
  CHILD,
  FAILED_CHILD,
  CONTINUED_CHILD,
  TIMED_OUT_CHILD,
  CANCELED_CHILD,
  SIGNALED_CHILD,
  DUPLICATE_CHILD,
  SIGNAL_TO_UNKNOWN_WORKFLOW,
  CLIENT_SIGNAL,
  CLIENT_SIGNAL_WITH_START,
  CLIENT_UPDATES,
  CLIENT_UPDATE_WITH_START,
  CONTINUE_AS_NEW,
  /** This and the following steps end a program. */
  COMPLETE,
  FAIL,
  CLIENT_CANCEL,
  CLIENT_TERMINATE;

  private static final int MAX_STEP_COUNT = 7;

  /** Returns the program of {@code seed}. Consecutive seeds begin with every step in turn. */
  static List<Step> generateProgram(int seed) {
    RandomGenerator random = new SplittableRandom(seed);
    Step[] steps = values();
    int innerCount = List.of(steps).indexOf(COMPLETE);
    List<Step> program = new ArrayList<>(List.of(steps[seed % innerCount]));
    random
        .ints(random.nextInt(MAX_STEP_COUNT), 0, innerCount)
        .forEach(index -> program.add(steps[index]));
    program.add(steps[random.nextInt(innerCount, steps.length)]);
    return program;
  }

  /** Returns whether the server decides how the step's events are grouped into workflow tasks. */
  boolean hasTimingDependentTasks() {
    return name().endsWith("CHILD");
  }
}
