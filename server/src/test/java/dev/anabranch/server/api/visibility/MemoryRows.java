package dev.anabranch.server.api.visibility;

import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.KeyValueWriter;
import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sorted rows in memory that count how many of them are read. */
public final class MemoryRows implements KeyValueReader, KeyValueWriter {
  private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
  private long readCount;
  private long readBytes;

  /** Returns the size of the values that were read. */
  long getReadBytes() {
    return readBytes;
  }

  long getReadCount() {
    return readCount;
  }

  int getRowCount() {
    return rows.size();
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    readCount++;
    byte[] value = rows.get(key);
    readBytes += value == null ? 0 : value.length;
    return value;
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, RowVisitor visitor) {
    visitRows(rows.subMap(startKey, true, endKey, false), visitor);
  }

  @Override
  public void scanReverse(byte[] startKey, byte[] endKey, RowVisitor visitor) {
    visitRows(rows.subMap(startKey, true, endKey, false).descendingMap(), visitor);
  }

  @Override
  public void put(byte[] key, byte[] value) {
    rows.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    rows.remove(key);
  }

  @Override
  public void deleteRange(byte[] startKey, byte[] endKey) {
    rows.subMap(startKey, endKey).clear();
  }

  private void visitRows(Map<byte[], byte[]> range, RowVisitor visitor) {
    for (Map.Entry<byte[], byte[]> row : range.entrySet()) {
      readCount++;
      readBytes += row.getValue().length;
      if (!visitor.visit(row.getKey(), row.getValue())) {
        return;
      }
    }
  }
}
