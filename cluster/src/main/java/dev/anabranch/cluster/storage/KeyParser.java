package dev.anabranch.cluster.storage;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Decodes the fields of a key from {@link KeyBuilder}, in the order in which they were added. */
public final class KeyParser {
  private final byte[] key;
  private int position;

  public KeyParser(byte[] key) {
    this.key = key;
  }

  /** Returns the position after the string at {@code position}, or 0 if the key ends inside it. */
  public static int findStringEnd(byte[] key, int position) {
    for (int index = position; index < key.length; index++) {
      if (key[index] == KeyBuilder.STRING_TERMINATOR) {
        return index + 1;
      }
    }
    return 0;
  }

  public int readByte() {
    return Byte.toUnsignedInt(key[position++]);
  }

  public int readInt() {
    position += Integer.BYTES;
    return ByteBuffer.wrap(key).getInt(position - Integer.BYTES);
  }

  public long readLong() {
    long value = 0;
    for (int remaining = readByte(); remaining > 0; remaining--) {
      value = (value << Byte.SIZE) | readByte();
    }
    return value;
  }

  public byte[] readRemainingBytes() {
    int start = position;
    position = key.length;
    return Arrays.copyOfRange(key, start, position);
  }

  public String readString() {
    int start = position;
    while (key[position] != KeyBuilder.STRING_TERMINATOR) {
      position++;
    }
    byte[] encoded = Arrays.copyOfRange(key, start, position++);
    for (int index = 0; index < encoded.length; index++) {
      encoded[index]--;
    }
    return new String(encoded, StandardCharsets.UTF_8);
  }
}
