package dev.anabranch.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.WireFormat;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.failure.v1.ServerFailureInfo;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Shortens the chains of causes in a serialized message that nests too deep to parse. A chain keeps
 * its outer failures and its root cause.
 */
final class FailureTruncation {
  /** Leaves levels for the note, the root cause and its details. */
  private static final int MAX_CAUSE_DEPTH = ClientMessages.MAX_NESTING_DEPTH - 10;

  private static final FieldDescriptor CAUSE_FIELD =
      Failure.getDescriptor().findFieldByNumber(Failure.CAUSE_FIELD_NUMBER);

  private FailureTruncation() {}

  /** Returns {@code message} itself if it has no long chain. */
  @SuppressWarnings("ReferenceEquality") // Comparing by value would read each level again.
  static ByteString truncateCauses(Descriptor type, ByteString message, int depth)
      throws IOException {
    if (depth > ClientMessages.MAX_NESTING_DEPTH) {
      return message;
    }
    ByteString result = ByteString.EMPTY;
    int copiedBytes = 0;
    CodedInputStream input = message.newCodedInput();
    while (!input.isAtEnd()) {
      int fieldOffset = input.getTotalBytesRead();
      int tag = input.readTag();
      FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field == null
          || field.getType() != FieldDescriptor.Type.MESSAGE
          || WireFormat.getTagWireType(tag) != WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        input.skipField(tag);
        continue;
      }
      ByteString value = readValue(input, message);
      ByteString newValue =
          field.equals(CAUSE_FIELD) && depth >= MAX_CAUSE_DEPTH
              ? skipToRootCause(value)
              : truncateCauses(field.getMessageType(), value, depth + 1);
      if (newValue != value) {
        result =
            result
                .concat(message.substring(copiedBytes, fieldOffset))
                .concat(encodeField(field, newValue));
        copiedBytes = input.getTotalBytesRead();
      }
    }
    return copiedBytes == 0 ? message : result.concat(message.substring(copiedBytes));
  }

  private static ByteString skipToRootCause(ByteString failure) throws IOException {
    ByteString rootCause = failure;
    int removedCount = 0;
    for (ByteString cause = findCause(failure); cause != null; cause = findCause(cause)) {
      rootCause = cause;
      removedCount++;
    }
    if (removedCount < 2) {
      return failure;
    }
    Failure note =
        Failure.newBuilder()
            .setMessage("The server removed %d nested causes.".formatted(removedCount))
            .setServerFailureInfo(ServerFailureInfo.getDefaultInstance())
            .build();
    return note.toByteString().concat(encodeField(CAUSE_FIELD, rootCause));
  }

  private static @Nullable ByteString findCause(ByteString failure) throws IOException {
    CodedInputStream input = failure.newCodedInput();
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      if (WireFormat.getTagFieldNumber(tag) == Failure.CAUSE_FIELD_NUMBER
          && WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        return readValue(input, failure);
      }
      input.skipField(tag);
    }
    return null;
  }

  /** Returns a view of {@code message}, so that no level copies the levels inside it. */
  private static ByteString readValue(CodedInputStream input, ByteString message)
      throws IOException {
    int byteCount = input.readRawVarint32();
    int offset = input.getTotalBytesRead();
    input.skipRawBytes(byteCount);
    return message.substring(offset, offset + byteCount);
  }

  private static ByteString encodeField(FieldDescriptor field, ByteString value)
      throws IOException {
    ByteString.Output header = ByteString.newOutput();
    CodedOutputStream output = CodedOutputStream.newInstance(header, 2 * Long.BYTES);
    output.writeTag(field.getNumber(), WireFormat.WIRETYPE_LENGTH_DELIMITED);
    output.writeUInt32NoTag(value.size());
    output.flush();
    return header.toByteString().concat(value);
  }
}
