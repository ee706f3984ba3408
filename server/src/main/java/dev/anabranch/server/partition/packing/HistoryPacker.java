package dev.anabranch.server.partition.packing;

import static java.util.Objects.requireNonNull;

import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.partition.HistoryBlock;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.server.partition.context.PackingOptions;
import dev.anabranch.server.partition.context.PartitionContext;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.PageAllocator;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Moves transitions from rows to history blocks, off the path of any request. Confined to the
 * session's loop. See journal/history-blocks.md.
 *
 * <p>Readers merge rows and blocks, so a lost request only leaves rows for the workflow's next one.
 * The rows of earlier releases are packed in the same way.
 *
 * <p>A transition stays a row until another site has it. The origin log is shipped in order, so the
 * loss of a page with an unshipped transition would stop the replication of the whole partition.
 */
public final class HistoryPacker {
  private static final Duration BATCH_DELAY = Duration.ofMillis(100);
  private static final Duration ZEROING_INTERVAL = Duration.ofMillis(100);
  private static final int MAX_BATCH_SIZE = 16;
  private static final int MAX_REQUEST_COUNT = 4096;

  private final LeaderSession session;
  private final PartitionContext context;
  private final PageAllocator allocator;
  private final Function<String, Predicate<TransitionId>> replicatedIds;
  private final ChecksumBackfill checksumBackfill;
  private final SequencedSet<WorkflowKey> requestedKeys = new LinkedHashSet<>();

  /** Completes when the last change that was queued for the workflow has been staged. */
  private final Map<WorkflowKey, CompletableFuture<Void>> locks = new HashMap<>();

  private boolean isBatchScheduled;

  /** For {@code replicatedIds}, see {@code Confirmations#snapshotReplicatedIds}. */
  public HistoryPacker(
      LeaderSession session,
      PartitionContext context,
      PageAllocator allocator,
      Function<String, Predicate<TransitionId>> replicatedIds) {
    this.session = session;
    this.context = context;
    this.allocator = allocator;
    this.replicatedIds = replicatedIds;
    checksumBackfill = new ChecksumBackfill(session, context.getRuntime(), this, allocator);
  }

  public void start() {
    freeAbandonedPages();
    checksumBackfill.start();
  }

  /**
   * Returns whether it has changed {@code head}, which the caller must then stage.
   *
   * @param isWaiting whether the run is open, and is not expected to take another step soon
   */
  public boolean requestPackingIfDue(
      WorkflowKey key, WorkflowHead.Builder head, boolean isWaiting) {
    PackingOptions options = context.getOptions().packing();
    int minBytes = head.getPackingStarted() ? options.intervalBytes() : options.firstBytes();
    // A node of an earlier release could not apply a write of pages.
    if (head.getUnpackedBytes() >= minBytes
        && (isWaiting || !options.requiresWaitingRun())
        && context.getDirectory().getFormatVersion() >= FormatVersions.VERSION_4
        && requestedKeys.size() < MAX_REQUEST_COUNT) {
      head.clearUnpackedBytes().setPackingStarted(true);
      requestedKeys.add(key);
      scheduleBatch();
      return true;
    }
    return false;
  }

  /**
   * Runs {@code change}, which reads the workflow's transitions and then deletes or replaces some.
   * Earlier changes have committed when it starts, and no other runs until it completes.
   */
  public <T> CompletableFuture<T> runExclusively(
      WorkflowKey key, Supplier<CompletableFuture<T>> change) {
    CompletableFuture<Void> lock = new CompletableFuture<>();
    CompletableFuture<Void> previous = locks.put(key, lock);
    return (previous == null
            ? session.awaitCommit()
            : previous.thenCompose(_ -> session.awaitCommit()))
        .thenCompose(_ -> change.get())
        .whenComplete((_, _) -> releaseLock(List.of(key), lock));
  }

  public void stageRemoval(WorkflowKey key, BlockRemoval removal) {
    if (hasRows(key)) {
      removal.stageWrites(session, allocator);
    }
  }

  /** Frees the blocks that end before {@code boundaryId} and are corrupt on every replica. */
  public CompletableFuture<Void> discardCorruptBlocks(WorkflowKey key, TransitionId boundaryId) {
    return runExclusively(key, () -> discardCorruptBlocks(key, TransitionIds.NONE, boundaryId));
  }

  private CompletableFuture<Void> discardCorruptBlocks(
      WorkflowKey key, TransitionId firstId, TransitionId boundaryId) {
    return session
        .read(
            reader ->
                Optional.ofNullable(new WorkflowRows(reader, key).getBlocks().findBlock(firstId)))
        .thenCompose(
            found -> {
              if (found.isEmpty()
                  || TransitionIds.isAfter(firstId, found.get().getLastId())
                  || !TransitionIds.isAfter(boundaryId, found.get().getLastId())) {
                return CompletableFuture.completedFuture(null);
              }
              TransitionId lastId = found.get().getLastId();
              TransitionId nextId =
                  TransitionIds.createId(
                      lastId.getFailoverVersion(), lastId.getOriginSequence() + 1);
              return discardIfCorrupt(key, found.get())
                  .thenCompose(_ -> discardCorruptBlocks(key, nextId, boundaryId));
            });
  }

  private CompletableFuture<?> discardIfCorrupt(WorkflowKey key, HistoryBlock block) {
    return session
        .read(reader -> new WorkflowRows(reader, key).getBlocks().readFrameBytes(block, 0))
        .exceptionally(
            failure -> {
              ApiException error = Futures.requireApiException(failure);
              if (error.getCode() != Code.DATA_LOSS) {
                throw error;
              }
              stageRemoval(key, BlockRemoval.discardTransitions(key, block));
              return new byte[0];
            });
  }

  /** Call it in the task that deletes the rows of a deleted namespace, before it does. */
  public void abandonPages(String namespaceId) {
    allocator.abandonPages(session, namespaceId);
    checksumBackfill.discardReads();
    freeAbandonedPages();
  }

  private void freeAbandonedPages() {
    if (allocator.freeAbandonedPages(session)) {
      session.getLoop().schedule(ZEROING_INTERVAL, this::freeAbandonedPages);
    }
  }

  private void scheduleBatch() {
    if (!isBatchScheduled && !requestedKeys.isEmpty()) {
      isBatchScheduled = true;
      session
          .getLoop()
          .schedule(
              requestedKeys.size() >= MAX_BATCH_SIZE ? Duration.ZERO : BATCH_DELAY, this::runBatch);
    }
  }

  private void runBatch() {
    CompletableFuture<Void> lock = new CompletableFuture<>();
    List<WorkflowKey> keys = new ArrayList<>();
    while (keys.size() < MAX_BATCH_SIZE && !requestedKeys.isEmpty()) {
      WorkflowKey key = requestedKeys.removeFirst();
      if (locks.putIfAbsent(key, lock) == null) {
        keys.add(key);
      }
    }
    int maxPageCount = context.getOptions().packing().maxBlockPageCount();
    Map<String, Predicate<TransitionId>> replicatedIdsByNamespace = new HashMap<>();
    keys.forEach(key -> replicatedIdsByNamespace.computeIfAbsent(key.namespaceId(), replicatedIds));
    Function<GroupReader, List<PackingPlan>> query =
        reader -> readPlans(reader, keys, maxPageCount, replicatedIdsByNamespace);
    Futures.handleOrHalt(
        context.getRuntime(),
        session.awaitCommit().thenCompose(_ -> session.readBulk(query)),
        plans -> {
          plans.forEach(this::stagePlan);
          keys.subList(plans.size(), keys.size()).reversed().forEach(requestedKeys::addFirst);
          finishBatch(keys, lock);
        },
        failure -> {
          Failures.reportFailure(keys, failure);
          finishBatch(keys, lock);
        });
  }

  /** Blocks. Omits the last of {@code keys} once the plans have the size of one full plan. */
  private static List<PackingPlan> readPlans(
      GroupReader reader,
      List<WorkflowKey> keys,
      int maxPageCount,
      Map<String, Predicate<TransitionId>> replicatedIdsByNamespace) {
    List<PackingPlan> plans = new ArrayList<>();
    for (int readBytes = 0;
        plans.size() < keys.size() && readBytes < PackingPlan.MAX_READ_BYTES;
        readBytes += plans.getLast().getReadBytes()) {
      WorkflowKey key = keys.get(plans.size());
      Predicate<TransitionId> isReplicated =
          requireNonNull(replicatedIdsByNamespace.get(key.namespaceId()));
      plans.add(new PackingPlan(new WorkflowRows(reader, key), maxPageCount, isReplicated));
    }
    return plans;
  }

  private void stagePlan(PackingPlan plan) {
    if (hasRows(plan.getKey())) {
      plan.stageWrites(session, allocator);
      context.getMetrics().packedBytes().increment(plan.getContentBytes());
      if (plan.hasMore()) {
        requestedKeys.add(plan.getKey());
      }
    }
  }

  private void finishBatch(List<WorkflowKey> keys, CompletableFuture<Void> lock) {
    releaseLock(keys, lock);
    isBatchScheduled = false;
    scheduleBatch();
  }

  private void releaseLock(List<WorkflowKey> keys, CompletableFuture<Void> lock) {
    keys.forEach(key -> locks.remove(key, lock));
    lock.complete(null);
  }

  /** The rows of a deleted namespace can have vanished since a read. */
  private boolean hasRows(WorkflowKey key) {
    NamespaceRecord namespace = context.getDirectory().findById(key.namespaceId());
    return namespace == null || !namespace.getDeleted();
  }
}
