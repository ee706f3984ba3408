package dev.anabranch.cluster.storage;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Presents the rows inside extents, and the plain rows, as one ordered set. Thread-safe. */
public final class ExtentReader implements KeyValueReader {
  private final KeyValueReader base;
  private final ExtentLayout layout;
  private volatile @Nullable Extent lastExtent;

  /** {@code base} must not change. */
  public ExtentReader(KeyValueReader base, ExtentLayout layout) {
    this.base = base;
    this.layout = layout;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] extentKey = layout.findExtentKey(key);
    if (extentKey == null) {
      return base.get(key);
    }
    Extent extent = readExtent(extentKey);
    List<Extent.Row> rows = extent.getRows(key, KeyBuilder.getSuccessor(key));
    if (!rows.isEmpty()) {
      return rows.getFirst().copyValue();
    }
    return extent.hasPlainRows() && key.length > extentKey.length ? base.get(key) : null;
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, RowVisitor visitor) {
    new Scan(startKey, endKey, /* isReversed= */ false, visitor).run();
  }

  @Override
  public void scanReverse(byte[] startKey, byte[] endKey, RowVisitor visitor) {
    new Scan(startKey, endKey, /* isReversed= */ true, visitor).run();
  }

  private Extent readExtent(byte[] extentKey) {
    Extent extent = lastExtent;
    if (extent == null || !Arrays.equals(extent.getExtentKey(), extentKey)) {
      extent = new Extent(extentKey, base.get(extentKey));
      lastExtent = extent;
    }
    return extent;
  }

  /** Merges the rows of the base with those of the extent at its position. */
  private final class Scan {
    private final byte[] startKey;
    private final byte[] endKey;
    private final boolean isReversed;
    private final RowVisitor visitor;
    private Extent extent = new Extent(new byte[0], null);
    private List<Extent.Row> extentRows = List.of();
    private int rowIndex;
    private boolean isStopped;

    Scan(byte[] startKey, byte[] endKey, boolean isReversed, RowVisitor visitor) {
      this.startKey = startKey;
      this.endKey = endKey;
      this.isReversed = isReversed;
      this.visitor = visitor;
    }

    /** The extent that holds {@code startKey} has a key before the range. */
    void run() {
      if (Arrays.compareUnsigned(startKey, endKey) >= 0) {
        return;
      }
      byte[] firstExtentKey = layout.findExtentKey(startKey);
      if (firstExtentKey != null && isInsideExtent(firstExtentKey)) {
        enterExtent(firstExtentKey, null);
      } else if (isReversed) {
        base.scanReverse(startKey, endKey, this::visitBaseRow);
        enterExtent(firstExtentKey, null);
      } else {
        enterExtent(firstExtentKey, null);
        base.scan(startKey, endKey, this::visitBaseRow);
      }
      visitRowsBefore(null);
    }

    private boolean isInsideExtent(byte[] extentKey) {
      return Arrays.compareUnsigned(endKey, KeyBuilder.getPrefixEnd(extentKey)) <= 0
          && !readExtent(extentKey).hasPlainRows();
    }

    private boolean visitBaseRow(byte[] key, byte[] value) {
      byte[] extentKey = layout.findExtentKey(key);
      if (Arrays.equals(key, extentKey)) {
        enterExtent(extentKey, value);
      } else if (!Arrays.equals(key, ExtentStore.MIGRATION_MARKER_KEY)) {
        enterExtent(extentKey, null);
        boolean isOverwritten = visitRowsBefore(key);
        isStopped = isStopped || (!isOverwritten && !visitor.visit(key, value));
      }
      return !isStopped;
    }

    private void enterExtent(byte @Nullable [] extentKey, byte @Nullable [] records) {
      if (extentKey == null || Arrays.equals(extentKey, extent.getExtentKey())) {
        return;
      }
      visitRowsBefore(null);
      if (!isStopped) {
        extent = records == null ? readExtent(extentKey) : new Extent(extentKey, records);
        List<Extent.Row> rows = extent.getRows(startKey, endKey);
        extentRows = isReversed ? rows.reversed() : rows;
        rowIndex = 0;
      }
    }

    /**
     * Visits the extent's rows up to {@code limitKey}, or all. Returns whether one has that key.
     */
    @CanIgnoreReturnValue
    private boolean visitRowsBefore(byte @Nullable [] limitKey) {
      for (; !isStopped && rowIndex < extentRows.size(); rowIndex++) {
        Extent.Row row = extentRows.get(rowIndex);
        byte[] key = extent.buildKey(row);
        if (limitKey != null) {
          int order = Arrays.compareUnsigned(key, limitKey);
          if (isReversed ? order <= 0 : order >= 0) {
            return order == 0;
          }
        }
        isStopped = !visitor.visitSlice(key, row.bytes(), row.valueOffset(), row.valueLength());
      }
      return false;
    }
  }
}
