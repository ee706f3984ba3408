package dev.anabranch.server.multisite.reconciliation;

import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.reconciliation.ReconciliationStatus;
import java.time.Duration;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the time that a polling client makes a partition spend on counting its backlog. Only a
 * status with unfinished work is reused, so a status without any is always current. Thread-safe.
 */
final class StatusCache {
  private static final int LIFETIME_IN_SCAN_DURATIONS = 100;
  private static final Duration MAX_LIFETIME = Duration.ofSeconds(2);

  private final NodeClock clock;
  private final BiFunction<GroupReader, String, ReconciliationStatus> scan;
  private volatile @Nullable CachedStatus cached;

  private record CachedStatus(String namespaceId, ReconciliationStatus status, long expiryNanos) {}

  StatusCache(NodeClock clock, BiFunction<GroupReader, String, ReconciliationStatus> scan) {
    this.clock = clock;
    this.scan = scan;
  }

  ReconciliationStatus readStatus(GroupReader reader, String namespaceId) {
    long startNanos = clock.getMonotonicNanos();
    CachedStatus previous = cached;
    if (previous != null
        && previous.namespaceId().equals(namespaceId)
        && previous.expiryNanos() - startNanos > 0) {
      return previous.status();
    }
    ReconciliationStatus status = scan.apply(reader, namespaceId);
    if (status.getRebuildingCount() > 0 || status.getPendingInputCount() > 0) {
      long lifetimeNanos = LIFETIME_IN_SCAN_DURATIONS * (clock.getMonotonicNanos() - startNanos);
      long expiryNanos = startNanos + Math.min(lifetimeNanos, MAX_LIFETIME.toNanos());
      cached = new CachedStatus(namespaceId, status, expiryNanos);
    }
    return status;
  }
}
