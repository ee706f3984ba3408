package dev.anabranch.cluster.storage;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Rows with distinct keys, which are sorted only when a scan needs them. Nobody scans the rows of a
 * follower, and a scan sorts only the tables that it touches. One thread adds at a time, and any
 * may scan.
 */
final class LazyIndex<R> {
  /** The group number and the table. It affects only speed. */
  private static final int PREFIX_BYTES = 3;

  private final Function<R, byte[]> keyGetter;
  private final Int2ObjectHashMap<Table> tablesByPrefix = new Int2ObjectHashMap<>();
  private final NavigableMap<Integer, Table> sortedTables = new ConcurrentSkipListMap<>();

  LazyIndex(Function<R, byte[]> keyGetter) {
    this.keyGetter = keyGetter;
  }

  void addRow(R row) {
    int prefix = getPrefix(keyGetter.apply(row));
    Table table = tablesByPrefix.get(prefix);
    if (table == null) {
      table = new Table();
      tablesByPrefix.put(prefix, table);
      sortedTables.put(prefix, table);
    }
    table.addRow(row);
  }

  /**
   * Visits the rows in key order, which a memtable inserts and flushes fastest. None may be added
   * meanwhile.
   */
  void visitRows(Consumer<R> visitor) {
    Comparator<R> keyOrder = Comparator.comparing(keyGetter, Arrays::compareUnsigned);
    for (Table table : sortedTables.values()) {
      List<R> rows = new ArrayList<>(table.rows);
      rows.sort(keyOrder);
      rows.forEach(visitor);
    }
  }

  /** Returns the rows from {@code startKey} to before {@code endKey}, which must not precede it. */
  Iterator<R> iterateRows(byte[] startKey, byte[] endKey, boolean isReversed) {
    var tables = sortedTables.subMap(getPrefix(startKey), true, getPrefix(endKey), true);
    return Iterators.concat(
        Iterators.transform(
            iterateValues(tables, isReversed),
            table ->
                iterateValues(table.sortRows().subMap(startKey, true, endKey, false), isReversed)));
  }

  private static <V> Iterator<V> iterateValues(NavigableMap<?, V> map, boolean isReversed) {
    Map<?, V> orderedMap = isReversed ? map.descendingMap() : map;
    return orderedMap.values().iterator();
  }

  /** Pads a shorter key with zeros, which preserves the order. */
  private static int getPrefix(byte[] key) {
    int prefix = 0;
    for (int index = 0; index < PREFIX_BYTES; index++) {
      prefix = prefix << Byte.SIZE | (index < key.length ? Byte.toUnsignedInt(key[index]) : 0);
    }
    return prefix;
  }

  private final class Table {
    private final List<R> rows = new ArrayList<>();
    private final NavigableMap<byte[], R> sortedRows =
        new ConcurrentSkipListMap<>(Arrays::compareUnsigned);
    private int sortedCount;

    void addRow(R row) {
      synchronized (rows) {
        rows.add(row);
      }
    }

    /** Does not delay {@link #addRow} while it sorts. */
    synchronized NavigableMap<byte[], R> sortRows() {
      List<R> unsortedRows;
      synchronized (rows) {
        unsortedRows = new ArrayList<>(rows.subList(sortedCount, rows.size()));
      }
      unsortedRows.forEach(row -> sortedRows.put(keyGetter.apply(row), row));
      sortedCount += unsortedRows.size();
      return sortedRows;
    }
  }
}
