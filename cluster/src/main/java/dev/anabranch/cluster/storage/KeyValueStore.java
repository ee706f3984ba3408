package dev.anabranch.cluster.storage;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state of all replicas on a node. Thread-safe. It has no log of its own: a crash keeps a
 * prefix of the batches, which includes all that precede the last {@link #flush}.
 */
public interface KeyValueStore extends KeyValueReader, AutoCloseable {
  /** Atomically applies the writes that {@code batch} makes. */
  void write(Consumer<KeyValueWriter> batch);

  /** Blocks until all earlier batches are durable. */
  void flush();

  /** Like {@link #flush}, but can take seconds, in order to leave the processors to requests. */
  default void flushPaced() {
    flush();
  }

  /** Returns 0 while compactions keep up, and rises to 1 shortly before writes would stall. */
  default double getWritePressure() {
    return 0;
  }

  Snapshot openSnapshot();

  @Override
  default byte @Nullable [] get(byte[] key) {
    try (Snapshot snapshot = openSnapshot()) {
      return snapshot.get(key);
    }
  }

  @Override
  default void scan(byte[] startKey, byte[] endKey, RowVisitor visitor) {
    try (Snapshot snapshot = openSnapshot()) {
      snapshot.scan(startKey, endKey, visitor);
    }
  }

  @Override
  default void scanReverse(byte[] startKey, byte[] endKey, RowVisitor visitor) {
    try (Snapshot snapshot = openSnapshot()) {
      snapshot.scanReverse(startKey, endKey, visitor);
    }
  }

  @Override
  void close();

  /** A view that later writes do not change. */
  interface Snapshot extends KeyValueReader, AutoCloseable {
    @Override
    void close();
  }
}
