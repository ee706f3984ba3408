package dev.anabranch.server.leader.matching;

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

  /** Whether a mean covers the tasks of this node's partitions, or those that its polls take. */
  private enum Scope {
    PARTITIONS,
    POLLS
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
    recordSample(Scope.PARTITIONS, request);
  }

  /** Records the wait of a task that one of this node's polls takes. */
  void recordWaitForLocalPoll(StartTaskRequest request) {
    recordSample(Scope.POLLS, request);
  }

  private void recordSample(Scope scope, StartTaskRequest request) {
    if (!isSaturated.getAsBoolean() && !request.getIsSenderSaturated()) {
      return;
    }
    TaskHint hint = request.getHint();
    QueueKey queue = QueueKey.fromProto(request.getPoller().getQueue());
    long waitMillis =
        Math.clamp(clock.getWallClockMillis() - hint.getReadyTimeMillis(), 0, MAX_SAMPLE_MILLIS);
    getMean(scope, queue.namespaceId(), hint.getNormalQueue(), classifyTask(queue, hint))
        .addSample(waitMillis, clock.getMonotonicNanos());
    if (scope == Scope.PARTITIONS) {
      getQueueMean(queue.namespaceId(), hint.getNormalQueue())
          .addSample(waitMillis, clock.getMonotonicNanos());
    }
  }

  /** Records a task that started in the transition that scheduled it. */
  public void recordImmediateStart(String namespaceId, String queueName) {
    getQueueMean(namespaceId, queueName).addSample(0, clock.getMonotonicNanos());
  }

  /** Records a signal or an update to a workflow of the task queue {@code queueName}. */
  public void recordSignal(String namespaceId, String queueName) {
    long nowNanos = clock.getMonotonicNanos();
    double waitMillis = getQueueMean(namespaceId, queueName).getMean(nowNanos);
    getSignalMean(namespaceId).addSample(Math.round(waitMillis), nowNanos);
  }

  /**
   * Returns the mean wait of the tasks on the queues that a namespace's signals and updates go to.
   * Each queue has the weight of its signals, so the backlog of one without signals does not count.
   */
  public double getSignaledWaitMillis(String namespaceId) {
    return getSignalMean(namespaceId).getMean(clock.getMonotonicNanos());
  }

  /** Returns the highest mean wait among the kinds of task that have the name of {@code queue}. */
  double getWaitMillis(QueueKey queue) {
    return getHighestMean(Scope.PARTITIONS, queue);
  }

  /**
   * Gives the tasks of this node's polls half of the weight. A workflow that starts here stays with
   * a worker of this node, so the node whose workers are behind must admit the fewest.
   */
  double getWaitMillisForLocalPolls(QueueKey queue) {
    return (getWaitMillis(queue) + getHighestMean(Scope.POLLS, queue)) / 2;
  }

  private double getHighestMean(Scope scope, QueueKey queue) {
    double waitMillis = 0;
    for (TaskClass taskClass : TaskClass.values()) {
      IntervalMean mean = getMean(scope, queue.namespaceId(), queue.name(), taskClass);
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

  private IntervalMean getQueueMean(String namespaceId, String queueName) {
    return means.get(Math.floorMod(31 * namespaceId.hashCode() + queueName.hashCode(), MEAN_COUNT));
  }

  private IntervalMean getSignalMean(String namespaceId) {
    return means.get(Math.floorMod(namespaceId.hashCode(), MEAN_COUNT));
  }

  private IntervalMean getMean(
      Scope scope, String namespaceId, String queueName, TaskClass taskClass) {
    return means.get(
        Math.floorMod(
            Objects.hash(scope.name(), namespaceId, queueName, taskClass.name()), MEAN_COUNT));
  }
}
