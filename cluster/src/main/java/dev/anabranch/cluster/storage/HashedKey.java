package dev.anabranch.cluster.storage;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A key for hash maps. Clients choose parts of it, so the order bounds the cost of collisions. */
final class HashedKey implements Comparable<HashedKey> {
  private final byte[] bytes;
  private final int hash;

  HashedKey(byte[] bytes) {
    this.bytes = bytes;
    this.hash = Checksums.computeCrc32c(bytes, 0, bytes.length);
  }

  byte[] getBytes() {
    return bytes;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof HashedKey key && Arrays.equals(bytes, key.bytes);
  }

  @Override
  public int hashCode() {
    return hash;
  }

  @Override
  public int compareTo(HashedKey other) {
    return Arrays.compareUnsigned(bytes, other.bytes);
  }
}
