package dev.anabranch.cluster.storage;

import dev.anabranch.cluster.storage.LinuxCalls.SystemCall;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/**
 * A file with {@code O_DIRECT}. It copies a heap buffer through an aligned native one. The JDK
 * would do that itself, but it leaks each buffer of the thread's cache that is not aligned.
 */
final class AlignedFile implements DiskFile {
  private static final int AT_FDCWD = -100;
  private static final int NO_DESCRIPTOR = -1;

  private final DiskFile directFile;
  private final Path path;
  private int writeDescriptor = NO_DESCRIPTOR;

  AlignedFile(DiskFile directFile, Path path) {
    this.directFile = directFile;
    this.path = path;
  }

  @Override
  public long getSize() throws IOException {
    return directFile.getSize();
  }

  @Override
  public int read(long position, ByteBuffer target) throws IOException {
    if (target.isDirect()) {
      return directFile.read(position, target);
    }
    try (Arena arena = Arena.ofConfined()) {
      ByteBuffer buffer = allocateBuffer(arena, target.remaining());
      int byteCount = directFile.read(position, buffer);
      target.put(buffer.flip());
      return byteCount;
    }
  }

  @Override
  public void write(long position, ByteBuffer source) throws IOException {
    if (source.isDirect()) {
      directFile.write(position, source);
      return;
    }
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
  public synchronized void close() throws IOException {
    int descriptor = writeDescriptor;
    writeDescriptor = NO_DESCRIPTOR;
    try (directFile) {
      if (descriptor != NO_DESCRIPTOR) {
        LinuxCalls.invokeCall(SystemCall.CLOSE, descriptor);
      }
    }
  }

  /** Opens the file a second time, because a channel does not reveal its descriptor. */
  synchronized int getWriteDescriptor() throws IOException {
    if (writeDescriptor == NO_DESCRIPTOR) {
      try (Arena arena = Arena.ofConfined()) {
        long pathAddress = arena.allocateFrom(path.toString()).address();
        writeDescriptor =
            (int)
                LinuxCalls.invokeCall(
                    SystemCall.OPENAT, AT_FDCWD, pathAddress, LinuxCalls.getDirectWriteFlags());
      }
    }
    return writeDescriptor;
  }

  private static ByteBuffer allocateBuffer(Arena arena, int byteCount) {
    return arena.allocate(byteCount, DirectChannels.BLOCK_BYTES).asByteBuffer();
  }
}
