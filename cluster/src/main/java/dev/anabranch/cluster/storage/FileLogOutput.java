package dev.anabranch.cluster.storage;

import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A {@link LogOutput} that bypasses the page cache. With {@code O_DIRECT} and {@code O_DSYNC}, one
 * system call writes whole blocks and makes them durable. A batch that exceeds the buffer is
 * written in parts and then synced, so that it too waits for the device only once. See
 * journal/write-ahead-log.md.
 *
 * <p>A write that starts inside a block writes that block's earlier bytes again, unchanged, as the
 * page cache would.
 */
final class FileLogOutput implements LogOutput {
  private static final int BLOCK_BYTES = DirectChannels.BLOCK_BYTES;
  private static final int BUFFER_BYTES = 1 << 20;
  private static final byte[] ZERO_BLOCK = new byte[BLOCK_BYTES];

  private final FileChannel channel;
  private final FileChannel synchronousChannel;
  private final Arena arena;

  /** Holds the bytes before {@link #endPosition}, from the start of a block. */
  private final ByteBuffer buffer;

  private long endPosition;
  private boolean hasBufferedWrite;
  private boolean hasUnsyncedBlocks;

  private FileLogOutput(Path file, OpenOption directOption) throws IOException {
    channel = FileChannel.open(file, READ, WRITE, directOption);
    try {
      synchronousChannel = FileChannel.open(file, WRITE, DSYNC, directOption);
    } catch (IOException exception) {
      channel.close();
      throw exception;
    }
    arena = Arena.ofShared();
    buffer = arena.allocate(BUFFER_BYTES, BLOCK_BYTES).asByteBuffer();
  }

  /** Returns null unless the file system of {@code file} supports direct, synchronous writes. */
  static @Nullable FileLogOutput tryOpen(Path file) {
    return DirectChannels.tryOpen(file, option -> new FileLogOutput(file, option));
  }

  @Override
  public void write(long position, ByteBuffer source) throws IOException {
    if (position != endPosition) {
      writeWithoutSync();
      readBlockPrefix(position);
    }
    while (source.hasRemaining()) {
      if (!buffer.hasRemaining()) {
        writeWithoutSync();
      }
      int byteCount = Math.min(source.remaining(), buffer.remaining());
      buffer.put(source.slice(source.position(), byteCount));
      source.position(source.position() + byteCount);
      endPosition += byteCount;
      hasBufferedWrite = true;
    }
  }

  @Override
  public void sync() throws IOException {
    if (hasUnsyncedBlocks) {
      writeWithoutSync();
      channel.force(false);
      hasUnsyncedBlocks = false;
    } else if (hasBufferedWrite) {
      writeBlocks(synchronousChannel);
    }
  }

  /** Discards writes that have not been synced and are still in the buffer. */
  @Override
  public void close() throws IOException {
    if (channel.isOpen()) {
      try (arena;
          synchronousChannel) {
        channel.close();
      }
    }
  }

  private void writeWithoutSync() throws IOException {
    if (hasBufferedWrite) {
      hasUnsyncedBlocks = true;
      writeBlocks(channel);
    }
  }

  private void readBlockPrefix(long position) throws IOException {
    int prefixBytes = (int) (position % BLOCK_BYTES);
    buffer.clear().limit(BLOCK_BYTES);
    if (prefixBytes > 0 && channel.read(buffer, position - prefixBytes) < prefixBytes) {
      throw new IOException("position " + position + " is beyond the end of the log file");
    }
    buffer.clear().position(prefixBytes);
    endPosition = position;
  }

  /** Writes the buffer, padded with zeros, and keeps its incomplete last block. */
  private void writeBlocks(FileChannel target) throws IOException {
    int dataBytes = buffer.position();
    long startPosition = endPosition - dataBytes;
    buffer.put(ZERO_BLOCK, 0, Math.floorMod(-dataBytes, BLOCK_BYTES)).flip();
    while (buffer.hasRemaining()) {
      target.write(buffer, startPosition + buffer.position());
    }
    buffer.limit(dataBytes).position(dataBytes - dataBytes % BLOCK_BYTES).compact();
    hasBufferedWrite = false;
  }
}
