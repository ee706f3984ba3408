package dev.anabranch.cluster.storage;

import java.util.Arrays;

/** The keys from {@code startKey} to before {@code endKey}. */
record KeyRange(byte[] startKey, byte[] endKey) {
  boolean contains(byte[] key) {
    return Arrays.compareUnsigned(startKey, key) <= 0 && Arrays.compareUnsigned(key, endKey) < 0;
  }
}
