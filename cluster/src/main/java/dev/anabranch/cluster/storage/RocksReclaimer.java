package dev.anabranch.cluster.storage;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.Range;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SizeApproximationFlag;
import org.rocksdb.Slice;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * Compacts the whole store once a quarter of it has been deleted. RocksDB compacts only in response
 * to writes, so an idle node would otherwise keep that space.
 *
 * <p>Writes offset the deletions of small rows, because packing deletes most of those. They do not
 * offset those of large values, which fill level 0 with gigabytes before RocksDB compacts it.
 */
final class RocksReclaimer implements AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(RocksReclaimer.class);
  private static final long MIN_OBSOLETE_BYTES = 16 << 20;
  private static final int OBSOLETE_SHARE_DIVISOR = 4;

  /** Lets a series of deletions share one compaction. */
  private static final long DELAY_SECONDS = 5;

  private static final long RETRY_DELAY_SECONDS = 60;

  private final RocksDB database;
  private final CompactRangeOptions options =
      new CompactRangeOptions().setExclusiveManualCompaction(false);
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("store-reclaimer").daemon().factory());
  private long obsoleteBytes;
  private long obsoleteLargeValueBytes;
  private boolean isScheduled;
  private volatile long compactingBytes;

  RocksReclaimer(RocksDB database) {
    this.database = database;
  }

  /**
   * Counts the deletion of a whole key prefix. Other ranges trim logs, which soon compact anyway.
   */
  void addDeletedRange(byte[] startKey, byte[] endKey) throws RocksDBException {
    if (startKey.length == endKey.length
        && Arrays.mismatch(startKey, endKey) == startKey.length - 1) {
      try (Slice start = new Slice(startKey);
          Slice end = new Slice(endKey)) {
        addDeletedBytes(
            database
                .getApproximateSizes(
                    List.of(new Range(start, end)), SizeApproximationFlag.INCLUDE_FILES)[0]);
      }
    }
  }

  synchronized void addDeletedBytes(long byteCount) throws RocksDBException {
    obsoleteBytes += byteCount;
    scheduleCompactionIfDue();
  }

  synchronized void addDeletedLargeValue(int byteCount) throws RocksDBException {
    obsoleteLargeValueBytes += byteCount;
    scheduleCompactionIfDue();
  }

  private synchronized void scheduleCompactionIfDue() throws RocksDBException {
    long totalBytes = obsoleteBytes + obsoleteLargeValueBytes;
    if (!isScheduled
        && totalBytes >= MIN_OBSOLETE_BYTES
        && totalBytes >= getStoreBytes() / OBSOLETE_SHARE_DIVISOR) {
      isScheduled = true;
      var _ = executor.schedule(this::compactStore, DELAY_SECONDS, TimeUnit.SECONDS);
    }
  }

  /** Writes cause compactions, which free as much. A busy node also deletes all that it packs. */
  synchronized void addWrittenBytes(long byteCount) {
    obsoleteBytes = Math.max(0, obsoleteBytes - byteCount);
  }

  /** Returns the size of the store at the start of the running compaction, or 0 without one. */
  long getCompactingBytes() {
    return compactingBytes;
  }

  /** Cancels a running compaction, and waits until the database is no longer used. */
  @Override
  public void close() {
    options.setCanceled(true);
    executor.shutdownNow();
    executor.close();
    options.close();
  }

  private void compactStore() {
    synchronized (this) {
      obsoleteBytes = 0;
      obsoleteLargeValueBytes = 0;
      isScheduled = false;
    }
    try {
      compactingBytes = getStoreBytes();
      database.compactRange(database.getDefaultColumnFamily(), null, null, options);
    } catch (RocksDBException exception) {
      // After corruption or a disk failure, RocksDB also fails the next write.
      logger
          .atLevel(options.canceled() ? Level.DEBUG : Level.WARN)
          .log("Cannot compact the store: {}", exception.getMessage());
      scheduleRetry();
    } finally {
      compactingBytes = 0;
    }
  }

  /** A compaction that has lacked space succeeds once an operator has added some. */
  private synchronized void scheduleRetry() {
    if (!isScheduled && !executor.isShutdown()) {
      isScheduled = true;
      var _ = executor.schedule(this::compactStore, RETRY_DELAY_SECONDS, TimeUnit.SECONDS);
    }
  }

  private long getStoreBytes() throws RocksDBException {
    return database.getLongProperty("rocksdb.live-sst-files-size");
  }
}
