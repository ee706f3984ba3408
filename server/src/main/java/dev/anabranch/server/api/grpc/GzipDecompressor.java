package dev.anabranch.server.api.grpc;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32;
import java.util.zip.DataFormatException;
import java.util.zip.GZIPInputStream;
import java.util.zip.Inflater;
import org.jspecify.annotations.Nullable;

/**
 * Decompresses requests, which SDKs gzip by default. Creating a {@link GZIPInputStream} costs more
 * than inflating a small request, so the usual form, one small member without optional fields, uses
 * the thread's own inflater. Every other input, an invalid one included, goes to the JDK's stream.
 */
final class GzipDecompressor {
  /** The magic number, the method "deflate", and no flags. */
  private static final byte[] PLAIN_HEADER_PREFIX = {0x1f, (byte) 0x8b, 8, 0};

  private static final int HEADER_BYTES = 10;
  private static final int TRAILER_BYTES = 8;
  private static final int MAX_SMALL_REQUEST_BYTES = 64 << 10;
  private static final int STREAM_BUFFER_BYTES = 32 << 10;
  private static final ThreadLocal<Inflater> INFLATERS =
      ThreadLocal.withInitial(() -> new Inflater(/* nowrap= */ true));

  private GzipDecompressor() {}

  static InputStream openStream(ByteString compressed) throws IOException {
    return new GZIPInputStream(compressed.newInput(), STREAM_BUFFER_BYTES);
  }

  /** Returns the size in the gzip trailer of {@code message}, or 0 if it is too short. */
  static long getDeclaredSize(ByteString message) {
    if (message.size() < HEADER_BYTES + TRAILER_BYTES) {
      return 0;
    }
    ByteBuffer size = message.substring(message.size() - Integer.BYTES).asReadOnlyByteBuffer();
    return Integer.toUnsignedLong(size.order(ByteOrder.LITTLE_ENDIAN).getInt());
  }

  /** Returns null unless {@code compressed} has the usual form. */
  static byte @Nullable [] tryInflate(byte[] compressed) {
    int deflatedBytes = compressed.length - HEADER_BYTES - TRAILER_BYTES;
    int prefixBytes = PLAIN_HEADER_PREFIX.length;
    if (deflatedBytes <= 0
        || !Arrays.equals(compressed, 0, prefixBytes, PLAIN_HEADER_PREFIX, 0, prefixBytes)) {
      return null;
    }
    ByteBuffer trailer =
        ByteBuffer.wrap(compressed, HEADER_BYTES + deflatedBytes, TRAILER_BYTES)
            .order(ByteOrder.LITTLE_ENDIAN);
    int expectedChecksum = trailer.getInt();
    int requestBytes = trailer.getInt();
    if (requestBytes < 0 || requestBytes > MAX_SMALL_REQUEST_BYTES) {
      return null;
    }
    byte[] request = new byte[requestBytes];
    Inflater inflater = INFLATERS.get();
    try {
      inflater.setInput(compressed, HEADER_BYTES, deflatedBytes);
      boolean isComplete =
          inflater.inflate(request) == requestBytes
              && inflater.finished()
              && inflater.getRemaining() == 0;
      return isComplete && computeChecksum(request) == expectedChecksum ? request : null;
    } catch (DataFormatException _) {
      return null;
    } finally {
      inflater.reset();
    }
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32 checksum = new CRC32();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }
}
