package dev.anabranch.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;

/**
 * Parses messages from clients. Rows, peer messages and responses wrap their parts in further
 * messages, and protobuf parses at most 100 levels. A request that used them all would be stored as
 * a transition that no node, site or SDK can read.
 */
public final class ClientMessages {
  /** Leaves 20 levels for wrapping. Only the causes of a failure nest this deep. */
  public static final int MAX_NESTING_DEPTH = 80;

  /** A message, and the bytes from which it was parsed. */
  public record ParsedMessage<M>(M message, ByteString bytes) {}

  private ClientMessages() {}

  /** Returns the message of {@link #parseWithBytes}. */
  public static <M extends Message> M parseMessage(Parser<M> parser, ByteString bytes)
      throws InvalidProtocolBufferException {
    return parseWithBytes(parser, bytes).message();
  }

  /**
   * Fails if {@code bytes} is malformed, has too many {@link MessageElements}, or nests deeper than
   * {@link #MAX_NESTING_DEPTH}. A failure that nests too deep loses causes instead, because its
   * task would otherwise time out and repeat. Durations and timestamps pass {@link TimeRanges}.
   */
  public static <M extends Message> ParsedMessage<M> parseWithBytes(
      Parser<M> parser, ByteString bytes) throws InvalidProtocolBufferException {
    ParsedMessage<M> parsed = parseWithinNestingDepth(parser, bytes);
    if (!TimeRanges.checkRequest(parsed.message().getDescriptorForType(), parsed.bytes())) {
      return parsed;
    }
    ByteString newBytes = TimeRanges.truncateDurations(parsed.message()).toByteString();
    return new ParsedMessage<>(parser.parseFrom(newBytes), newBytes);
  }

  private static <M> ParsedMessage<M> parseWithinNestingDepth(Parser<M> parser, ByteString bytes)
      throws InvalidProtocolBufferException {
    try {
      return new ParsedMessage<>(parseUnchanged(parser, bytes), bytes);
    } catch (InvalidProtocolBufferException defect) {
      ByteString truncated;
      try {
        truncated =
            FailureTruncation.truncateCauses(MessageElements.getMessageType(parser), bytes, 0);
      } catch (IOException _) {
        throw defect;
      }
      ByteString flatBytes = UnsafeByteOperations.unsafeWrap(truncated.toByteArray());
      return new ParsedMessage<>(parseUnchanged(parser, flatBytes), flatBytes);
    }
  }

  private static <M> M parseUnchanged(Parser<M> parser, ByteString bytes)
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
