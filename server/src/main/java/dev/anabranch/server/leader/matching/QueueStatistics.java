package dev.anabranch.server.leader.matching;

import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.engine.versioning.VersionRouter;
import dev.anabranch.protocol.matching.QueueDescription;
import dev.anabranch.protocol.versioning.TaskRouting;
import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;

/** This node's part of the backlog and of the task rates of each queue. Thread-safe. */
final class QueueStatistics {
  private static final long INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  /** A rate covers these and the current interval. */
  private static final int PAST_INTERVAL_COUNT = 5;

  private record TaskCounts(LongAdder addedCount, LongAdder dispatchedCount) {}

  /** The rows of a queue that every routing by whole percentages sends to the same version. */
  private record RowGroup(String directive, int percentile) {}

  private final NodeClock clock;
  private final long originNanos;

  /** By unversioned queue. */
  private final Map<QueueKey, Map<RowGroup, Long>> rowCounts = new ConcurrentHashMap<>();

  private final NavigableMap<Long, Map<QueueKey, TaskCounts>> countsByInterval =
      new ConcurrentSkipListMap<>();

  QueueStatistics(NodeClock clock) {
    this.clock = clock;
    this.originNanos = clock.getMonotonicNanos();
  }

  /** {@code source} is the queue of a {@link BacklogRow}. {@code increment} can be negative. */
  void addRows(QueueKey source, int percentile, long increment) {
    RowGroup group = new RowGroup(source.versionId(), percentile);
    rowCounts.compute(
        source.withVersion(VersionIds.UNVERSIONED),
        (_, previous) -> {
          Map<RowGroup, Long> counts = previous != null ? previous : new ConcurrentHashMap<>();
          counts.merge(group, increment, Long::sum);
          counts.remove(group, 0L);
          return counts.isEmpty() ? null : counts;
        });
  }

  void recordAddition(QueueKey queue) {
    getCurrentCounts(queue).addedCount().increment();
  }

  void recordDispatch(QueueKey queue) {
    getCurrentCounts(queue).dispatchedCount().increment();
  }

  void describeQueue(QueueKey queue, TaskRouting routing, QueueDescription.Builder description) {
    double taskCount = 0;
    for (Map.Entry<RowGroup, Long> rows :
        rowCounts.getOrDefault(queue.withVersion(VersionIds.UNVERSIONED), Map.of()).entrySet()) {
      taskCount +=
          rows.getValue()
              * VersionRouter.getTargetShare(
                  routing,
                  queue.getType(),
                  queue.name(),
                  rows.getKey().directive(),
                  rows.getKey().percentile(),
                  queue.versionId());
    }
    description.setWaitingTaskCount((long) Math.ceil(taskCount));

    long elapsedNanos = clock.getMonotonicNanos() - originNanos;
    long firstInterval = elapsedNanos / INTERVAL_NANOS - PAST_INTERVAL_COUNT;
    long addedCount = 0;
    long dispatchedCount = 0;
    for (Map<QueueKey, TaskCounts> countsByQueue :
        countsByInterval.tailMap(firstInterval).values()) {
      TaskCounts counts = countsByQueue.get(queue);
      if (counts != null) {
        addedCount += counts.addedCount().sum();
        dispatchedCount += counts.dispatchedCount().sum();
      }
    }
    double seconds = (elapsedNanos - firstInterval * INTERVAL_NANOS) / 1e9;
    description.setAddRate(addedCount / seconds).setDispatchRate(dispatchedCount / seconds);
  }

  private TaskCounts getCurrentCounts(QueueKey queue) {
    long interval = (clock.getMonotonicNanos() - originNanos) / INTERVAL_NANOS;
    Map<QueueKey, TaskCounts> countsByQueue = countsByInterval.get(interval);
    if (countsByQueue == null) {
      countsByInterval.headMap(interval - PAST_INTERVAL_COUNT).clear();
      countsByQueue = countsByInterval.computeIfAbsent(interval, _ -> new ConcurrentHashMap<>());
    }
    return countsByQueue.computeIfAbsent(
        queue, _ -> new TaskCounts(new LongAdder(), new LongAdder()));
  }
}
