package dev.anabranch.cluster.storage;

import static com.google.common.base.Preconditions.checkState;

import org.jspecify.annotations.Nullable;

/** Reads through {@code reader}, which is a view of {@code base}. */
final class ReaderSnapshot implements KeyValueStore.Snapshot {
  private final KeyValueStore.Snapshot base;
  private final KeyValueReader reader;
  private volatile boolean isClosed;

  ReaderSnapshot(KeyValueStore.Snapshot base, KeyValueReader reader) {
    this.base = base;
    this.reader = reader;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    return getReader().get(key);
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, RowVisitor visitor) {
    getReader().scan(startKey, endKey, visitor);
  }

  @Override
  public void scanReverse(byte[] startKey, byte[] endKey, RowVisitor visitor) {
    getReader().scanReverse(startKey, endKey, visitor);
  }

  @Override
  public void close() {
    isClosed = true;
    base.close();
  }

  private KeyValueReader getReader() {
    checkState(!isClosed, "the snapshot is closed");
    return reader;
  }
}
