package dev.anabranch.cluster.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** Writes a file in which nothing after the latest write is of value. One thread uses it. */
public interface LogOutput extends Closeable {
  /**
   * Writes all of {@code source} at {@code position}, which is at most the file's size. It may also
   * write zeros after it, up to the end of a block.
   */
  void write(long position, ByteBuffer source) throws IOException;

  /** Makes the earlier writes durable. */
  void sync() throws IOException;
}
