package dev.anabranch.cluster.wal;

import com.google.common.primitives.Longs;
import dev.anabranch.cluster.storage.Checksums;
import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.DiskFile;
import dev.anabranch.cluster.storage.LogOutput;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * The end of a log's synced records, for a log that no peer can repair. Without it, damage to the
 * last batch would look like a torn write, which is dropped. It costs a second sync for each batch.
 *
 * <p>The file holds the position and its CRC-32C, and is overwritten in place. A power cut can tear
 * that write, but then no record of the batch has been acknowledged.
 */
final class EndPositionFile implements Closeable {
  static final String PATH = "write-ahead-log.end";

  private static final int BYTES = Long.BYTES + Integer.BYTES;

  private final LogOutput output;

  private EndPositionFile(LogOutput output) {
    this.output = output;
  }

  static EndPositionFile create(Disk disk, long endPosition) throws IOException {
    disk.openFile(PATH).close();
    var file = new EndPositionFile(disk.openLogOutput(PATH));
    file.writePosition(endPosition);
    disk.syncDirectory("");
    return file;
  }

  /** Returns 0 if the file is missing, torn or corrupt. */
  static long readPosition(Disk disk) throws IOException {
    if (!disk.listFiles("").contains(PATH)) {
      return 0;
    }
    ByteBuffer content = ByteBuffer.allocate(BYTES);
    try (DiskFile file = disk.openFile(PATH)) {
      file.read(0, content);
    }
    long position = content.getLong(0);
    return content.getInt(Long.BYTES) == computeChecksum(position) ? position : 0;
  }

  /** Call it once the records before {@code endPosition} are durable. */
  void writePosition(long endPosition) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(BYTES).putLong(endPosition);
    output.write(0, content.putInt(computeChecksum(endPosition)).flip());
    output.sync();
  }

  @Override
  public void close() throws IOException {
    output.close();
  }

  private static int computeChecksum(long position) {
    return Checksums.computeCrc32c(Longs.toByteArray(position), 0, Long.BYTES);
  }
}
