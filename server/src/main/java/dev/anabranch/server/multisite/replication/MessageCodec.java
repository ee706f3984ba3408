package dev.anabranch.server.multisite.replication;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;

/** Parses and compresses the rows and peer messages of replication. */
final class MessageCodec {
  private static final int COMPRESSION_LEVEL = 1;
  private static final int MAX_FRAME_HEADER_BYTES = 18;
  private static final int MAX_DECOMPRESSED_BYTES = 256 << 20;

  private MessageCodec() {}

  static ByteString compressMessage(MessageLite message) {
    return UnsafeByteOperations.unsafeWrap(Zstd.compress(message.toByteArray(), COMPRESSION_LEVEL));
  }

  /** Returns the serialized size of the message in a result of {@link #compressMessage}. */
  static long getDecompressedSize(ByteString compressed) {
    int headerBytes = Math.min(compressed.size(), MAX_FRAME_HEADER_BYTES);
    return Zstd.getFrameContentSize(compressed.substring(0, headerBytes).toByteArray());
  }

  static <M> M decompressMessage(Parser<M> parser, ByteString compressed) {
    byte[] frame = compressed.toByteArray();
    try {
      long size = Zstd.getFrameContentSize(frame);
      if (size < 0 || size > MAX_DECOMPRESSED_BYTES) {
        throw createMalformedError("its decompressed size is " + size + " bytes");
      }
      return parseMessage(parser, Zstd.decompress(frame, (int) size));
    } catch (ZstdException | IndexOutOfBoundsException exception) {
      throw createMalformedError(exception.toString());
    }
  }

  static <M> M parseMessage(Parser<M> parser, byte[] bytes) {
    return parseMessage(parser, UnsafeByteOperations.unsafeWrap(bytes));
  }

  static <M> M parseMessage(Parser<M> parser, ByteString bytes) {
    try {
      return parser.parseFrom(bytes);
    } catch (InvalidProtocolBufferException exception) {
      throw createMalformedError(exception.toString());
    }
  }

  static ApiException createMalformedError(String cause) {
    return new ApiException(Code.DATA_LOSS, "A replication message is malformed: " + cause);
  }
}
