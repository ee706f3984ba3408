package dev.anabranch.server.partition.context;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.server.partition.store.Failures;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Bounds one kind of store read that clients cause, over all partitions of a node, and with it the
 * memory of results that wait for a loop. Confined to the session's loop.
 */
public final class ReadLimiter {
  /** What a read reserves before its size is known. */
  public static final long ESTIMATED_READ_BYTES = 1 << 20;

  private final LeaderSession session;
  private final MemoryBudget nodeBudget;
  private final Map<MemoryBudget.Reservation, CompletableFuture<?>> waitingReads =
      new LinkedHashMap<>();

  public ReadLimiter(LeaderSession session, MemoryBudget nodeBudget) {
    this.session = session;
    this.nodeBudget = nodeBudget;
  }

  /** Starts {@code read} on the loop once memory is reserved, and holds that until it completes. */
  public <T> CompletableFuture<T> runRead(Supplier<CompletableFuture<T>> read) {
    return runRead(ESTIMATED_READ_BYTES, read);
  }

  public <T> CompletableFuture<T> runRead(long byteCount, Supplier<CompletableFuture<T>> read) {
    if (!session.isOpen()) {
      return CompletableFuture.failedFuture(Failures.createSessionClosedError());
    }
    MemoryBudget.Reservation reservation = nodeBudget.reserveBytes(byteCount);
    CompletableFuture<T> result = awaitGrant(reservation).thenCompose(_ -> read.get());
    return result.whenComplete((_, _) -> reservation.releaseBytes());
  }

  public void close() {
    List.copyOf(waitingReads.values())
        .forEach(read -> read.completeExceptionally(Failures.createSessionClosedError()));
    waitingReads.clear();
  }

  private CompletableFuture<Boolean> awaitGrant(MemoryBudget.Reservation reservation) {
    if (reservation.getGrant().isDone()) {
      return reservation.getGrant();
    }
    CompletableFuture<Boolean> grant = new CompletableFuture<>();
    waitingReads.put(reservation, grant);
    Futures.logUnexpectedFailure(
        reservation
            .getGrant()
            .thenRunAsync(
                () -> {
                  waitingReads.remove(reservation);
                  grant.complete(true);
                },
                session.getLoop()));
    return grant;
  }
}
