package dev.anabranch.cluster.consensus;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.consensus.raft.EntryIds;
import dev.anabranch.cluster.consensus.raft.GroupMembers;
import dev.anabranch.cluster.consensus.raft.ReplicatedLog;
import dev.anabranch.cluster.consensus.raft.ReplicatedState;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.consensus.AppliedState;
import dev.anabranch.protocol.consensus.ChunkRequest;
import dev.anabranch.protocol.consensus.EntryId;
import dev.anabranch.protocol.consensus.StateChunk;
import dev.anabranch.protocol.consensus.TransferProgress;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies a group's rows from its leader, for a replica whose missing entries have been truncated.
 *
 * <p>The replica follows the log from the start of the transfer, and between entries it fetches
 * chunks in key order. Each chunk comes from the leader's state at that moment, and is used only if
 * that is not older than the local applied entry. Entries are blind writes, so replaying them over
 * a newer chunk converges: the rows are exact once the newest chunk's entry has been applied.
 *
 * <p>A row at or after the next key has come from the log, and is exact. A copy that cannot keep up
 * with the writes lists such rows, and the leader omits them.
 *
 * <p>The leader therefore holds no snapshot and keeps no log for the transfer. The next key is
 * stored with each chunk, so a transfer survives a change of leader and a restart of either side.
 * The pages follow the rows, in a {@link PageTransfer}.
 */
final class StateTransfer implements ReplicatedState {
  static final PeerMethod<ChunkRequest, StateChunk> FETCH_CHUNK =
      new PeerMethod<>(
          "raft.fetch-chunk", TrafficClass.BULK, ChunkRequest.parser(), StateChunk.parser());

  private static final Logger LOGGER = LoggerFactory.getLogger(StateTransfer.class);
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(10);

  /** Rows that are written ahead of the cursor are copied too, so a slower copy would never end. */
  private static final double MIN_COPIED_BYTES_PER_WRITTEN_BYTE = 1.5;

  private enum Step {
    COMPLETE,
    WAITING,
    READY,
    FETCHING,
    REPLAYING,
    FLUSHING
  }

  private final HostContext host;
  private final Replica replica;
  private final ReplicaLog log;
  private final ReplicaRows rows;
  private Step step;
  private EntryId retainedEntry;
  private long initialAppliedBytes;
  private long copiedBytes;
  private int reservedBytes = TransferPacer.MIN_CHUNK_BYTES;
  private long fetchStartNanos;
  private @Nullable InitialState importSource;
  private @Nullable PageTransfer pageTransfer;

  /** Counts transfers, so that the callbacks of an abandoned one do nothing. */
  private long attempt;

  StateTransfer(HostContext host, Replica replica, ReplicaLog log, ReplicaRows rows) {
    this.host = host;
    this.replica = replica;
    this.log = log;
    this.rows = rows;
    AppliedState applied = rows.getApplied();
    retainedEntry = applied.getTransfer().getRetainedEntry();
    if (applied.hasTransfer()) {
      step = applied.getTransfer().getCopied() ? Step.REPLAYING : Step.READY;
    } else {
      step = Step.COMPLETE;
    }
  }

  @Override
  public AppliedState getApplied() {
    return rows.getApplied();
  }

  @Override
  public boolean isComplete() {
    return step == Step.COMPLETE;
  }

  @Override
  public EntryId getNewestEntry() {
    AppliedState applied = rows.getApplied();
    return EntryIds.getMax(
        ReplicaRows.getEntryId(applied), applied.getTransfer().getNewestChunkEntry());
  }

  @Override
  public EntryId getRetainedEntry() {
    return isComplete() || host.options().acceptsDataLoss()
        ? EntryId.getDefaultInstance()
        : retainedEntry;
  }

  @Override
  public void startTransfer(AppliedState base) {
    LOGGER.info("Copying the state of {} from index {}", replica.getGroupId(), base.getIndex());
    host.runtime().getMeterRegistry().counter("anabranch.consensus.transfers").increment();
    discardState(base);
    rows.resetRows(base.toBuilder().setTransfer(TransferProgress.getDefaultInstance()).build());
    // Until the new base is durable, a restart takes the rows for damaged and no witness attests.
    Futures.logUnexpectedFailure(host.storeFlusher().flushStore());
    attempt++;
    initialAppliedBytes = replica.getApplier().getAppliedBytes();
    copiedBytes = 0;
    importSource = null;
    waitForNextChunk(Duration.ZERO);
  }

  /**
   * Copies the rows from {@code source} instead of a leader, unless that is done or in progress.
   * They become the state at {@code index} in term 0, which no group with another origin has.
   */
  void startImport(InitialState source, long index, GroupMembers founders) {
    AppliedState base =
        AppliedState.newBuilder().setIndex(index).setMembers(founders.encode()).build();
    if (importSource == null && !base.equals(rows.getApplied())) {
      startTransfer(base);
      importSource = source;
    }
  }

  /** Makes {@code base} the state, without any rows. It is complete once that is durable. */
  void startWithoutRows(AppliedState base) {
    discardState(base);
    rows.resetRows(base);
    attempt++;
    flushRows();
  }

  private void discardState(AppliedState base) {
    // A restart that finds the earlier rows must not trust the page file.
    log.setSyncedPages(0, 0);
    log.discardEntries(base);
    retainedEntry = EntryId.getDefaultInstance();
    if (pageTransfer != null) {
      pageTransfer.close();
      pageTransfer = null;
    }
  }

  /** Returns whether applying entries now would make the chunk in flight too old. */
  boolean isApplyPaused() {
    return step == Step.FETCHING;
  }

  /** Takes the next step. Call it after the committed entries have been applied. */
  void advanceTransfer(@Nullable NodeId leader, long commitIndex) {
    AppliedState applied = rows.getApplied();
    if (step == Step.READY && importSource != null) {
      if (host.pageStore().acceptsCopiedPages()) {
        importChunk(importSource, applied);
      }
    } else if (step == Step.READY && leader != null && applied.getIndex() >= commitIndex) {
      fetchChunk(leader, applied.getTransfer());
    } else if (step == Step.REPLAYING
        && copyPages(leader)
        && applied.getIndex() >= getNewestEntry().getIndex()) {
      flushRows();
    }
  }

  /** Returns whether no page remains to be copied. An import has its pages in its chunks. */
  private boolean copyPages(@Nullable NodeId leader) {
    if (importSource != null || !rows.getApplied().hasLastPageWrite()) {
      return true;
    }
    if (pageTransfer == null) {
      pageTransfer = new PageTransfer(host, replica, rows);
    }
    return pageTransfer.advanceTransfer(leader);
  }

  private void startFetch() {
    step = Step.FETCHING;
    fetchStartNanos = host.runtime().getClock().getMonotonicNanos();
  }

  private void fetchChunk(NodeId leader, TransferProgress progress) {
    startFetch();
    ChunkRequest.Builder request =
        ChunkRequest.newBuilder()
            .setGroup(replica.getGroupId().getNumber())
            .setStartKey(progress.getNextKey())
            .setMaxBytes(
                Math.clamp(getDeficitBytes(), reservedBytes, TransferPacer.MAX_CHUNK_BYTES));
    CompletableFuture<List<ByteString>> storedKeys =
        getDeficitBytes() >= TransferPacer.MAX_CHUNK_BYTES
            ? replica.runBulkQuery(_ -> rows.listKeys(progress.getNextKey()))
            : CompletableFuture.completedFuture(List.of());
    long fetchAttempt = attempt;
    Futures.handleOutcome(
        storedKeys.thenCompose(
            keys ->
                host.transport()
                    .call(
                        leader,
                        FETCH_CHUNK,
                        request.addAllStoredKeys(keys).build(),
                        FETCH_TIMEOUT)),
        (chunk, failure) ->
            runOnLoop(fetchAttempt, () -> handleChunk(failure == null ? chunk : null)));
  }

  private void importChunk(InitialState source, AppliedState applied) {
    startFetch();
    long readAttempt = attempt;
    host.runtime()
        .getBackgroundExecutor()
        .execute(
            () -> {
              try {
                StateChunk chunk =
                    source
                        .readChunk(replica.getGroupId(), applied.getTransfer().getNextKey())
                        .toBuilder()
                        .setAppliedEntry(ReplicaRows.getEntryId(applied))
                        .build();
                runOnLoop(readAttempt, () -> handleChunk(chunk));
              } catch (IOException exception) {
                host.runtime().halt("cannot read the backup: " + exception.getMessage(), exception);
              }
            });
  }

  private void handleChunk(@Nullable StateChunk chunk) {
    if (chunk == null || chunk.getAppliedEntry().getIndex() < rows.getApplied().getIndex()) {
      waitForNextChunk(ReplicatedLog.TICK_INTERVAL);
      return;
    }
    host.transferPacer()
        .recordFetch(
            fetchStartNanos, chunk.getSlowCommits() || host.store().getWritePressure() > 0);
    rows.writeChunk(chunk);
    copiedBytes += chunk.getWrites().size();
    host.runtime()
        .getMeterRegistry()
        .counter("anabranch.consensus.transferred.bytes")
        .increment(chunk.getWrites().size());
    if (chunk.getLast()) {
      step = Step.REPLAYING;
    } else {
      waitForNextChunk(Duration.ZERO);
    }
  }

  /** Returns by how many bytes the copy is behind the rate that the group's writes require. */
  private long getDeficitBytes() {
    long writtenBytes = replica.getApplier().getAppliedBytes() - initialAppliedBytes;
    return (long) (MIN_COPIED_BYTES_PER_WRITTEN_BYTE * (double) writtenBytes) - copiedBytes;
  }

  private void waitForNextChunk(Duration extraDelay) {
    step = Step.WAITING;
    long waitAttempt = attempt;
    Duration delay = extraDelay;
    if (getDeficitBytes() < TransferPacer.MAX_CHUNK_BYTES) {
      TransferPacer.Reservation reservation = host.transferPacer().reserveChunk();
      reservedBytes = reservation.byteCount();
      delay = delay.plus(reservation.delay());
    }
    replica.getLoop().schedule(delay, () -> runOnLoop(waitAttempt, () -> step = Step.READY));
  }

  /** The rows are not in the log, so the replica must not count until they are durable. */
  private void flushRows() {
    step = Step.FLUSHING;
    long syncAttempt = attempt;
    long syncedIndex = rows.getApplied().getIndex();
    if (!rows.getApplied().hasLastPageWrite()) {
      log.saveSyncedPages(syncedIndex, 0);
      finishTransfer();
      return;
    }
    Runnable recordSync =
        () -> {
          log.saveSyncedPages(syncedIndex, rows.getPages().getSyncedPageCount());
          host.writeAheadLog().sync(() -> runOnLoop(syncAttempt, this::finishTransfer));
        };
    Futures.runOnSuccess(host.pageStore().syncPages(), () -> runOnLoop(syncAttempt, recordSync));
  }

  private void finishTransfer() {
    rows.finishTransfer();
    long flushAttempt = attempt;
    CompletableFuture<Void> flush = host.storeFlusher().flushStore();
    Futures.runOnSuccess(flush, () -> runOnLoop(flushAttempt, () -> step = Step.COMPLETE));
  }

  private void runOnLoop(long taskAttempt, Runnable task) {
    replica
        .getLoop()
        .execute(
            () -> {
              if (taskAttempt == attempt && !replica.isClosed()) {
                task.run();
                replica.requestCycle();
              }
            });
  }
}
