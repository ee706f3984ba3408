package dev.anabranch.cluster.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Reads from several files of {@link Disk#openUncachedFile} at once. One thread uses it at a time.
 */
public interface BlockReader extends AutoCloseable {
  int MAX_READ_COUNT = 16;

  /**
   * {@code blocks} is part of a buffer from {@link DirectChannels#allocateBlocks}.
   *
   * @param listener runs in the reading thread once {@code blocks} is full, and must not throw
   */
  record BlockRead(DiskFile file, long position, ByteBuffer blocks, Runnable listener) {}

  /**
   * Makes at most {@link #MAX_READ_COUNT} reads in any order. The listener of a read that fails or
   * ends early does not run.
   */
  default void readBlocks(List<BlockRead> reads) {
    reads.forEach(BlockReader::readSynchronously);
  }

  @Override
  default void close() throws IOException {}

  static void readSynchronously(BlockRead read) {
    try {
      if (read.file().read(read.position(), read.blocks().slice()) == read.blocks().remaining()) {
        read.listener().run();
      }
    } catch (IOException _) {
      // The caller repeats the read by itself, which reports the cause.
    }
  }
}
