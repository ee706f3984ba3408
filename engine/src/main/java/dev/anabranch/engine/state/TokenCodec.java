package dev.anabranch.engine.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Serializes the tokens of tasks and queries with a checksum, so that an altered token is refused.
 *
 * <p>The checksum is protobuf field 15, which release 0.1.0 skips. It comes first, so that no
 * truncation or altered length can hide it. Tokens of that release start with field 1.
 */
public final class TokenCodec {
  private static final byte CHECKSUM_TAG = (15 << 3) | WireFormat.WIRETYPE_FIXED32;
  private static final int PREFIX_BYTES = 1 + Integer.BYTES;

  private TokenCodec() {}

  public static ByteString encodeToken(Message token) {
    byte[] fields = token.toByteArray();
    ByteBuffer bytes = ByteBuffer.allocate(PREFIX_BYTES + fields.length);
    bytes.put(CHECKSUM_TAG).putInt(computeChecksum(fields, 0)).put(fields);
    return UnsafeByteOperations.unsafeWrap(bytes.array());
  }

  public static <T extends Message> T decodeToken(Parser<T> parser, ByteString bytes)
      throws InvalidProtocolBufferException {
    if (bytes.size() >= PREFIX_BYTES && bytes.byteAt(0) == CHECKSUM_TAG) {
      byte[] array = bytes.toByteArray();
      if (ByteBuffer.wrap(array).getInt(1) != computeChecksum(array, PREFIX_BYTES)) {
        throw new InvalidProtocolBufferException("its checksum does not match");
      }
      return parser.parseFrom(array, PREFIX_BYTES, array.length - PREFIX_BYTES);
    }
    T token = parser.parseFrom(bytes);
    if (bytes.isEmpty()
        || WireFormat.getTagFieldNumber(bytes.byteAt(0)) != 1
        || !token.getUnknownFields().asMap().isEmpty()) {
      throw new InvalidProtocolBufferException("it has no checksum");
    }
    return token;
  }

  private static int computeChecksum(byte[] bytes, int offset) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, bytes.length - offset);
    return (int) checksum.getValue();
  }
}
