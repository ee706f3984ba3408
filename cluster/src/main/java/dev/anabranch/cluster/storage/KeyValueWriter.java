package dev.anabranch.cluster.storage;

/** Collects writes in order. The caller must not modify an array afterwards. */
public interface KeyValueWriter {
  void put(byte[] key, byte[] value);

  void delete(byte[] key);

  /** Deletes the rows from {@code startKey} to before {@code endKey}. */
  void deleteRange(byte[] startKey, byte[] endKey);
}
