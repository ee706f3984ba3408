package dev.anabranch.server.api.frontend;

import com.google.common.cache.CacheBuilder;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.frontend.RefusalCheckpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The checkpoints that partitions have reported to this node, and when. Thread-safe.
 *
 * <p>A client abandons an attempt before it sends the retry, so an attempt that was sent after a
 * refusal is not one that the refusal has superseded. A call that follows the acknowledgement of a
 * ping was sent after that ping, and so after every checkpoint that this node had by then. The
 * argument compares only readings of this node's monotonic clock. A lost entry costs one probe.
 */
final class RefusalCheckpoints {
  private static final int MAX_SOURCE_COUNT = 65_536;
  private static final int MAX_ENTRIES_PER_SOURCE = 8;

  private final NodeClock clock;
  private final Map<Source, List<Entry>> entriesBySource =
      CacheBuilder.newBuilder().maximumSize(MAX_SOURCE_COUNT).<Source, List<Entry>>build().asMap();

  /** A namespace in one partition. The failover version of a checkpoint identifies the site. */
  record Source(String namespaceId, int partitionIndex) {}

  private record Entry(RefusalCheckpoint checkpoint, long receiveNanos) {}

  RefusalCheckpoints(NodeClock clock) {
    this.clock = clock;
  }

  /** Returns the last checkpoint that was recorded before {@code timeNanos}, or an empty one. */
  RefusalCheckpoint findCheckpoint(Source source, long timeNanos) {
    for (Entry entry : entriesBySource.getOrDefault(source, List.of())) {
      if (entry.receiveNanos() - timeNanos < 0) {
        return entry.checkpoint();
      }
    }
    return RefusalCheckpoint.getDefaultInstance();
  }

  /**
   * Records that a call with the checkpoint {@code sent} needed a probe. If this node had a later
   * checkpoint, which can suffice, {@code reported} does not evict those of idle connections.
   */
  synchronized void recordCheckpoint(
      Source source, RefusalCheckpoint sent, RefusalCheckpoint reported) {
    List<Entry> previous = entriesBySource.getOrDefault(source, List.of());
    RefusalCheckpoint latest = previous.isEmpty() ? sent : previous.getFirst().checkpoint();
    if (latest.equals(sent) || latest.getFailoverVersion() < reported.getFailoverVersion()) {
      List<Entry> entries = new ArrayList<>();
      entries.add(new Entry(reported, clock.getMonotonicNanos()));
      previous.stream().limit(MAX_ENTRIES_PER_SOURCE - 1).forEach(entries::add);
      entriesBySource.put(source, List.copyOf(entries));
    }
  }
}
