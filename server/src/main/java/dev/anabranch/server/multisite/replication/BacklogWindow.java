package dev.anabranch.server.multisite.replication;

import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.cluster.runtime.MemoryBudget.Reservation;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Bounds the segments and snapshot pages that a node has read from its store for one peer site, and
 * that the site has not stored yet. It counts uncompressed bytes, and so also bounds the memory of
 * the receivers. The large segments that a node fetches have a window too. One instance serves one
 * partition, and is confined to its loop.
 */
final class BacklogWindow {
  static final long NODE_BYTES_PER_SITE = 32 << 20;

  /** A read ends after 1 MiB, with a transition of any size. */
  private static final long ESTIMATED_READ_BYTES = 2 << 20;

  private final ReplicationSession session;
  private final MemoryBudget nodeBudget;
  private final Set<Permit> permits = new LinkedHashSet<>();

  BacklogWindow(ReplicationSession session, MemoryBudget nodeBudget) {
    this.session = session;
    this.nodeBudget = nodeBudget;
  }

  /** Calls {@code readStarter} once memory is reserved, unless the session closes first. */
  void acquirePermit(Consumer<Permit> readStarter) {
    if (session.leader().isOpen()) {
      Permit permit = requestPermit();
      session.runWhenGranted(permit.getGrant(), () -> readStarter.accept(permit));
    }
  }

  /** The session must be open. */
  Permit requestPermit() {
    Permit permit = new Permit(nodeBudget.reserveBytes(ESTIMATED_READ_BYTES));
    permits.add(permit);
    return permit;
  }

  void close() {
    List.copyOf(permits).forEach(Permit::releaseBytes);
  }

  /** The memory of one segment or page. */
  final class Permit {
    private Reservation reservation;

    private Permit(Reservation reservation) {
      this.reservation = reservation;
    }

    CompletableFuture<Boolean> getGrant() {
      return reservation.getGrant();
    }

    void raisePriority() {
      reservation.moveToFront();
    }

    /** Replaces the estimate with the size of what was read. */
    void setByteCount(long byteCount) {
      Reservation estimate = reservation;
      reservation = nodeBudget.chargeBytes(byteCount);
      estimate.releaseBytes();
    }

    void releaseBytes() {
      permits.remove(this);
      reservation.releaseBytes();
    }
  }
}
