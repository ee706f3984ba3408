package dev.anabranch.server.multisite.replication;

import dev.anabranch.cluster.runtime.ScheduledTask;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.partition.store.Failures;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Futures that each wait, up to a timeout, for a condition. Confined to the partition's loop. */
final class ConditionWaiters {
  private static final int MAX_WAITER_COUNT = 50_000;

  private final ReplicationSession session;
  private final Set<Waiter> waiters = new LinkedHashSet<>();

  ConditionWaiters(ReplicationSession session) {
    this.session = session;
  }

  /**
   * Completes when {@link #recheckConditions} finds {@code condition} true, or now if it already
   * is.
   */
  CompletableFuture<Void> await(
      BooleanSupplier condition, Duration timeout, Supplier<ApiException> timeoutError) {
    if (!session.leader().isOpen()) {
      return CompletableFuture.failedFuture(Failures.createSessionClosedError());
    }
    if (condition.getAsBoolean()) {
      return CompletableFuture.completedFuture(null);
    }
    if (waiters.size() >= MAX_WAITER_COUNT) {
      return CompletableFuture.failedFuture(timeoutError.get());
    }
    Waiter waiter = new Waiter(condition, timeout, timeoutError);
    waiters.add(waiter);
    return waiter.result;
  }

  boolean isEmpty() {
    return waiters.isEmpty();
  }

  /** Completes the waiters whose condition holds, in the order in which they arrived. */
  void recheckConditions() {
    for (Waiter waiter : List.copyOf(waiters)) {
      if (waiter.condition.getAsBoolean()) {
        waiter.remove().complete(null);
      }
    }
  }

  void close() {
    for (Waiter waiter : List.copyOf(waiters)) {
      waiter.remove().completeExceptionally(Failures.createSessionClosedError());
    }
  }

  private final class Waiter {
    private final BooleanSupplier condition;
    private final CompletableFuture<Void> result = new CompletableFuture<>();
    private final ScheduledTask timeoutTask;

    Waiter(BooleanSupplier condition, Duration timeout, Supplier<ApiException> timeoutError) {
      this.condition = condition;
      this.timeoutTask =
          session.schedule(
              timeout,
              () -> {
                waiters.remove(this);
                result.completeExceptionally(timeoutError.get());
              });
    }

    CompletableFuture<Void> remove() {
      waiters.remove(this);
      timeoutTask.cancel();
      return result;
    }
  }
}
