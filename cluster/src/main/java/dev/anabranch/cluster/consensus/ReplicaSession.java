package dev.anabranch.cluster.consensus;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.raft.ReplicatedLog;
import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.pages.PageChecksums;
import dev.anabranch.cluster.pages.PageWrite;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.protocol.ApiException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Turns a leader's writes into pipelined log entries.
 *
 * <p>Everything staged between two cycles of the loop becomes one batch, which is proposed without
 * waiting for earlier ones. A large batch spans several entries, which {@link EntryAssembler}
 * applies together or not at all. A session lies within one term, in which the leader's log only
 * grows. Its batches therefore commit as a prefix, and an applied index that it has proposed is its
 * own entry.
 *
 * <p>An entry that is proposed after a call to {@link #confirmLeadership} confirms it by
 * committing. Only a cycle without writes needs a round of heartbeats.
 */
final class ReplicaSession implements LeaderSession {
  private record StagedWaiter(CompletableFuture<Void> future, boolean needsConfirmation) {}

  private record Waiter(CompletableFuture<Void> future, long index, long round) {}

  private record Proposal(long index, long startNanos) {}

  private final Replica replica;
  private final long epoch;
  private final SessionLoop loop;
  private final WriteBatch stagedWrites = new WriteBatch();
  private final Deque<Runnable> proposalTasks = new ArrayDeque<>();
  private final Deque<StagedWaiter> stagedWaiters = new ArrayDeque<>();
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private final Deque<Proposal> proposals = new ArrayDeque<>();
  private volatile boolean isOpen = true;
  private boolean isDiscarded;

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
  public long getRestartId() {
    return replica.getRestartId();
  }

  @Override
  public EventLoop getLoop() {
    return loop;
  }

  @Override
  public void reopen() {
    if (prepareStaging()) {
      isDiscarded = true;
    }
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
  public void addPageWrite(PageWrite write) {
    if (prepareStaging()) {
      stagedWrites.addPageWrite(write);
      PageChecksums.writeChecksums(stagedWrites, write);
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
  public <T> CompletableFuture<T> read(Function<? super GroupReader, T> query) {
    return failIfClosed(
        replica
            .getPageRepair()
            .runWithRepair(() -> replica.runQuery(rows -> rows.readWithPages(query))));
  }

  @Override
  public <T> CompletableFuture<T> readBulk(Function<? super GroupReader, T> query) {
    return failIfClosed(
        replica
            .getPageRepair()
            .runWithRepair(() -> replica.runBulkQuery(rows -> rows.readWithPages(query))));
  }

  @Override
  public <T> CompletableFuture<T> readScan(Function<KeyValueReader, T> query) {
    return failIfClosed(replica.runScanQuery(rows -> rows.readSnapshot(query)));
  }

  private <T> CompletableFuture<T> failIfClosed(CompletableFuture<T> read) {
    return read.handle(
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
    return !hasStagedWork() && proposals.isEmpty() && waiters.isEmpty();
  }

  boolean hasStagedWork() {
    return isDiscarded
        || !stagedWrites.isEmpty()
        || !proposalTasks.isEmpty()
        || !stagedWaiters.isEmpty();
  }

  void proposeStagedWrites(ReplicatedLog replicatedLog) {
    while (!isDiscarded && !proposalTasks.isEmpty()) {
      proposalTasks.peek().run();
      // While it is still queued, the task's own awaitCommit cannot find the session idle.
      proposalTasks.remove();
    }
    if (isDiscarded) {
      replica.getSessions().closeSession();
      replica.requestCycle();
      return;
    }
    boolean hasWrites = !stagedWrites.isEmpty();
    if (hasWrites) {
      long startNanos = replica.getHost().runtime().getClock().getMonotonicNanos();
      proposals.add(new Proposal(proposeBatch(replicatedLog), startNanos));
    }
    long index = proposals.isEmpty() ? 0 : proposals.getLast().index();
    long round = 0;
    while (!stagedWaiters.isEmpty()) {
      StagedWaiter staged = stagedWaiters.remove();
      if (staged.needsConfirmation() && !hasWrites && round == 0) {
        round = replicatedLog.startConfirmationRound();
      }
      waiters.add(new Waiter(staged.future(), index, round));
    }
    if (!waiters.isEmpty() && proposals.isEmpty()) {
      replica.requestCycle();
    }
  }

  void completeWaiters(long appliedIndex, long confirmedRound) {
    while (!proposals.isEmpty() && proposals.peek().index() <= appliedIndex) {
      long startNanos = proposals.remove().startNanos();
      // The commits of the global group cross sites.
      if (getGroupId().kind() == GroupKind.PARTITION) {
        HostContext host = replica.getHost();
        host.commitLatency().recordCommit(startNanos);
        long durationNanos = host.runtime().getClock().getMonotonicNanos() - startNanos;
        host.commitTimers().quorum().record(durationNanos, TimeUnit.NANOSECONDS);
      }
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

  /** Returns the index of the last of the entries that hold the staged writes. */
  private long proposeBatch(ReplicatedLog replicatedLog) {
    ByteString writes = stagedWrites.drainEncoded();
    int maxEntryBytes = replica.getMaxEntryBytes();
    int offset = 0;
    for (; writes.size() - offset > maxEntryBytes; offset += maxEntryBytes) {
      replicatedLog.proposeFragment(writes.substring(offset, offset + maxEntryBytes));
    }
    return replicatedLog.proposeWrites(offset == 0 ? writes : writes.substring(offset));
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
