package dev.anabranch.cluster.storage;

import dev.anabranch.cluster.storage.LinuxCalls.SystemCall;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file with {@code O_DIRECT}. It copies a heap buffer through an aligned native one. The JDK
 * would do that itself, but it leaks each buffer of the thread's cache that is not aligned.
 */
final class AlignedFile implements DiskFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(AlignedFile.class);
  private static final int AT_FDCWD = -100;
  private static final int NO_DESCRIPTOR = -1;

  private final DiskFile directFile;
  private final Path path;
  private int descriptor = NO_DESCRIPTOR;
  private int retainCount;
  private boolean isClosed;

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
    isClosed = true;
    try (directFile) {
      closeUnusedDescriptor();
    }
  }

  /** Opens the file a second time, because a channel does not reveal its descriptor. */
  synchronized int getDescriptor() throws IOException {
    if (isClosed) {
      throw new ClosedChannelException();
    }
    if (descriptor == NO_DESCRIPTOR) {
      try (Arena arena = Arena.ofConfined()) {
        long pathAddress = arena.allocateFrom(path.toString()).address();
        descriptor =
            (int)
                LinuxCalls.invokeCall(
                    SystemCall.OPENAT, AT_FDCWD, pathAddress, LinuxCalls.getDirectFlags());
      }
    }
    return descriptor;
  }

  /** Until {@link #releaseDescriptor}, {@link #close} cannot give the number to another file. */
  synchronized int retainDescriptor() throws IOException {
    int result = getDescriptor();
    retainCount++;
    return result;
  }

  synchronized void releaseDescriptor() {
    retainCount--;
    try {
      closeUnusedDescriptor();
    } catch (IOException exception) {
      LOGGER.debug("Cannot close {}", path, exception);
    }
  }

  private void closeUnusedDescriptor() throws IOException {
    if (isClosed && retainCount == 0 && descriptor != NO_DESCRIPTOR) {
      int unusedDescriptor = descriptor;
      descriptor = NO_DESCRIPTOR;
      LinuxCalls.invokeCall(SystemCall.CLOSE, unusedDescriptor);
    }
  }

  private static ByteBuffer allocateBuffer(Arena arena, int byteCount) {
    return arena.allocate(byteCount, DirectChannels.BLOCK_BYTES).asByteBuffer();
  }
}
