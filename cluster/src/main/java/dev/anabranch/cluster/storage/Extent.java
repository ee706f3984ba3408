package dev.anabranch.cluster.storage;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rows whose keys start with one extent key, in key order.
 *
 * <p>The stored value is a sequence of records, of which the last for each key counts: the varint
 * length of the rest of the key, those bytes, the varint length of the value plus one, and the
 * value. A zero in place of that length refers to the plain row with this key. Such a record with
 * an empty rest says that there can be plain rows to which no record refers.
 */
final class Extent {
  /** The record that says that any key can have a plain row. */
  static final byte[] PLAIN_ROWS_RECORD = {0, 0};

  private final byte[] extentKey;
  private final List<Row> rows = new ArrayList<>();
  private boolean hasPlainRows;

  /** One record, which starts at {@code offset}. {@code valueLength} is -1 for a plain row. */
  record Row(
      byte[] bytes,
      int offset,
      int suffixOffset,
      int suffixLength,
      int valueOffset,
      int valueLength) {
    byte[] copyValue() {
      return Arrays.copyOfRange(bytes, valueOffset, valueOffset + valueLength);
    }

    private int compareSuffix(byte[] other, int start, int end) {
      return Arrays.compareUnsigned(
          bytes, suffixOffset, suffixOffset + suffixLength, other, start, end);
    }
  }

  /** A row that is not encoded yet. A null {@code value} refers to the plain row. */
  static final class AddedRow {
    private final byte[] key;
    private final byte @Nullable [] value;

    AddedRow(byte[] key, byte @Nullable [] value) {
      this.key = key;
      this.value = value;
    }

    private int getLengthField() {
      return value == null ? 0 : value.length + 1;
    }
  }

  Extent(byte[] extentKey, byte @Nullable [] records) {
    this.extentKey = extentKey;
    if (records != null) {
      addRecords(records);
    }
  }

  /** Returns one record for each of {@code rows}, whose keys start with one extent key. */
  static byte[] encodeRecords(List<AddedRow> rows, int extentKeyLength) {
    int byteCount = 0;
    for (AddedRow row : rows) {
      int suffixLength = row.key.length - extentKeyLength;
      byteCount +=
          CodedOutputStream.computeUInt32SizeNoTag(suffixLength)
              + suffixLength
              + CodedOutputStream.computeUInt32SizeNoTag(row.getLengthField())
              + Math.max(0, row.getLengthField() - 1);
    }
    byte[] records = new byte[byteCount];
    CodedOutputStream output = CodedOutputStream.newInstance(records);
    try {
      for (AddedRow row : rows) {
        int suffixLength = row.key.length - extentKeyLength;
        output.writeUInt32NoTag(suffixLength);
        output.writeRawBytes(row.key, extentKeyLength, suffixLength);
        output.writeUInt32NoTag(row.getLengthField());
        if (row.value != null) {
          output.writeRawBytes(row.value);
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("the records exceed their computed size", exception);
    }
    return records;
  }

  void addRecords(byte[] records) {
    CodedInputStream input = CodedInputStream.newInstance(records);
    try {
      while (!input.isAtEnd()) {
        int offset = input.getTotalBytesRead();
        int suffixLength = input.readRawVarint32();
        int suffixOffset = input.getTotalBytesRead();
        input.skipRawBytes(suffixLength);
        int valueLength = input.readRawVarint32() - 1;
        int valueOffset = input.getTotalBytesRead();
        input.skipRawBytes(valueLength == -1 ? 0 : valueLength);
        addRow(new Row(records, offset, suffixOffset, suffixLength, valueOffset, valueLength));
      }
    } catch (IOException exception) {
      throw new StorageCorruptionException(
          "an extent of " + records.length + " bytes is malformed", exception);
    }
  }

  byte[] getExtentKey() {
    return extentKey;
  }

  /** Returns whether keys that have no row here can have plain rows. */
  boolean hasPlainRows() {
    return hasPlainRows;
  }

  /** Returns a view from which rows can be removed. */
  List<Row> getRows() {
    return rows;
  }

  /** Like {@link #getRows()}, from {@code startKey} to before {@code endKey}. */
  List<Row> getRows(byte[] startKey, byte[] endKey) {
    return rows.subList(countRowsBefore(startKey), countRowsBefore(endKey));
  }

  byte[] buildKey(Row row) {
    byte[] key = Arrays.copyOf(extentKey, extentKey.length + row.suffixLength);
    System.arraycopy(row.bytes, row.suffixOffset, key, extentKey.length, row.suffixLength);
    return key;
  }

  /** Returns one record for each row, without {@link #PLAIN_ROWS_RECORD}. */
  byte[] encodeRows() {
    ByteArrayOutputStream records = new ByteArrayOutputStream();
    rows.forEach(
        row ->
            records.write(row.bytes, row.offset, row.valueOffset + row.valueLength - row.offset));
    return records.toByteArray();
  }

  private void addRow(Row row) {
    int suffixEnd = row.suffixOffset + row.suffixLength;
    int index = countRowsBefore(row.bytes, row.suffixOffset, suffixEnd);
    if (index < rows.size()
        && rows.get(index).compareSuffix(row.bytes, row.suffixOffset, suffixEnd) == 0) {
      rows.remove(index);
    }
    if (row.valueLength < 0) {
      hasPlainRows = true;
    } else {
      rows.add(index, row);
    }
  }

  private int countRowsBefore(byte[] key) {
    int prefixLength = Math.min(key.length, extentKey.length);
    int order = Arrays.compareUnsigned(key, 0, prefixLength, extentKey, 0, extentKey.length);
    if (order != 0) {
      return order < 0 ? 0 : rows.size();
    }
    return countRowsBefore(key, prefixLength, key.length);
  }

  /** A binary search whose first probe is the last row, because records usually ascend. */
  private int countRowsBefore(byte[] suffix, int start, int end) {
    int low = 0;
    int high = rows.size();
    for (int probe = high - 1; low < high; probe = (low + high) >>> 1) {
      if (rows.get(probe).compareSuffix(suffix, start, end) < 0) {
        low = probe + 1;
      } else {
        high = probe;
      }
    }
    return low;
  }
}
