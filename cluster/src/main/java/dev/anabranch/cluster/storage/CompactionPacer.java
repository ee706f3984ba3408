package dev.anabranch.cluster.storage;

import java.time.Duration;
import org.rocksdb.RateLimiter;
import org.rocksdb.RateLimiterMode;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * Spreads compactions and flushes over time, so that they take a steady share of a processor and
 * not a whole one in bursts. They share one limit, in which a flush goes first. It never delays a
 * lookup. See journal/compaction.md and journal/stalls.md. Thread-safe.
 */
final class CompactionPacer implements AutoCloseable {
  static final long MIN_BYTES_PER_SECOND = 8 << 20;
  static final long MAX_BYTES_PER_SECOND = 1 << 30;
  static final long MAX_SHARED_BYTES_PER_SECOND = 2 * MAX_BYTES_PER_SECOND;

  /** The time in which the pending compactions are to finish. */
  private static final int TARGET_SECONDS = 45;

  /**
   * Above this count, the rate doubles with every second file. Files keep arriving during a
   * compaction, so the limit must vanish well before the write pressure begins.
   */
  private static final int MAX_NORMAL_LEVEL_0_FILE_COUNT = 15;

  /** The write pressure rises between these shares of the debt at which RocksDB delays writes. */
  private static final double NO_PRESSURE_SHARE = 0.6;

  private static final double FULL_PRESSURE_SHARE = 0.9;

  /** The time in which a flush of incompressible rows is to finish. */
  private static final int FLUSH_SECONDS = 2;

  /** Above this many full memtables, the rate doubles in steps. Writes stall at three. */
  private static final double MAX_NORMAL_MEMTABLE_COUNT = 1.25;

  private static final int DOUBLINGS_PER_MEMTABLE = 8;

  private static final Duration UPDATE_INTERVAL = Duration.ofMillis(500);
  private static final long REFILL_MICROS = 10_000;

  private final RateLimiter rateLimiter =
      new RateLimiter(
          MAX_SHARED_BYTES_PER_SECOND,
          REFILL_MICROS,
          RateLimiter.DEFAULT_FAIRNESS,
          RateLimiterMode.ALL_IO,
          /* autoTune= */ false);
  private final long memtableBytes;
  private volatile long updateNanos = System.nanoTime();
  private volatile long compactionReadBytesPerSecond = MIN_BYTES_PER_SECOND;
  private int suspensionCount;
  private volatile double writePressure;

  CompactionPacer(long memtableBytes) {
    this.memtableBytes = memtableBytes;
  }

  /** Returns the rate at which compactions are to read. */
  static long computeBytesPerSecond(long pendingBytes, int level0FileCount) {
    int excessFileCount = Math.max(0, level0FileCount - MAX_NORMAL_LEVEL_0_FILE_COUNT);
    long normalRate = Math.max(MIN_BYTES_PER_SECOND, pendingBytes / TARGET_SECONDS);
    return Math.min(MAX_BYTES_PER_SECOND, (long) (normalRate * Math.pow(2, excessFileCount / 2.0)));
  }

  /** Returns the limit of all reads and writes. A compaction writes about as much as it reads. */
  static long computeSharedLimit(
      long compactionReadBytesPerSecond, long flushingBytes, double fullMemtableCount) {
    long normalRate = 2 * compactionReadBytesPerSecond + flushingBytes / FLUSH_SECONDS;
    double excessCount = Math.max(0, fullMemtableCount - MAX_NORMAL_MEMTABLE_COUNT);
    double rate = normalRate * Math.pow(2, DOUBLINGS_PER_MEMTABLE * excessCount);
    return (long) Math.min(MAX_SHARED_BYTES_PER_SECOND, rate);
  }

  /** Begins where the rate has risen to over 100 times the normal one, and so limits nothing. */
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
   * Updates the limit and the write pressure, if they are old. Otherwise it takes no lock, so each
   * request can call it. {@code manualBytes} is the input of a running manual compaction.
   */
  void sampleDebt(RocksDB database, long manualBytes) throws RocksDBException {
    long nowNanos = System.nanoTime();
    if (nowNanos - updateNanos >= UPDATE_INTERVAL.toNanos()) {
      updateNanos = nowNanos;
      long pendingBytes = database.getLongProperty("rocksdb.estimate-pending-compaction-bytes");
      int fileCount = Integer.parseInt(database.getProperty("rocksdb.num-files-at-level0"));
      writePressure = computeWritePressure(pendingBytes, fileCount);
      compactionReadBytesPerSecond = computeBytesPerSecond(pendingBytes + manualBytes, fileCount);
      updateLimit(database);
    }
  }

  /** Call it after each write, which can begin a flush or fill the next memtable. */
  synchronized void updateLimit(RocksDB database) throws RocksDBException {
    if (suspensionCount == 0) {
      long activeBytes = database.getLongProperty("rocksdb.cur-size-active-mem-table");
      long totalBytes = database.getLongProperty("rocksdb.cur-size-all-mem-tables");
      // A checkpoint or a run of range deletions ends a memtable before it is full.
      long immutableCount = database.getLongProperty("rocksdb.num-immutable-mem-table");
      rateLimiter.setBytesPerSecond(
          computeSharedLimit(
              compactionReadBytesPerSecond,
              totalBytes - activeBytes,
              immutableCount + (double) activeBytes / memtableBytes));
    }
  }

  /** Removes the limit while a caller waits for RocksDB's threads. Calls can overlap. */
  synchronized void suspendLimit() {
    suspensionCount++;
    rateLimiter.setBytesPerSecond(MAX_SHARED_BYTES_PER_SECOND);
  }

  /** Ends one suspension. The next update sets the limit again. */
  synchronized void resumeLimit() {
    suspensionCount--;
  }

  @Override
  public void close() {
    rateLimiter.close();
  }
}
