package dev.anabranch.cluster.storage;

import java.util.function.Consumer;

/**
 * The state of all replicas on a node. Thread-safe. It has no log of its own: a crash keeps a
 * prefix of the batches, which includes all that precede the last {@link #flush}.
 */
public interface KeyValueStore extends KeyValueReader, AutoCloseable {
  /** Atomically applies the writes that {@code batch} makes. */
  void write(Consumer<KeyValueWriter> batch);

  /** Blocks until all earlier batches are durable. */
  void flush();

  Snapshot openSnapshot();

  @Override
  void close();

  /** A view that later writes do not change. */
  interface Snapshot extends KeyValueReader, AutoCloseable {
    @Override
    void close();
  }
}
