package dev.anabranch.server.api.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import com.google.rpc.Code;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.ClientMessages;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;

/**
 * The undecoded request of a call. A large one stays compressed until the caller is authenticated
 * and memory is reserved.
 */
record RequestFrame(ByteString bytes, boolean isCompressed) {
  static final int MAX_REQUEST_BYTES = 4 * 1024 * 1024;

  static RequestFrame createFrame(byte[] wireBytes, boolean isCompressed) {
    byte[] inflated = isCompressed ? GzipDecompressor.tryInflate(wireBytes) : wireBytes;
    return new RequestFrame(
        UnsafeByteOperations.unsafeWrap(inflated == null ? wireBytes : inflated), inflated == null);
  }

  static ApiException createSizeError(String size) {
    return createSizeError(size, MAX_REQUEST_BYTES);
  }

  /** Returns the expected size of the request after {@link #inflateBytes}. */
  long getInflatedSize() {
    return isCompressed
        ? Math.clamp(GzipDecompressor.getDeclaredSize(bytes), bytes.size(), MAX_REQUEST_BYTES)
        : bytes.size();
  }

  /** Returns the request message, or throws an {@link ApiException} that names the defect. */
  <Q extends Message> ClientMessages.ParsedMessage<Q> parseRequest(Parser<Q> parser) {
    return parseRequest(parser, MAX_REQUEST_BYTES);
  }

  <Q extends Message> ClientMessages.ParsedMessage<Q> parseRequest(Parser<Q> parser, int maxBytes) {
    try {
      return ClientMessages.parseWithBytes(parser, inflateBytes(maxBytes));
    } catch (IOException failure) {
      throw Errors.createInvalidArgument("Malformed request: %s", failure.getMessage());
    }
  }

  /** Throws {@code RESOURCE_EXHAUSTED} if the result exceeds {@code maxBytes}. */
  ByteString inflateBytes(int maxBytes) throws IOException {
    if (!isCompressed) {
      if (bytes.size() > maxBytes) {
        throw createSizeError(Integer.toString(bytes.size()), maxBytes);
      }
      return bytes;
    }
    try (InputStream stream = GzipDecompressor.openStream(bytes)) {
      return readBytes(stream, GzipDecompressor.getDeclaredSize(bytes), maxBytes);
    }
  }

  private static ByteString readBytes(InputStream stream, long expectedBytes, int maxBytes)
      throws IOException {
    // The extra byte reveals the end of the stream.
    byte[] array = new byte[(int) Math.min(expectedBytes, maxBytes) + 1];
    int byteCount = stream.readNBytes(array, 0, array.length);
    while (byteCount == array.length && byteCount <= maxBytes) {
      array = Arrays.copyOf(array, Math.min(2 * byteCount, maxBytes + 1));
      byteCount += stream.readNBytes(array, byteCount, array.length - byteCount);
    }
    if (byteCount <= maxBytes) {
      return UnsafeByteOperations.unsafeWrap(array, 0, byteCount);
    }
    // The rest is not read, because it can inflate to a thousand times its size.
    throw createSizeError(
        expectedBytes > maxBytes ? Long.toString(expectedBytes) : "at least " + byteCount,
        maxBytes);
  }

  /** SDKs match the prefix of this message, which is that of grpc-go, and then do not retry. */
  private static ApiException createSizeError(String size, int maxBytes) {
    return new ApiException(
        Code.RESOURCE_EXHAUSTED,
        "grpc: received message larger than max (%s vs. %d)".formatted(size, maxBytes));
  }
}
