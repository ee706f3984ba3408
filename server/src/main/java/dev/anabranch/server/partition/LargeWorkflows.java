package dev.anabranch.server.partition;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.cluster.runtime.MemoryBudget.Reservation;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.engine.state.StateSizeLimit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of large workflows over all partitions of a node: while they load, until the
 * operations that loaded them commit, and while they exceed a partition's share of the cache.
 * Confined to the session's loop. See journal/call-memory.md.
 */
final class LargeWorkflows {
  /** A load that reads more is repeated once memory is reserved for it. */
  static final int MAX_UNRESERVED_LOAD_BYTES = 128 << 10;

  /** The head row and the state that is parsed from it. */
  private static final long RESERVED_LOAD_BYTES = 2L * StateSizeLimit.MAX_STATE_BYTES;

  private static final Duration EVICTION_DELAY = Duration.ofMillis(500);

  private final LeaderSession session;
  private final PartitionContext context;
  private final WorkflowCache cache;
  private final MemoryBudget loadBudget;
  private final ReadLimiter limiter;
  private @Nullable Reservation excessReservation;
  private boolean isEvictionScheduled;

  LargeWorkflows(LeaderSession session, PartitionContext context, WorkflowCache cache) {
    this.session = session;
    this.context = context;
    this.cache = cache;
    this.loadBudget = context.getLargeLoadBudget();
    this.limiter = new ReadLimiter(session, loadBudget);
  }

  /** Runs {@code query} once memory is reserved, and calls one of the two handlers. */
  void loadEntry(
      Function<KeyValueReader, WorkflowEntry> query,
      Consumer<WorkflowEntry> entryHandler,
      Consumer<Throwable> failureHandler) {
    record ChargedEntry(WorkflowEntry entry, Reservation charge) {}
    Function<WorkflowEntry, ChargedEntry> chargeEntry =
        entry -> new ChargedEntry(entry, loadBudget.chargeBytes(entry.estimateHeapBytes()));
    Continuations.handleOrHalt(
        context.getRuntime(),
        limiter.runRead(RESERVED_LOAD_BYTES, () -> session.read(query).thenApply(chargeEntry)),
        loaded -> {
          entryHandler.accept(loaded.entry());
          // It fails only if the session has closed, which drops the cache.
          limitExcessAfterCommit().whenComplete((_, _) -> loaded.charge().releaseBytes());
        },
        failureHandler);
  }

  /** Returns the cache to its limit even if no further operation reaches the partition. */
  void scheduleEviction() {
    if (!isEvictionScheduled && cache.getExcessBytes() > 0) {
      isEvictionScheduled = true;
      session.getLoop().schedule(EVICTION_DELAY, this::runScheduledEviction);
    }
  }

  void close() {
    limiter.close();
    releaseExcess();
  }

  private void runScheduledEviction() {
    isEvictionScheduled = false;
    cache.evictEntries(/* retainedKey= */ null);
    releaseExcess();
    scheduleEviction();
  }

  /** An unsealed workflow can be evicted only after a second commit, of its head row. */
  private CompletableFuture<Void> limitExcessAfterCommit() {
    return session
        .confirmLeadership()
        .thenRun(this::reserveOrEvictExcess)
        .thenCompose(_ -> session.awaitCommit())
        .thenRun(this::reserveOrEvictExcess);
  }

  private void reserveOrEvictExcess() {
    releaseExcess();
    long excessBytes = cache.getExcessBytes();
    if (excessBytes > 0 && session.isOpen()) {
      excessReservation = context.getCacheExcessBudget().reserveBytes(excessBytes);
      if (!excessReservation.getGrant().isDone()) {
        releaseExcess();
        cache.evictEntries(/* retainedKey= */ null);
      }
    }
  }

  private void releaseExcess() {
    if (excessReservation != null) {
      excessReservation.releaseBytes();
      excessReservation = null;
    }
  }
}
