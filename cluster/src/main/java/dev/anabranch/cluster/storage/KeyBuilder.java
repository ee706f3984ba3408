package dev.anabranch.cluster.storage;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Encodes a tuple as a key that sorts like the tuple. {@link KeyParser} decodes it. */
public final class KeyBuilder {
  static final int STRING_TERMINATOR = 0;

  private byte[] bytes = new byte[96];
  private int length;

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
    reserveBytes(1);
    bytes[length++] = (byte) value;
    return this;
  }

  /** Adds four bytes, which sort as an unsigned number. */
  public KeyBuilder addInt(int value) {
    return addLowBytes(value, Integer.BYTES);
  }

  /** Adds a non-negative {@code value} as a byte count followed by its significant bytes. */
  public KeyBuilder addLong(long value) {
    if (value < 0) {
      throw new IllegalArgumentException("value must not be negative: " + value);
    }
    int byteCount = Long.BYTES - Long.numberOfLeadingZeros(value) / Byte.SIZE;
    return addByte(byteCount).addLowBytes(value, byteCount);
  }

  /** Adds each UTF-8 byte plus one, then a terminator. UTF-8 has no byte 0xff, so none wraps. */
  public KeyBuilder addString(String value) {
    byte[] encoded = value.getBytes(StandardCharsets.UTF_8);
    reserveBytes(encoded.length + 1);
    for (int index = 0; index < encoded.length; index++) {
      bytes[length + index] = (byte) (encoded[index] + 1);
    }
    length += encoded.length;
    return addByte(STRING_TERMINATOR);
  }

  public byte[] build() {
    return Arrays.copyOf(bytes, length);
  }

  /** Returns the exclusive end of the range of keys that start with the fields added so far. */
  public byte[] buildPrefixEnd() {
    return getPrefixEnd(build());
  }

  private KeyBuilder addLowBytes(long value, int byteCount) {
    reserveBytes(byteCount);
    for (int index = byteCount - 1; index >= 0; index--) {
      bytes[length++] = (byte) (value >>> (index * Byte.SIZE));
    }
    return this;
  }

  private void reserveBytes(int byteCount) {
    if (length + byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + byteCount));
    }
  }
}
