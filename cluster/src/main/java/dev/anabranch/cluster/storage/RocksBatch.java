package dev.anabranch.cluster.storage;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.rocksdb.WriteBatch;

/**
 * Builds a RocksDB batch with one native call, instead of one per write. It encodes the writes in
 * the format of RocksDB's log, which is stable across releases:
 *
 * <pre>sequence u64 | count u32, little-endian | (type u8 | operands with varint lengths)*</pre>
 */
final class RocksBatch implements KeyValueWriter {
  private static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;
  private static final byte TYPE_DELETION = 0x0;
  private static final byte TYPE_VALUE = 0x1;
  private static final byte TYPE_RANGE_DELETION = 0xF;

  private record Write(byte type, byte[][] operands) {}

  private final List<Write> writes = new ArrayList<>();
  private long encodedBytes = HEADER_BYTES;
  private boolean isBuilt;

  @Override
  public void put(byte[] key, byte[] value) {
    addWrite(TYPE_VALUE, key, value);
  }

  @Override
  public void delete(byte[] key) {
    addWrite(TYPE_DELETION, key);
  }

  @Override
  public void deleteRange(byte[] startKey, byte[] endKey) {
    checkArgument(Arrays.compareUnsigned(startKey, endKey) <= 0, "endKey precedes startKey");
    addWrite(TYPE_RANGE_DELETION, startKey, endKey);
  }

  /** The caller must close the result. */
  WriteBatch buildNativeBatch() {
    isBuilt = true;
    var encoded = ByteBuffer.allocate(Math.toIntExact(encodedBytes));
    encoded.order(ByteOrder.LITTLE_ENDIAN).putLong(0).putInt(writes.size());
    CodedOutputStream output = CodedOutputStream.newInstance(encoded);
    try {
      for (Write write : writes) {
        output.writeRawByte(write.type());
        for (byte[] operand : write.operands()) {
          output.writeByteArrayNoTag(operand);
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("the writes exceed their computed size", exception);
    }
    return new WriteBatch(encoded.array());
  }

  private void addWrite(byte type, byte[]... operands) {
    checkState(!isBuilt, "the batch has been written");
    writes.add(new Write(type, operands));
    encodedBytes++;
    for (byte[] operand : operands) {
      encodedBytes += CodedOutputStream.computeByteArraySizeNoTag(operand);
    }
  }
}
