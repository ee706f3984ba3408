package dev.anabranch.server.multisite.failover;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.ApiException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * Limits the rate at which clients rewrite namespace records. Each change sends a whole record to
 * every voter and node, over the connections of lease renewals. The namespaces that are changing
 * share the rate. Confined to the control loop.
 */
final class RecordPacer {
  private static final long BYTES_PER_SECOND = 256 << 10;
  private static final long NANOS_PER_SECOND = Duration.ofSeconds(1).toNanos();
  private static final long BURST_NANOS = NANOS_PER_SECOND / 2;

  private final NodeClock clock;

  /** When the rate will have covered the earlier changes of each namespace. */
  private final Map<String, Long> endNanosByNamespaceId = new HashMap<>();

  RecordPacer(NodeClock clock) {
    this.clock = clock;
  }

  /** Throws {@code UNAVAILABLE}, after which the calling node repeats the command. */
  void checkChange(String namespaceId) {
    long nowNanos = clock.getMonotonicNanos();
    if (endNanosByNamespaceId.getOrDefault(namespaceId, nowNanos) - nowNanos > BURST_NANOS) {
      throw new ApiException(
          Code.UNAVAILABLE,
          "The settings of namespaces are changing faster than the limit of %d bytes per second."
              .formatted(BYTES_PER_SECOND));
    }
  }

  void recordChange(String namespaceId, int recordBytes) {
    long nowNanos = clock.getMonotonicNanos();
    endNanosByNamespaceId.values().removeIf(endNanos -> endNanos - nowNanos <= 0);
    long startNanos = endNanosByNamespaceId.computeIfAbsent(namespaceId, _ -> nowNanos);
    long durationNanos = recordBytes * NANOS_PER_SECOND / BYTES_PER_SECOND;
    endNanosByNamespaceId.put(
        namespaceId, startNanos + durationNanos * endNanosByNamespaceId.size());
  }
}
