package dev.anabranch.server.multisite.replication;

import dev.anabranch.cluster.runtime.NodeClock;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Divides a node's {@link CongestionWindow} for one site among its partitions. Permits are granted
 * in request order, those with priority first. Thread-safe.
 */
public final class LinkScheduler {
  /** Priority takes effect at once, although other segments fill the window. */
  private static final int PRIORITY_WINDOW_FACTOR = 4;

  private static final int MIN_SEGMENTS_PER_WINDOW = 4;

  private final NodeClock clock;
  private final CongestionWindow window;
  private final SequencedSet<Permit> priorityQueue = new LinkedHashSet<>();
  private final SequencedSet<Permit> normalQueue = new LinkedHashSet<>();
  private long grantedBytes;

  LinkScheduler(NodeClock clock) {
    this.clock = clock;
    this.window = new CongestionWindow(clock.getMonotonicNanos());
  }

  /** Requests up to {@code maxBytes}. The caller must release the result, granted or not. */
  synchronized Permit requestPermit(int maxBytes) {
    Permit permit = new Permit(maxBytes);
    if (priorityQueue.isEmpty() && normalQueue.isEmpty() && hasNormalCapacity()) {
      reserveBytes(permit).grant.complete(true);
    } else {
      normalQueue.add(permit);
    }
    return permit;
  }

  private void grantPermits() {
    Permit next;
    while ((next = takeGrantablePermit()) != null) {
      next.grant.complete(true);
    }
  }

  private synchronized @Nullable Permit takeGrantablePermit() {
    boolean hasPriority = !priorityQueue.isEmpty();
    SequencedSet<Permit> queue = hasPriority ? priorityQueue : normalQueue;
    boolean hasCapacity =
        hasPriority
            ? grantedBytes < window.getWindowBytes() * PRIORITY_WINDOW_FACTOR
            : hasNormalCapacity();
    return queue.isEmpty() || !hasCapacity ? null : reserveBytes(queue.removeFirst());
  }

  private boolean hasNormalCapacity() {
    return window.isDraining(clock.getWallClockMillis())
        ? grantedBytes == 0
        : grantedBytes < window.getWindowBytes();
  }

  private Permit reserveBytes(Permit permit) {
    permit.byteCount =
        (int) Math.min(permit.byteCount, window.getWindowBytes() / MIN_SEGMENTS_PER_WINDOW);
    grantedBytes += permit.byteCount;
    return permit;
  }

  /** The right to send one segment. */
  final class Permit {
    private final CompletableFuture<Boolean> grant = new CompletableFuture<>();
    private int byteCount;
    private int sentBytes;
    private long sendNanos;

    private Permit(int byteCount) {
      this.byteCount = byteCount;
    }

    /** Completes on any thread. */
    CompletableFuture<Boolean> getGrant() {
      return grant;
    }

    /** Returns the granted size, which a segment can exceed by its last commit. */
    int getByteCount() {
      return byteCount;
    }

    /** Has no effect unless the permit still waits. */
    void raisePriority() {
      synchronized (LinkScheduler.this) {
        if (normalQueue.remove(this)) {
          window.recordPriority();
          priorityQueue.add(this);
        }
      }
      grantPermits();
    }

    void recordSend(int segmentBytes) {
      synchronized (LinkScheduler.this) {
        grantedBytes += segmentBytes - byteCount;
        byteCount = segmentBytes;
        sentBytes = segmentBytes;
        sendNanos = clock.getMonotonicNanos();
        window.addInFlightBytes(segmentBytes);
      }
      grantPermits();
    }

    void recordResponse(long processingNanos) {
      synchronized (LinkScheduler.this) {
        window.recordResponse(sendNanos, clock.getMonotonicNanos(), processingNanos);
      }
    }

    /** Returns the bytes or ends the wait. Idempotent. */
    void releaseBytes() {
      synchronized (LinkScheduler.this) {
        if (!normalQueue.remove(this) && !priorityQueue.remove(this)) {
          grantedBytes -= byteCount;
          window.addInFlightBytes(-sentBytes);
        }
        byteCount = 0;
        sentBytes = 0;
      }
      grantPermits();
    }
  }
}
