package dev.anabranch.cluster.storage;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * Stores the rows that share a key prefix as one value, an {@link Extent}, to which new rows are
 * appended. Reading them all is then one lookup, and compaction handles one key. Callers see only
 * rows, so the log, state transfers and backups do not depend on it. See journal/extents.md.
 *
 * <p>A batch becomes one batch of the base store, which therefore provides the atomicity, the
 * snapshots and the checksums.
 */
public final class ExtentStore implements KeyValueStore {
  /** Present once each plain row inside an extent's range has a record that refers to it. */
  static final byte[] MIGRATION_MARKER_KEY = {};

  private static final byte[] END_KEY = {(byte) 0xff, (byte) 0xff};
  private static final int MIGRATION_BATCH_SIZE = 4096;

  private final AppendableStore base;
  private final ExtentLayout layout;

  private ExtentStore(AppendableStore base, ExtentLayout layout) {
    this.base = base;
    this.layout = layout;
  }

  /** Reads all of {@code base} if it was written without extents, as by format version 1. */
  public static ExtentStore open(AppendableStore base, ExtentLayout layout) {
    ExtentStore store = new ExtentStore(base, layout);
    if (base.get(MIGRATION_MARKER_KEY) == null) {
      store.referToPlainRows();
    }
    return store;
  }

  /** Synchronized, because a batch can read the extents that it writes. */
  @Override
  public synchronized void write(Consumer<KeyValueWriter> batch) {
    List<byte[]> emptiedKeys = new ArrayList<>(0);
    base.writeWithAppends(
        writer -> {
          ExtentBatch extents = new ExtentBatch(base, writer, layout);
          batch.accept(extents);
          emptiedKeys.addAll(extents.finishBatch());
        });
    emptiedKeys.removeIf(this::hasPlainRow);
    if (!emptiedKeys.isEmpty()) {
      base.write(writer -> emptiedKeys.forEach(writer::delete));
    }
  }

  @Override
  public Snapshot openSnapshot() {
    Snapshot snapshot = base.openSnapshot();
    return new ReaderSnapshot(snapshot, new ExtentReader(snapshot, layout));
  }

  @Override
  public double getWritePressure() {
    return base.getWritePressure();
  }

  @Override
  public void flush() {
    base.flush();
  }

  @Override
  public void flushPaced() {
    base.flushPaced();
  }

  @Override
  public void close() {
    base.close();
  }

  /** Searches from the end, because rows are deleted from the start and leave tombstones there. */
  private boolean hasPlainRow(byte[] extentKey) {
    List<byte[]> keys = new ArrayList<>(1);
    base.scanReverse(
        KeyBuilder.getSuccessor(extentKey),
        KeyBuilder.getPrefixEnd(extentKey),
        (key, _) -> !keys.add(key));
    return !keys.isEmpty();
  }

  /** Changes no row, and is repeated after a crash. */
  private void referToPlainRows() {
    byte[] startKey = MIGRATION_MARKER_KEY;
    for (List<byte[]> keys = listExtentKeys(startKey);
        !keys.isEmpty();
        keys = listExtentKeys(startKey)) {
      List<byte[]> extentKeys = keys;
      base.writeWithAppends(
          writer -> extentKeys.forEach(key -> writer.append(key, Extent.PLAIN_ROWS_RECORD)));
      startKey = KeyBuilder.getPrefixEnd(keys.getLast());
    }
    base.write(writer -> writer.put(MIGRATION_MARKER_KEY, new byte[0]));
  }

  private List<byte[]> listExtentKeys(byte[] startKey) {
    List<byte[]> extentKeys = new ArrayList<>();
    base.scan(
        startKey,
        END_KEY,
        (key, _) -> {
          byte[] extentKey = layout.findExtentKey(key);
          if (extentKey != null
              && (extentKeys.isEmpty() || !Arrays.equals(extentKey, extentKeys.getLast()))) {
            extentKeys.add(extentKey);
          }
          return extentKeys.size() < MIGRATION_BATCH_SIZE;
        });
    return extentKeys;
  }
}
