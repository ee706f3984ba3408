package dev.anabranch.server.api.frontend;

import dev.anabranch.cluster.runtime.BoundedMap;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.Map;

/**
 * Remembers since when starts have been refused, so that the guaranteed starts of a namespace go to
 * the clients that have retried the longest. Thread-safe.
 */
final class RefusedStarts {
  private static final int MAX_START_COUNT = 16_384;

  /** The default maximum backoff of the SDKs is below this. A later attempt is a new start. */
  private static final long MAX_RETRY_GAP_NANOS = Duration.ofSeconds(30).toNanos();

  private record Attempts(long firstNanos, long lastNanos) {}

  /** Starts share entries by hash, so the length of a workflow ID does not affect the memory. */
  private final Map<Integer, Attempts> attemptsByHash = BoundedMap.createLruMap(MAX_START_COUNT);

  /** Records an attempt, and returns the nanoseconds since the first attempt of its series. */
  synchronized long recordAttempt(WorkflowKey key, long nowNanos) {
    Attempts previous = attemptsByHash.get(key.hashCode());
    long firstNanos =
        previous == null || nowNanos - previous.lastNanos() > MAX_RETRY_GAP_NANOS
            ? nowNanos
            : previous.firstNanos();
    attemptsByHash.put(key.hashCode(), new Attempts(firstNanos, nowNanos));
    return nowNanos - firstNanos;
  }

  synchronized void removeStart(WorkflowKey key) {
    attemptsByHash.remove(key.hashCode());
  }
}
