package dev.anabranch.cluster.storage;

import java.util.Arrays;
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

    /**
     * Receives a value that is a part of {@code bytes}. A visitor overrides it to avoid the copy.
     */
    default boolean visitSlice(byte[] key, byte[] bytes, int offset, int length) {
      return visit(
          key, length == bytes.length ? bytes : Arrays.copyOfRange(bytes, offset, offset + length));
    }
  }

  /** A visitor that needs no copy of a value. */
  @FunctionalInterface
  interface SliceVisitor extends RowVisitor {
    @Override
    boolean visitSlice(byte[] key, byte[] bytes, int offset, int length);

    @Override
    default boolean visit(byte[] key, byte[] value) {
      return visitSlice(key, value, 0, value.length);
    }
  }
}
