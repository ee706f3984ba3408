package dev.anabranch.cluster.consensus;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import dev.anabranch.cluster.pages.PageWrite;
import dev.anabranch.cluster.pages.PageWriter;
import dev.anabranch.cluster.storage.KeyValueWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects the writes of one log entry. Each is encoded as an operation byte and two byte strings
 * with varint lengths: a key and a value, a key and nothing, the two ends of a range, or a range of
 * pages and their content.
 *
 * <p>No write depends on a stored value, so replaying entries over newer rows is harmless.
 */
public final class WriteBatch implements KeyValueWriter, PageWriter {
  private static final byte PUT = 1;
  private static final byte DELETE = 2;
  private static final byte DELETE_RANGE = 3;
  private static final byte WRITE_PAGES = 4;
  private static final int PAGE_RANGE_BYTES = 2 * Integer.BYTES;

  private record Write(byte operation, byte[] key, ByteString operand) {}

  private final List<Write> writes = new ArrayList<>();
  private long encodedBytes;

  /** Makes the writes of rows that {@link #drainEncoded} returned on {@code writer}. */
  public static void replayWrites(ByteString encoded, KeyValueWriter writer) {
    replayWrites(encoded, writer, _ -> {});
  }

  /** Makes only the writes of pages. */
  public static void replayPageWrites(ByteString encoded, PageWriter pageWriter) {
    replayWrites(encoded, new WriteBatch(), pageWriter);
  }

  /** Also makes the writes of pages, whose content shares the memory of {@code encoded}. */
  public static void replayWrites(
      ByteString encoded, KeyValueWriter writer, PageWriter pageWriter) {
    CodedInputStream input = encoded.newCodedInput();
    input.enableAliasing(true);
    try {
      while (!input.isAtEnd()) {
        byte operation = input.readRawByte();
        byte[] key = input.readByteArray();
        if (operation == WRITE_PAGES && key.length == PAGE_RANGE_BYTES) {
          ByteBuffer range = ByteBuffer.wrap(key);
          pageWriter.addPageWrite(new PageWrite(range.getInt(), range.getInt(), input.readBytes()));
          continue;
        }
        byte[] operand = input.readByteArray();
        switch (operation) {
          case PUT -> writer.put(key, operand);
          case DELETE -> writer.delete(key);
          case DELETE_RANGE -> writer.deleteRange(key, operand);
          default -> throw new IOException("unknown operation " + operation);
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("malformed write batch", exception);
    }
  }

  @Override
  public void put(byte[] key, byte[] value) {
    addWrite(PUT, key, UnsafeByteOperations.unsafeWrap(value));
  }

  @Override
  public void delete(byte[] key) {
    addWrite(DELETE, key, ByteString.EMPTY);
  }

  @Override
  public void deleteRange(byte[] startKey, byte[] endKey) {
    addWrite(DELETE_RANGE, startKey, UnsafeByteOperations.unsafeWrap(endKey));
  }

  @Override
  public void addPageWrite(PageWrite write) {
    ByteBuffer range =
        ByteBuffer.allocate(PAGE_RANGE_BYTES)
            .putInt((int) write.firstPageIndex())
            .putInt(write.pageCount());
    addWrite(WRITE_PAGES, range.array(), write.content());
  }

  boolean isEmpty() {
    return writes.isEmpty();
  }

  public long getEncodedBytes() {
    return encodedBytes;
  }

  /** Returns the encoded writes and empties the batch. */
  public ByteString drainEncoded() {
    byte[] encoded = new byte[Math.toIntExact(encodedBytes)];
    CodedOutputStream output = CodedOutputStream.newInstance(encoded);
    try {
      for (Write write : writes) {
        output.writeRawByte(write.operation());
        output.writeByteArrayNoTag(write.key());
        output.writeBytesNoTag(write.operand());
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("the writes exceed their computed size", exception);
    }
    clear();
    return UnsafeByteOperations.unsafeWrap(encoded);
  }

  void clear() {
    writes.clear();
    encodedBytes = 0;
  }

  private void addWrite(byte operation, byte[] key, ByteString operand) {
    writes.add(new Write(operation, key, operand));
    encodedBytes +=
        1L
            + CodedOutputStream.computeByteArraySizeNoTag(key)
            + CodedOutputStream.computeBytesSizeNoTag(operand);
  }
}
