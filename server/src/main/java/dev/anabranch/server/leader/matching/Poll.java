package dev.anabranch.server.leader.matching;

import dev.anabranch.protocol.matching.StartedTask;
import java.util.concurrent.CompletableFuture;

/** A long poll that waits on this node. */
public final class Poll {
  private static final CompletableFuture<StartedTask> NO_TASK =
      CompletableFuture.completedFuture(StartedTasks.NONE);

  private final PollQueue queue;
  private final PollRequest request;
  private final long startNanos;
  private final long expiryNanos;
  private volatile CompletableFuture<StartedTask> result = new CompletableFuture<>();

  Poll(PollQueue queue, PollRequest request, long nowNanos) {
    this.queue = queue;
    this.request = request;
    this.startNanos = nowNanos;
    this.expiryNanos = nowNanos + request.timeout().toNanos();
  }

  /** Completes on any thread, with no task if the poll expires or is cancelled. It never fails. */
  public CompletableFuture<StartedTask> getResult() {
    return result;
  }

  /** Frees the result of an ended poll, to which a {@link PollClaim} can refer for a minute. */
  public void discardResult() {
    result = NO_TASK;
  }

  /** Returns how many pollers the worker should add, or remove if negative. For an ended poll. */
  public int suggestPollerChange() {
    return queue.suggestPollerChange(this);
  }

  /** Returns about how many tasks wait in the poll's queue, for the response to this poll. */
  public int reportBacklogCount() {
    return queue.reportBacklogCount();
  }

  /** Ends the poll. No start of a task begins for it afterwards. */
  public void cancelPoll() {
    queue.cancelPoll(this);
  }

  PollRequest getRequest() {
    return request;
  }

  boolean hasStartedBy(long timeNanos) {
    return timeNanos - startNanos >= 0;
  }

  long getExpiryNanos() {
    return expiryNanos;
  }
}
