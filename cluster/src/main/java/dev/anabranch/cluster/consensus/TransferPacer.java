package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.runtime.NodeClock;
import java.time.Duration;

/**
 * Spaces the chunks of all state transfers to a node. Their rate rises until a source's commits
 * become slow, chunks queue up, or it reaches its limit. Thread-safe.
 */
final class TransferPacer {
  static final int MAX_CHUNK_BYTES = 1 << 20;

  /** A transfer also ends on an overloaded site. */
  static final long MIN_BYTES_PER_SECOND = 32 << 20;

  static final int MIN_CHUNK_BYTES = 1 << 10;

  /** A larger array can be a humongous object for the garbage collector. */
  private static final int MAX_PACED_CHUNK_BYTES = 256 << 10;

  private static final int CHUNKS_PER_SECOND = 256;
  private static final long WINDOW_NANOS = CommitLatencyMonitor.WINDOW_NANOS;
  private static final long IDLE_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long SLOW_FETCH_NANOS = Duration.ofMillis(100).toNanos();
  private static final double INCREASE_FACTOR = 1.1;
  private static final double DECREASE_FACTOR = 0.7;

  private final NodeClock clock;
  private final long maxBytesPerSecond;
  private long bytesPerSecond;
  private long nextStartNanos;
  private long windowStartNanos;
  private boolean wasCongested;
  private boolean wasRateReached;

  /** The time until a chunk of {@code byteCount} bytes may be requested. */
  record Reservation(Duration delay, int byteCount) {}

  TransferPacer(NodeClock clock, long maxBytesPerSecond) {
    this.clock = clock;
    this.maxBytesPerSecond = maxBytesPerSecond;
    setRate(2 * MIN_BYTES_PER_SECOND);
    nextStartNanos = clock.getMonotonicNanos();
    windowStartNanos = nextStartNanos;
  }

  synchronized long getBytesPerSecond() {
    return bytesPerSecond;
  }

  /** Reserves the next free time for one chunk. */
  synchronized Reservation reserveChunk() {
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos - nextStartNanos > IDLE_NANOS) {
      setRate(2 * MIN_BYTES_PER_SECOND);
    }
    // On a link with a long round trip, smaller chunks would lower the rate a second time.
    int byteCount =
        Math.clamp(maxBytesPerSecond / CHUNKS_PER_SECOND, MIN_CHUNK_BYTES, MAX_PACED_CHUNK_BYTES);
    long delayNanos = Math.max(0, nextStartNanos - nowNanos);
    wasRateReached |= delayNanos > 0;
    nextStartNanos =
        nowNanos + delayNanos + Duration.ofSeconds(byteCount).toNanos() / bytesPerSecond;
    return new Reservation(Duration.ofNanos(delayNanos), byteCount);
  }

  /** Reports the end of a fetch. {@code isCongested} says that it has delayed other work. */
  synchronized void recordFetch(long startNanos, boolean isCongested) {
    long nowNanos = clock.getMonotonicNanos();
    wasCongested |= isCongested || nowNanos - startNanos > SLOW_FETCH_NANOS;
    if (nowNanos - windowStartNanos < WINDOW_NANOS) {
      return;
    }
    if (wasCongested || wasRateReached) {
      setRate(
          (long) ((double) bytesPerSecond * (wasCongested ? DECREASE_FACTOR : INCREASE_FACTOR)));
    }
    windowStartNanos = nowNanos;
    wasCongested = false;
    wasRateReached = false;
  }

  private void setRate(long rate) {
    bytesPerSecond = Math.min(maxBytesPerSecond, Math.max(MIN_BYTES_PER_SECOND, rate));
  }
}
