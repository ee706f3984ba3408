package dev.anabranch.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import io.temporal.api.common.v1.Payload;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Counts the elements of a serialized message: its payloads, map entries, unknown fields, and the
 * strings and empty messages of its lists. An element can have two bytes, and take a hundred times
 * that once parsed. The count allocates no message, and skips the data of payloads. See
 * journal/call-memory.md.
 */
public final class MessageElements {
  public static final int HEAP_BYTES_PER_ELEMENT = 160;

  private static final int MAX_UNCOUNTED_REQUEST_BYTES = 1 << 10;
  private static final int MAX_UNCOUNTED_ROW_BYTES = 2 << 10;
  private static final int MAX_NESTING_DEPTH = 100;
  private static final int BASE_ELEMENT_COUNT = 256;

  /** The smallest payload of an SDK has two elements in 26 bytes, because it names its encoding. */
  private static final int MIN_BYTES_PER_ELEMENT = 10;

  private final CodedInputStream input;
  private int elementCount;

  private MessageElements(CodedInputStream input) {
    this.input = input;
  }

  /** Returns how many elements a request of {@code byteCount} bytes can have. */
  public static int getMaxElementCount(int byteCount) {
    return BASE_ELEMENT_COUNT + byteCount / MIN_BYTES_PER_ELEMENT;
  }

  /** Returns 0 for a request of up to {@link #MAX_UNCOUNTED_REQUEST_BYTES}. */
  public static int countRequestElements(Parser<?> parser, ByteString request) {
    return request.size() <= MAX_UNCOUNTED_REQUEST_BYTES
        ? 0
        : countElements(getMessageType(parser), request.newCodedInput());
  }

  /** Returns 0 for a row of up to {@link #MAX_UNCOUNTED_ROW_BYTES}. */
  public static int countRowElements(Descriptor type, byte[] row) {
    return row.length <= MAX_UNCOUNTED_ROW_BYTES
        ? 0
        : countElements(type, CodedInputStream.newInstance(row));
  }

  static Descriptor getMessageType(Parser<?> parser) {
    try {
      return ((Message) parser.parsePartialFrom(ByteString.EMPTY)).getDescriptorForType();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException("cannot parse an empty message", e);
    }
  }

  private static int countElements(Descriptor type, CodedInputStream input) {
    MessageElements counter = new MessageElements(input);
    try {
      counter.visitFields(type, 0);
      return counter.elementCount;
    } catch (IOException _) {
      // The parser stops at the same byte, and reports the defect.
      return counter.elementCount;
    }
  }

  /** {@code type} is null inside an unknown group. */
  private void visitFields(@Nullable Descriptor type, int depth) throws IOException {
    if (depth > MAX_NESTING_DEPTH) {
      throw new IOException("the nesting depth exceeds " + MAX_NESTING_DEPTH);
    }
    for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
      int wireType = WireFormat.getTagWireType(tag);
      if (wireType == WireFormat.WIRETYPE_END_GROUP) {
        return;
      }
      FieldDescriptor field =
          type == null ? null : type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
      if (field == null || field.getLiteType().getWireType() != wireType) {
        visitUnknownField(tag, depth);
      } else if (field.getType() == FieldDescriptor.Type.MESSAGE) {
        visitMessage(field, depth);
      } else {
        if (field.isRepeated() && wireType == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
          elementCount++;
        }
        input.skipField(tag);
      }
    }
  }

  private void visitUnknownField(int tag, int depth) throws IOException {
    elementCount++;
    if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_START_GROUP) {
      visitFields(null, depth + 1);
    } else {
      input.skipField(tag);
    }
  }

  private void visitMessage(FieldDescriptor field, int depth) throws IOException {
    int byteCount = input.readRawVarint32();
    boolean isEmptyListItem = byteCount == 0 && field.isRepeated();
    if (isEmptyListItem
        || field.isMapField()
        || field.getMessageType().equals(Payload.getDescriptor())) {
      elementCount++;
    }
    int outerLimit = input.pushLimit(byteCount);
    visitFields(field.getMessageType(), depth + 1);
    input.popLimit(outerLimit);
  }
}
