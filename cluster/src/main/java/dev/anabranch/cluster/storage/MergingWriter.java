package dev.anabranch.cluster.storage;

import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Reduces writes to the last one per key, in key order. The store then inserts fewer rows, and
 * finds the position of each next to that of the previous one.
 */
final class MergingWriter implements KeyValueWriter {
  private final KeyValueWriter target;

  /** A null value is a deletion. */
  private final NavigableMap<byte[], byte @Nullable []> rows =
      new TreeMap<>(Arrays::compareUnsigned);

  MergingWriter(KeyValueWriter target) {
    this.target = target;
  }

  @Override
  public void put(byte[] key, byte[] value) {
    rows.put(key, value);
  }

  @Override
  public void delete(byte[] key) {
    rows.put(key, null);
  }

  /** Passes the deletion on at once. The rows that remain are outside the range or follow it. */
  @Override
  public void deleteRange(byte[] startKey, byte[] endKey) {
    if (Arrays.compareUnsigned(startKey, endKey) < 0) {
      rows.subMap(startKey, endKey).clear();
      target.deleteRange(startKey, endKey);
    }
  }

  void flushWrites() {
    rows.forEach(
        (key, value) -> {
          if (value == null) {
            target.delete(key);
          } else {
            target.put(key, value);
          }
        });
    rows.clear();
  }
}
