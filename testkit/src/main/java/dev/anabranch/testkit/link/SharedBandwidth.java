package dev.anabranch.testkit.link;

/** The transmission queue that all connections share in one direction of a link. Thread-safe. */
final class SharedBandwidth {
  private long idleAtNanos = Long.MIN_VALUE;

  /** Queues {@code byteCount} bytes at {@code nowNanos} and returns when they are transmitted. */
  synchronized long reserveTransmission(long nowNanos, int byteCount, long bitsPerSecond) {
    idleAtNanos = Math.max(idleAtNanos, nowNanos) + byteCount * 8_000_000_000L / bitsPerSecond;
    return idleAtNanos;
  }
}
