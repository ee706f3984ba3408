package dev.anabranch.server.multisite.replication;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.anabranch.cluster.runtime.NodeClock;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.OptionalLong;
import java.util.SequencedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Divides a node's {@link CongestionWindow} for one site among its partitions. Permits with
 * priority are granted first. The others follow the order of their requests, in which a lag counts
 * as an earlier request, so that the lag of a busy partition does not grow faster than that of the
 * others. Thread-safe.
 */
public final class LinkScheduler {
  /** A lag advances a request by this share of it, and by at most the time below. */
  private static final int LAG_DIVISOR = 4;

  private static final long MAX_ADVANCE_MILLIS = 8_000;

  /** A notice of a backlog with priority holds for this time, and is repeated after half of it. */
  private static final long YIELD_NANOS = MILLISECONDS.toNanos(600);

  private static final int MIN_SEGMENTS_PER_WINDOW = 4;

  private final NodeClock clock;
  private final CongestionWindow window;
  private final SequencedSet<Permit> priorityQueue = new LinkedHashSet<>();
  private final SequencedSet<Permit> normalQueue =
      new TreeSet<>(
          Comparator.<Permit>comparingLong(permit -> permit.rankNanos)
              .thenComparingLong(permit -> permit.sequence));
  private long permitCount;
  private long yieldEndNanos;
  private long grantedBytes;

  /** These have a window of their own, so that priority takes effect behind a full window. */
  private long grantedPriorityBytes;

  LinkScheduler(NodeClock clock) {
    this.clock = clock;
    this.yieldEndNanos = clock.getMonotonicNanos();
    this.window = new CongestionWindow(clock.getMonotonicNanos());
  }

  /** Requests up to {@code maxBytes}. The caller must release the result, granted or not. */
  synchronized Permit requestPermit(int maxBytes, long lagMillis) {
    window.recordLag(lagMillis);
    long advanceMillis = Math.min(lagMillis / LAG_DIVISOR, MAX_ADVANCE_MILLIS);
    Permit permit =
        new Permit(
            maxBytes,
            clock.getMonotonicNanos() - MILLISECONDS.toNanos(advanceMillis),
            permitCount++);
    if (priorityQueue.isEmpty() && normalQueue.isEmpty() && hasNormalCapacity()) {
      reserveBytes(permit).grant.complete(true);
    } else {
      normalQueue.add(permit);
    }
    return permit;
  }

  /**
   * Returns the task to run on the response to a small call without a permit. A prompt one shows
   * that the bytes in flight wait for a slow node, and not for the link.
   */
  synchronized Runnable startProbe() {
    long precedingBytes = window.getInFlightBytes();
    long sendNanos = clock.getMonotonicNanos();
    return () -> {
      synchronized (this) {
        long nowNanos = clock.getMonotonicNanos();
        window.recordDelivery(precedingBytes, nowNanos - sendNanos, nowNanos);
      }
      grantPermits();
    };
  }

  /** Limits the traffic without priority to one small segment at a time, for a short while. */
  synchronized void yieldLink() {
    yieldEndNanos = clock.getMonotonicNanos() + YIELD_NANOS;
  }

  /**
   * Returns whether the site's nodes must be told now to leave the link to a backlog with priority.
   */
  synchronized boolean tryClaimLink() {
    long nowNanos = clock.getMonotonicNanos();
    boolean isNoticeDue =
        window.isCongested(nowNanos) && yieldEndNanos - nowNanos < YIELD_NANOS / 2;
    if (isNoticeDue) {
      yieldLink();
    }
    return isNoticeDue;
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
        hasPriority ? grantedPriorityBytes < window.getWindowBytes() : hasNormalCapacity();
    return queue.isEmpty() || !hasCapacity ? null : reserveBytes(queue.removeFirst());
  }

  private boolean hasNormalCapacity() {
    boolean isRestricted =
        isYielding() || window.isDraining(clock.getMonotonicNanos(), clock.getWallClockMillis());
    return isRestricted
        ? grantedBytes == grantedPriorityBytes
        : grantedBytes < window.getWindowBytes();
  }

  private boolean isYielding() {
    return clock.getMonotonicNanos() - yieldEndNanos < 0;
  }

  private Permit reserveBytes(Permit permit) {
    long windowBytes =
        isYielding() && !permit.hasPriority ? CongestionWindow.MIN_BYTES : window.getWindowBytes();
    permit.setByteCount((int) Math.min(permit.maxBytes, windowBytes / MIN_SEGMENTS_PER_WINDOW));
    return permit;
  }

  /** The right to send one segment. */
  final class Permit {
    private final CompletableFuture<Boolean> grant = new CompletableFuture<>();
    private final int maxBytes;
    private final long rankNanos;
    private final long sequence;
    private boolean hasPriority;
    private int byteCount;
    private int sentBytes;
    private long precedingBytes;
    private long sendNanos;

    private Permit(int maxBytes, long rankNanos, long sequence) {
      this.maxBytes = maxBytes;
      this.rankNanos = rankNanos;
      this.sequence = sequence;
    }

    /** Completes on any thread. */
    CompletableFuture<Boolean> getGrant() {
      return grant;
    }

    /** Returns the granted size, which a segment can exceed by its last commit. */
    int getByteCount() {
      return byteCount;
    }

    void raisePriority() {
      synchronized (LinkScheduler.this) {
        grantedPriorityBytes += hasPriority ? 0 : byteCount;
        hasPriority = true;
        if (normalQueue.remove(this)) {
          priorityQueue.add(this);
        }
      }
      grantPermits();
    }

    void recordSend(int segmentBytes) {
      synchronized (LinkScheduler.this) {
        setByteCount(segmentBytes);
        sentBytes = segmentBytes;
        sendNanos = clock.getMonotonicNanos();
        window.addInFlightBytes(segmentBytes);
        precedingBytes = window.getInFlightBytes();
      }
      grantPermits();
    }

    /** A receiver of format version 3 reports no {@code processingNanos}, and is not limited. */
    void recordResponse(OptionalLong processingNanos) {
      synchronized (LinkScheduler.this) {
        long nowNanos = clock.getMonotonicNanos();
        long delayNanos = 0;
        if (processingNanos.isPresent()) {
          window.recordResponse(sendNanos, nowNanos, processingNanos.getAsLong());
          delayNanos = nowNanos - sendNanos - processingNanos.getAsLong();
        }
        window.recordDelivery(precedingBytes, delayNanos, nowNanos);
      }
    }

    /** Returns the bytes or ends the wait. Idempotent. */
    void releaseBytes() {
      synchronized (LinkScheduler.this) {
        normalQueue.remove(this);
        priorityQueue.remove(this);
        setByteCount(0);
        window.addInFlightBytes(-sentBytes);
        sentBytes = 0;
      }
      grantPermits();
    }

    private void setByteCount(int newByteCount) {
      grantedBytes += newByteCount - byteCount;
      grantedPriorityBytes += hasPriority ? newByteCount - byteCount : 0;
      byteCount = newByteCount;
    }
  }
}
