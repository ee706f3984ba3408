package dev.anabranch.cluster.runtime;

import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An asynchronous semaphore of bytes. Reservations are granted in request order, and one that
 * exceeds the capacity is granted alone. Callers bound the number that wait. Thread-safe.
 */
public final class MemoryBudget {
  private final long capacityBytes;
  private final SequencedSet<Reservation> waitingReservations = new LinkedHashSet<>();
  private long reservedBytes;
  private boolean isGranting;

  public MemoryBudget(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Requests {@code byteCount} bytes. The caller must release the result, granted or not. */
  public synchronized Reservation reserveBytes(long byteCount) {
    if (waitingReservations.isEmpty() && hasCapacity(byteCount)) {
      return chargeBytes(byteCount);
    }
    Reservation reservation = new Reservation(byteCount);
    waitingReservations.add(reservation);
    return reservation;
  }

  /** Accounts for {@code byteCount} bytes that are already allocated, even above the capacity. */
  public synchronized Reservation chargeBytes(long byteCount) {
    Reservation reservation = new Reservation(byteCount);
    reservedBytes += byteCount;
    reservation.grant.complete(true);
    return reservation;
  }

  public synchronized int getWaitingCount() {
    return waitingReservations.size();
  }

  public synchronized long getReservedBytes() {
    return reservedBytes;
  }

  public synchronized boolean isExhausted() {
    return reservedBytes > capacityBytes;
  }

  private boolean hasCapacity(long byteCount) {
    return reservedBytes == 0 || reservedBytes + byteCount <= capacityBytes;
  }

  /** Returns whether the caller must grant. One thread does so at a time, without recursion. */
  private synchronized boolean removeReservation(Reservation reservation) {
    if (reservation.isReleased) {
      return false;
    }
    reservation.isReleased = true;
    if (waitingReservations.isEmpty() || !waitingReservations.remove(reservation)) {
      reservedBytes -= reservation.byteCount;
    }
    if (isGranting || waitingReservations.isEmpty()) {
      return false;
    }
    isGranting = true;
    return true;
  }

  private synchronized @Nullable Reservation takeGrantableReservation() {
    if (waitingReservations.isEmpty() || !hasCapacity(waitingReservations.getFirst().byteCount)) {
      isGranting = false;
      return null;
    }
    Reservation reservation = waitingReservations.removeFirst();
    reservedBytes += reservation.byteCount;
    return reservation;
  }

  /** Bytes that are reserved or awaited. */
  public final class Reservation {
    private final long byteCount;
    private final CompletableFuture<Boolean> grant = new CompletableFuture<>();
    private boolean isReleased;

    private Reservation(long byteCount) {
      this.byteCount = byteCount;
    }

    /** Completes on any thread: with true when granted, or with false if released before that. */
    public CompletableFuture<Boolean> getGrant() {
      return grant;
    }

    /** Makes this the next reservation that a release grants, if it still waits. */
    public void moveToFront() {
      synchronized (MemoryBudget.this) {
        if (waitingReservations.contains(this)) {
          waitingReservations.addFirst(this);
        }
      }
    }

    /** Returns the bytes or ends the wait. Idempotent. */
    public void releaseBytes() {
      boolean mustGrant = removeReservation(this);
      grant.complete(false);
      if (!mustGrant) {
        return;
      }
      Reservation next;
      while ((next = takeGrantableReservation()) != null) {
        next.grant.complete(true);
      }
    }
  }
}
