package dev.anabranch.testkit.bench;

import java.io.IOException;

/** A stream of independent operations, each of which causes steps. */
interface Workload {
  /** Returns the mean number of steps that one operation causes on a server that keeps up. */
  double getStepsPerOperation();

  /** Runs one operation that was due at the wall-clock time {@code intendedMicros}. */
  void runOperation(long intendedMicros);

  /** Runs one operation of a closed loop, and returns once it has caused its steps. */
  default void runClosedLoopOperation() {
    runOperation(StepLedger.getWallTimeMicros());
  }

  /** Creates the state that operations need. */
  default void prepareState() throws IOException {}

  /** Checks the results that operations have left unchecked. */
  default void checkRemainingResults() throws IOException {}
}
