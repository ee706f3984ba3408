package dev.anabranch.cluster.storage;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Builds the serialized form of a RocksDB write batch, so that a batch crosses JNI once instead of
 * once per key. The form is that of RocksDB's log files, and is therefore stable: a 64-bit sequence
 * number, a 32-bit count, and for each operation a tag and length-prefixed operands.
 */
final class RocksBatchEncoder implements KeyValueWriter {
  private static final byte DELETE_TAG = 0x0;
  private static final byte PUT_TAG = 0x1;
  private static final byte DELETE_RANGE_TAG = 0xF;

  private final List<Operation> operations = new ArrayList<>();
  private int byteCount = Long.BYTES + Integer.BYTES;

  @Override
  public void put(byte[] key, byte[] value) {
    addOperation(new Operation(PUT_TAG, key, value));
  }

  @Override
  public void delete(byte[] key) {
    addOperation(new Operation(DELETE_TAG, key, null));
  }

  @Override
  public void deleteRange(byte[] startKey, byte[] endKey) {
    checkArgument(Arrays.compareUnsigned(startKey, endKey) <= 0, "endKey precedes startKey");
    addOperation(new Operation(DELETE_RANGE_TAG, startKey, endKey));
  }

  boolean isEmpty() {
    return operations.isEmpty();
  }

  byte[] encodeBatch() {
    byte[] bytes = new byte[byteCount];
    CodedOutputStream output = CodedOutputStream.newInstance(bytes);
    try {
      output.writeFixed64NoTag(0);
      output.writeFixed32NoTag(operations.size());
      for (Operation operation : operations) {
        output.writeRawByte(operation.tag);
        output.writeByteArrayNoTag(operation.key);
        if (operation.operand != null) {
          output.writeByteArrayNoTag(operation.operand);
        }
      }
    } catch (IOException exception) {
      throw new IllegalStateException("batch exceeds its computed size " + byteCount, exception);
    }
    return bytes;
  }

  private void addOperation(Operation operation) {
    operations.add(operation);
    byteCount += 1 + CodedOutputStream.computeByteArraySizeNoTag(operation.key);
    if (operation.operand != null) {
      byteCount += CodedOutputStream.computeByteArraySizeNoTag(operation.operand);
    }
  }

  private record Operation(byte tag, byte[] key, byte @Nullable [] operand) {}
}
