package dev.anabranch.cluster.storage;

import static dev.anabranch.cluster.storage.DirectChannels.BLOCK_BYTES;

import dev.anabranch.cluster.storage.BlockWriter.BlockWrite;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Collects blocks of any files in one buffer, and writes them together. One thread uses it. */
public final class BlockBatch implements AutoCloseable {
  static final int MAX_BYTES = 1 << 20;

  private final BlockWriter writer;
  private final ByteBuffer buffer = DirectChannels.allocateBlocks(MAX_BYTES / BLOCK_BYTES);
  private final List<BlockWrite> writes = new ArrayList<>();

  public BlockBatch(BlockWriter writer) {
    this.writer = writer;
  }

  /**
   * Returns a buffer that the caller must fill before its next call. The blocks must not have been
   * added since the last {@link #flushBlocks}. Consecutive ones become one write.
   */
  public ByteBuffer addBlocks(DiskFile file, long position, int byteCount) throws IOException {
    if (byteCount > buffer.remaining()
        || (writes.size() == BlockWriter.MAX_WRITE_COUNT && !followsLastWrite(file, position))) {
      flushBlocks();
    }
    int offset = buffer.position();
    int earlierBytes = followsLastWrite(file, position) ? writes.removeLast().blocks().limit() : 0;
    ByteBuffer blocks = buffer.slice(offset - earlierBytes, earlierBytes + byteCount);
    writes.add(new BlockWrite(file, position - earlierBytes, blocks));
    buffer.position(offset + byteCount);
    return buffer.slice(offset, byteCount);
  }

  /** Writes the added blocks, without a sync. After a failure they are discarded. */
  public void flushBlocks() throws IOException {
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

  private boolean followsLastWrite(DiskFile file, long position) {
    if (writes.isEmpty()) {
      return false;
    }
    BlockWrite last = writes.getLast();
    return last.file().equals(file) && last.position() + last.blocks().limit() == position;
  }
}
