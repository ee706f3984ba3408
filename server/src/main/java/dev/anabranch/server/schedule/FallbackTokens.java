package dev.anabranch.server.schedule;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.runtime.BoundedMap;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.server.store.WorkflowKey;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The conflict tokens of the descriptions that this node has taken from its replica in place of the
 * active site. An SDK writes a description back on the same connection, and without its token. The
 * node adds the token, so that an outdated description reverts no acknowledged edit. Only a
 * connection that has since seen the active site's state is exempt. Thread-safe.
 */
final class FallbackTokens {
  private static final int MAX_COUNT = 10_000;
  private static final int MAX_EXEMPT_CLIENT_COUNT = 100;

  /** Exceeds the time for which SDKs retry a call. */
  private static final Duration MAX_AGE = Duration.ofMinutes(15);

  private final NodeClock clock;
  private final Map<WorkflowKey, Entry> entriesBySchedule = BoundedMap.createLruMap(MAX_COUNT);

  private record Entry(
      ByteString token, long timeNanos, Set<Optional<SocketAddress>> exemptClients) {}

  FallbackTokens(NodeClock clock) {
    this.clock = clock;
  }

  synchronized void putToken(WorkflowKey key, ByteString token) {
    entriesBySchedule.put(
        key,
        new Entry(
            token,
            clock.getMonotonicNanos(),
            Collections.newSetFromMap(BoundedMap.createLruMap(MAX_EXEMPT_CLIENT_COUNT))));
  }

  /** Call it when the connection from {@code client} has read or written at the active site. */
  synchronized void exemptClient(WorkflowKey key, @Nullable SocketAddress client) {
    Entry entry = entriesBySchedule.get(key);
    if (entry != null) {
      entry.exemptClients().add(Optional.ofNullable(client));
    }
  }

  /** Returns an empty token if the schedule {@code key} has none for {@code client}. */
  synchronized ByteString getToken(WorkflowKey key, @Nullable SocketAddress client) {
    Entry entry = entriesBySchedule.get(key);
    return entry == null
            || entry.exemptClients().contains(Optional.ofNullable(client))
            || clock.getMonotonicNanos() - entry.timeNanos() > MAX_AGE.toNanos()
        ? ByteString.EMPTY
        : entry.token();
  }
}
