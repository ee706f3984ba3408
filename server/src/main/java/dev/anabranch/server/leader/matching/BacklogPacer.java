package dev.anabranch.server.leader.matching;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.matching.TaskBatch;
import dev.anabranch.protocol.matching.TaskHint;
import dev.anabranch.server.partition.context.PacingBudget;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Slows the dispatch of an old backlog while it delays the writes of other task queues. Without
 * such writes, or if tasks join the backlog half as fast as they leave it, nothing is slowed.
 * Thread-safe. See journal/overload.md.
 */
public final class BacklogPacer {
  static final Duration MIN_TASK_AGE = Duration.ofSeconds(5);

  /** The tasks of one fetch start together, and other calls wait behind them. */
  static final int PACED_FETCH_COUNT = 4;

  private static final int TASK_COST = 4;
  private static final double MAX_ADDITION_SHARE = 1.0 / 3;
  private static final Duration MAX_WRITE_GAP = Duration.ofSeconds(1);
  private static final Duration PACED_QUEUE_EXPIRY = Duration.ofSeconds(1);
  private static final Duration DRAINING_QUEUE_EXPIRY = Duration.ofSeconds(10);
  private static final int MIN_ROW_CHANGE_COUNT = 5;

  /** Queues share means by hash, which bounds the memory and needs no removal. */
  private static final int MEAN_COUNT = 1024;

  private final NodeClock clock;
  private final PacingBudget budget;
  private final OverdueQueues pacedQueues;

  /** The queues of the workflows that own old tasks. Their writes gain from a fast dispatch. */
  private final OverdueQueues drainingQueues;

  /** The share of additions among the changes to this node's backlog rows. */
  private final List<IntervalMean> additionShares;

  private volatile long lastWriteNanos;

  BacklogPacer(NodeClock clock, int loopCount) {
    this.clock = clock;
    this.budget = new PacingBudget(clock, loopCount);
    this.pacedQueues = new OverdueQueues(clock);
    this.drainingQueues = new OverdueQueues(clock);
    long nowNanos = clock.getMonotonicNanos();
    this.lastWriteNanos = nowNanos - MAX_WRITE_GAP.toNanos();
    this.additionShares =
        Stream.generate(() -> new IntervalMean(MIN_ROW_CHANGE_COUNT, nowNanos))
            .limit(MEAN_COUNT)
            .toList();
  }

  /** Records that a leader starts {@code hint}, whose workflow has {@code workflowQueue}. */
  public void recordTaskStart(QueueKey workflowQueue, TaskHint hint) {
    if (isOld(hint)) {
      drainingQueues.markOverdue(workflowQueue, DRAINING_QUEUE_EXPIRY);
    }
  }

  /** Records the commit of a client's write that reached the leader at {@code arrivalNanos}. */
  public void recordWrite(QueueKey workflowQueue, long arrivalNanos) {
    if (!drainingQueues.isOverdue(workflowQueue)) {
      lastWriteNanos = arrivalNanos;
      budget.recordLiveCommit(arrivalNanos);
    }
  }

  void recordRowChange(QueueKey queue, boolean isAddition) {
    getAdditionShare(queue).addSample(isAddition ? 1 : 0, clock.getMonotonicNanos());
  }

  int limitFetchCount(QueueKey queue, int pollCount) {
    return pacedQueues.isOverdue(queue) ? Math.min(pollCount, PACED_FETCH_COUNT) : pollCount;
  }

  /** Completes with {@code batch} when its tasks may start. */
  CompletableFuture<TaskBatch> delayBatch(QueueKey queue, TaskBatch batch, EventLoop loop) {
    long delayNanos = chargeBatch(queue, batch);
    if (delayNanos == 0) {
      return completedFuture(batch);
    }
    CompletableFuture<TaskBatch> result = new CompletableFuture<>();
    loop.schedule(Duration.ofNanos(delayNanos), () -> result.complete(batch));
    return result;
  }

  /** Returns the nanoseconds that the tasks of {@code batch} must wait. */
  long chargeBatch(QueueKey queue, TaskBatch batch) {
    long nowNanos = clock.getMonotonicNanos();
    if (batch.getHintsCount() == 0
        || !batch.getHintsList().stream().allMatch(this::isOld)
        || nowNanos - lastWriteNanos >= MAX_WRITE_GAP.toNanos()
        || getAdditionShare(queue).getMean(nowNanos) > MAX_ADDITION_SHARE) {
      return 0;
    }
    pacedQueues.markOverdue(queue, PACED_QUEUE_EXPIRY);
    return budget.reserveCost(TASK_COST * batch.getHintsCount());
  }

  private boolean isOld(TaskHint hint) {
    return hint.getQueryId().isEmpty()
        && clock.getWallClockMillis() - hint.getReadyTimeMillis() >= MIN_TASK_AGE.toMillis();
  }

  private IntervalMean getAdditionShare(QueueKey queue) {
    return additionShares.get(Math.floorMod(queue.removeVersion().hashCode(), MEAN_COUNT));
  }
}
