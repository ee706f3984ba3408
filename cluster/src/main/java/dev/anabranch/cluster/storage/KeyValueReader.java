package dev.anabranch.cluster.storage;

import org.jspecify.annotations.Nullable;

/** Blocking reads of keys in unsigned lexicographic order. The caller must not modify a result. */
public interface KeyValueReader {
  byte @Nullable [] get(byte[] key);

  /** Visits the rows from {@code startKey} to before {@code endKey}, in ascending order. */
  void scan(byte[] startKey, byte[] endKey, RowVisitor visitor);

  /** Visits the same rows as {@link #scan}, in descending order. */
  void scanReverse(byte[] startKey, byte[] endKey, RowVisitor visitor);

  /** Receives the rows of a scan. */
  @FunctionalInterface
  interface RowVisitor {
    /** Returns whether the scan continues. */
    boolean visit(byte[] key, byte[] value);
  }
}
