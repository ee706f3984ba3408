package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.runtime.NodeClock;
import java.time.Duration;

/** Spaces the chunks of all state transfers to a node, to keep their rate limit. Thread-safe. */
final class TransferPacer {
  static final int MAX_CHUNK_BYTES = 1 << 20;

  private static final int MIN_CHUNK_BYTES = 1 << 10;
  private static final int CHUNKS_PER_SECOND = 256;

  private final NodeClock clock;
  private final int chunkBytes;
  private final long intervalNanos;
  private long nextStartNanos;

  TransferPacer(NodeClock clock, long bytesPerSecond) {
    this.clock = clock;
    chunkBytes = Math.clamp(bytesPerSecond / CHUNKS_PER_SECOND, MIN_CHUNK_BYTES, MAX_CHUNK_BYTES);
    intervalNanos = Duration.ofSeconds(chunkBytes).toNanos() / bytesPerSecond;
    nextStartNanos = clock.getMonotonicNanos();
  }

  int getChunkBytes() {
    return chunkBytes;
  }

  /** Reserves the next free time for one chunk, and returns the delay until then. */
  synchronized Duration reserveChunk() {
    long nowNanos = clock.getMonotonicNanos();
    long delayNanos = Math.max(0, nextStartNanos - nowNanos);
    nextStartNanos = nowNanos + delayNanos + intervalNanos;
    return Duration.ofNanos(delayNanos);
  }
}
