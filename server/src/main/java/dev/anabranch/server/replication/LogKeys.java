package dev.anabranch.server.replication;

import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.server.store.PartitionTable;

/** The keys of the rows that replication stores in a partition. */
final class LogKeys {

  private LogKeys() {}

  /** A segment is keyed by its last sequence, so a scan from a sequence starts at its segment. */
  static byte[] buildSegmentKey(String namespaceId, long failoverVersion, long lastSequence) {
    return PartitionTable.REPLICATION_LOG
        .startKey()
        .addString(namespaceId)
        .addLong(failoverVersion)
        .addLong(lastSequence)
        .build();
  }

  /** The namespace ID and the failover version follow. */
  static KeyBuilder startDescriptorKey() {
    return PartitionTable.REPLICATION_DESCRIPTOR.startKey();
  }

  /** The namespace ID follows. */
  static KeyBuilder startFenceKey() {
    return PartitionTable.REPLICATION_FENCE.startKey();
  }

  /** Returns a parser at the namespace ID of a descriptor key or fence key. */
  static KeyParser parseStateKey(byte[] key) {
    KeyParser parser = new KeyParser(key);
    parser.readByte();
    return parser;
  }
}
