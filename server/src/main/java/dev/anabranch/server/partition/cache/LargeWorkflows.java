package dev.anabranch.server.partition.cache;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.cluster.runtime.MemoryBudget.Reservation;
import dev.anabranch.engine.state.StateSizeLimit;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.partition.context.PartitionContext;
import dev.anabranch.server.partition.context.ReadLimiter;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of large workflows over all partitions of a node: while they load, until the
 * operations that loaded them commit, and while they exceed a partition's share of the cache.
 * Confined to the session's loop. See journal/call-memory.md.
 */
public final class LargeWorkflows {
  /** A load that reads more is repeated once memory is reserved for it. */
  public static final int MAX_UNRESERVED_LOAD_BYTES = 128 << 10;

  /** The head row and the state that is parsed from it. */
  private static final long RESERVED_LOAD_BYTES = 2L * StateSizeLimit.MAX_STATE_BYTES;

  private static final Duration EVICTION_DELAY = Duration.ofMillis(500);

  /**
   * An eviction follows the commits of the queued operations and of the head row. A rebuild can pin
   * a workflow for much longer, and must not block the large loads of the node.
   */
  private static final int MAX_EVICTION_COMMIT_COUNT = 16;

  private final LeaderSession session;
  private final PartitionContext context;
  private final WorkflowCache cache;
  private final MemoryBudget loadBudget;
  private final ReadLimiter limiter;
  private final IdentityHashMap<WorkflowState, StateCharge> stateCharges = new IdentityHashMap<>();
  private @Nullable Reservation excessReservation;
  private @Nullable CompletableFuture<Void> forcedEviction;
  private boolean isEvictionScheduled;

  private record StateCharge(Reservation reservation, int readCount) {}

  LargeWorkflows(LeaderSession session, PartitionContext context, WorkflowCache cache) {
    this.session = session;
    this.context = context;
    this.cache = cache;
    this.loadBudget = context.getLargeLoadBudget();
    this.limiter = new ReadLimiter(session, loadBudget);
  }

  /** Returns nothing if {@code query} reads over {@link #MAX_UNRESERVED_LOAD_BYTES}. */
  static <T> Optional<T> readIfSmall(GroupReader reader, Function<GroupReader, T> query) {
    try {
      return Optional.of(query.apply(new SizeLimitedReader(reader, MAX_UNRESERVED_LOAD_BYTES)));
    } catch (SizeLimitedReader.LimitExceededException _) {
      return Optional.empty();
    }
  }

  /** Runs {@code query}, and repeats it once memory is reserved if its rows are large. */
  <T> CompletableFuture<T> readRows(Function<GroupReader, T> query, boolean canTimeOut) {
    Supplier<CompletableFuture<T>> largeRead = () -> session.read(query);
    return session
        .read(reader -> readIfSmall(reader, query))
        .thenCompose(
            result -> {
              if (result.isPresent()) {
                return CompletableFuture.completedFuture(result.get());
              }
              return canTimeOut
                  ? limiter.runReadOrTimeOut(RESERVED_LOAD_BYTES, largeRead)
                  : limiter.runRead(RESERVED_LOAD_BYTES, largeRead);
            });
  }

  /** Runs {@code query} once memory is reserved, and calls one of the two handlers. */
  void loadEntry(
      Function<GroupReader, WorkflowEntry> query,
      Consumer<WorkflowEntry> entryHandler,
      Consumer<Throwable> failureHandler) {
    record ChargedEntry(WorkflowEntry entry, Reservation charge) {}
    Function<WorkflowEntry, ChargedEntry> chargeEntry =
        entry -> new ChargedEntry(entry, loadBudget.chargeBytes(entry.estimateHeapBytes()));
    Futures.handleOrHalt(
        context.getRuntime(),
        limiter.runRead(RESERVED_LOAD_BYTES, () -> session.read(query).thenApply(chargeEntry)),
        loaded -> {
          entryHandler.accept(loaded.entry());
          // It fails only if the session has closed, which drops the cache.
          Futures.handleOutcome(
              session.confirmLeadership(), (_, _) -> loaded.charge().releaseBytes());
        },
        failureHandler);
  }

  /**
   * Accounts for the cache's size above its limit. If the node's budget has no room for it, further
   * large loads wait until it has been evicted.
   */
  void limitExcess() {
    if (forcedEviction == null && !reserveExcess()) {
      Reservation charge = loadBudget.chargeBytes(cache.getExcessBytes());
      CompletableFuture<Void> eviction = new CompletableFuture<>();
      forcedEviction = eviction;
      Futures.forwardResult(
          evictAfterCommits(MAX_EVICTION_COMMIT_COUNT)
              .whenComplete(
                  (_, _) -> {
                    forcedEviction = null;
                    charge.releaseBytes();
                  }),
          eviction);
    }
    if (!isEvictionScheduled && cache.getExcessBytes() > 0) {
      isEvictionScheduled = true;
      session.getLoop().schedule(EVICTION_DELAY, this::runScheduledEviction);
    }
  }

  /**
   * Charges {@code state} until {@code read} completes. A queued read keeps its state in memory
   * after an eviction, so further loads must not outrun such reads.
   */
  <T> CompletableFuture<T> chargeState(WorkflowState state, CompletableFuture<T> read) {
    if (state.getSerializedSize() <= MAX_UNRESERVED_LOAD_BYTES) {
      return read;
    }
    stateCharges.compute(
        state,
        (_, charge) ->
            charge == null
                ? new StateCharge(loadBudget.chargeBytes(2L * state.getSerializedSize()), 1)
                : new StateCharge(charge.reservation(), charge.readCount() + 1));
    return read.whenComplete(
        (_, _) -> stateCharges.computeIfPresent(state, (_, charge) -> removeRead(charge)));
  }

  private static @Nullable StateCharge removeRead(StateCharge charge) {
    if (charge.readCount() > 1) {
      return new StateCharge(charge.reservation(), charge.readCount() - 1);
    }
    charge.reservation().releaseBytes();
    return null;
  }

  /** Returns the eviction of an excess that has no reservation, while that is in progress. */
  @Nullable CompletableFuture<Void> findForcedEviction() {
    return forcedEviction;
  }

  void close() {
    limiter.close();
    releaseExcess();
  }

  private void runScheduledEviction() {
    isEvictionScheduled = false;
    cache.evictEntries(/* retainedKey= */ null);
    limitExcess();
  }

  private CompletableFuture<Void> evictAfterCommits(int commitCount) {
    return session
        .confirmLeadership()
        .thenCompose(
            _ -> {
              cache.evictEntries(/* retainedKey= */ null);
              return reserveExcess() || commitCount == 1
                  ? CompletableFuture.completedFuture(null)
                  : evictAfterCommits(commitCount - 1);
            });
  }

  /** Returns false if the cache has an excess for which the node's budget has no room. */
  private boolean reserveExcess() {
    releaseExcess();
    long excessBytes = cache.getExcessBytes();
    if (excessBytes > 0 && session.isOpen()) {
      excessReservation = context.getCacheExcessBudget().chargeBytes(excessBytes);
      if (context.getCacheExcessBudget().isExhausted()) {
        releaseExcess();
        return false;
      }
    }
    return true;
  }

  private void releaseExcess() {
    if (excessReservation != null) {
      excessReservation.releaseBytes();
      excessReservation = null;
    }
  }
}
