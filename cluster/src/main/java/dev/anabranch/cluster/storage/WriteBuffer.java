package dev.anabranch.cluster.storage;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * The writes of consecutive batches. One thread writes at a time, and any may read.
 *
 * <p>Each write has the sequence number of its batch, so a view ignores later batches. A range
 * deletion turns the buffered rows in it into deletions, and beyond that hides only older layers.
 */
final class WriteBuffer implements KeyValueWriter {
  private static final int EXPECTED_ROW_COUNT = 4096;

  private final Map<HashedKey, Row> rows = new ConcurrentHashMap<>(EXPECTED_ROW_COUNT);
  private final LazyIndex<Row> index = new LazyIndex<>(row -> row.key);
  private final Queue<RangeDeletion> rangeDeletions = new ConcurrentLinkedQueue<>();
  private volatile long batchCount;

  /** A null {@code value} is a deletion. */
  private record Version(long sequence, byte @Nullable [] value, @Nullable Version previous) {}

  private static final class Row {
    final byte[] key;
    volatile Version latest;

    Row(byte[] key, Version latest) {
      this.key = key;
      this.latest = latest;
    }
  }

  private record RangeDeletion(long sequence, KeyRange range) {}

  @Override
  public void put(byte[] key, byte[] value) {
    addVersion(key, value);
  }

  @Override
  public void delete(byte[] key) {
    addVersion(key, null);
  }

  @Override
  public void deleteRange(byte[] startKey, byte[] endKey) {
    index.iterateRows(startKey, endKey, false).forEachRemaining(row -> delete(row.key));
    rangeDeletions.add(new RangeDeletion(batchCount, new KeyRange(startKey, endKey)));
  }

  /** Makes the writes since the previous call visible to later views. */
  void finishBatch() {
    long finishedSequence = batchCount;
    batchCount = finishedSequence + 1;
  }

  /** Makes the last write of each key on {@code writer}. No batch may be in progress. */
  void replayWrites(KeyValueWriter writer) {
    rangeDeletions.forEach(
        deletion -> writer.deleteRange(deletion.range.startKey(), deletion.range.endKey()));
    index.visitRows(
        row -> {
          byte[] value = row.latest.value;
          if (value == null) {
            writer.delete(row.key);
          } else {
            writer.put(row.key, value);
          }
        });
  }

  /** Returns {@code base} with the batches so far applied. {@code base} may already have them. */
  KeyValueReader createView(KeyValueReader base) {
    long visibleCount = batchCount;
    return visibleCount == 0 ? base : new View(base, visibleCount);
  }

  private void addVersion(byte[] key, byte @Nullable [] value) {
    var row = new Row(key, new Version(batchCount, value, null));
    Row existing = rows.putIfAbsent(new HashedKey(key), row);
    if (existing == null) {
      index.addRow(row);
    } else {
      Version previous = existing.latest;
      existing.latest = new Version(batchCount, value, previous);
    }
  }

  private final class View implements KeyValueReader {
    private final KeyValueReader base;
    private final long visibleCount;

    View(KeyValueReader base, long visibleCount) {
      this.base = base;
      this.visibleCount = visibleCount;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      Version version = findVisibleVersion(rows.get(new HashedKey(key)));
      if (version != null) {
        return version.value;
      }
      return isInDeletedRange(key) ? null : base.get(key);
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, RowVisitor visitor) {
      if (Arrays.compareUnsigned(startKey, endKey) < 0) {
        Merge merge = new Merge(index.iterateRows(startKey, endKey, false), 1, visitor);
        base.scan(startKey, endKey, merge);
        merge.visitBufferedRows(null);
      }
    }

    @Override
    public void scanReverse(byte[] startKey, byte[] endKey, RowVisitor visitor) {
      if (Arrays.compareUnsigned(startKey, endKey) < 0) {
        Merge merge = new Merge(index.iterateRows(startKey, endKey, true), -1, visitor);
        base.scanReverse(startKey, endKey, merge);
        merge.visitBufferedRows(null);
      }
    }

    private @Nullable Version findVisibleVersion(@Nullable Row row) {
      Version version = row == null ? null : row.latest;
      while (version != null && version.sequence >= visibleCount) {
        version = version.previous;
      }
      return version;
    }

    private boolean isInDeletedRange(byte[] key) {
      return !rangeDeletions.isEmpty()
          && rangeDeletions.stream()
              .anyMatch(
                  deletion -> deletion.sequence < visibleCount && deletion.range.contains(key));
    }

    /** Receives the rows of the base, and inserts the buffered rows among them. */
    private final class Merge implements SliceVisitor {
      private final PeekingIterator<Row> bufferedRows;
      private final int direction;
      private final RowVisitor visitor;
      private boolean isStopped;

      Merge(Iterator<Row> range, int direction, RowVisitor visitor) {
        this.bufferedRows = Iterators.peekingIterator(range);
        this.direction = direction;
        this.visitor = visitor;
      }

      @Override
      public boolean visitSlice(byte[] key, byte[] bytes, int offset, int length) {
        boolean isHidden = visitBufferedRows(key) || isInDeletedRange(key);
        isStopped = isStopped || (!isHidden && !visitor.visitSlice(key, bytes, offset, length));
        return !isStopped;
      }

      /** Visits the rows through {@code lastKey}, or all. Returns whether one replaces that key. */
      @CanIgnoreReturnValue
      boolean visitBufferedRows(byte @Nullable [] lastKey) {
        while (!isStopped && bufferedRows.hasNext()) {
          byte[] key = bufferedRows.peek().key;
          int order = lastKey == null ? -1 : direction * Arrays.compareUnsigned(key, lastKey);
          if (order > 0) {
            return false;
          }
          Version version = findVisibleVersion(bufferedRows.next());
          isStopped =
              version != null && version.value != null && !visitor.visit(key, version.value);
          if (order == 0) {
            return version != null;
          }
        }
        return false;
      }
    }
  }
}
