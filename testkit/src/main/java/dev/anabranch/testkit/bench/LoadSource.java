package dev.anabranch.testkit.bench;

import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/** Issues a workload's operations in the background, until it is closed. */
final class LoadSource implements AutoCloseable {
  /** Bounds memory. An operation beyond it is not sent, and counts as refused. */
  private static final int MAX_OPEN_LOOP_OPERATIONS = 20_000;

  private final Workload workload;
  private final ScriptClient client;
  private final StepLedger ledger;
  private final ExecutorService operations = Executors.newVirtualThreadPerTaskExecutor();
  private final ExecutorService scheduler = Executors.newSingleThreadExecutor();
  private volatile boolean stopped;

  LoadSource(Workload workload, ScriptClient client, StepLedger ledger) {
    this.workload = workload;
    this.client = client;
    this.ledger = ledger;
  }

  /** Keeps {@code concurrency} operations in progress. */
  void startClosedLoop(int concurrency) {
    for (int index = 0; index < concurrency; index++) {
      operations.execute(
          () -> {
            while (!stopped && !client.mustStop()) {
              client.runRecordingFailure(workload::runClosedLoopOperation);
            }
          });
    }
  }

  /**
   * Starts operations at equal intervals, whether or not earlier ones have finished. The rate first
   * rises linearly for {@code rampTime}, so that code that is not yet compiled builds no backlog.
   */
  void startOpenLoop(double stepsPerSecond, Duration rampTime) {
    double intervalMicros = 1e6 * workload.getStepsPerOperation() / stepsPerSecond;
    scheduler.execute(() -> scheduleOperations(intervalMicros, rampTime.toNanos() / 1e3));
  }

  /** Stops issuing operations and waits for those in progress, which end at their next step. */
  @Override
  public void close() {
    stopped = true;
    ledger.setEndingSequences(true);
    scheduler.shutdownNow();
    scheduler.close();
    operations.close();
    ledger.setEndingSequences(false);
  }

  private void scheduleOperations(double intervalMicros, double rampMicros) {
    Semaphore permits = new Semaphore(MAX_OPEN_LOOP_OPERATIONS);
    long startMicros = StepLedger.getWallTimeMicros();
    long operationIndex = 0;
    while (!stopped) {
      double workMicros = operationIndex * intervalMicros;
      double offsetMicros =
          workMicros < rampMicros / 2
              ? Math.sqrt(2 * workMicros * rampMicros)
              : workMicros + rampMicros / 2;
      long intendedMicros = startMicros + (long) offsetMicros;
      long remainingMicros = intendedMicros - StepLedger.getWallTimeMicros();
      if (remainingMicros > 0) {
        LockSupport.parkNanos(remainingMicros * 1000);
        continue;
      }
      operationIndex++;
      if (!permits.tryAcquire()) {
        client.recordRefusal();
        continue;
      }
      operations.execute(
          () -> {
            runOperation(intendedMicros);
            permits.release();
          });
    }
  }

  private void runOperation(long intendedMicros) {
    client.runRecordingFailure(() -> workload.runOperation(intendedMicros));
  }
}
