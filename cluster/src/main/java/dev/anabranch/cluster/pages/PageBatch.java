package dev.anabranch.cluster.pages;

import static dev.anabranch.cluster.pages.PageFormat.BLOCK_BYTES;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.BlockWriter;
import dev.anabranch.cluster.storage.BlockWriter.BlockWrite;
import dev.anabranch.cluster.storage.DirectChannels;
import dev.anabranch.cluster.storage.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Encodes pages of any files, and writes them together. One thread uses it. */
final class PageBatch implements AutoCloseable {
  private static final int MAX_PAGE_COUNT = 256;

  private final BlockWriter writer;
  private final ByteBuffer buffer = DirectChannels.allocateBlocks(MAX_PAGE_COUNT);
  private final List<BlockWrite> writes = new ArrayList<>();

  // The run of consecutive pages at the end of the buffer, which becomes one write.
  private @Nullable DiskFile runFile;
  private long runEndPageIndex;
  private int runPageCount;

  PageBatch(BlockWriter writer) {
    this.writer = writer;
  }

  /** The page must not have been added since the last {@link #flushPages}. */
  void addPage(DiskFile file, long pageIndex, ByteString content) throws IOException {
    if (!file.equals(runFile) || pageIndex != runEndPageIndex) {
      finishRun();
    }
    if (!buffer.hasRemaining() || writes.size() == BlockWriter.MAX_WRITE_COUNT) {
      flushPages();
    }
    PageFormat.encodePage(pageIndex, content, buffer);
    runFile = file;
    runEndPageIndex = pageIndex + 1;
    runPageCount++;
  }

  /** Writes the added pages, without a sync. After a failure they are discarded. */
  void flushPages() throws IOException {
    finishRun();
    try {
      writer.writeBlocks(writes);
    } finally {
      writes.clear();
      buffer.clear();
    }
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }

  private void finishRun() {
    if (runFile != null) {
      int byteCount = runPageCount * BLOCK_BYTES;
      writes.add(
          new BlockWrite(
              runFile,
              runEndPageIndex * BLOCK_BYTES - byteCount,
              buffer.slice(buffer.position() - byteCount, byteCount)));
    }
    runFile = null;
    runPageCount = 0;
  }
}
