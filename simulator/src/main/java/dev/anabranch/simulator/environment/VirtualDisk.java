package dev.anabranch.simulator.environment;

import dev.anabranch.cluster.storage.BufferedStore;
import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.ExtentLayout;
import dev.anabranch.cluster.storage.ExtentReader;
import dev.anabranch.cluster.storage.ExtentStore;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.KeyValueStore;
import dev.anabranch.cluster.storage.StorageCorruptionException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;

/** The files and key-value rows of a machine, and their faults. */
public final class VirtualDisk {
  public static final Duration DEFAULT_SYNC_LATENCY = Duration.ofMillis(1);
  private static final int MAX_UNFLUSHED_BATCH_COUNT = 2048;

  // Limits that the short histories of a simulation exceed.
  private static final int MAX_EXTENT_ROW_BYTES = 1 << 10;
  private static final int MAX_EXTENT_BYTES = 6 << 10;

  private static final int BUFFER_BYTES = 4 << 10;

  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final Runnable cutPower;
  private final ExtentLayout extentLayout;

  /** The flushed rows, followed by the rows after each later batch. */
  private final List<RowTree> rowVersions = new ArrayList<>(List.of(RowTree.EMPTY));

  private FileTable fileTable = new FileTable();
  private long syncLatencyNanos = DEFAULT_SYNC_LATENCY.toNanos();
  private long readLatencyNanos;
  private Consumer<List<Map.Entry<byte[], byte[]>>> putListener = _ -> {};
  private Consumer<byte[]> readListener = _ -> {};
  private Consumer<byte[]> scanListener = _ -> {};
  private int syncCountUntilPowerCut;
  private boolean isFull;
  private boolean isOnlyReserveFree;
  private long freeBytes = 1L << 30;
  private boolean isSyncFailing;
  private Runnable replacementListener = () -> {};
  private Supplier<Optional<KeyValueReader>> runningRows = Optional::empty;
  private boolean isStoreCorrupt;
  private boolean isCorruptionReported;

  VirtualDisk(Scheduler scheduler, Runnable cutPower, ToIntFunction<byte[]> extentPrefixLength) {
    this.extentLayout =
        new ExtentLayout(extentPrefixLength, MAX_EXTENT_ROW_BYTES, MAX_EXTENT_BYTES);
    this.scheduler = scheduler;
    this.random = scheduler.splitRandom();
    this.cutPower = cutPower;
  }

  /** Sets the mean time for which a sync or flush blocks its thread. The default is 1 ms. */
  public void setSyncLatency(Duration latency) {
    syncLatencyNanos = latency.toNanos();
  }

  /** Sets the time for which a lookup or scan of the store blocks its thread. The default is 0. */
  public void setReadLatency(Duration latency) {
    readLatencyNanos = latency.toNanos();
  }

  /** Makes flushes, and writes that extend a file, fail. */
  public void setFull(boolean isFull) {
    this.isFull = isFull;
  }

  /** Makes syncs and flushes fail. A failed sync loses unsynced writes, as on Linux. */
  public void setSyncFailing(boolean isSyncFailing) {
    this.isSyncFailing = isSyncFailing;
  }

  /**
   * Cuts the power inside the sync or flush with the 1-based index {@code syncIndex}, counted from
   * now. This tears writes that a task syncs at once. Zero cancels a pending cut.
   */
  public void cutPowerDuringSync(int syncIndex) {
    syncCountUntilPowerCut = syncIndex;
  }

  /** Ends the faults that the methods above have set. */
  public void healFaults() {
    setSyncLatency(DEFAULT_SYNC_LATENCY);
    setReadLatency(Duration.ZERO);
    setFull(false);
    setSyncFailing(false);
    cutPowerDuringSync(0);
  }

  /** {@code listener} receives the first key of each lookup or scan that no write buffer serves. */
  public void setReadListener(Consumer<byte[]> listener) {
    readListener = listener;
  }

  /** {@code listener} receives the key of each row that a forward scan is about to visit. */
  public void setScanListener(Consumer<byte[]> listener) {
    scanListener = listener;
  }

  void reportScannedRow(byte[] key) {
    scanListener.accept(key);
  }

  void reportRead(byte[] firstKey) {
    readListener.accept(firstKey);
    TaskQueue thread = scheduler.getCurrentQueue();
    if (thread != null) {
      thread.addBlockedTime(readLatencyNanos);
    }
  }

  /** Returns the sorted paths of all files. */
  public List<String> getFilePaths() {
    return List.copyOf(fileTable.getFiles().keySet());
  }

  public long getFileSize(String path) {
    return getFile(path).getSize();
  }

  /** Inverts a random bit of the byte at {@code position}. */
  public void corruptFile(String path, long position) {
    getFile(path).flipBit(position, random.nextInt(Byte.SIZE));
  }

  /** Returns zeros after the end of the file. */
  public byte[] readFile(String path, long position, int byteCount) {
    ByteBuffer bytes = ByteBuffer.allocate(byteCount);
    getFile(path).read(position, bytes);
    return bytes.array();
  }

  /** Replaces whole sectors, as a lost or misplaced write does. The file keeps its size. */
  public void overwriteFile(String path, long position, byte[] bytes) {
    getFile(path).replaceSectors(position, bytes);
  }

  /** Makes reads of the sector of {@code position} fail, until it is written again. */
  public void markUnreadable(String path, long position) {
    getFile(path).markUnreadable(position);
  }

  /** Shortens a file durably. Call it while no process runs. */
  public void truncateFile(String path, long size) {
    getFile(path).truncate(size);
    getFile(path).sync();
  }

  /** Deletes a file durably. Call it while no process runs. */
  public void deleteFile(String path) {
    fileTable.deleteFile(path);
    fileTable.syncDirectory(path.substring(0, Math.max(0, path.lastIndexOf('/'))));
  }

  /** Makes store calls fail their checksum. Once one has, the next process gets an empty store. */
  public void corruptStore() {
    isStoreCorrupt = true;
  }

  /** Returns the current rows, for inspection by a test. Later writes do not change them. */
  public KeyValueReader getRows() {
    return runningRows.get().orElseGet(() -> new ExtentReader(rowVersions.getLast(), extentLayout));
  }

  /** Calls {@code listener} with the keys and values that each batch puts, once it is applied. */
  public void setPutListener(Consumer<List<Map.Entry<byte[], byte[]>>> listener) {
    putListener = listener;
  }

  /** Calls {@code listener} whenever the content is wiped or replaced by an image. */
  public void setReplacementListener(Runnable listener) {
    replacementListener = listener;
  }

  /** Copies the data directory. The rows of a running process can lack its unflushed batches. */
  public Image copyImage() {
    return new Image(fileTable.copyTable(), chooseRecoveredRows());
  }

  /** Replaces the content. Call it while no process runs. */
  public void restoreImage(Image image) {
    replacementListener.run();
    fileTable = image.fileTable.copyTable();
    resetRows(image.rows);
    isStoreCorrupt = false;
    isCorruptionReported = false;
  }

  /** Deletes the flushed rows that {@code keyFilter} selects. Call it while no process runs. */
  public int deleteRows(Predicate<byte[]> keyFilter) {
    List<byte[]> keys = new ArrayList<>();
    RowTree rows = rowVersions.getLast();
    rows.scan(new byte[] {0}, new byte[] {-1}, (key, _) -> !keyFilter.test(key) || keys.add(key));
    for (byte[] key : keys) {
      rows = rows.deleteRange(key, KeyBuilder.getSuccessor(key));
    }
    resetRows(rows);
    return keys.size();
  }

  /** Replaces the values of flushed rows. Call it while no process runs. */
  public void replaceValues(Predicate<byte[]> keyFilter, UnaryOperator<byte[]> replacement) {
    Map<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);
    RowTree rows = rowVersions.getLast();
    rows.scan(
        new byte[] {0},
        new byte[] {-1},
        (key, value) -> !keyFilter.test(key) || values.put(key, value) == null);
    for (Map.Entry<byte[], byte[]> row : values.entrySet()) {
      rows = rows.put(row.getKey(), replacement.apply(row.getValue()));
    }
    resetRows(rows);
  }

  /** Deletes the content. Call it while no process runs. */
  public void wipe() {
    restoreImage(new Image(new FileTable(), RowTree.EMPTY));
  }

  Disk openDisk(VirtualProcess process) {
    return new VirtualFileSystem(this, process);
  }

  KeyValueStore openStore(VirtualProcess process) {
    BufferedStore store =
        new BufferedStore(
            ExtentStore.open(new VirtualStore(this, process), extentLayout), BUFFER_BYTES);
    store.setDrainExecutor(process.createSerialExecutor("store-writer"));
    runningRows =
        () ->
            process.isAlive() && !isStoreCorrupt
                ? Optional.of(store.openSnapshot())
                : Optional.empty();
    return new ObservedStore(store, process, puts -> putListener.accept(puts));
  }

  FileTable getFileTable(VirtualProcess process) {
    process.requireAlive();
    return fileTable;
  }

  RowTree readRows(VirtualProcess process) {
    process.requireAlive();
    if (isStoreCorrupt) {
      isCorruptionReported = true;
      throw new StorageCorruptionException("injected block checksum mismatch");
    }
    return rowVersions.getLast();
  }

  void writeRows(VirtualProcess process, RowTree rows) {
    process.requireAlive();
    if (rowVersions.size() > MAX_UNFLUSHED_BATCH_COUNT) {
      rowVersions.subList(0, MAX_UNFLUSHED_BATCH_COUNT / 2).clear();
    }
    rowVersions.add(rows);
  }

  void flushRows(VirtualProcess process) {
    try {
      requireFreeSpace();
      beginSync(process);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    resetRows(readRows(process));
  }

  /** Makes the disk report that it is full, while writes still succeed. */
  public void setOnlyReserveFree(boolean isOnlyReserveFree) {
    this.isOnlyReserveFree = isOnlyReserveFree;
  }

  /** Sets the free space that the disk reports, whatever is written. */
  public void setFreeBytes(long freeBytes) {
    this.freeBytes = freeBytes;
  }

  long getFreeBytes() {
    return freeBytes;
  }

  boolean hasOnlyReserve() {
    return isOnlyReserveFree;
  }

  void requireFreeSpace() throws IOException {
    if (isFull) {
      throw new InjectedFault("No space left on device");
    }
  }

  /** Applies the faults and the latency of one sync. */
  void beginSync(VirtualProcess process) throws IOException {
    process.requireAlive();
    if (syncCountUntilPowerCut > 0 && --syncCountUntilPowerCut == 0) {
      cutPower.run();
      throw new ProcessTerminated();
    }
    if (isSyncFailing) {
      loseUnsyncedWrites();
      throw new InjectedFault("Input/output error");
    }
    TaskQueue thread = scheduler.getCurrentQueue();
    if (thread != null) {
      thread.addBlockedTime(syncLatencyNanos / 2 + random.nextLong(syncLatencyNanos + 1));
    }
  }

  void loseUnflushedBatches() {
    if (isCorruptionReported) {
      resetRows(RowTree.EMPTY);
      isStoreCorrupt = false;
      isCorruptionReported = false;
    }
    resetRows(chooseRecoveredRows());
  }

  void loseUnsyncedWrites() {
    fileTable.loseUnsyncedWrites(random);
  }

  private RowTree chooseRecoveredRows() {
    return rowVersions.get(random.nextBoolean() ? 0 : random.nextInt(rowVersions.size()));
  }

  private void resetRows(RowTree rows) {
    rowVersions.clear();
    rowVersions.add(rows);
  }

  private FileContent getFile(String path) {
    return Objects.requireNonNull(fileTable.getFiles().get(path), "no file has the path " + path);
  }

  /** The exception of a full disk, a failed sync or an unreadable sector. */
  public static final class InjectedFault extends IOException {
    private static final long serialVersionUID = 1;

    InjectedFault(String message) {
      super(message);
    }
  }

  /** A copy of a data directory. */
  public static final class Image {
    private final FileTable fileTable;
    private final RowTree rows;

    private Image(FileTable fileTable, RowTree rows) {
      this.fileTable = fileTable;
      this.rows = rows;
    }
  }
}
