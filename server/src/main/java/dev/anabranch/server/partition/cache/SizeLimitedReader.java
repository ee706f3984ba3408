package dev.anabranch.server.partition.cache;

import dev.anabranch.cluster.pages.GroupReader;
import org.jspecify.annotations.Nullable;

/** Aborts a query before it parses values beyond a total size. Confined to the query's thread. */
final class SizeLimitedReader implements GroupReader {
  private final GroupReader base;
  private long remainingBytes;

  /** The query has read more than {@code limitBytes}. */
  static final class LimitExceededException extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  SizeLimitedReader(GroupReader base, long limitBytes) {
    this.base = base;
    this.remainingBytes = limitBytes;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    byte[] value = base.get(key);
    countBytes(value == null ? 0 : value.length);
    return value;
  }

  @Override
  public void scan(byte[] startKey, byte[] endKey, RowVisitor visitor) {
    base.scan(startKey, endKey, wrapVisitor(visitor));
  }

  @Override
  public void scanReverse(byte[] startKey, byte[] endKey, RowVisitor visitor) {
    base.scanReverse(startKey, endKey, wrapVisitor(visitor));
  }

  @Override
  public byte[] readPages(long firstPageIndex, int pageCount) {
    countBytes(pageCount * PAGE_BYTES);
    return base.readPages(firstPageIndex, pageCount);
  }

  private SliceVisitor wrapVisitor(RowVisitor visitor) {
    return (key, bytes, offset, length) -> {
      countBytes(length);
      return visitor.visitSlice(key, bytes, offset, length);
    };
  }

  private void countBytes(int byteCount) {
    remainingBytes -= byteCount;
    if (remainingBytes < 0) {
      throw new LimitExceededException();
    }
  }
}
