package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.pages.PageWriter;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.KeyValueWriter;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One uninterrupted period in which this node leads a group and writes its key space.
 *
 * <p>A session opens after every write of earlier sessions that will ever commit has been applied.
 * It closes when leadership is lost or a proposal is refused; all state derived from it must then
 * be dropped. Staged writes commit as a prefix, in order, and the writes of one loop task commit
 * atomically. Reads see committed writes only, so the owner caches what it has staged until {@link
 * #awaitCommit} completes.
 *
 * <p>Call every method on {@link #getLoop}. Futures complete there, and fail with {@code
 * UNAVAILABLE} once the session has closed. Writes to a closed session are discarded.
 */
public interface LeaderSession extends KeyValueWriter, PageWriter {
  GroupId getGroupId();

  /** Returns a number that is greater than that of every earlier session of the group. */
  long getEpoch();

  /**
   * Returns a random number that changes whenever a partition resumes after a majority of its
   * replicas has restarted, and 0 before the first time. Their disks can be old copies, so the rows
   * can then lack writes that had committed.
   */
  long getRestartId();

  /** Returns the group's loop. It drops tasks that are due after the session has closed. */
  EventLoop getLoop();

  boolean isOpen();

  /**
   * Closes this session after the current task, and proposes none of its staged or later writes.
   * The node opens the next one if it still leads the group.
   */
  void reopen();

  /** Runs {@code task} once, just before the next proposal is sealed. Its writes join that one. */
  void beforeProposal(Runnable task);

  /**
   * Completes when all writes staged so far, and those of pending {@link #beforeProposal} tasks,
   * are durable on a quorum and readable. Futures complete in call order. With nothing staged or in
   * flight it completes without confirming leadership.
   */
  CompletableFuture<Void> awaitCommit();

  /**
   * Like {@link #awaitCommit}, and also confirms with a quorum that this node still led the group
   * at the time of the call. A reply that writes nothing needs this to be linearizable.
   */
  CompletableFuture<Void> confirmLeadership();

  /**
   * Runs {@code query} off the loop, on a snapshot that has all writes committed by now. If it
   * finds corrupt pages, it runs again after their repair, so an exception from the reader must
   * leave no effect that the next run would repeat or skip.
   */
  <T> CompletableFuture<T> read(Function<? super GroupReader, T> query);

  /**
   * Like {@link #read}, for a query that can take many milliseconds. Each loop runs one such query
   * at a time, so that they cannot occupy all the threads that short reads need.
   */
  <T> CompletableFuture<T> readBulk(Function<? super GroupReader, T> query);

  /** Like {@link #read}, on the threads for the lists and counts of clients. */
  <T> CompletableFuture<T> readScan(Function<KeyValueReader, T> query);
}
