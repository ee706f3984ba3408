package dev.anabranch.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;

/**
 * Parses messages from clients. Rows, peer messages and responses wrap their parts in further
 * messages, and protobuf parses at most 100 levels. A request that used them all would be stored as
 * a transition that no node, site or SDK can read.
 */
public final class ClientMessages {
  /** Leaves 20 levels for wrapping. Only the causes of a failure nest this deep. */
  public static final int MAX_NESTING_DEPTH = 80;

  private ClientMessages() {}

  /**
   * Fails if {@code bytes} is malformed, has too many {@link MessageElements}, or nests deeper than
   * {@link #MAX_NESTING_DEPTH}.
   */
  public static <M> M parseMessage(Parser<M> parser, ByteString bytes)
      throws InvalidProtocolBufferException {
    int elementCount = MessageElements.countRequestElements(parser, bytes);
    int maxElementCount = MessageElements.getMaxElementCount(bytes.size());
    if (elementCount > maxElementCount) {
      throw new InvalidProtocolBufferException(
          "%d bytes have %d payloads, map entries, list items and unknown fields; the limit is %d."
              .formatted(bytes.size(), elementCount, maxElementCount));
    }
    CodedInputStream input = bytes.newCodedInput();
    input.setRecursionLimit(MAX_NESTING_DEPTH);
    M message = parser.parseFrom(input);
    input.checkLastTagWas(0);
    return message;
  }
}
