package dev.anabranch.server.leader.matching;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.versioning.VersionRouter;
import dev.anabranch.protocol.matching.CountedPartitions;
import dev.anabranch.protocol.matching.QueueDescription;
import dev.anabranch.protocol.versioning.TaskRouting;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** This node's part of the backlog and of the task rates of each queue. Thread-safe. */
final class QueueStatistics {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  /** A rate covers these and the current interval. */
  private static final int PAST_INTERVAL_COUNT = 5;

  private record TaskCounts(LongAdder addedCount, LongAdder dispatchedCount) {}

  /**
   * The rows of a queue and priority that every routing by whole percentages sends to the same
   * version.
   */
  record RowGroup(String directive, int percentile, int priority, boolean isSticky) {
    static RowGroup forRow(BacklogRow row) {
      return new RowGroup(
          row.queue().versionId(),
          VersionRouter.getPercentile(row.hint().getWorkflowId()),
          row.hint().getPriority(),
          row.isSticky());
    }
  }

  private final NodeClock clock;
  private final BacklogPacer pacer;
  private final long originNanos;
  private final long maxCounterBytes;
  private final AtomicLong suspendedPartitionCount = new AtomicLong();
  private final AtomicLong counterBytes = new AtomicLong();

  /** By unversioned queue. */
  private final Map<QueueKey, Map<RowGroup, Long>> rowCounts = new ConcurrentHashMap<>();

  private final NavigableMap<Long, Map<QueueKey, Map<Integer, TaskCounts>>> countsByInterval =
      new ConcurrentSkipListMap<>();

  private final Multiset<Integer> countedPartitions = ConcurrentHashMultiset.create();

  QueueStatistics(NodeClock clock, BacklogPacer pacer, long maxCounterBytes) {
    this.maxCounterBytes = maxCounterBytes;
    this.pacer = pacer;
    this.clock = clock;
    this.originNanos = clock.getMonotonicNanos();
  }

  /** {@code source} is the queue of a {@link BacklogRow}. {@code increment} can be negative. */
  void addRows(QueueKey source, RowGroup group, long increment) {
    pacer.recordRowChange(source, increment > 0);
    rowCounts.compute(
        source.removeVersion(),
        (_, previous) -> {
          Map<RowGroup, Long> counts = previous != null ? previous : new ConcurrentHashMap<>();
          counts.merge(group, increment, Long::sum);
          counts.remove(group, 0L);
          return counts.isEmpty() ? null : counts;
        });
  }

  /**
   * Returns whether the counters of all partitions still fit. {@code byteCount} can be negative.
   */
  boolean addCounterBytes(long byteCount) {
    return counterBytes.addAndGet(byteCount) <= maxCounterBytes;
  }

  /** For a change in a partition whose rows are not counted. */
  void recordUncountedChange(QueueKey source, long increment) {
    pacer.recordRowChange(source, increment > 0);
  }

  /** Call it after a leader has added all rows of its partition. */
  void addCountedPartition(int partitionIndex) {
    countedPartitions.add(partitionIndex);
  }

  /** Call it before that leader withdraws its rows. */
  void removeCountedPartition(int partitionIndex) {
    countedPartitions.remove(partitionIndex);
  }

  /** Runs {@code reader}, and returns the partitions that were counted before and after it. */
  CountedPartitions readCounts(Runnable reader) {
    Set<Integer> indexes = new TreeSet<>(countedPartitions);
    reader.run();
    indexes.retainAll(countedPartitions);
    return CountedPartitions.newBuilder().addAllIndexes(indexes).build();
  }

  /** Counts the partitions whose counters did not fit. {@code increment} is 1 or -1. */
  void addSuspendedPartitions(int increment) {
    suspendedPartitionCount.addAndGet(increment);
  }

  boolean canHaveRows(QueueKey queue) {
    return suspendedPartitionCount.get() > 0 || rowCounts.containsKey(queue.removeVersion());
  }

  Stream<QueueKey> streamNormalQueues() {
    return rowCounts.entrySet().stream()
        .filter(entry -> entry.getValue().keySet().stream().anyMatch(group -> !group.isSticky()))
        .map(Map.Entry::getKey);
  }

  void recordAddition(QueueKey queue, int priority) {
    getCurrentCounts(queue, priority).addedCount().increment();
  }

  void recordDispatch(QueueKey queue, int priority) {
    getCurrentCounts(queue, priority).dispatchedCount().increment();
  }

  /** Adds entries to {@code description}, which can have several for one priority. */
  void describeQueue(QueueKey queue, TaskRouting routing, QueueDescription.Builder description) {
    Map<Integer, Double> countsByPriority = new TreeMap<>();
    rowCounts
        .getOrDefault(queue.removeVersion(), Map.of())
        .forEach(
            (group, count) -> {
              double share =
                  VersionRouter.getTargetShare(
                      routing,
                      queue.getType(),
                      queue.name(),
                      group.directive(),
                      group.percentile(),
                      queue.versionId());
              countsByPriority.merge(group.priority(), count * share, Double::sum);
            });
    countsByPriority.forEach(
        (priority, count) ->
            description
                .addPrioritiesBuilder()
                .setPriority(priority)
                .setWaitingTaskCount((long) Math.ceil(count)));

    long elapsedNanos = clock.getMonotonicNanos() - originNanos;
    long firstInterval = elapsedNanos / INTERVAL_NANOS - PAST_INTERVAL_COUNT;
    double seconds = (elapsedNanos - firstInterval * INTERVAL_NANOS) / 1e9;
    for (var countsByQueue : countsByInterval.tailMap(firstInterval).values()) {
      countsByQueue
          .getOrDefault(queue, Map.of())
          .forEach(
              (priority, counts) ->
                  description
                      .addPrioritiesBuilder()
                      .setPriority(priority)
                      .setAddRate(counts.addedCount().sum() / seconds)
                      .setDispatchRate(counts.dispatchedCount().sum() / seconds));
    }
  }

  private TaskCounts getCurrentCounts(QueueKey queue, int priority) {
    long interval = (clock.getMonotonicNanos() - originNanos) / INTERVAL_NANOS;
    var countsByQueue = countsByInterval.get(interval);
    if (countsByQueue == null) {
      countsByInterval.headMap(interval - PAST_INTERVAL_COUNT).clear();
      countsByQueue = countsByInterval.computeIfAbsent(interval, _ -> new ConcurrentHashMap<>());
    }
    return countsByQueue
        .computeIfAbsent(queue, _ -> new ConcurrentHashMap<>(1))
        .computeIfAbsent(priority, _ -> new TaskCounts(new LongAdder(), new LongAdder()));
  }
}
