package dev.anabranch.cluster.pages;

import dev.anabranch.cluster.storage.KeyValueReader;
import org.jspecify.annotations.Nullable;

/** One snapshot of a group's rows and pages. */
public interface GroupReader extends KeyValueReader, PageReader {
  static GroupReader combineReaders(KeyValueReader rows, PageReader pages) {
    return new GroupReader() {
      @Override
      public byte @Nullable [] get(byte[] key) {
        return rows.get(key);
      }

      @Override
      public void scan(byte[] startKey, byte[] endKey, RowVisitor visitor) {
        rows.scan(startKey, endKey, visitor);
      }

      @Override
      public void scanReverse(byte[] startKey, byte[] endKey, RowVisitor visitor) {
        rows.scanReverse(startKey, endKey, visitor);
      }

      @Override
      public byte[] readPages(long firstPageIndex, int pageCount) {
        return pages.readPages(firstPageIndex, pageCount);
      }
    };
  }
}
