package dev.anabranch.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;

/** Serializes a response without copying the stored history that it has as an unknown field. */
public final class Ropes {
  /** Below this size, a copy costs less than a second message and a rope. */
  private static final int MIN_SHARED_BYTES = 2 << 10;

  private Ropes() {}

  /** Returns the same bytes as {@link Message#toByteString}. */
  public static ByteString serializeMessage(Message message) {
    UnknownFieldSet unknownFields = message.getUnknownFields();
    if (unknownFields.getSerializedSize() < MIN_SHARED_BYTES) {
      return message.toByteString();
    }
    ByteString rope =
        message.toBuilder()
            .setUnknownFields(UnknownFieldSet.getDefaultInstance())
            .build()
            .toByteString();
    for (Map.Entry<Integer, UnknownFieldSet.Field> field : unknownFields.asMap().entrySet()) {
      for (ByteString value : field.getValue().getLengthDelimitedList()) {
        rope = appendField(rope, field.getKey(), value);
      }
    }
    // A shorter rope lacks unknown fields of other wire types.
    return rope.size() == message.getSerializedSize() ? rope : message.toByteString();
  }

  /** Returns the serialized {@code message} with one more length-delimited field. */
  public static ByteString appendField(ByteString message, int fieldNumber, ByteString value) {
    return message.concat(encodeHeader(fieldNumber, value.size())).concat(value);
  }

  private static ByteString encodeHeader(int fieldNumber, int valueBytes) {
    byte[] header =
        new byte
            [CodedOutputStream.computeTagSize(fieldNumber)
                + CodedOutputStream.computeUInt32SizeNoTag(valueBytes)];
    CodedOutputStream output = CodedOutputStream.newInstance(header);
    try {
      output.writeTag(fieldNumber, WireFormat.WIRETYPE_LENGTH_DELIMITED);
      output.writeUInt32NoTag(valueBytes);
    } catch (IOException exception) {
      throw new UncheckedIOException("the header exceeds its computed size", exception);
    }
    return UnsafeByteOperations.unsafeWrap(header);
  }
}
