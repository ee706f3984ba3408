package dev.anabranch.server.schedule;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.runtime.BoundedMap;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.server.store.WorkflowKey;
import java.time.Duration;
import java.util.Map;

/**
 * The conflict tokens of the descriptions that this node has taken from its replica in place of the
 * active site. An SDK writes a description back on the same connection, and without its token. The
 * node adds the token, so that an outdated description reverts no acknowledged edit. Thread-safe.
 */
final class FallbackTokens {
  private static final int MAX_COUNT = 10_000;

  /** Exceeds the time for which SDKs retry a call. */
  private static final Duration MAX_AGE = Duration.ofMinutes(15);

  private final NodeClock clock;
  private final Map<WorkflowKey, Entry> entriesBySchedule = BoundedMap.createLruMap(MAX_COUNT);

  private record Entry(ByteString token, long timeNanos) {}

  FallbackTokens(NodeClock clock) {
    this.clock = clock;
  }

  synchronized void putToken(WorkflowKey key, ByteString token) {
    entriesBySchedule.put(key, new Entry(token, clock.getMonotonicNanos()));
  }

  synchronized void removeToken(WorkflowKey key) {
    entriesBySchedule.remove(key);
  }

  /** Returns an empty token if the schedule {@code key} has none. */
  synchronized ByteString getToken(WorkflowKey key) {
    Entry entry = entriesBySchedule.get(key);
    return entry == null || clock.getMonotonicNanos() - entry.timeNanos() > MAX_AGE.toNanos()
        ? ByteString.EMPTY
        : entry.token();
  }
}
