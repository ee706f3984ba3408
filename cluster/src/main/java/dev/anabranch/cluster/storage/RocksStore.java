package dev.anabranch.cluster.storage;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.FlushOptions;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A {@link KeyValueStore} on RocksDB, with RocksDB's log off. It uses one column family, whose
 * memtables are flushed in order, so a crash keeps a prefix of the batches.
 *
 * <p>Calls throw {@link StorageCorruptionException} after a checksum failure, {@link
 * UncheckedIOException} after any other failure, and {@link IllegalStateException} once closed.
 */
public final class RocksStore implements AppendableStore, MeterBinder {
  private static final List<String> GAUGE_PROPERTIES =
      List.of(
          "live-sst-files-size",
          "size-all-mem-tables",
          "block-cache-usage",
          "estimate-pending-compaction-bytes",
          "actual-delayed-write-rate",
          "num-snapshots");

  private final StoreDirectory directory;
  private final RocksTuning tuning;
  private final RocksDB database;
  private final RocksReclaimer reclaimer;
  private final WriteOptions writeOptions = new WriteOptions().setDisableWAL(true);
  private final Set<RocksSnapshot> openSnapshots = ConcurrentHashMap.newKeySet();

  /** Held in shared mode by every native call, since use after close would crash the JVM. */
  private final ReadWriteLock closeLock = new ReentrantReadWriteLock();

  private final boolean isReplaced;
  private boolean isClosed;

  private RocksStore(
      StoreDirectory directory, RocksTuning tuning, RocksDB database, boolean isReplaced) {
    this.isReplaced = isReplaced;
    this.directory = directory;
    this.tuning = tuning;
    this.database = database;
    this.reclaimer = new RocksReclaimer(database);
  }

  /**
   * Opens or creates a store whose memtables and cache use at most {@code memoryBudgetBytes}. A
   * store that is corrupt, or has reported corruption, is moved aside and opens empty: its replicas
   * then recover as from a lost disk.
   */
  public static RocksStore open(Path path, long memoryBudgetBytes) throws IOException {
    StoreDirectory directory = new StoreDirectory(path.toAbsolutePath());
    FileDisk.createDirectories(path);
    // By default each process extracts 17 MB to a new temporary file, which SIGKILL leaves behind.
    NativeLibraryLoader.getInstance().loadLibrary(path.toString());
    RocksDB.loadLibrary();
    RocksTuning tuning = new RocksTuning(memoryBudgetBytes);
    try {
      return openOrReplace(directory, tuning);
    } catch (RocksDBException exception) {
      tuning.close();
      throw directory.convertException(exception);
    }
  }

  /** Returns whether {@link #open} has moved a corrupt store aside. */
  public boolean isReplaced() {
    return isReplaced;
  }

  /**
   * Returns the free space that compactions need. After one has run out of space, RocksDB starts no
   * other until its whole input would fit, so not even deletions free the disk. It never blocks.
   */
  public long getCompactionHeadroomBytes() {
    return tuning.getCompactionHeadroomBytes();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return this.<byte @Nullable []>callDatabase(() -> database.get(key));
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, RowVisitor visitor) {
    runOnDatabase(() -> scanRows(null, startKey, endKey, false, visitor));
  }

  @Override
  public void scanReverse(byte[] startKey, byte[] endKey, RowVisitor visitor) {
    runOnDatabase(() -> scanRows(null, startKey, endKey, true, visitor));
  }

  @Override
  public void writeWithAppends(Consumer<? super AppendingWriter> batch) {
    try (WriteBatch writeBatch = new WriteBatch()) {
      batch.accept(new BatchWriter(writeBatch));
      runOnDatabase(
          () -> {
            database.write(writeOptions, writeBatch);
            reclaimer.addWrittenBytes(writeBatch.getDataSize());
            sampleCompactionDebt();
            tuning.getCompactionPacer().updateLimit(database);
          });
    }
  }

  @Override
  public double getWritePressure() {
    runOnDatabase(this::sampleCompactionDebt);
    return tuning.getCompactionPacer().getWritePressure();
  }

  @Override
  public void flush() {
    runOnDatabase(tuning.getCompactionPacer()::suspendLimit);
    try {
      flushPaced();
    } finally {
      tuning.getCompactionPacer().resumeLimit();
    }
  }

  @Override
  public void flushPaced() {
    runOnDatabase(
        () -> {
          try (FlushOptions options = new FlushOptions().setWaitForFlush(true)) {
            database.flush(options);
          }
        });
  }

  @Override
  public Snapshot openSnapshot() {
    return callDatabase(
        () -> {
          RocksSnapshot snapshot = new RocksSnapshot(database.getSnapshot());
          openSnapshots.add(snapshot);
          return snapshot;
        });
  }

  /**
   * Creates a store with all batches written so far in {@code targetDirectory}, which must not
   * exist. On the same file system it consists of hard links.
   */
  public void createCheckpoint(Path targetDirectory) {
    flush();
    runOnDatabase(
        () -> {
          try (Checkpoint checkpoint = Checkpoint.create(database)) {
            checkpoint.createCheckpoint(targetDirectory.toString());
          }
        });
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    for (String property : GAUGE_PROPERTIES) {
      Gauge.builder(
              "anabranch.storage." + property.replace('-', '.'),
              () -> callDatabase(() -> database.getLongProperty("rocksdb." + property)))
          .register(registry);
    }
  }

  /** Waits for running calls, closes open snapshots and flushes. */
  @Override
  public void close() {
    closeLock.writeLock().lock();
    try {
      if (!isClosed) {
        List.copyOf(openSnapshots).forEach(RocksSnapshot::close);
        isClosed = true;
        tuning.getCompactionPacer().suspendLimit();
        reclaimer.close();
        database.close();
        writeOptions.close();
        tuning.close();
      }
    } finally {
      closeLock.writeLock().unlock();
    }
  }

  private void sampleCompactionDebt() throws RocksDBException {
    tuning.getCompactionPacer().sampleDebt(database, reclaimer.getCompactingBytes());
  }

  private void scanRows(
      org.rocksdb.@Nullable Snapshot snapshot,
      byte[] startKey,
      byte[] endKey,
      boolean isReversed,
      RowVisitor visitor)
      throws RocksDBException {
    if (Arrays.compareUnsigned(startKey, endKey) >= 0) {
      return;
    }
    // Native bounds stop the iterator at the end of the range, not at the next live row.
    try (Slice lowerBound = new Slice(startKey);
        Slice upperBound = new Slice(endKey);
        ReadOptions options = new ReadOptions()) {
      options.setIterateLowerBound(lowerBound).setIterateUpperBound(upperBound);
      options.setSnapshot(snapshot);
      // Prefix filters are correct only if every key of the range has the same prefix.
      boolean hasOnePrefix = Arrays.mismatch(startKey, endKey) >= RocksTuning.FILTER_PREFIX_BYTES;
      options.setTotalOrderSeek(isReversed || !hasOnePrefix);
      try (RocksIterator iterator = database.newIterator(options)) {
        if (isReversed) {
          iterator.seekToLast();
        } else {
          iterator.seekToFirst();
        }
        while (iterator.isValid() && visitor.visit(iterator.key(), iterator.value())) {
          if (isReversed) {
            iterator.prev();
          } else {
            iterator.next();
          }
        }
        iterator.status();
      }
    }
  }

  private void runOnDatabase(DatabaseAction action) {
    callDatabase(
        () -> {
          action.run();
          return true;
        });
  }

  private <T extends @Nullable Object> T callDatabase(DatabaseCall<T> call) {
    closeLock.readLock().lock();
    try {
      checkState(!isClosed, "the store in %s is closed", directory.path());
      return call.call();
    } catch (RocksDBException exception) {
      throw directory.convertException(exception);
    } finally {
      closeLock.readLock().unlock();
    }
  }

  /** Opens the database before it trusts the marker, since only that proves the lock is free. */
  private static RocksStore openOrReplace(StoreDirectory directory, RocksTuning tuning)
      throws IOException, RocksDBException {
    try {
      RocksDB database = RocksDB.open(tuning.getOptions(), directory.path().toString());
      if (!directory.isMarkedCorrupt()) {
        return new RocksStore(directory, tuning, database, /* isReplaced= */ false);
      }
      database.close();
    } catch (RocksDBException exception) {
      if (!directory.isCorruption(exception)) {
        throw exception;
      }
    }
    directory.replaceWithEmpty();
    RocksDB database = RocksDB.open(tuning.getOptions(), directory.path().toString());
    return new RocksStore(directory, tuning, database, /* isReplaced= */ true);
  }

  private interface DatabaseCall<T extends @Nullable Object> {
    T call() throws RocksDBException;
  }

  private interface DatabaseAction {
    void run() throws RocksDBException;
  }

  private final class BatchWriter implements AppendingWriter {
    private final WriteBatch batch;

    BatchWriter(WriteBatch batch) {
      this.batch = batch;
    }

    @Override
    public void put(byte[] key, byte[] value) {
      addOperation(() -> batch.put(key, value));
    }

    @Override
    public void append(byte[] key, byte[] suffix) {
      addOperation(() -> batch.merge(key, suffix));
    }

    @Override
    public void delete(byte[] key) {
      addOperation(() -> batch.delete(key));
    }

    @Override
    public void deleteRange(byte[] startKey, byte[] endKey) {
      checkArgument(Arrays.compareUnsigned(startKey, endKey) <= 0, "endKey precedes startKey");
      addOperation(() -> batch.deleteRange(startKey, endKey));
      runOnDatabase(() -> reclaimer.addDeletedRange(startKey, endKey));
    }

    @Override
    public void reportDeletedBytes(long byteCount) {
      runOnDatabase(() -> reclaimer.addDeletedBytes(byteCount));
    }

    @Override
    public void reportDeletedLargeValue(int byteCount) {
      runOnDatabase(() -> reclaimer.addDeletedLargeValue(byteCount));
    }

    private void addOperation(DatabaseAction operation) {
      checkState(batch.isOwningHandle(), "the batch has been written");
      try {
        operation.run();
      } catch (RocksDBException exception) {
        throw directory.convertException(exception);
      }
    }
  }

  /** Calls are synchronized, so that a close cannot release the snapshot under a running read. */
  private final class RocksSnapshot implements Snapshot {
    private final org.rocksdb.Snapshot snapshot;
    private final ReadOptions options;

    RocksSnapshot(org.rocksdb.Snapshot snapshot) {
      this.snapshot = snapshot;
      this.options = new ReadOptions().setSnapshot(snapshot);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      return this.<byte @Nullable []>callSnapshot(() -> database.get(options, key));
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, RowVisitor visitor) {
      scanSnapshot(startKey, endKey, false, visitor);
    }

    @Override
    public void scanReverse(byte[] startKey, byte[] endKey, RowVisitor visitor) {
      scanSnapshot(startKey, endKey, true, visitor);
    }

    @Override
    public void close() {
      closeLock.readLock().lock();
      try {
        synchronized (this) {
          if (openSnapshots.remove(this)) {
            options.close();
            database.releaseSnapshot(snapshot);
          }
        }
      } finally {
        closeLock.readLock().unlock();
      }
    }

    private void scanSnapshot(
        byte[] startKey, byte[] endKey, boolean isReversed, RowVisitor visitor) {
      callSnapshot(
          () -> {
            scanRows(snapshot, startKey, endKey, isReversed, visitor);
            return true;
          });
    }

    private <T extends @Nullable Object> T callSnapshot(DatabaseCall<T> call) {
      return RocksStore.this.<T>callDatabase(
          () -> {
            synchronized (this) {
              checkState(options.isOwningHandle(), "the snapshot is closed");
              return call.call();
            }
          });
    }
  }
}
