package dev.anabranch.server.api.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import com.google.rpc.Code;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.ClientMessages;
import io.grpc.MethodDescriptor;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/**
 * The undecoded request of a call. grpc-java answers a failure inside a marshaller with {@code
 * UNKNOWN}, which SDKs retry, so the marshaller returns the failure as a value instead.
 */
sealed interface RequestFrame {
  int MAX_REQUEST_BYTES = 4 * 1024 * 1024;

  MethodDescriptor.Marshaller<RequestFrame> MARSHALLER =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(RequestFrame frame) {
          throw new UnsupportedOperationException("A server does not send requests");
        }

        @Override
        public RequestFrame parse(InputStream stream) {
          try {
            return readFrame(stream, stream.available());
          } catch (IOException failure) {
            return new Refused(createMalformedError(failure));
          }
        }
      };

  /** Returns the serialized request, or throws an {@link ApiException} that names the defect. */
  default ByteString getBytes() {
    return switch (this) {
      case Accepted accepted -> accepted.bytes();
      case Refused refused -> throw refused.error();
    };
  }

  /** Returns the request message, or throws an {@link ApiException} that names the defect. */
  default <Q> ClientMessages.ParsedMessage<Q> parseRequest(Parser<Q> parser) {
    try {
      return ClientMessages.parseWithBytes(parser, getBytes());
    } catch (InvalidProtocolBufferException failure) {
      throw createMalformedError(failure);
    }
  }

  /** Returns the expected size of the request after {@link #inflateFrame}. */
  default long getInflatedSize() {
    ByteString bytes = getBytes();
    return Math.clamp(GzipDecompressor.getDeclaredSize(bytes), bytes.size(), MAX_REQUEST_BYTES);
  }

  default boolean isCompressed() {
    return GzipDecompressor.isCompressed(getBytes());
  }

  /** Decompresses a request that {@link GzipDecompressor} has left compressed. */
  default RequestFrame inflateFrame() {
    if (!isCompressed()) {
      return this;
    }
    try (InputStream stream = GzipDecompressor.openStream(getBytes())) {
      return readFrame(stream, GzipDecompressor.getDeclaredSize(getBytes()));
    } catch (IOException failure) {
      return new Refused(createMalformedError(failure));
    }
  }

  private static RequestFrame readFrame(InputStream stream, long expectedBytes) throws IOException {
    // The extra byte reveals the end of the stream.
    byte[] bytes = new byte[(int) Math.min(expectedBytes, MAX_REQUEST_BYTES) + 1];
    int byteCount = stream.readNBytes(bytes, 0, bytes.length);
    while (byteCount == bytes.length && byteCount <= MAX_REQUEST_BYTES) {
      bytes = Arrays.copyOf(bytes, Math.min(2 * byteCount, MAX_REQUEST_BYTES + 1));
      byteCount += stream.readNBytes(bytes, byteCount, bytes.length - byteCount);
    }
    if (byteCount <= MAX_REQUEST_BYTES) {
      return new Accepted(UnsafeByteOperations.unsafeWrap(bytes, 0, byteCount));
    }
    // The rest is not read, because it can inflate to a thousand times its size.
    String size =
        expectedBytes > MAX_REQUEST_BYTES ? Long.toString(expectedBytes) : "at least " + byteCount;
    // SDKs match the prefix of this message, which is that of grpc-go, and then do not retry.
    String message =
        "grpc: received message larger than max (%s vs. %d)".formatted(size, MAX_REQUEST_BYTES);
    return new Refused(new ApiException(Code.RESOURCE_EXHAUSTED, message));
  }

  private static ApiException createMalformedError(IOException cause) {
    return Errors.createInvalidArgument("Malformed request: %s", cause.getMessage());
  }

  /** A request within the size limit. */
  record Accepted(ByteString bytes) implements RequestFrame {}

  /** A request that is too large or cannot be decompressed. */
  record Refused(ApiException error) implements RequestFrame {}
}
