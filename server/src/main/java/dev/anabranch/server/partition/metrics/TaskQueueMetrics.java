package dev.anabranch.server.partition.metrics;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.UnaryOperator;

/**
 * The meters of each task queue on a node. A sticky task counts for its normal queue. Thread-safe.
 */
public final class TaskQueueMetrics {
  private record Labels(String namespaceId, String queueName, boolean isActivityQueue) {}

  /** {@code backlog} is the number of waiting tasks in the partitions that the node leads. */
  public record QueueMeters(Timer scheduleToStart, AtomicLong backlog) {}

  private final MeterRegistry registry;

  /** A namespace that is created again has a new ID and the same labels. */
  private final Map<Tags, AtomicLong> backlogsByTags = new ConcurrentHashMap<>();

  private final BoundedMeters<Labels, QueueMeters> meters;

  /** {@code namespaceNames} returns the name for a namespace ID. */
  public TaskQueueMetrics(MeterRegistry registry, UnaryOperator<String> namespaceNames) {
    this.registry = registry;
    String other = BoundedMeters.OVERFLOW_LABEL;
    this.meters =
        new BoundedMeters<>(
            labels ->
                createMeters(
                    namespaceNames.apply(labels.namespaceId()),
                    labels.queueName(),
                    labels.isActivityQueue() ? "activity" : "workflow"),
            () -> createMeters(other, other, other));
  }

  public QueueMeters getMeters(String namespaceId, String queueName, boolean isActivityQueue) {
    return meters.getMeters(new Labels(namespaceId, queueName, isActivityQueue));
  }

  private QueueMeters createMeters(String namespace, String queueName, String type) {
    Tags tags = Tags.of("namespace", namespace, "task_queue", queueName, "type", type);
    AtomicLong backlog = backlogsByTags.computeIfAbsent(tags, _ -> new AtomicLong());
    registry.gauge("anabranch.task.queue.backlog", tags, backlog);
    return new QueueMeters(
        LatencyTimers.createTimer(registry, "anabranch.task.queue.schedule.to.start", tags),
        backlog);
  }
}
