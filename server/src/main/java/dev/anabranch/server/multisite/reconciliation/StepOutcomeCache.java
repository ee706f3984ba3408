package dev.anabranch.server.multisite.reconciliation;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Lets the pages of one listing share their reads of a history, of which a long tail has thousands
 * of records. No other listing gets them, so no outcome is older than its listing. One per node.
 * Thread-safe.
 */
final class StepOutcomeCache {
  private static final long MAX_BYTES = 32 << 20;
  private static final Duration LIFETIME = Duration.ofMinutes(1);

  /** A cheaper read is repeated, so that many small forks do not evict a large one. */
  private static final int MIN_READ_COST = 50;

  private record Key(long listingId, WorkflowKey workflow) {}

  /** Unlike Caffeine's, Guava's eviction is deterministic, as the simulator requires. */
  private final Cache<Key, StepOutcomes> cache;

  StepOutcomeCache(NodeClock clock) {
    cache =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MAX_BYTES)
            .<Key, StepOutcomes>weigher(
                (_, outcomes) -> Ints.saturatedCast(outcomes.estimateHeapBytes()))
            .expireAfterWrite(LIFETIME)
            .ticker(
                new Ticker() {
                  @Override
                  public long read() {
                    return clock.getMonotonicNanos();
                  }
                })
            .build();
  }

  @Nullable StepOutcomes findOutcomes(long listingId, WorkflowKey workflow) {
    return cache.getIfPresent(new Key(listingId, workflow));
  }

  void storeOutcomes(long listingId, WorkflowKey workflow, StepOutcomes outcomes, int readCost) {
    if (listingId != 0 && readCost >= MIN_READ_COST) {
      cache.put(new Key(listingId, workflow), outcomes);
    }
  }
}
