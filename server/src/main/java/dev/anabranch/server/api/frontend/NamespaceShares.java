package dev.anabranch.server.api.frontend;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * Tells which namespaces cause the load of this node, so that those give way first. A namespace is
 * light while it has less than half of the calls of the busiest. Thread-safe.
 */
final class NamespaceShares {
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  /** An interval ends only when somebody asks. A longer one does not show the present load. */
  private static final long MAX_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  private final Map<String, LongAdder> callCountsByNamespaceId = new ConcurrentHashMap<>();
  private long intervalStartNanos;

  /** Empty while the shares are unknown. */
  private Set<String> heavyNamespaceIds = Set.of();

  NamespaceShares(long nowNanos) {
    intervalStartNanos = nowNanos;
  }

  void countCall(String namespaceId) {
    callCountsByNamespaceId.computeIfAbsent(namespaceId, _ -> new LongAdder()).increment();
  }

  synchronized boolean isLight(String namespaceId, long nowNanos) {
    if (nowNanos - intervalStartNanos >= MIN_INTERVAL_NANOS) {
      Set<String> heavyIds = takeHeavyNamespaceIds();
      heavyNamespaceIds = nowNanos - intervalStartNanos < MAX_INTERVAL_NANOS ? heavyIds : Set.of();
      intervalStartNanos = nowNanos;
    }
    return !heavyNamespaceIds.isEmpty() && !heavyNamespaceIds.contains(namespaceId);
  }

  private Set<String> takeHeavyNamespaceIds() {
    Map<String, Long> counts = new HashMap<>();
    callCountsByNamespaceId.forEach((id, count) -> counts.put(id, count.sumThenReset()));
    long maxCount = counts.values().stream().mapToLong(Long::longValue).max().orElse(0);
    counts.values().removeIf(count -> count == 0 || 2 * count < maxCount);
    return new HashSet<>(counts.keySet());
  }
}
