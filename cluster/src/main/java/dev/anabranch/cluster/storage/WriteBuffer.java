package dev.anabranch.cluster.storage;

import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The writes of consecutive batches, in key order. One thread writes at a time, and any may read.
 *
 * <p>Each write has the sequence number of its batch, so a view ignores later batches. A range
 * deletion turns the buffered rows in it into deletions, and beyond that hides only older layers.
 */
final class WriteBuffer implements KeyValueWriter {
  private final NavigableMap<byte[], Version> rows =
      new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
  private final Queue<RangeDeletion> rangeDeletions = new ConcurrentLinkedQueue<>();
  private volatile long batchCount;

  /** A null {@code value} is a deletion. */
  private record Version(long sequence, byte @Nullable [] value, @Nullable Version previous) {}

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
    rows.subMap(startKey, endKey).keySet().forEach(this::delete);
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
    rows.forEach(
        (key, version) -> {
          if (version.value == null) {
            writer.delete(key);
          } else {
            writer.put(key, version.value);
          }
        });
  }

  /** Returns {@code base} with the batches so far applied. {@code base} may already have them. */
  KeyValueReader createView(KeyValueReader base) {
    long visibleCount = batchCount;
    return visibleCount == 0 ? base : new View(base, visibleCount);
  }

  private void addVersion(byte[] key, byte @Nullable [] value) {
    Version previous = rows.putIfAbsent(key, new Version(batchCount, value, null));
    if (previous != null) {
      rows.put(key, new Version(batchCount, value, previous));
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
      Version version = findVisibleVersion(rows.get(key));
      if (version != null) {
        return version.value;
      }
      return isInDeletedRange(key) ? null : base.get(key);
    }

    @Override
    public void scan(byte[] startKey, byte[] endKey, RowVisitor visitor) {
      if (Arrays.compareUnsigned(startKey, endKey) < 0) {
        Merge merge = new Merge(rows.subMap(startKey, true, endKey, false), 1, visitor);
        base.scan(startKey, endKey, merge);
        merge.visitBufferedRows(null);
      }
    }

    @Override
    public void scanReverse(byte[] startKey, byte[] endKey, RowVisitor visitor) {
      if (Arrays.compareUnsigned(startKey, endKey) < 0) {
        Merge merge =
            new Merge(rows.subMap(startKey, true, endKey, false).descendingMap(), -1, visitor);
        base.scanReverse(startKey, endKey, merge);
        merge.visitBufferedRows(null);
      }
    }

    private @Nullable Version findVisibleVersion(@Nullable Version latest) {
      Version version = latest;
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
      private final PeekingIterator<Map.Entry<byte[], Version>> bufferedRows;
      private final int direction;
      private final RowVisitor visitor;
      private boolean isStopped;

      Merge(Map<byte[], Version> range, int direction, RowVisitor visitor) {
        this.bufferedRows = Iterators.peekingIterator(range.entrySet().iterator());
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
          byte[] key = bufferedRows.peek().getKey();
          int order = lastKey == null ? -1 : direction * Arrays.compareUnsigned(key, lastKey);
          if (order > 0) {
            return false;
          }
          Version version = findVisibleVersion(bufferedRows.next().getValue());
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
