package dev.anabranch.cluster.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Translates one batch of rows into writes of extents. Additions append without a read. A deletion
 * rewrites the extent, which frees its bytes.
 */
final class ExtentBatch implements KeyValueWriter {
  private final KeyValueReader base;
  private final AppendableStore.AppendingWriter writer;
  private final ExtentLayout layout;
  private final Map<HashedKey, Change> changes = new LinkedHashMap<>();
  private final List<KeyRange> deletedRanges = new ArrayList<>();

  /** Rows to append, either to the stored extent or to {@code rewritten}. */
  private static final class Change {
    final List<Extent.AddedRow> addedRows = new ArrayList<>();
    @Nullable Extent rewritten;
  }

  /** {@code base} has the rows from before the batch. */
  ExtentBatch(KeyValueReader base, AppendableStore.AppendingWriter writer, ExtentLayout layout) {
    this.base = base;
    this.writer = writer;
    this.layout = layout;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    byte[] extentKey = layout.findExtentKey(key);
    boolean isPlain = extentKey == null || value.length > layout.maxRowBytes();
    if (isPlain) {
      writer.put(key, value);
    } else if (layout.isReplacement().test(value)) {
      deletePlainRow(key);
    }
    if (extentKey != null) {
      checkArgument(key.length > extentKey.length, "a row has the key of an extent");
      getChange(extentKey).addedRows.add(new Extent.AddedRow(key, isPlain ? null : value));
    }
  }

  @Override
  public void delete(byte[] key) {
    byte[] extentKey = layout.findExtentKey(key);
    if (extentKey == null) {
      writer.delete(key);
    } else if (key.length > extentKey.length
        && removeRows(extentKey, key, KeyBuilder.getSuccessor(key))) {
      deletePlainRow(key);
    }
  }

  @Override
  public void deleteRange(byte[] startKey, byte[] endKey) {
    writer.deleteRange(startKey, endKey);
    for (byte[] boundKey : List.of(startKey, endKey)) {
      byte[] extentKey = layout.findExtentKey(boundKey);
      if (extentKey != null) {
        removeRows(extentKey, startKey, endKey);
      }
    }
    byte[] lastExtentKey = layout.findExtentKey(endKey);
    var range = new KeyRange(startKey, endKey);
    changes
        .keySet()
        .removeIf(
            key -> range.contains(key.getBytes()) && !Arrays.equals(key.getBytes(), lastExtentKey));
    deletedRanges.add(range);
  }

  /** Writes the extents. Returns the keys of those that may have lost their last plain row. */
  List<byte[]> finishBatch() {
    List<byte[]> emptiedKeys = new ArrayList<>(0);
    changes.forEach(
        (hashedKey, change) -> {
          byte[] extentKey = hashedKey.getBytes();
          if (change.rewritten == null) {
            appendRecords(extentKey, change);
          } else {
            Extent extent = loadExtent(extentKey);
            if (extent.hasPlainRows() && extent.getRows().isEmpty()) {
              emptiedKeys.add(extentKey);
            }
            rewriteExtent(extent);
          }
        });
    return emptiedKeys;
  }

  /**
   * Only a read reveals the size of an extent. A pseudo-random sample of the appends reads it,
   * about once for each half of the maximum size that they add.
   */
  private void appendRecords(byte[] extentKey, Change change) {
    byte[] records = Extent.encodeRecords(change.addedRows, extentKey.length);
    int hash = Checksums.computeCrc32c(records, 0, records.length);
    byte[] stored =
        Math.floorMod(hash, layout.maxExtentBytes() / 2) < records.length
            ? base.get(extentKey)
            : null;
    if (stored != null && stored.length + records.length > layout.maxExtentBytes()) {
      rewriteExtent(loadExtent(extentKey));
    } else {
      writer.append(extentKey, records);
    }
  }

  private void deletePlainRow(byte[] key) {
    writer.delete(key);
    byte[] value = base.get(key);
    int byteCount = value == null ? 0 : value.length;
    if (byteCount > layout.maxRowBytes()) {
      writer.reportDeletedLargeValue(byteCount);
    } else {
      writer.reportDeletedBytes(byteCount);
    }
  }

  private void rewriteExtent(Extent extent) {
    byte[] records = extent.encodeRows();
    if (records.length > layout.maxExtentBytes()) {
      extent.getRows().forEach(row -> writer.put(extent.buildKey(row), row.copyValue()));
      writer.put(extent.getExtentKey(), Extent.PLAIN_ROWS_RECORD);
    } else if (extent.hasPlainRows()) {
      writer.put(extent.getExtentKey(), Bytes.concat(Extent.PLAIN_ROWS_RECORD, records));
    } else if (records.length > 0) {
      writer.put(extent.getExtentKey(), records);
    } else {
      writer.delete(extent.getExtentKey());
    }
  }

  /** Returns whether the range can also have plain rows. */
  @CanIgnoreReturnValue
  private boolean removeRows(byte[] extentKey, byte[] startKey, byte[] endKey) {
    Extent extent = loadExtent(extentKey);
    List<Extent.Row> rows = extent.getRows(startKey, endKey);
    writer.reportDeletedBytes(rows.stream().mapToLong(Extent.Row::valueLength).sum());
    rows.clear();
    return extent.hasPlainRows();
  }

  /** Returns the extent with the batch's changes so far, and marks it for a rewrite. */
  private Extent loadExtent(byte[] extentKey) {
    Change change = getChange(extentKey);
    Extent extent = change.rewritten;
    if (extent == null) {
      boolean isDeleted = deletedRanges.stream().anyMatch(range -> range.contains(extentKey));
      extent = new Extent(extentKey, isDeleted ? null : base.get(extentKey));
      change.rewritten = extent;
    }
    extent.addRecords(Extent.encodeRecords(change.addedRows, extentKey.length));
    change.addedRows.clear();
    return extent;
  }

  private Change getChange(byte[] extentKey) {
    return changes.computeIfAbsent(new HashedKey(extentKey), _ -> new Change());
  }
}
