package dev.anabranch.testkit.bench.operations;

import com.google.errorprone.annotations.Immutable;

/** The operations that are timed, each in a small and a large form. */
public enum Operation {
  START(false, server -> server.timeStart(Operation.SMALL_BYTES)),
  START_2_MB(true, server -> server.timeStart(Operation.LARGE_BYTES)),
  SIGNAL(false, server -> server.timeSignal(Operation.SMALL_BYTES)),
  SIGNAL_2_MB(true, server -> server.timeSignal(Operation.LARGE_BYTES)),
  QUERY(false, server -> server.timeQuery(Operation.SMALL_BYTES)),
  QUERY_2_MB(true, server -> server.timeQuery(Operation.LARGE_BYTES)),
  UPDATE(false, server -> server.timeUpdate(Operation.SMALL_BYTES)),
  UPDATE_2_MB(true, server -> server.timeUpdate(Operation.LARGE_BYTES)),
  CANCEL(false, TimedServer::timeCancellation),
  TERMINATE(false, TimedServer::timeTermination),
  DESCRIBE(false, server -> server.timeDescribe(1)),
  DESCRIBE_2000_ACTIVITIES(true, server -> server.timeDescribe(2_000)),
  LIST(false, server -> server.timeList(10)),
  LIST_1000_ROWS(true, server -> server.timeList(1_000)),
  READ_HISTORY(false, server -> server.timeHistoryRead(50)),
  READ_40000_EVENTS(true, server -> server.timeHistoryRead(40_000)),
  RESET(false, server -> server.timeReset(50)),
  RESET_40000_EVENTS(true, server -> server.timeReset(40_000)),
  RUN_ACTIVITY(false, server -> server.timeActivities(1, Operation.SMALL_BYTES)),
  RUN_ACTIVITY_2_MB(true, server -> server.timeActivities(1, Operation.LARGE_BYTES)),
  RUN_2000_ACTIVITIES(true, server -> server.timeActivities(2_000, Operation.SMALL_BYTES));

  private static final int SMALL_BYTES = 256;
  private static final int LARGE_BYTES = 2_000_000;

  /** Prepares and performs an operation once, and returns the nanoseconds of its timed part. */
  @Immutable
  private interface Sampler {
    long takeSample(TimedServer server);
  }

  private final boolean isLarge;
  private final Sampler sampler;

  Operation(boolean isLarge, Sampler sampler) {
    this.isLarge = isLarge;
    this.sampler = sampler;
  }

  boolean isLarge() {
    return isLarge;
  }

  long takeSample(TimedServer server) {
    return sampler.takeSample(server);
  }
}
