package dev.anabranch.cluster.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Writes to several files of {@link Disk#openUncachedFile} at once. One thread uses it. */
public interface BlockWriter extends AutoCloseable {
  /** A device serves a sync of the log after the writes that it already has. */
  int MAX_WRITE_COUNT = 32;

  /** {@code blocks} is part of a buffer from {@link DirectChannels#allocateBlocks}. */
  record BlockWrite(DiskFile file, long position, ByteBuffer blocks) {}

  /** Makes at most {@link #MAX_WRITE_COUNT} writes, which must not overlap, in any order. */
  default void writeBlocks(List<BlockWrite> writes) throws IOException {
    for (BlockWrite write : writes) {
      write.file().write(write.position(), write.blocks());
    }
  }

  @Override
  default void close() throws IOException {}
}
