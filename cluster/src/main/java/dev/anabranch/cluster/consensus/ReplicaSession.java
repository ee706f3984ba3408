package dev.anabranch.cluster.consensus;

import static com.google.common.base.Preconditions.checkState;

import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.raft.ReplicatedLog;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.protocol.ApiException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns a leader's writes into pipelined log entries.
 *
 * <p>Everything staged between two cycles of the loop becomes one entry, which is proposed without
 * waiting for earlier ones. A session lies within one term, in which the leader's log only grows,
 * and it closes before it would propose after a refusal. Its entries therefore commit as a prefix,
 * and an applied index that it has proposed is its own entry.
 *
 * <p>An entry that is proposed after a call to {@link #confirmLeadership} confirms it by
 * committing. Only a cycle without writes needs a round of heartbeats.
 */
final class ReplicaSession implements LeaderSession {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaSession.class);

  /** An entry must fit in one frame of the transport. */
  private static final long MAX_ENTRY_BYTES = 60 << 20;

  private record StagedWaiter(CompletableFuture<Void> future, boolean needsConfirmation) {}

  private record Waiter(CompletableFuture<Void> future, long index, long round) {}

  private final Replica replica;
  private final long epoch;
  private final SessionLoop loop;
  private final WriteBatch stagedWrites = new WriteBatch();
  private final Deque<Runnable> proposalTasks = new ArrayDeque<>();
  private final Deque<StagedWaiter> stagedWaiters = new ArrayDeque<>();
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private final Deque<Long> proposedIndexes = new ArrayDeque<>();
  private volatile boolean isOpen = true;

  ReplicaSession(Replica replica, long epoch) {
    this.replica = replica;
    this.epoch = epoch;
    loop = new SessionLoop(replica.getLoop(), this);
  }

  @Override
  public GroupId getGroupId() {
    return replica.getGroupId();
  }

  @Override
  public long getEpoch() {
    return epoch;
  }

  @Override
  public EventLoop getLoop() {
    return loop;
  }

  @Override
  public boolean isOpen() {
    return isOpen;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    if (prepareStaging()) {
      stagedWrites.put(key, value);
    }
  }

  @Override
  public void delete(byte[] key) {
    if (prepareStaging()) {
      stagedWrites.delete(key);
    }
  }

  @Override
  public void deleteRange(byte[] startKey, byte[] endKey) {
    if (prepareStaging()) {
      stagedWrites.deleteRange(startKey, endKey);
    }
  }

  @Override
  public void beforeProposal(Runnable task) {
    if (prepareStaging()) {
      proposalTasks.add(task);
    }
  }

  @Override
  public CompletableFuture<Void> awaitCommit() {
    return isOpen && isIdle() ? CompletableFuture.completedFuture(null) : addWaiter(false);
  }

  @Override
  public CompletableFuture<Void> confirmLeadership() {
    return addWaiter(true);
  }

  @Override
  public <T> CompletableFuture<T> read(Function<KeyValueReader, T> query) {
    return replica
        .runQuery(rows -> rows.readSnapshot(query))
        .handle(
            (result, failure) -> {
              if (!isOpen) {
                throw createClosedFailure();
              }
              if (failure != null) {
                throw failure instanceof CompletionException wrapped
                    ? wrapped
                    : new CompletionException(failure);
              }
              return result;
            });
  }

  /** Returns whether nothing is staged, in flight or awaited. */
  boolean isIdle() {
    return !hasStagedWork() && proposedIndexes.isEmpty() && waiters.isEmpty();
  }

  boolean hasStagedWork() {
    return !stagedWrites.isEmpty() || !proposalTasks.isEmpty() || !stagedWaiters.isEmpty();
  }

  /** Proposes the staged writes. Returns false if they are too large: the session must close. */
  boolean proposeStagedWrites(ReplicatedLog replicatedLog) {
    while (!proposalTasks.isEmpty()) {
      proposalTasks.peek().run();
      // While it is still queued, the task's own awaitCommit cannot find the session idle.
      proposalTasks.remove();
    }
    boolean hasWrites = !stagedWrites.isEmpty();
    if (hasWrites && !proposeEntry(replicatedLog)) {
      return false;
    }
    long index = proposedIndexes.isEmpty() ? 0 : proposedIndexes.getLast();
    long round = 0;
    while (!stagedWaiters.isEmpty()) {
      StagedWaiter staged = stagedWaiters.remove();
      if (staged.needsConfirmation() && !hasWrites && round == 0) {
        round = replicatedLog.startConfirmationRound();
      }
      waiters.add(new Waiter(staged.future(), index, round));
    }
    if (!waiters.isEmpty() && proposedIndexes.isEmpty()) {
      replica.requestCycle();
    }
    return true;
  }

  void completeWaiters(long appliedIndex, long confirmedRound) {
    while (!proposedIndexes.isEmpty() && proposedIndexes.peek() <= appliedIndex) {
      proposedIndexes.remove();
    }
    while (!waiters.isEmpty()
        && waiters.peek().index() <= appliedIndex
        && waiters.peek().round() <= confirmedRound) {
      waiters.remove().future().complete(null);
    }
  }

  void close() {
    isOpen = false;
    stagedWrites.clear();
    proposalTasks.clear();
    ApiException failure = createClosedFailure();
    while (!waiters.isEmpty()) {
      waiters.remove().future().completeExceptionally(failure);
    }
    while (!stagedWaiters.isEmpty()) {
      stagedWaiters.remove().future().completeExceptionally(failure);
    }
  }

  private boolean proposeEntry(ReplicatedLog replicatedLog) {
    long encodedBytes = stagedWrites.getEncodedBytes();
    if (encodedBytes > MAX_ENTRY_BYTES) {
      LOGGER.error(
          "Refusing a batch of {} bytes for {}: the limit is {} bytes",
          encodedBytes,
          getGroupId(),
          MAX_ENTRY_BYTES);
      return false;
    }
    proposedIndexes.add(replicatedLog.proposeWrites(stagedWrites.drainEncoded()));
    return true;
  }

  private CompletableFuture<Void> addWaiter(boolean needsConfirmation) {
    if (!prepareStaging()) {
      return CompletableFuture.failedFuture(createClosedFailure());
    }
    var future = new CompletableFuture<Void>();
    stagedWaiters.add(new StagedWaiter(future, needsConfirmation));
    return future;
  }

  /** Schedules the next proposal. Returns false if the session has closed. */
  private boolean prepareStaging() {
    if (isOpen) {
      checkState(loop.isCurrent(), "the session of %s is used off its loop", getGroupId());
      replica.requestProposal();
    }
    return isOpen;
  }

  private ApiException createClosedFailure() {
    return new ApiException(Code.UNAVAILABLE, "this node no longer leads " + getGroupId());
  }
}
