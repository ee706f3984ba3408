package dev.anabranch.cluster.wal;

import com.google.common.primitives.Ints;
import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.StorageCorruptionException;
import dev.anabranch.cluster.storage.ValueFile;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The number of the log's newest segment, stored outside the log's directory. Without it, a log
 * whose last segments are missing would look complete, and one without segments would look new.
 */
final class LastSegmentFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(LastSegmentFile.class);
  private static final String PATH = "write-ahead-log.head";
  private static final int FORMAT_VERSION = 1;

  private final ValueFile file;

  LastSegmentFile(Disk disk) {
    file = new ValueFile(disk, PATH, FORMAT_VERSION);
  }

  /** Returns 0 if the file is missing or corrupt. */
  int readSegment() throws IOException {
    try {
      byte[] value = file.readValue();
      return value == null ? 0 : Ints.fromByteArray(value);
    } catch (StorageCorruptionException exception) {
      LOGGER.warn("File {} is corrupt, and will be written again", PATH, exception);
      return 0;
    }
  }

  /** Call it once the header of {@code segment} is durable. */
  void writeSegment(int segment) throws IOException {
    file.writeValue(Ints.toByteArray(segment));
  }
}
