package dev.anabranch.server.partition;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Delays the updates of a workflow while a request reads the history on which it will decide.
 * Confined to the partition's loop.
 */
final class UpdateHolds {
  /** Ends the hold of a read that waits for memory. Its request then finds the change. */
  private static final Duration HOLD_TIMEOUT = Duration.ofSeconds(5);

  private final LeaderSession session;
  private final Map<WorkflowKey, CompletableFuture<Void>> holds = new HashMap<>();

  UpdateHolds(LeaderSession session) {
    this.session = session;
  }

  /** Returns the end of the hold of {@code key}, if there is one. */
  @Nullable CompletableFuture<Void> findHold(WorkflowKey key) {
    return holds.get(key);
  }

  /** See {@link Partition#holdUpdates}. */
  Runnable holdUpdates(WorkflowKey key) {
    CompletableFuture<Void> hold = new CompletableFuture<>();
    if (holds.putIfAbsent(key, hold) != null) {
      return () -> {};
    }
    Runnable release =
        () -> {
          if (holds.remove(key, hold)) {
            session.getLoop().execute(() -> hold.complete(null));
          }
        };
    session.getLoop().schedule(HOLD_TIMEOUT, release);
    return release;
  }

  void close() {
    holds.values().forEach(hold -> hold.completeExceptionally(Failures.createSessionClosedError()));
    holds.clear();
  }
}
