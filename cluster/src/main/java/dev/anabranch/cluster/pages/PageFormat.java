package dev.anabranch.cluster.pages;

import static dev.anabranch.cluster.pages.PageReader.PAGE_BYTES;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.Checksums;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.zip.CRC32C;

/**
 * A page on disk is one block: its content, and the CRC32C of that content XOR the page's index. A
 * block of zeros is valid too, so only {@link PageChecksums} shows that a page is the expected one.
 */
final class PageFormat {
  static final int BLOCK_BYTES = PAGE_BYTES + Integer.BYTES;

  private static final byte[] ZERO_BLOCK = new byte[BLOCK_BYTES];

  private PageFormat() {}

  static void encodePage(long pageIndex, ByteString content, ByteBuffer target) {
    int offset = target.position();
    content.copyTo(target);
    target.put(ZERO_BLOCK, 0, PAGE_BYTES - content.size());
    var checksum = new CRC32C();
    checksum.update(target.slice(offset, PAGE_BYTES));
    target.putInt((int) (checksum.getValue() ^ pageIndex));
  }

  /** Copies the next page of {@code source} to {@code pages}, and returns whether it is valid. */
  static boolean decodePage(long pageIndex, ByteBuffer source, byte[] pages, int offset) {
    source.get(pages, offset, PAGE_BYTES);
    int checksum = source.getInt();
    return checksum == (Checksums.computeCrc32c(pages, offset, PAGE_BYTES) ^ (int) pageIndex)
        || (checksum == 0
            && Arrays.equals(pages, offset, offset + PAGE_BYTES, ZERO_BLOCK, 0, PAGE_BYTES));
  }
}
