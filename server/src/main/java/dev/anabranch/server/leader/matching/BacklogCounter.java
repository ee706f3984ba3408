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
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Adds the backlog rows of one partition to the node's gauges and statistics during a session.
 * Confined to the partition's loop, except for one scan.
 *
 * <p>The count is the rows at the start of the session plus the changes since. The scan's snapshot
 * can include some of those changes, so the first change of a row decides whether it existed at the
 * start.
 *
 * <p>Clients choose the queues and priorities, so the counters can exceed their share of the heap.
 * The partition then has no count, as before its scan, until a later scan fits.
 */
final class BacklogCounter {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration RECOUNT_DELAY = Duration.ofMinutes(1);
  private static final Logger LOG = LoggerFactory.getLogger(BacklogCounter.class);

  /** A label's objects here and in the statistics, and the namespace ID. */
  private static final long LABEL_OVERHEAD_BYTES = 500;

  /** A namespace that is created again shares its meters with the deleted one. */
  private record QueueLabel(QueueKey queue, QueueStatistics.RowGroup group, QueueMeters meters) {
    long estimateBytes() {
      return LABEL_OVERHEAD_BYTES
          + PollRequest.estimateBytes(queue.name())
          + PollRequest.estimateBytes(queue.versionId());
    }
  }

  private record FirstChange(QueueLabel label, boolean isRemoval) {}

  private final LeaderSession session;
  private final TaskQueueMetrics metrics;
  private final QueueStatistics statistics;
  private final NamespaceDirectory directory;
  private final Map<QueueLabel, Long> rowCounts = new HashMap<>();
  private boolean isCounted;
  private boolean isSuspended;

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
    if (isSuspended) {
      statistics.recordUncountedChange(row.queue(), increment);
      return;
    }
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
        statistics.addCounterBytes(-label.estimateBytes());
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
    if (isSuspended) {
      isSuspended = false;
      statistics.addSuspendedPartitions(-1);
    }
    if (isCounted) {
      isCounted = false;
      statistics.removeCountedPartition(session.getGroupId().index());
    }
    rowCounts.forEach((label, count) -> publishChange(label, -count));
    statistics.addCounterBytes(-estimateBytes(rowCounts.keySet()));
    rowCounts.clear();
  }

  private void suspendCount() {
    if (!session.isOpen()) {
      return;
    }
    LOG.warn(
        "The backlog of {} is not counted for {} s: the counters of this node's queues and priorities exceed an eighth of the heap",
        session.getGroupId(),
        RECOUNT_DELAY.toSeconds());
    close();
    isSuspended = true;
    statistics.addSuspendedPartitions(1);
    firstChanges = null;
    session
        .getLoop()
        .schedule(
            RECOUNT_DELAY,
            () -> {
              if (isSuspended && session.isOpen()) {
                restartCount();
              }
            });
  }

  private static long estimateBytes(Set<QueueLabel> labels) {
    return labels.stream().mapToLong(QueueLabel::estimateBytes).sum();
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
            counts.ifPresentOrElse(
                initial -> initial.forEachEntry(this::addRows), this::suspendCount);
            if (session.isOpen() && !isSuspended) {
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

  /** Returns no counts if they do not fit. */
  private Optional<Multiset<QueueLabel>> countInitialRows(
      KeyValueReader reader, Map<ByteString, FirstChange> changes) {
    Multiset<QueueLabel> counts = HashMultiset.create();
    changes.values().stream()
        .filter(FirstChange::isRemoval)
        .forEach(change -> counts.add(change.label()));
    var fits = new AtomicBoolean(statistics.addCounterBytes(estimateBytes(counts.elementSet())));
    try {
      reader.scan(
          PartitionTable.TASK_BACKLOG.startKey().build(),
          PartitionTable.TASK_BACKLOG.startKey().buildPrefixEnd(),
          (key, value) -> {
            if (!changes.containsKey(ByteString.copyFrom(key))) {
              QueueLabel label = getLabel(BacklogRow.parseRow(key, value));
              if (counts.add(label, 1) == 0) {
                fits.set(statistics.addCounterBytes(label.estimateBytes()));
              }
            }
            return fits.get();
          });
    } finally {
      statistics.addCounterBytes(-estimateBytes(counts.elementSet()));
    }
    return fits.get() ? Optional.of(counts) : Optional.empty();
  }

  private void addRows(QueueLabel label, long count) {
    if (!session.isOpen() || isSuspended || isDeleted(label)) {
      return;
    }
    int previousSize = rowCounts.size();
    rowCounts.merge(label, count, Long::sum);
    rowCounts.remove(label, 0L);
    publishChange(label, count);
    long addedBytes = (rowCounts.size() - previousSize) * label.estimateBytes();
    if (!statistics.addCounterBytes(addedBytes) && addedBytes > 0) {
      suspendCount();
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
