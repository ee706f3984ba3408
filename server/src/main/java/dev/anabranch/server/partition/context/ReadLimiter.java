package dev.anabranch.server.partition.context;

import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.cluster.runtime.ScheduledTask;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.partition.store.Failures;
import java.time.Duration;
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

  /** A node stops waiting for its forwarded call after 6 s. */
  private static final Duration MAX_WAIT = Duration.ofSeconds(4);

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

  /** Like {@link #runRead}, but fails with {@code UNAVAILABLE} before its caller has given up. */
  public <T> CompletableFuture<T> runReadOrTimeOut(Supplier<CompletableFuture<T>> read) {
    return runReadOrTimeOut(ESTIMATED_READ_BYTES, read);
  }

  public <T> CompletableFuture<T> runReadOrTimeOut(
      long byteCount, Supplier<CompletableFuture<T>> read) {
    if (!session.isOpen()) {
      return CompletableFuture.failedFuture(Failures.createSessionClosedError());
    }
    MemoryBudget.Reservation reservation = nodeBudget.reserveBytes(byteCount);
    CompletableFuture<Boolean> grant = awaitGrant(reservation);
    if (!grant.isDone()) {
      ScheduledTask timeout = session.getLoop().schedule(MAX_WAIT, () -> failWait(grant));
      Futures.handleOutcome(grant, (_, _) -> timeout.cancel());
    }
    return grant.thenCompose(_ -> read.get()).whenComplete((_, _) -> reservation.releaseBytes());
  }

  public void close() {
    List.copyOf(waitingReads.values())
        .forEach(read -> read.completeExceptionally(Failures.createSessionClosedError()));
    waitingReads.clear();
  }

  private static void failWait(CompletableFuture<Boolean> grant) {
    grant.completeExceptionally(
        new ApiException(
            Code.UNAVAILABLE,
            "The read waited %d ms for earlier reads of this node."
                .formatted(MAX_WAIT.toMillis())));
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
