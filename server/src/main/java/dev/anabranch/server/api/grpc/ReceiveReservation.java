package dev.anabranch.server.api.grpc;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.MemoryBudget;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The memory for receiving one large request, of its connection and then of the node. The request
 * waits in its client until both are reserved. Confined to the connection's loop.
 */
final class ReceiveReservation {
  /** After this time, a slow or stalled request no longer delays those of other connections. */
  private static final long NODE_RESERVATION_SECONDS = 2;

  private final GrpcConnection connection;
  private final int byteCount;
  private final List<MemoryBudget.Reservation> reservations = new ArrayList<>();
  private @Nullable Future<?> expiry;
  private boolean isReleased;

  /** Runs {@code grantHandler} as a later task of the loop, unless the bytes are released first. */
  ReceiveReservation(GrpcConnection connection, int byteCount, Runnable grantHandler) {
    this.connection = connection;
    this.byteCount = byteCount;
    ConnectionMemory memory = connection.getMemory();
    awaitBudget(
        memory.receiving(),
        () -> awaitBudget(memory.nodeReceiving(), () -> completeGrant(grantHandler)));
  }

  boolean isGranted() {
    return expiry != null;
  }

  void releaseBytes() {
    isReleased = true;
    reservations.forEach(MemoryBudget.Reservation::releaseBytes);
    if (expiry != null) {
      expiry.cancel(false);
    }
  }

  private void awaitBudget(MemoryBudget budget, Runnable nextStep) {
    MemoryBudget.Reservation reservation = budget.reserveBytes(byteCount);
    reservations.add(reservation);
    Futures.runOnSuccess(
        reservation.getGrant(),
        () ->
            connection.runOnLoop(
                () -> {
                  if (!isReleased) {
                    nextStep.run();
                  }
                }));
  }

  private void completeGrant(Runnable grantHandler) {
    expiry =
        connection
            .getChannel()
            .eventLoop()
            .schedule(
                reservations.getLast()::releaseBytes, NODE_RESERVATION_SECONDS, TimeUnit.SECONDS);
    grantHandler.run();
  }
}
