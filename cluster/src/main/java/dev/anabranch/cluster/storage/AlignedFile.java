package dev.anabranch.cluster.storage;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;

/**
 * Copies each read and write of a file with {@code O_DIRECT} through an aligned native buffer. For
 * a heap buffer the JDK would do that itself, but it leaks each buffer of the thread's cache that
 * is not aligned.
 */
record AlignedFile(DiskFile directFile) implements DiskFile {
  @Override
  public long getSize() throws IOException {
    return directFile.getSize();
  }

  @Override
  public int read(long position, ByteBuffer target) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer buffer = allocateBuffer(arena, target.remaining());
      int byteCount = directFile.read(position, buffer);
      target.put(buffer.flip());
      return byteCount;
    }
  }

  @Override
  public void write(long position, ByteBuffer source) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      directFile.write(position, allocateBuffer(arena, source.remaining()).put(source).flip());
    }
  }

  @Override
  public void truncate(long size) throws IOException {
    directFile.truncate(size);
  }

  @Override
  public void sync() throws IOException {
    directFile.sync();
  }

  @Override
  public void close() throws IOException {
    directFile.close();
  }

  private static ByteBuffer allocateBuffer(Arena arena, int byteCount) {
    return arena.allocate(byteCount, DirectChannels.BLOCK_BYTES).asByteBuffer();
  }
}
