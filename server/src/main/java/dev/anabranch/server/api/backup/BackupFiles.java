package dev.anabranch.server.api.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.luben.zstd.Zstd;
import com.google.common.hash.Hashing;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.util.JsonFormat;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.DiskFile;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.backup.BackupManifest;
import dev.anabranch.protocol.backup.SnapshotId;
import dev.anabranch.protocol.backup.SnapshotInfo;
import dev.anabranch.protocol.consensus.StateChunk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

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
    BackupManifest checked =
        manifest.toBuilder().setChecksum(computeManifestChecksum(manifest)).build();
    String temporaryPath = MANIFEST_PATH + ".tmp";
    try (DiskFile file = disk.openFile(temporaryPath)) {
      file.write(0, UTF_8.encode(JsonFormat.printer().print(checked) + "\n"));
      file.sync();
    }
    disk.syncDirectory(ROOT_DIRECTORY);
    disk.renameFile(temporaryPath, MANIFEST_PATH);
    disk.syncDirectory(ROOT_DIRECTORY);
  }

  public boolean hasManifest() throws IOException {
    return disk.listFiles(ROOT_DIRECTORY).contains(MANIFEST_PATH);
  }

  /** Throws unless the manifest is intact and lists every group. */
  public BackupManifest readManifest() throws IOException {
    String json;
    try (DiskFile file = openExistingFile(MANIFEST_PATH)) {
      json = new String(readBytes(file, MANIFEST_PATH, 0, Math.toIntExact(file.getSize())), UTF_8);
    }
    // A later release can add keys, so the version is checked first.
    int formatVersion =
        parseManifest(JsonFormat.parser().ignoringUnknownFields(), json).getFormatVersion();
    if (!FormatVersions.isSupported(formatVersion)) {
      throw new IOException(
          "%s has format version %d, but this release reads versions %d to %d"
              .formatted(
                  MANIFEST_PATH,
                  formatVersion,
                  FormatVersions.OLDEST_SUPPORTED,
                  FormatVersions.CURRENT));
    }
    BackupManifest manifest = parseManifest(JsonFormat.parser(), json);
    if (manifest.hasChecksum() && manifest.getChecksum() != computeManifestChecksum(manifest)) {
      throw new IOException(MANIFEST_PATH + " is corrupt: its checksum does not match");
    }
    checkGroups(manifest);
    if (!manifest.hasChecksum()) {
      compareWithSnapshots(manifest);
    }
    return manifest;
  }

  private static BackupManifest parseManifest(JsonFormat.Parser parser, String json)
      throws IOException {
    BackupManifest.Builder manifest = BackupManifest.newBuilder();
    try {
      parser.merge(json, manifest);
    } catch (InvalidProtocolBufferException exception) {
      throw new IOException(MANIFEST_PATH + " is corrupt: " + exception.getMessage(), exception);
    }
    return manifest.build();
  }

  private static void checkGroups(BackupManifest manifest) throws IOException {
    List<SnapshotInfo> snapshots = manifest.getSnapshotsList();
    int partitionCount = manifest.getPartitionCount();
    boolean isComplete =
        snapshots.size() == partitionCount + 1
            && snapshots.getLast().getId().hasGlobalMetadata()
            && IntStream.range(0, partitionCount)
                .allMatch(
                    index ->
                        snapshots.get(index).getId().hasPartition()
                            && snapshots.get(index).getId().getPartition() == index);
    if (!isComplete) {
      throw new IOException(
          "%s is corrupt: it does not list %d partitions and the namespaces"
              .formatted(MANIFEST_PATH, partitionCount));
    }
  }

  /** Replaces the checksum, which the manifests of format versions 1 and 2 lack. */
  private void compareWithSnapshots(BackupManifest manifest) throws IOException {
    if (manifest.getFormatVersion() >= FormatVersions.VERSION_3) {
      throw new IOException(MANIFEST_PATH + " is corrupt: it has no checksum");
    }
    for (SnapshotInfo snapshot : manifest.getSnapshotsList()) {
      SnapshotId id = snapshot.getId();
      if (!id.getBackupId().equals(manifest.getBackupId())
          || (id.hasPartition() && !snapshot.getNode().getSite().equals(manifest.getSite()))) {
        throw new IOException(
            "%s is corrupt: it names another backup or site for %s"
                .formatted(MANIFEST_PATH, getPath(id)));
      }
      StateChunk chunk = readChunk(id, 0).chunk();
      // A copy of the directory has no entry. Its import needs only an index above that of the
      // founders.
      boolean isDirectoryCopy = id.hasGlobalMetadata() && manifest.getUsesDirectoryCopy();
      if (isDirectoryCopy
          ? snapshot.getAppliedIndex() <= 1
          : snapshot.getAppliedIndex() != chunk.getAppliedEntry().getIndex()) {
        throw new IOException(
            "%s is corrupt: its appliedIndex %d does not match %s"
                .formatted(MANIFEST_PATH, snapshot.getAppliedIndex(), getPath(id)));
      }
    }
  }

  private static int computeManifestChecksum(BackupManifest manifest) {
    return Hashing.crc32c()
        .hashBytes(manifest.toBuilder().clearChecksum().build().toByteArray())
        .asInt();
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

  /** Returns the position of the first chunk that can have a row at or after {@code key}. */
  long findChunkPosition(SnapshotId id, byte[] key) throws IOException {
    String path = getPath(id);
    List<Long> positions = new ArrayList<>();
    try (DiskFile file = openExistingFile(path)) {
      long position = 0;
      do {
        positions.add(position);
        int frameLength =
            ByteBuffer.wrap(readBytes(file, path, position, CHUNK_HEADER_BYTES)).getInt();
        position += CHUNK_HEADER_BYTES + Integer.toUnsignedLong(frameLength);
      } while (position < file.getSize());
    }
    int lowIndex = 0;
    int highIndex = positions.size() - 1;
    while (lowIndex < highIndex) {
      int index = (lowIndex + highIndex) / 2;
      byte[] nextKey = readChunk(id, positions.get(index)).chunk().getNextKey().toByteArray();
      if (Arrays.compareUnsigned(nextKey, key) > 0) {
        highIndex = index;
      } else {
        lowIndex = index + 1;
      }
    }
    return positions.get(lowIndex);
  }

  /** Reads every chunk and history block of the group, and returns the size of its file. */
  public long verifyGroup(SnapshotId id) throws IOException {
    var blocks = new BlockVerifier(id);
    StoredChunk stored = readChunk(id, 0);
    blocks.addChunk(stored.chunk());
    while (!stored.chunk().getLast()) {
      stored = readChunk(id, stored.endPosition());
      blocks.addChunk(stored.chunk());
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
