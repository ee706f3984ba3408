package dev.anabranch.server.leader.matching;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.partition.metrics.TaskQueueMetrics;
import dev.anabranch.server.partition.metrics.TaskQueueMetrics.QueueMeters;
import dev.anabranch.server.partition.store.PartitionTable;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Adds the backlog rows of one partition to the node's gauges and statistics during a session.
 * Confined to the partition's loop, except for one scan.
 *
 * <p>The count is the rows at the start of the session plus the changes since. The scan's snapshot
 * can include some of those changes, so the first change of a row decides whether it existed at the
 * start.
 */
final class BacklogCounter {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** A namespace that is created again shares its meters with the deleted one. */
  private record QueueLabel(QueueKey queue, QueueStatistics.RowGroup group, QueueMeters meters) {}

  private record FirstChange(QueueLabel label, boolean isRemoval) {}

  private final LeaderSession session;
  private final TaskQueueMetrics metrics;
  private final QueueStatistics statistics;
  private final NamespaceDirectory directory;
  private final Map<QueueLabel, Long> rowCounts = new HashMap<>();
  private boolean isCounted;

  /** By row key. Null after the scan. */
  private @Nullable Map<ByteString, FirstChange> firstChanges = new ConcurrentHashMap<>();

  BacklogCounter(
      LeaderSession session,
      TaskQueueMetrics metrics,
      QueueStatistics statistics,
      NamespaceDirectory directory) {
    this.session = session;
    this.metrics = metrics;
    this.statistics = statistics;
    this.directory = directory;
    startScan();
  }

  /** {@code increment} is 1 for a new row and -1 for a deleted one. */
  void recordChange(BacklogRow row, int increment) {
    QueueLabel label = getLabel(row);
    if (firstChanges != null) {
      firstChanges.putIfAbsent(
          ByteString.copyFrom(row.key()), new FirstChange(label, increment < 0));
    }
    addRows(label, increment);
  }

  /** Stops counting the rows of a deleted namespace, which are dropped without a change each. */
  void removeDeletedNamespaces() {
    for (QueueLabel label : List.copyOf(rowCounts.keySet())) {
      if (isDeleted(label)) {
        publishChange(label, -requireNonNull(rowCounts.remove(label)));
      }
    }
  }

  /** Discards the counts, and any scan in progress, and scans the rows again. */
  void restartCount() {
    close();
    firstChanges = new ConcurrentHashMap<>();
    startScan();
  }

  /** Call it when the session has closed. */
  void close() {
    if (isCounted) {
      isCounted = false;
      statistics.removeCountedPartition(session.getGroupId().index());
    }
    rowCounts.forEach((label, count) -> publishChange(label, -count));
    rowCounts.clear();
  }

  /** The labels need the names of the namespaces. */
  @SuppressWarnings("ReferenceEquality") // Each count has its own instance of firstChanges.
  private void startScan() {
    Map<ByteString, FirstChange> changes = firstChanges;
    if (changes == null) {
      return;
    }
    if (!directory.isLoaded()) {
      scheduleScan();
      return;
    }
    Futures.handleOnLoop(
        session.getLoop(),
        session
            .awaitCommit()
            .thenCompose(
                _ -> session.readScan(reader -> countInitialRows(reader, new HashMap<>(changes)))),
        counts -> {
          if (firstChanges == changes) {
            firstChanges = null;
            counts.forEachEntry(this::addRows);
            if (session.isOpen()) {
              isCounted = true;
              statistics.addCountedPartition(session.getGroupId().index());
            }
          }
        },
        _ -> scheduleScan());
  }

  private void scheduleScan() {
    session.getLoop().schedule(RETRY_DELAY, this::startScan);
  }

  private Multiset<QueueLabel> countInitialRows(
      KeyValueReader reader, Map<ByteString, FirstChange> changes) {
    Multiset<QueueLabel> counts = HashMultiset.create();
    changes.values().stream()
        .filter(FirstChange::isRemoval)
        .forEach(change -> counts.add(change.label()));
    reader.scan(
        PartitionTable.TASK_BACKLOG.startKey().build(),
        PartitionTable.TASK_BACKLOG.startKey().buildPrefixEnd(),
        (key, value) -> {
          if (!changes.containsKey(ByteString.copyFrom(key))) {
            counts.add(getLabel(BacklogRow.parseRow(key, value)));
          }
          return true;
        });
    return counts;
  }

  private void addRows(QueueLabel label, long count) {
    if (session.isOpen() && !isDeleted(label)) {
      rowCounts.merge(label, count, Long::sum);
      rowCounts.remove(label, 0L);
      publishChange(label, count);
    }
  }

  private void publishChange(QueueLabel label, long increment) {
    label.meters().backlog().addAndGet(increment);
    statistics.addRows(label.queue(), label.group(), increment);
  }

  private boolean isDeleted(QueueLabel label) {
    NamespaceRecord namespace = directory.findById(label.queue().namespaceId());
    return namespace != null && namespace.getDeleted();
  }

  private QueueLabel getLabel(BacklogRow row) {
    String namespaceId = row.queue().namespaceId();
    return new QueueLabel(
        row.queue(),
        QueueStatistics.RowGroup.forRow(row),
        metrics.getMeters(namespaceId, row.hint().getNormalQueue(), row.queue().isActivityQueue()));
  }
}
