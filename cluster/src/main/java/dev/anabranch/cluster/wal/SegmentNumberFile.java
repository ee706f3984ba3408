package dev.anabranch.cluster.wal;

import com.google.common.primitives.Ints;
import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.StorageCorruptionException;
import dev.anabranch.cluster.storage.ValueFile;
import java.io.IOException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The number of the log's oldest or newest segment, stored outside the log's directory. Without
 * them, a log whose first or last segments are missing would look complete.
 */
final class SegmentNumberFile {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentNumberFile.class);
  private static final int FORMAT_VERSION = 1;

  private final String path;
  private final ValueFile file;

  private SegmentNumberFile(Disk disk, String path) {
    this.path = path;
    file = new ValueFile(disk, path, FORMAT_VERSION);
  }

  /** Write it before earlier segments are deleted. */
  static SegmentNumberFile forFirstSegment(Disk disk) {
    return new SegmentNumberFile(disk, "write-ahead-log.tail");
  }

  /** Write it once the segment's header is durable. */
  static SegmentNumberFile forLastSegment(Disk disk) {
    return new SegmentNumberFile(disk, "write-ahead-log.head");
  }

  /** Returns 0 if the file is missing or corrupt. */
  int readSegment() throws IOException {
    try {
      byte[] value = file.readValue();
      return value == null ? 0 : Ints.fromByteArray(value);
    } catch (StorageCorruptionException exception) {
      LOGGER.warn("File {} is corrupt, and will be written again", path, exception);
      return 0;
    }
  }

  void writeSegment(int segment) throws IOException {
    file.writeValue(Ints.toByteArray(segment));
  }
}
