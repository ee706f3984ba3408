package dev.anabranch.server.partition.retention;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.anabranch.server.archive.ArchiveAddress;
import dev.anabranch.server.archive.Manifest;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The value of a {@link RunRow} whose run or supersession the batch {@code batchNumber} has had.
 * The shorter marks of format version 4 name no batch, and count as absent.
 *
 * @param batchHash distinguishes the batch from a replacement. A removal of runs keeps it
 */
record ArchiveMark(long archiveHash, long batchNumber, long batchHash) {
  private static final int BYTES = 3 * Long.BYTES;

  static long hashArchive(ArchiveAddress address) {
    return Hashing.farmHashFingerprint64().hashString(address.getIdentity(), UTF_8).asLong();
  }

  static long hashBatch(Manifest manifest) {
    return Hashing.farmHashFingerprint64()
        .newHasher()
        .putLong(manifest.failoverVersion())
        .putLong(manifest.originSequence())
        .hash()
        .asLong();
  }

  /** Returns null unless {@code value} is a mark of the archive {@code archiveHash}. */
  static @Nullable ArchiveMark parseMark(byte @Nullable [] value, long archiveHash) {
    if (value == null || value.length != BYTES) {
      return null;
    }
    ByteBuffer fields = ByteBuffer.wrap(value);
    return fields.getLong() == archiveHash
        ? new ArchiveMark(archiveHash, fields.getLong(), fields.getLong())
        : null;
  }

  byte[] toBytes() {
    return ByteBuffer.allocate(BYTES)
        .putLong(archiveHash)
        .putLong(batchNumber)
        .putLong(batchHash)
        .array();
  }
}
