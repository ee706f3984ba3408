package dev.anabranch.cluster.storage;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Opens files with {@code O_DIRECT}, whose reads and writes bypass the page cache. */
public final class DirectChannels {
  /** Positions and lengths must be multiples of this. */
  public static final int BLOCK_BYTES = 4096;

  private static final Logger LOGGER = LoggerFactory.getLogger(DirectChannels.class);

  /** Opens one or more channels with {@code directOption}. */
  interface Opener<T> {
    T openChannels(OpenOption directOption) throws IOException;
  }

  private DirectChannels() {}

  /** Returns a zeroed buffer that an uncached file reads and writes without a copy. */
  public static ByteBuffer allocateBlocks(int blockCount) {
    return Arena.ofAuto().allocate((long) blockCount * BLOCK_BYTES, BLOCK_BYTES).asByteBuffer();
  }

  /** Returns null unless the file system of {@code file} supports direct, synchronous writes. */
  static <T> @Nullable T tryOpen(Path file, Opener<T> opener) {
    try {
      // Outside Linux, O_DSYNC does not always flush the device's cache.
      return "Linux".equals(System.getProperty("os.name"))
              && BLOCK_BYTES % Files.getFileStore(file).getBlockSize() == 0
          ? opener.openChannels(getDirectOption())
          : null;
    } catch (IOException | ReflectiveOperationException | UnsupportedOperationException exception) {
      LOGGER.debug("Using the page cache for {}: {}", file, exception.toString());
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
}
