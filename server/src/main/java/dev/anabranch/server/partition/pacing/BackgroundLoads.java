package dev.anabranch.server.partition.pacing;

import com.google.common.collect.Lists;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.server.partition.cache.LargeWorkflows;
import dev.anabranch.server.partition.cache.WorkflowCache;
import dev.anabranch.server.partition.context.PartitionContext;
import dev.anabranch.server.partition.context.ReadLimiter;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Bounds the memory of the loads that timers and replication start, over all partitions of a node.
 * The loads of clients have a {@link LoadQueue}. Confined to the session's loop.
 */
public final class BackgroundLoads {
  /** The rows of a load that is not large, and the state that is parsed from them. */
  private static final long BYTES_PER_LOAD = 2L * LargeWorkflows.MAX_UNRESERVED_LOAD_BYTES;

  private static final int MAX_QUEUED_PREFETCH_COUNT = 32;

  private final WorkflowCache cache;
  private final MemoryBudget nodeBudget;
  private final ReadLimiter limiter;
  private int queuedPrefetchCount;

  public BackgroundLoads(LeaderSession session, PartitionContext context, WorkflowCache cache) {
    this.cache = cache;
    this.nodeBudget = context.getBackgroundLoadBudget();
    this.limiter = new ReadLimiter(session, nodeBudget);
  }

  /** Loads those of {@code keys} that are absent, unless too many such loads wait for memory. */
  public void prefetchEntries(List<WorkflowKey> keys) {
    if (queuedPrefetchCount < MAX_QUEUED_PREFETCH_COUNT) {
      List<WorkflowKey> absentKeys =
          keys.stream().filter(key -> !cache.isCachedOrLoading(key)).distinct().toList();
      Lists.partition(absentKeys, WorkflowCache.LOAD_BATCH_SIZE).forEach(this::prefetchBatch);
    }
  }

  /** Like {@link WorkflowCache#useEntry}, but a load first waits for memory. */
  public <R> CompletableFuture<R> useEntry(
      WorkflowKey key, Function<WorkflowEntry, CompletableFuture<R>> action) {
    if (cache.isCachedOrLoading(key)) {
      return cache.useEntry(key, action);
    }
    CompletableFuture<R> result = new CompletableFuture<>();
    limiter
        .runRead(
            BYTES_PER_LOAD,
            () -> {
              Futures.forwardResult(cache.useEntry(key, action), result);
              return cache.chargeUntilCommit(key, nodeBudget);
            })
        .exceptionally(result::completeExceptionally);
    return result;
  }

  public void close() {
    limiter.close();
  }

  private void prefetchBatch(List<WorkflowKey> keys) {
    queuedPrefetchCount++;
    Futures.logUnexpectedFailure(
        limiter.runRead(
            keys.size() * BYTES_PER_LOAD,
            () -> {
              queuedPrefetchCount--;
              return cache.prefetchEntries(keys);
            }));
  }
}
