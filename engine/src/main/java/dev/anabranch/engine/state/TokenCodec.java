package dev.anabranch.engine.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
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
    ByteString fields = token.toByteString();
    return createPrefix(fields).concat(fields);
  }

  public static <T extends Message> T decodeToken(Parser<T> parser, ByteString bytes)
      throws InvalidProtocolBufferException {
    if (bytes.size() >= PREFIX_BYTES && bytes.byteAt(0) == CHECKSUM_TAG) {
      ByteString fields = bytes.substring(PREFIX_BYTES);
      if (!bytes.startsWith(createPrefix(fields))) {
        throw new InvalidProtocolBufferException("its checksum does not match");
      }
      return parser.parseFrom(fields);
    }
    T token = parser.parseFrom(bytes);
    if (bytes.isEmpty()
        || WireFormat.getTagFieldNumber(bytes.byteAt(0)) != 1
        || !token.getUnknownFields().asMap().isEmpty()) {
      throw new InvalidProtocolBufferException("it has no checksum");
    }
    return token;
  }

  private static ByteString createPrefix(ByteString fields) {
    CRC32C checksum = new CRC32C();
    checksum.update(fields.toByteArray());
    return ByteString.copyFrom(
        ByteBuffer.allocate(PREFIX_BYTES)
            .put(CHECKSUM_TAG)
            .putInt((int) checksum.getValue())
            .array());
  }
}
