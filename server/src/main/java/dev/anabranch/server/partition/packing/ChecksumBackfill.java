package dev.anabranch.server.partition.packing;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.consensus.WriteBatch;
import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.pages.PageChecksums;
import dev.anabranch.cluster.pages.PageWrite;
import dev.anabranch.cluster.runtime.Backoff;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.partition.HistoryBlock;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.HistoryBlocks;
import dev.anabranch.server.partition.store.PageAllocator;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the {@link PageChecksums} of the history blocks of format version 4, once their frames
 * have passed their check. That read repairs the leader's pages. Confined to the session's loop.
 *
 * <p>While a block is corrupt on every replica, the backfill stays incomplete, and each retry
 * reports its workflow.
 */
final class ChecksumBackfill {
  private static final Logger LOGGER = LoggerFactory.getLogger(ChecksumBackfill.class);
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(100);
  private static final Backoff RETRY_BACKOFF =
      new Backoff(Duration.ofMinutes(1), Duration.ofDays(1));
  private static final int BATCH_SIZE = 16;

  private final LeaderSession session;
  private final NodeRuntime runtime;
  private final HistoryPacker packer;
  private final PageAllocator allocator;
  private byte[] startKey = PartitionTable.HISTORY_BLOCK.startKey().build();
  private long discardCount;
  private boolean hasFailed;
  private Duration retryDelay = Duration.ZERO;

  ChecksumBackfill(
      LeaderSession session, NodeRuntime runtime, HistoryPacker packer, PageAllocator allocator) {
    this.session = session;
    this.runtime = runtime;
    this.packer = packer;
    this.allocator = allocator;
  }

  void start() {
    Futures.handleSuccess(
        session.read(PageChecksums::isComplete),
        isComplete -> {
          if (!isComplete) {
            runBatch();
          }
        });
  }

  /** Call it when blocks are freed without {@link HistoryPacker#runExclusively}. */
  void discardReads() {
    discardCount++;
  }

  private void runBatch() {
    byte[] batchKey = startKey;
    Futures.handleOrHalt(
        runtime,
        session.read(reader -> listWorkflows(reader, batchKey)).thenCompose(this::backfillBatch),
        hasMore -> {
          // Abandoned pages have content and no block, until they have been zeroed.
          if (hasMore || allocator.hasAbandonedPages()) {
            session.getLoop().schedule(BATCH_INTERVAL, this::runBatch);
          } else if (hasFailed) {
            scheduleRetry();
          } else {
            PageChecksums.markComplete(session);
          }
        },
        failure -> {
          Failures.reportFailure(session.getGroupId(), failure);
          scheduleRetry();
        });
  }

  private void scheduleRetry() {
    startKey = PartitionTable.HISTORY_BLOCK.startKey().build();
    hasFailed = false;
    retryDelay = RETRY_BACKOFF.getNextDelay(retryDelay);
    session.getLoop().schedule(retryDelay, this::runBatch);
  }

  private CompletableFuture<Boolean> backfillBatch(List<WorkflowKey> keys) {
    if (!keys.isEmpty()) {
      startKey = PartitionTable.HISTORY_BLOCK.startKey(keys.getLast()).buildPrefixEnd();
    }
    return Futures.collectAll(keys.stream().map(this::backfillWorkflow).toList())
        .thenApply(_ -> keys.size() == BATCH_SIZE);
  }

  private CompletableFuture<Boolean> backfillWorkflow(WorkflowKey key) {
    long initialDiscardCount = discardCount;
    return packer
        .runExclusively(
            key,
            () ->
                session
                    .readBulk(reader -> readChecksumRows(reader, key))
                    .thenApply(
                        writes -> {
                          boolean isCurrent = discardCount == initialDiscardCount;
                          if (isCurrent) {
                            WriteBatch.replayWrites(writes, session);
                          }
                          return isCurrent;
                        }))
        .thenCompose(
            isStaged -> isStaged ? CompletableFuture.completedFuture(true) : backfillWorkflow(key))
        .exceptionally(failure -> reportFailure(key, failure));
  }

  private boolean reportFailure(WorkflowKey key, Throwable failure) {
    hasFailed = true;
    ApiException error = Failures.reportFailure(key, failure);
    if (error.getCode() == Code.DATA_LOSS) {
      LOGGER.error("The history of workflow {} is corrupt: {}", key, error.getMessage());
    }
    return false;
  }

  private static List<WorkflowKey> listWorkflows(KeyValueReader reader, byte[] startKey) {
    List<WorkflowKey> keys = new ArrayList<>();
    reader.scan(
        startKey,
        PartitionTable.HISTORY_BLOCK.startKey().buildPrefixEnd(),
        (rowKey, _) -> {
          WorkflowKey key = WorkflowKey.parseKey(rowKey);
          if (keys.isEmpty() || !keys.getLast().equals(key)) {
            keys.add(key);
          }
          return keys.size() < BATCH_SIZE;
        });
    return keys;
  }

  /** Omits the blocks that an earlier leader has finished, or that this release has written. */
  private static ByteString readChecksumRows(GroupReader reader, WorkflowKey key) {
    var rows = new WriteBatch();
    HistoryBlocks blocks = new WorkflowRows(reader, key).getBlocks();
    for (HistoryBlock block = blocks.findBlock(TransitionIds.NONE);
        block != null;
        block = blocks.findNextBlock(block)) {
      int pageCount = HistoryBlocks.countPages(block.getByteCount());
      if (PageChecksums.readChecksums(reader, block.getFirstPageIndex(), pageCount)
          .hasUnknownPages()) {
        PageChecksums.writeChecksums(
            rows, PageWrite.create(block.getFirstPageIndex(), blocks.readFrameBytes(block, 0)));
      }
    }
    return rows.drainEncoded();
  }
}
