package dev.anabranch.cluster.storage;

import java.util.function.Consumer;

/** A store that can extend a value without reading or rewriting it. */
public interface AppendableStore extends KeyValueStore {
  /** Like {@link #write}. */
  void writeWithAppends(Consumer<? super AppendingWriter> batch);

  @Override
  default void write(Consumer<KeyValueWriter> batch) {
    writeWithAppends(batch);
  }

  /** Collects the writes of one batch. */
  interface AppendingWriter extends KeyValueWriter {
    /** Adds {@code suffix} to the value of {@code key}. An absent value counts as empty. */
    void append(byte[] key, byte[] suffix);

    /** Says how large the values were that the batch deletes, so that their space is reclaimed. */
    default void reportDeletedBytes(long byteCount) {}

    /** Like {@link #reportDeletedBytes}, for one value that is too large for an extent. */
    default void reportDeletedLargeValue(int byteCount) {}
  }
}
