package dev.anabranch.server.partition;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Delays the updates of a workflow while a request reads the history on which it will decide.
 * Confined to the partition's loop.
 */
final class UpdateHolds {
  /** Ends the hold of a read that waits for memory. Its request then finds the change. */
  private static final Duration HOLD_TIMEOUT = Duration.ofSeconds(5);

  private final LeaderSession session;
  private final Map<WorkflowKey, Hold> holds = new HashMap<>();

  UpdateHolds(LeaderSession session) {
    this.session = session;
  }

  /** Returns when one more update of {@code key} may proceed, or null if it need not wait. */
  @Nullable CompletableFuture<Void> findHold(WorkflowKey key) {
    Hold hold = holds.get(key);
    if (hold == null) {
      return null;
    }
    hold.waiters.add(new CompletableFuture<>());
    return hold.waiters.getLast();
  }

  /** See {@link Partition#holdUpdates}. */
  UpdateHold holdUpdates(WorkflowKey key) {
    Hold hold = new Hold(key);
    if (holds.putIfAbsent(key, hold) == null) {
      session.getLoop().schedule(HOLD_TIMEOUT, hold::releaseUpdates);
    }
    return hold;
  }

  void close() {
    List<CompletableFuture<Void>> waiters =
        holds.values().stream().flatMap(hold -> hold.waiters.stream()).toList();
    holds.clear();
    waiters.forEach(waiter -> waiter.completeExceptionally(Failures.createSessionClosedError()));
  }

  private final class Hold implements UpdateHold {
    private final WorkflowKey key;

    /** One future each, because the dependents of a shared one would run in reverse order. */
    private final List<CompletableFuture<Void>> waiters = new ArrayList<>();

    Hold(WorkflowKey key) {
      this.key = key;
    }

    @Override
    public <T> T releaseUpdatesAfter(Supplier<T> firstUpdate) {
      boolean wasHeld = holds.remove(key, this);
      try {
        return firstUpdate.get();
      } finally {
        if (wasHeld) {
          waiters.forEach(waiter -> waiter.complete(null));
          waiters.clear();
        }
      }
    }
  }
}
