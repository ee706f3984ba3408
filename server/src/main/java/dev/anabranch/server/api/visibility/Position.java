package dev.anabranch.server.api.visibility;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.KeyBuilder;
import java.util.Arrays;

/** The keys that follow {@code key} in one direction, and that key itself if it is inclusive. */
final class Position {
  private final byte[] key;
  private final boolean isInclusive;
  private final boolean isAscending;

  private Position(byte[] key, boolean isInclusive, boolean isAscending) {
    this.key = key;
    this.isInclusive = isInclusive;
    this.isAscending = isAscending;
  }

  /** Returns the position after {@code cursor}, or before all keys if that is empty. */
  static Position fromCursor(ByteString cursor, boolean isAscending) {
    ByteString key = cursor.isEmpty() && !isAscending ? Filters.END_OF_TERMS : cursor;
    return new Position(key.toByteArray(), false, isAscending);
  }

  Position moveTo(byte[] newKey) {
    return new Position(newKey, true, isAscending);
  }

  Position moveAfter(byte[] newKey) {
    return new Position(newKey, false, isAscending);
  }

  byte[] getKey() {
    return key;
  }

  boolean isInclusive() {
    return isInclusive;
  }

  boolean isAscending() {
    return isAscending;
  }

  boolean containsKey(byte[] otherKey) {
    int order = compareKeys(key, otherKey);
    return order < 0 || (order == 0 && isInclusive);
  }

  boolean isBefore(Position other) {
    int order = compareKeys(key, other.key);
    return order < 0 || (order == 0 && isInclusive && !other.isInclusive);
  }

  int compareKeys(byte[] first, byte[] second) {
    return isAscending
        ? Arrays.compareUnsigned(first, second)
        : Arrays.compareUnsigned(second, first);
  }

  /** Returns the least of the keys, in the store's order. */
  ByteString getStart() {
    return isAscending ? getBound(!isInclusive) : ByteString.EMPTY;
  }

  /** Returns the exclusive end of the keys, in the store's order. */
  ByteString getEnd() {
    return isAscending ? Filters.END_OF_TERMS : getBound(isInclusive);
  }

  private ByteString getBound(boolean isAboveKey) {
    return ByteString.copyFrom(isAboveKey ? KeyBuilder.getSuccessor(key) : key);
  }
}
