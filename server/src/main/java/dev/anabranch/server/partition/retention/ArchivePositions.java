package dev.anabranch.server.partition.retention;

import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.protocol.archive.ArchivePosition;
import dev.anabranch.server.archive.ArchiveAddress;
import dev.anabranch.server.partition.store.PartitionTable;

/** The rows of {@link PartitionTable#ARCHIVE_POSITION}. Archives without an ID share one. */
final class ArchivePositions {
  private ArchivePositions() {}

  static byte[] buildKey(ArchiveAddress address) {
    KeyBuilder key = PartitionTable.ARCHIVE_POSITION.startKey().addString(address.namespaceId());
    return (address.archiveId().isEmpty() ? key : key.addString(address.archiveId())).build();
  }

  static ArchivePosition readPosition(KeyValueReader reader, ArchiveAddress address) {
    byte[] row = reader.get(buildKey(address));
    if (row == null) {
      return ArchivePosition.getDefaultInstance();
    }
    ArchivePosition position = StoredRows.parseRow(ArchivePosition.parser(), row);
    return address.archiveId().isEmpty() && !position.getUrl().equals(address.url())
        ? ArchivePosition.getDefaultInstance()
        : position;
  }
}
