package dev.anabranch.cluster.storage;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Encodes a tuple as a key that sorts like the tuple. {@link KeyParser} decodes it. */
public final class KeyBuilder {
  static final int STRING_TERMINATOR = 0;

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream(96);

  /** Returns the least key that is greater than every key that starts with {@code prefix}. */
  public static byte[] getPrefixEnd(byte[] prefix) {
    for (int index = prefix.length - 1; index >= 0; index--) {
      if (prefix[index] != (byte) 0xff) {
        byte[] endKey = Arrays.copyOf(prefix, index + 1);
        endKey[index]++;
        return endKey;
      }
    }
    throw new IllegalArgumentException("prefix must contain a byte other than 0xff");
  }

  /** Returns the least key that is greater than {@code key}. */
  public static byte[] getSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  public KeyBuilder addByte(int value) {
    bytes.write(value);
    return this;
  }

  /** Adds four bytes, which sort as an unsigned number. */
  public KeyBuilder addInt(int value) {
    bytes.writeBytes(Ints.toByteArray(value));
    return this;
  }

  /** Adds a non-negative {@code value} as a byte count followed by its significant bytes. */
  public KeyBuilder addLong(long value) {
    if (value < 0) {
      throw new IllegalArgumentException("value must not be negative: " + value);
    }
    int leadingZeroBytes = Long.numberOfLeadingZeros(value) / Byte.SIZE;
    bytes.write(Long.BYTES - leadingZeroBytes);
    bytes.write(Longs.toByteArray(value), leadingZeroBytes, Long.BYTES - leadingZeroBytes);
    return this;
  }

  /** Adds each UTF-8 byte plus one, then a terminator. UTF-8 has no byte 0xff, so none wraps. */
  public KeyBuilder addString(String value) {
    byte[] encoded = value.getBytes(StandardCharsets.UTF_8);
    for (int index = 0; index < encoded.length; index++) {
      encoded[index]++;
    }
    bytes.writeBytes(encoded);
    bytes.write(STRING_TERMINATOR);
    return this;
  }

  public byte[] build() {
    return bytes.toByteArray();
  }

  /** Returns the exclusive end of the range of keys that start with the fields added so far. */
  public byte[] buildPrefixEnd() {
    return getPrefixEnd(build());
  }
}
