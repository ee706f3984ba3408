package dev.anabranch.cluster.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A file that holds one small value. After a crash it holds the last value whose write returned, or
 * the value whose write was in progress. Calls block, and must not run concurrently.
 *
 * <p>The format is a 32-bit format version, the value, and a CRC-32C of both. A write syncs a
 * temporary file, renames it and syncs the directory.
 */
public final class ValueFile {
  private static final int OVERHEAD_BYTES = 2 * Integer.BYTES;

  private final Disk disk;
  private final String path;
  private final int formatVersion;

  /** {@code formatVersion} identifies the encoding of the value. */
  public ValueFile(Disk disk, String path, int formatVersion) {
    this.disk = disk;
    this.path = path;
    this.formatVersion = formatVersion;
  }

  /**
   * Returns the value, or null if none has been written. The value is durable when this returns.
   *
   * @throws StorageCorruptionException if the checksum does not match
   * @throws IOException if the file has another format version, or cannot be read
   */
  public byte @Nullable [] readValue() throws IOException {
    if (!disk.listFiles(getDirectory()).contains(path.substring(path.lastIndexOf('/') + 1))) {
      return null;
    }
    // An earlier process can have died between its rename and its directory sync.
    disk.syncDirectory(getDirectory());
    try (DiskFile file = disk.openFile(path)) {
      ByteBuffer content = ByteBuffer.allocate(Math.toIntExact(file.getSize()));
      file.read(0, content);
      return decodeValue(content.array());
    }
  }

  /** Durably replaces the value. */
  public void writeValue(byte[] value) throws IOException {
    ByteBuffer content = ByteBuffer.allocate(value.length + OVERHEAD_BYTES);
    content.putInt(formatVersion).put(value);
    content.putInt(Checksums.computeCrc32c(content.array(), 0, content.position())).flip();
    String temporaryPath = path + ".tmp";
    try (DiskFile file = disk.openFile(temporaryPath)) {
      file.truncate(0);
      file.write(0, content);
      file.sync();
    }
    disk.renameFile(temporaryPath, path);
    disk.syncDirectory(getDirectory());
  }

  private byte[] decodeValue(byte[] bytes) throws IOException {
    ByteBuffer content = ByteBuffer.wrap(bytes);
    int checksumOffset = content.capacity() - Integer.BYTES;
    if (content.capacity() < OVERHEAD_BYTES
        || content.getInt(checksumOffset) != Checksums.computeCrc32c(bytes, 0, checksumOffset)) {
      throw new StorageCorruptionException("checksum mismatch in file " + path);
    }
    int storedVersion = content.getInt(0);
    if (storedVersion != formatVersion) {
      throw new IOException(
          "file %s has format version %d, expected %d"
              .formatted(path, storedVersion, formatVersion));
    }
    return Arrays.copyOfRange(bytes, Integer.BYTES, checksumOffset);
  }

  private String getDirectory() {
    return path.substring(0, Math.max(0, path.lastIndexOf('/')));
  }
}
