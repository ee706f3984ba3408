package dev.anabranch.cluster.transport;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * One decoded frame. The encoding is the kind (1 byte), the handler ID and the routing key (4 bytes
 * each, requests and messages only), the call ID (8 bytes, all but messages) and a protobuf
 * payload. Absent fields decode as 0.
 */
record Envelope(Kind kind, int handlerId, int routingKey, long callId, ByteString payload) {
  private static final Kind[] KINDS = Kind.values();

  /** The type of an envelope. {@code code} is part of the peer format. */
  enum Kind {
    MESSAGE(0, true, false),
    REQUEST(1, true, true),
    RESPONSE(2, false, true),
    FAILURE(3, false, true);

    private final byte code;
    private final boolean hasHandlerId;
    private final boolean hasCallId;

    Kind(int code, boolean hasHandlerId, boolean hasCallId) {
      this.code = (byte) code;
      this.hasHandlerId = hasHandlerId;
      this.hasCallId = hasCallId;
    }

    int getHeaderSize() {
      return 1 + (hasHandlerId ? 2 * Integer.BYTES : 0) + (hasCallId ? Long.BYTES : 0);
    }
  }

  /** Returns the ID that stands for the method or message type {@code name} on the wire. */
  static int computeHandlerId(String name) {
    return Hashing.murmur3_32_fixed().hashString(name, StandardCharsets.UTF_8).asInt();
  }

  static ByteString encodeFrame(
      Kind kind, int handlerId, int routingKey, long callId, MessageLite payload) {
    int payloadSize = payload.getSerializedSize();
    byte[] frame = new byte[kind.getHeaderSize() + payloadSize];
    ByteBuffer header = ByteBuffer.wrap(frame).put(kind.code);
    if (kind.hasHandlerId) {
      header.putInt(handlerId).putInt(routingKey);
    }
    if (kind.hasCallId) {
      header.putLong(callId);
    }
    try {
      payload.writeTo(CodedOutputStream.newInstance(frame, kind.getHeaderSize(), payloadSize));
    } catch (IOException e) {
      throw new UncheckedIOException("payload exceeds its size of " + payloadSize + " bytes", e);
    }
    return UnsafeByteOperations.unsafeWrap(frame);
  }

  static Envelope decodeFrame(ByteString frame) throws InvalidProtocolBufferException {
    Kind kind = decodeKind(frame);
    int handlerId = kind.hasHandlerId ? (int) readNumber(frame, 1, Integer.BYTES) : 0;
    int routingKey =
        kind.hasHandlerId ? (int) readNumber(frame, 1 + Integer.BYTES, Integer.BYTES) : 0;
    long callId =
        kind.hasCallId ? readNumber(frame, kind.getHeaderSize() - Long.BYTES, Long.BYTES) : 0;
    return new Envelope(kind, handlerId, routingKey, callId, frame.substring(kind.getHeaderSize()));
  }

  /** Parses the payload. Its {@code bytes} fields share the frame's memory. */
  <M> M parsePayload(Parser<M> parser) throws InvalidProtocolBufferException {
    CodedInputStream input = payload.newCodedInput();
    input.enableAliasing(true);
    return parser.parseFrom(input);
  }

  private static long readNumber(ByteString frame, int offset, int byteCount) {
    long number = 0;
    for (int index = offset; index < offset + byteCount; index++) {
      number = number << Byte.SIZE | Byte.toUnsignedInt(frame.byteAt(index));
    }
    return number;
  }

  private static Kind decodeKind(ByteString frame) throws InvalidProtocolBufferException {
    for (Kind kind : KINDS) {
      if (frame.size() >= kind.getHeaderSize() && frame.byteAt(0) == kind.code) {
        return kind;
      }
    }
    throw new InvalidProtocolBufferException(
        "frame of " + frame.size() + " bytes has an unknown kind or a truncated header");
  }
}
