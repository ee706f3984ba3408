package dev.anabranch.server.namespace.attribute;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.KeyBuilder;
import java.time.Instant;
import java.util.Comparator;

/**
 * Encodes attribute values as terms: byte strings that sort like the values, and of which none is a
 * prefix of another. The first byte is the type. The encoding is part of the disk format.
 */
public final class Terms {
  public static final Comparator<ByteString> ORDER = ByteString.unsignedLexicographicalComparator();

  private static final byte BOOLEAN = 1;
  private static final byte NUMBER = 2;
  private static final byte STRING = 3;
  private static final byte TIME = 4;
  private static final byte OPEN = 5;
  private static final int FIXED_LENGTH = 1 + 2 * Long.BYTES;

  /** The close time of an open run in the index. It is above every time. */
  public static final ByteString OPEN_CLOSE_TIME = ByteString.copyFrom(new byte[] {OPEN});

  private Terms() {}

  public static ByteString encodeBoolean(boolean value) {
    return encodePair(BOOLEAN, 0, value ? 1 : 0);
  }

  public static ByteString encodeLong(long value) {
    return encodeNumber((double) value, value);
  }

  public static ByteString encodeDouble(double value) {
    // Adding zero turns -0.0 into 0.0.
    return encodeNumber(value + 0.0, (long) value);
  }

  public static ByteString encodeTime(Instant time) {
    return encodePair(TIME, time.getEpochSecond(), time.getNano());
  }

  public static ByteString encodeString(String value) {
    return ByteString.copyFrom(new KeyBuilder().addByte(STRING).addString(value).build());
  }

  /** Returns the bytes that start the term of every string that starts with {@code prefix}. */
  public static ByteString encodeStringPrefix(String prefix) {
    ByteString term = encodeString(prefix);
    return term.substring(0, term.size() - 1);
  }

  /** Returns the bytes that start every term of the same type as {@code term}. */
  public static ByteString getTypePrefix(ByteString term) {
    return term.substring(0, 1);
  }

  /** Returns the least byte string above all that start with {@code prefix}. */
  public static ByteString getPrefixEnd(ByteString prefix) {
    return ByteString.copyFrom(KeyBuilder.getPrefixEnd(prefix.toByteArray()));
  }

  /** Returns the length of the term at the start of {@code bytes}, or 0 if it is incomplete. */
  public static int getTermLength(ByteString bytes) {
    return switch (bytes.isEmpty() ? 0 : bytes.byteAt(0)) {
      case STRING -> Bytes.indexOf(bytes.toByteArray(), (byte) 0) + 1;
      case OPEN -> 1;
      default -> bytes.size() < FIXED_LENGTH ? 0 : FIXED_LENGTH;
    };
  }

  /** The exact integer orders the integers above 2^53 that round to the same double. */
  private static ByteString encodeNumber(double approximation, long integer) {
    long bits = Double.doubleToLongBits(approximation);
    return encodePair(NUMBER, bits < 0 ? bits ^ Long.MAX_VALUE : bits, integer);
  }

  private static ByteString encodePair(byte type, long first, long second) {
    return ByteString.copyFrom(
        Bytes.concat(
            new byte[] {type},
            Longs.toByteArray(first ^ Long.MIN_VALUE),
            Longs.toByteArray(second ^ Long.MIN_VALUE)));
  }
}
