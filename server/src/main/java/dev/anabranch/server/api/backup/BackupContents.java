package dev.anabranch.server.api.backup;

import dev.anabranch.cluster.consensus.WriteBatch;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.protocol.backup.BackupManifest;
import dev.anabranch.protocol.backup.SnapshotId;
import dev.anabranch.protocol.backup.SnapshotInfo;
import dev.anabranch.protocol.consensus.StateChunk;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.multisite.replication.BackupPositions;
import dev.anabranch.server.namespace.MetadataTable;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.BiConsumer;

/** Reads the namespaces of a backup, and how far its rows of each reach. */
public final class BackupContents {
  private BackupContents() {}

  /** Blocks. Returns the backup's directory, with its {@code backup_positions}. */
  public static DirectoryDelta readContents(BackupFiles files, BackupManifest manifest)
      throws IOException {
    DirectoryDelta.Builder directory = DirectoryDelta.newBuilder();
    BackupPositions positions = new BackupPositions();
    byte[] headerKey = MetadataTable.DIRECTORY_HEADER.startKey().build();
    for (SnapshotInfo snapshot : manifest.getSnapshotsList()) {
      SnapshotId id = snapshot.getId();
      if (id.hasPartition()) {
        scanRows(
            files,
            id,
            new RangeFilter(
                BackupPositions.getStartKey(), BackupPositions.getEndKey(), positions::addRow));
        positions.finishPartition();
      } else {
        BiConsumer<byte[], byte[]> collector =
            (key, value) -> {
              if (Arrays.equals(key, headerKey)) {
                directory.mergeFrom(StoredRows.parseRow(DirectoryDelta.parser(), value));
              } else {
                directory.addNamespaces(StoredRows.parseRow(NamespaceRecord.parser(), value));
              }
            };
        scanRows(
            files,
            id,
            new RangeFilter(
                headerKey, MetadataTable.NAMESPACE.startKey().buildPrefixEnd(), collector));
      }
    }
    return directory.putAllBackupPositions(positions.getPositions()).build();
  }

  private static void scanRows(BackupFiles files, SnapshotId id, RangeFilter filter)
      throws IOException {
    long position = files.findChunkPosition(id, filter.startKey);
    StateChunk chunk;
    do {
      BackupFiles.StoredChunk stored = files.readChunk(id, position);
      chunk = stored.chunk();
      WriteBatch.replayWrites(chunk.getWrites(), filter);
      position = stored.endPosition();
    } while (!chunk.getLast()
        && Arrays.compareUnsigned(chunk.getNextKey().toByteArray(), filter.endKey) < 0);
  }

  /** Passes the rows from {@code startKey} to before {@code endKey}. A chunk has only puts. */
  private static final class RangeFilter implements KeyValueWriter {
    private final byte[] startKey;
    private final byte[] endKey;
    private final BiConsumer<byte[], byte[]> rowConsumer;

    RangeFilter(byte[] startKey, byte[] endKey, BiConsumer<byte[], byte[]> rowConsumer) {
      this.startKey = startKey;
      this.endKey = endKey;
      this.rowConsumer = rowConsumer;
    }

    @Override
    public void put(byte[] key, byte[] value) {
      if (Arrays.compareUnsigned(key, startKey) >= 0 && Arrays.compareUnsigned(key, endKey) < 0) {
        rowConsumer.accept(key, value);
      }
    }

    @Override
    public void delete(byte[] key) {}

    @Override
    public void deleteRange(byte[] firstKey, byte[] limitKey) {}
  }
}
