package dev.anabranch.cluster.storage;

import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link LogOutput} that bypasses the page cache. With {@code O_DIRECT} and {@code O_DSYNC}, one
 * system call writes whole blocks and makes them durable. See journal/write-ahead-log.md.
 *
 * <p>A write that starts inside a block writes that block's earlier bytes again, unchanged, as the
 * page cache would.
 */
final class FileLogOutput implements LogOutput {
  private static final Logger LOGGER = LoggerFactory.getLogger(FileLogOutput.class);
  private static final int BLOCK_BYTES = 4096;
  private static final int BUFFER_BYTES = 1 << 20;
  private static final byte[] ZERO_BLOCK = new byte[BLOCK_BYTES];

  private final FileChannel channel;
  private final Arena arena = Arena.ofShared();

  /** Between writes it starts with the bytes of the block that precede {@link #endPosition}. */
  private final ByteBuffer buffer = arena.allocate(BUFFER_BYTES, BLOCK_BYTES).asByteBuffer();

  private long endPosition;

  private FileLogOutput(FileChannel channel) {
    this.channel = channel;
  }

  /** Returns null unless the file system of {@code file} supports direct, synchronous writes. */
  static @Nullable FileLogOutput tryOpen(Path file) {
    try {
      // Outside Linux, O_DSYNC does not always flush the device's cache.
      return "Linux".equals(System.getProperty("os.name"))
              && BLOCK_BYTES % Files.getFileStore(file).getBlockSize() == 0
          ? new FileLogOutput(FileChannel.open(file, READ, WRITE, DSYNC, getDirectOption()))
          : null;
    } catch (IOException | ReflectiveOperationException | UnsupportedOperationException exception) {
      LOGGER.debug("Writing {} through the page cache: {}", file, exception.toString());
      return null;
    }
  }

  /**
   * The JDK exports this option, but a direct reference gets a warning that cannot be suppressed.
   */
  private static OpenOption getDirectOption() throws ReflectiveOperationException {
    return (OpenOption)
        Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
  }

  @Override
  public void write(long position, ByteBuffer source) throws IOException {
    if (position != endPosition) {
      readBlockPrefix(position);
    }
    while (source.hasRemaining()) {
      int byteCount = Math.min(source.remaining(), buffer.remaining());
      long startPosition = endPosition - buffer.position();
      buffer.put(source.slice(source.position(), byteCount));
      source.position(source.position() + byteCount);
      writeBlocks(startPosition);
      endPosition += byteCount;
    }
  }

  @Override
  public void sync() {
    // Each write was durable when it returned.
  }

  @Override
  public void close() throws IOException {
    if (channel.isOpen()) {
      try (arena) {
        channel.close();
      }
    }
  }

  private void readBlockPrefix(long position) throws IOException {
    int prefixBytes = (int) (position % BLOCK_BYTES);
    buffer.clear().put(0, ZERO_BLOCK).limit(BLOCK_BYTES);
    if (prefixBytes > 0 && channel.read(buffer, position - prefixBytes) < prefixBytes) {
      throw new IOException("position " + position + " is beyond the end of the log file");
    }
    buffer.clear().position(prefixBytes);
    endPosition = position;
  }

  /** Writes the buffer, padded with zeros, and keeps its incomplete last block. */
  private void writeBlocks(long startPosition) throws IOException {
    int dataBytes = buffer.position();
    buffer.put(ZERO_BLOCK, 0, Math.floorMod(-dataBytes, BLOCK_BYTES)).flip();
    while (buffer.hasRemaining()) {
      channel.write(buffer, startPosition + buffer.position());
    }
    buffer.limit(dataBytes).position(dataBytes - dataBytes % BLOCK_BYTES).compact();
  }
}
