package dev.anabranch.cluster.storage;

import java.time.Duration;
import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Spreads compactions over time, so that they take a steady share of a processor and not a whole
 * one in bursts. It limits their reads, which never delays a flush or a lookup. See
 * journal/compaction.md. Thread-safe.
 */
final class CompactionPacer implements AutoCloseable {
  static final long MIN_BYTES_PER_SECOND = 8 << 20;
  static final long MAX_BYTES_PER_SECOND = 1 << 30;

  /** The time in which the pending compactions are to finish. */
  private static final int TARGET_SECONDS = 45;

  /** Above this count, the rate doubles with every second file, long before writes stall. */
  private static final int MAX_NORMAL_LEVEL_0_FILE_COUNT = 20;

  /** The write pressure rises between these shares of the debt at which RocksDB delays writes. */
  private static final double NO_PRESSURE_SHARE = 0.6;

  private static final double FULL_PRESSURE_SHARE = 0.9;
  private static final Duration UPDATE_INTERVAL = Duration.ofMillis(500);
  private static final long REFILL_MICROS = 10_000;

  private final RateLimiter rateLimiter =
      new RateLimiter(
          MAX_BYTES_PER_SECOND,
          REFILL_MICROS,
          RateLimiter.DEFAULT_FAIRNESS,
          RateLimiterMode.READS_ONLY,
          /* autoTune= */ false);
  private volatile long updateNanos = System.nanoTime();
  private volatile double writePressure;

  static long computeBytesPerSecond(long pendingBytes, int level0FileCount) {
    int excessFileCount = Math.max(0, level0FileCount - MAX_NORMAL_LEVEL_0_FILE_COUNT);
    long normalRate = Math.max(MIN_BYTES_PER_SECOND, pendingBytes / TARGET_SECONDS);
    return Math.min(MAX_BYTES_PER_SECOND, (long) (normalRate * Math.pow(2, excessFileCount / 2.0)));
  }

  /** Begins where the rate has risen to over 20 times the normal one, and so limits nothing. */
  static double computeWritePressure(long pendingBytes, int level0FileCount) {
    double stallShare =
        Math.max(
            (double) pendingBytes / RocksTuning.SLOWDOWN_PENDING_BYTES,
            (double) level0FileCount / RocksTuning.SLOWDOWN_LEVEL_0_FILE_COUNT);
    return Math.clamp(
        (stallShare - NO_PRESSURE_SHARE) / (FULL_PRESSURE_SHARE - NO_PRESSURE_SHARE), 0.0, 1.0);
  }

  double getWritePressure() {
    return writePressure;
  }

  RateLimiter getRateLimiter() {
    return rateLimiter;
  }

  /**
   * Updates the rate and the write pressure, if they are old. {@code manualBytes} is the input of a
   * running manual compaction.
   */
  void sampleDebt(RocksDB database, long manualBytes) throws RocksDBException {
    long nowNanos = System.nanoTime();
    if (nowNanos - updateNanos >= UPDATE_INTERVAL.toNanos()) {
      updateNanos = nowNanos;
      long pendingBytes = database.getLongProperty("rocksdb.estimate-pending-compaction-bytes");
      int fileCount = Integer.parseInt(database.getProperty("rocksdb.num-files-at-level0"));
      writePressure = computeWritePressure(pendingBytes, fileCount);
      rateLimiter.setBytesPerSecond(computeBytesPerSecond(pendingBytes + manualBytes, fileCount));
    }
  }

  /** A close of the database waits for the reads of a running compaction. */
  void removeLimit() {
    rateLimiter.setBytesPerSecond(MAX_BYTES_PER_SECOND);
  }

  @Override
  public void close() {
    rateLimiter.close();
  }
}
