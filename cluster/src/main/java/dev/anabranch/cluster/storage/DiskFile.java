package dev.anabranch.cluster.storage;

import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file of a {@link Disk}. Reads can run concurrently with one writer. */
public interface DiskFile extends LogOutput {
  long getSize() throws IOException;

  /** Fills {@code target} from {@code position}, or reads to the end. Returns the byte count. */
  int read(long position, ByteBuffer target) throws IOException;

  /** Writes all remaining bytes of {@code source} at {@code position}. */
  @Override
  void write(long position, ByteBuffer source) throws IOException;

  void truncate(long size) throws IOException;

  /** Makes the content and size durable. */
  @Override
  void sync() throws IOException;
}
