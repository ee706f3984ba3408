package dev.anabranch.server.leader.matching;

import dev.anabranch.cluster.runtime.NodeClock;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The task queues whose next task has waited too long, as their rendezvous nodes have announced.
 * Newer tasks must then not bypass the queue. A queue with a rate limit always counts as overdue.
 * Thread-safe.
 */
public final class OverdueQueues {
  /** A task is overdue after this wait. */
  static final Duration MAX_WAIT = Duration.ofSeconds(1);

  /** Queues share entries by hash, which bounds the memory and needs no removal. */
  private static final int ENTRY_COUNT = 4096;

  private final NodeClock clock;
  private final long originNanos;
  private final AtomicLongArray expiryNanos = new AtomicLongArray(ENTRY_COUNT);

  OverdueQueues(NodeClock clock) {
    this.clock = clock;
    this.originNanos = clock.getMonotonicNanos();
  }

  public boolean isOverdue(QueueKey queue) {
    return getElapsedNanos() < expiryNanos.get(getIndex(queue));
  }

  void markOverdue(QueueKey queue, Duration duration) {
    expiryNanos.set(getIndex(queue), getElapsedNanos() + duration.toNanos());
  }

  private long getElapsedNanos() {
    return clock.getMonotonicNanos() - originNanos;
  }

  private static int getIndex(QueueKey queue) {
    return Math.floorMod(queue.hashCode(), ENTRY_COUNT);
  }
}
