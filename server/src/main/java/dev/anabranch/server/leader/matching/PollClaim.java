package dev.anabranch.server.leader.matching;

import dev.anabranch.protocol.matching.Poller;
import dev.anabranch.protocol.matching.StartedTask;
import dev.anabranch.protocol.matching.TaskKind;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A poll that is set aside for one attempt to start a task. The holder ends the claim with exactly
 * one call of {@link #deliverTask}, {@link #releasePoll} or {@link #recoverTask}. Thread-safe.
 *
 * <p>The poll becomes available to others if the attempt is slow, so that a partition without a
 * leader cannot tie up a queue's polls. A task that arrives later goes to the same worker.
 */
public final class PollClaim {
  private final PollQueue queue;
  private final Poll poll;
  private final Poller poller;
  private final long claimNanos;
  private final long firstClaimNanos;
  private volatile IntConsumer startListener = _ -> {};

  /** {@code firstClaimNanos} is the time of the first claim that had {@code claimId}. */
  PollClaim(PollQueue queue, Poll poll, String claimId, long claimNanos, long firstClaimNanos) {
    this.firstClaimNanos = firstClaimNanos;
    this.queue = queue;
    this.poll = poll;
    this.claimNanos = claimNanos;
    this.poller =
        Poller.newBuilder()
            .setClaimId(claimId)
            .setQueue(queue.getQueueId())
            .setIdentity(poll.getRequest().identity())
            .setVersionId(poll.getRequest().versionId())
            .setCacheKey(poll.getRequest().cacheKey())
            .build();
  }

  public Poller getPoller() {
    return poller;
  }

  /** Hands {@code task} to the worker, or releases the poll if nothing was started. */
  public void deliverTask(StartedTask task) {
    if (StartedTasks.isWorkflowOrActivityTask(task)) {
      startListener.accept(StartedTasks.getPriority(task));
    }
    if (task.getKind() == TaskKind.TASK_KIND_NONE
        || task.getKind() == TaskKind.TASK_KIND_EVICTION) {
      releasePoll();
    } else {
      queue.deliverTask(this, task);
    }
  }

  /** Reports that no task was started. */
  public void releasePoll() {
    queue.releaseClaim(this);
    queue.getLeaderClient().getOpenClaims().closeClaim(poller.getClaimId());
  }

  /** Reports an unknown outcome. Any task that was started in {@code workflowId} is delivered. */
  public void recoverTask(String workflowId) {
    queue.releaseClaim(this);
    queue.getLeaderClient().findTask(this, workflowId);
  }

  /** Ends the claim. Returns false, and drops {@code task}, if the worker has no open poll. */
  boolean offerTask(StartedTask task) {
    return queue.offerTask(this, task);
  }

  @Nullable PollClaim claimPollOfSameWorker() {
    return queue.claimPollOfSameWorker(poll);
  }

  /** {@code listener} gets the priority of a task that is started for this claim. */
  void setStartListener(IntConsumer listener) {
    startListener = listener;
  }

  Poll getPoll() {
    return poll;
  }

  long getFirstClaimNanos() {
    return firstClaimNanos;
  }

  long getClaimNanos() {
    return claimNanos;
  }
}
