package dev.anabranch.cluster.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * Every source of time, randomness and concurrency of a node. Code that uses no other source runs
 * deterministically in the simulator.
 */
public interface NodeRuntime {
  CorrectedClock getClock();

  /** Returns a generator that any thread can use. */
  RandomGenerator getRandom();

  /** Returns the loop for leases and metadata groups, which partition load cannot delay. */
  EventLoop getControlLoop();

  /** Returns the loops that own partitions. */
  List<EventLoop> getDataLoops();

  /** Returns the pool for blocking reads, rebuilds and snapshots. Tasks run in any order. */
  Executor getBackgroundExecutor();

  /** Returns the pool for lists and counts, whose queue cannot delay the loads of workflows. */
  Executor getScanExecutor();

  /** Creates an executor with its own thread, for blocking tasks that must run in order. */
  Executor createSerialExecutor(String name);

  MeterRegistry getMeterRegistry();

  /** Returns the heap size from which limits derive. A simulated node has the smallest one. */
  default long getHeapBytes() {
    return 1L << 30;
  }

  /** Returns the recent busy share, from 0 to 1, of the processors or of the busiest thread. */
  double getUtilization();

  /**
   * Returns the share of the node's processors that other processes or guests take, from 0 to 1.
   */
  double getForeignUtilization();

  /** Stops the node at once, as in a crash, after a failure that makes its state unreliable. */
  void halt(String reason, Throwable cause);
}
