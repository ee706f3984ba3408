package dev.anabranch.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.google.common.hash.Hashing;
import com.google.protobuf.util.JsonFormat;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.DiskFile;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.backup.BackupManifest;
import dev.anabranch.protocol.backup.SnapshotId;
import dev.anabranch.protocol.consensus.StateChunk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Locale;

/**
 * The files of one backup: {@code manifest.json}, which is written last, and one file per group.
 *
 * <p>A group's file is a sequence of chunks, each stored as {@code length u32 | CRC32C u32 | zstd
 * frame of a StateChunk}. The last chunk says that it is the last, which reveals a truncated file.
 */
public final class BackupFiles {
  private static final String MANIFEST_PATH = "manifest.json";
  private static final String ROOT_DIRECTORY = "";
  private static final int CHUNK_HEADER_BYTES = 8;

  /** A chunk, and the file position after it. */
  public record StoredChunk(StateChunk chunk, long endPosition) {}

  private final Disk disk;

  public BackupFiles(Disk disk) {
    this.disk = disk;
  }

  static GroupId getGroup(SnapshotId id) {
    return id.hasPartition() ? GroupId.forPartition(id.getPartition()) : GroupId.GLOBAL_METADATA;
  }

  public boolean isEmpty() throws IOException {
    return disk.listFiles(ROOT_DIRECTORY).isEmpty();
  }

  /** Completes the backup. Call it after the last chunk of every group. */
  public void writeManifest(BackupManifest manifest) throws IOException {
    String temporaryPath = MANIFEST_PATH + ".tmp";
    try (DiskFile file = disk.openFile(temporaryPath)) {
      file.write(0, UTF_8.encode(JsonFormat.printer().print(manifest) + "\n"));
      file.sync();
    }
    disk.syncDirectory(ROOT_DIRECTORY);
    disk.renameFile(temporaryPath, MANIFEST_PATH);
    disk.syncDirectory(ROOT_DIRECTORY);
  }

  public BackupManifest readManifest() throws IOException {
    BackupManifest.Builder manifest = BackupManifest.newBuilder();
    try (DiskFile file = openExistingFile(MANIFEST_PATH)) {
      byte[] json = readBytes(file, MANIFEST_PATH, 0, Math.toIntExact(file.getSize()));
      JsonFormat.parser().ignoringUnknownFields().merge(new String(json, UTF_8), manifest);
    }
    if (!FormatVersions.isSupported(manifest.getFormatVersion())) {
      throw new IOException(
          "the backup has format version %d, but this release reads versions %d to %d"
              .formatted(
                  manifest.getFormatVersion(),
                  FormatVersions.OLDEST_SUPPORTED,
                  FormatVersions.CURRENT));
    }
    return manifest.build();
  }

  /** Writes {@code chunk} at {@code position}, and returns the position after it. */
  public long writeChunk(SnapshotId id, long position, StateChunk chunk) throws IOException {
    byte[] frame = Zstd.compress(chunk.toByteArray());
    ByteBuffer bytes = ByteBuffer.allocate(CHUNK_HEADER_BYTES + frame.length);
    bytes.putInt(frame.length).putInt(computeChecksum(id, position, frame)).put(frame);
    try (DiskFile file = disk.openFile(getPath(id))) {
      file.write(position, bytes.flip());
      if (chunk.getLast()) {
        file.sync();
      }
    }
    return position + bytes.limit();
  }

  public StoredChunk readChunk(SnapshotId id, long position) throws IOException {
    String path = getPath(id);
    try (DiskFile file = position == 0 ? openExistingFile(path) : disk.openFile(path)) {
      ByteBuffer header = ByteBuffer.wrap(readBytes(file, path, position, CHUNK_HEADER_BYTES));
      long framePosition = position + CHUNK_HEADER_BYTES;
      byte[] frame = readBytes(file, path, framePosition, header.getInt());
      if (header.getInt() != computeChecksum(id, position, frame)) {
        throw new IOException(
            "%s is corrupt at offset %d, or is from another backup".formatted(path, position));
      }
      byte[] encoded = Zstd.decompress(frame, Math.toIntExact(Zstd.getFrameContentSize(frame)));
      return new StoredChunk(StateChunk.parseFrom(encoded), framePosition + frame.length);
    }
  }

  /** Reads every chunk of the group, and returns the size of its file. */
  public long verifyGroup(SnapshotId id) throws IOException {
    StoredChunk stored = readChunk(id, 0);
    while (!stored.chunk().getLast()) {
      stored = readChunk(id, stored.endPosition());
    }
    return stored.endPosition();
  }

  private DiskFile openExistingFile(String path) throws IOException {
    if (!disk.listFiles(ROOT_DIRECTORY).contains(path)) {
      throw new IOException("the directory has no " + path + ", so it is not a complete backup");
    }
    return disk.openFile(path);
  }

  private static byte[] readBytes(DiskFile file, String path, long position, int length)
      throws IOException {
    if (length < 0 || position + length > file.getSize()) {
      throw new IOException("%s is truncated or corrupt at offset %d".formatted(path, position));
    }
    byte[] bytes = new byte[length];
    file.read(position, ByteBuffer.wrap(bytes));
    return bytes;
  }

  /** Also covers the backup, the group and the position, so a misplaced chunk is invalid. */
  private static int computeChecksum(SnapshotId id, long position, byte[] frame) {
    return Hashing.crc32c()
        .newHasher()
        .putString(id.getBackupId() + "/" + getPath(id), UTF_8)
        .putLong(position)
        .putBytes(frame)
        .hash()
        .asInt();
  }

  private static String getPath(SnapshotId id) {
    return id.hasPartition()
        ? String.format(Locale.ROOT, "partition-%05d.chunks", id.getPartition())
        : "global-metadata.chunks";
  }
}
