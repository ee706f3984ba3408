package dev.anabranch.server.matching;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.server.metrics.TaskQueueMetrics;
import dev.anabranch.server.metrics.TaskQueueMetrics.QueueMeters;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.store.PartitionTable;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Adds the backlog rows of one partition to the node's gauges during a session. Confined to the
 * partition's loop, except for one scan.
 *
 * <p>The count is the rows at the start of the session plus the changes since. The scan's snapshot
 * can include some of those changes, so the first change of a row decides whether it existed at the
 * start.
 */
final class BacklogCounter {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  private record FirstChange(QueueMeters meters, boolean isRemoval) {}

  private final LeaderSession session;
  private final TaskQueueMetrics metrics;
  private final NamespaceDirectory directory;
  private final Map<QueueMeters, Long> rowCounts = new HashMap<>();

  /** By row key. Null after the scan. */
  private @Nullable Map<ByteString, FirstChange> firstChanges = new ConcurrentHashMap<>();

  BacklogCounter(LeaderSession session, TaskQueueMetrics metrics, NamespaceDirectory directory) {
    this.session = session;
    this.metrics = metrics;
    this.directory = directory;
    startScan();
  }

  /** {@code increment} is 1 for a new row and -1 for a deleted one. */
  void recordChange(BacklogRow row, int increment) {
    QueueMeters meters = getMeters(row);
    if (firstChanges != null) {
      firstChanges.putIfAbsent(
          ByteString.copyFrom(row.key()), new FirstChange(meters, increment < 0));
    }
    addRows(meters, increment);
  }

  /** Call it when the session has closed. */
  void close() {
    rowCounts.forEach((meters, count) -> meters.backlog().addAndGet(-count));
    rowCounts.clear();
  }

  /** The labels need the names of the namespaces. */
  private void startScan() {
    if (!directory.isLoaded()) {
      scheduleScan();
      return;
    }
    Map<ByteString, FirstChange> changes = requireNonNull(firstChanges);
    Futures.handleOnLoop(
        session.getLoop(),
        session.readScan(reader -> countInitialRows(reader, new HashMap<>(changes))),
        counts -> {
          firstChanges = null;
          counts.forEachEntry(this::addRows);
        },
        _ -> scheduleScan());
  }

  private void scheduleScan() {
    session.getLoop().schedule(RETRY_DELAY, this::startScan);
  }

  private Multiset<QueueMeters> countInitialRows(
      KeyValueReader reader, Map<ByteString, FirstChange> changes) {
    Multiset<QueueMeters> counts = HashMultiset.create();
    changes.values().stream()
        .filter(FirstChange::isRemoval)
        .forEach(change -> counts.add(change.meters()));
    reader.scan(
        PartitionTable.TASK_BACKLOG.startKey().build(),
        PartitionTable.TASK_BACKLOG.startKey().buildPrefixEnd(),
        (key, value) -> {
          if (!changes.containsKey(ByteString.copyFrom(key))) {
            counts.add(getMeters(BacklogRow.parseRow(key, value)));
          }
          return true;
        });
    return counts;
  }

  private void addRows(QueueMeters meters, long count) {
    if (session.isOpen()) {
      rowCounts.merge(meters, count, Long::sum);
      meters.backlog().addAndGet(count);
    }
  }

  private QueueMeters getMeters(BacklogRow row) {
    return metrics.getMeters(
        row.queue().namespaceId(), row.hint().getNormalQueue(), row.queue().isActivityQueue());
  }
}
