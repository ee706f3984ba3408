package dev.anabranch.server.matching;

import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.matching.StartTaskRequest;
import dev.anabranch.protocol.matching.TaskHint;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * How long the tasks of this node's partitions have recently waited for saturated nodes, by task
 * queue. Every node leads partitions, so each sees a sample of the whole site. Thread-safe.
 */
public final class BacklogWaits {
  /** Queues share means by hash, which bounds the memory and needs no removal. */
  private static final int MEAN_COUNT = 4096;

  private static final int MIN_SAMPLE_COUNT = 5;

  /** Keeps a few very old tasks from dominating a mean. */
  private static final long MAX_SAMPLE_MILLIS = 1_000;

  /** Each has its own polls, so one can have a backlog while the others have none. */
  private enum TaskClass {
    STICKY_WORKFLOW_TASK,
    NORMAL_WORKFLOW_TASK,
    ACTIVITY
  }

  private final NodeClock clock;
  private final BooleanSupplier isSaturated;
  private final List<IntervalMean> means;

  BacklogWaits(NodeClock clock, BooleanSupplier isSaturated) {
    this.clock = clock;
    this.isSaturated = isSaturated;
    long nowNanos = clock.getMonotonicNanos();
    means =
        Stream.generate(() -> new IntervalMean(MIN_SAMPLE_COUNT, nowNanos))
            .limit(MEAN_COUNT)
            .toList();
  }

  /** A wait counts only if this node or the poll's is saturated. Otherwise workers are too few. */
  public void recordWait(StartTaskRequest request) {
    if (!isSaturated.getAsBoolean() && !request.getIsSenderSaturated()) {
      return;
    }
    TaskHint hint = request.getHint();
    QueueKey queue = QueueKey.fromProto(request.getPoller().getQueue());
    long waitMillis =
        Math.clamp(clock.getWallClockMillis() - hint.getReadyTimeMillis(), 0, MAX_SAMPLE_MILLIS);
    getMean(queue.namespaceId(), hint.getNormalQueue(), classifyTask(queue, hint))
        .addSample(waitMillis, clock.getMonotonicNanos());
    getNamespaceMean(queue.namespaceId()).addSample(waitMillis, clock.getMonotonicNanos());
  }

  /** Records a task that started in the transition that scheduled it. */
  public void recordImmediateStart(String namespaceId) {
    getNamespaceMean(namespaceId).addSample(0, clock.getMonotonicNanos());
  }

  /** Returns the mean wait of all tasks of a namespace, in which a small queue weighs little. */
  public double getNamespaceWaitMillis(String namespaceId) {
    return getNamespaceMean(namespaceId).getMean(clock.getMonotonicNanos());
  }

  /** Returns the highest mean wait among the kinds of task that have the name of {@code queue}. */
  public double getWaitMillis(QueueKey queue) {
    double waitMillis = 0;
    for (TaskClass taskClass : TaskClass.values()) {
      IntervalMean mean = getMean(queue.namespaceId(), queue.name(), taskClass);
      waitMillis = Math.max(waitMillis, mean.getMean(clock.getMonotonicNanos()));
    }
    return waitMillis;
  }

  private static TaskClass classifyTask(QueueKey polledQueue, TaskHint hint) {
    if (polledQueue.isActivityQueue()) {
      return TaskClass.ACTIVITY;
    }
    return polledQueue.name().equals(hint.getNormalQueue())
        ? TaskClass.NORMAL_WORKFLOW_TASK
        : TaskClass.STICKY_WORKFLOW_TASK;
  }

  private IntervalMean getNamespaceMean(String namespaceId) {
    return means.get(Math.floorMod(namespaceId.hashCode(), MEAN_COUNT));
  }

  private IntervalMean getMean(String namespaceId, String queueName, TaskClass taskClass) {
    return means.get(
        Math.floorMod(Objects.hash(namespaceId, queueName, taskClass.name()), MEAN_COUNT));
  }
}
