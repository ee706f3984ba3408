package dev.anabranch.server.multisite.replication;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.server.partition.store.PartitionTable;
import java.util.HashMap;
import java.util.Map;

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
  static KeyBuilder startWritePauseKey() {
    return PartitionTable.WRITE_PAUSE.startKey();
  }

  /** Reads the rows whose key is {@code prefix} and a namespace ID, by that ID. */
  static <M extends MessageLite> Map<String, M> readNamespaceRows(
      KeyValueReader reader, KeyBuilder prefix, Parser<M> parser) {
    Map<String, M> rows = new HashMap<>();
    reader.scan(
        prefix.build(),
        prefix.buildPrefixEnd(),
        (key, value) -> {
          rows.put(parseStateKey(key).readString(), MessageCodec.parseMessage(parser, value));
          return true;
        });
    return rows;
  }

  /** Returns a parser at the namespace ID of a descriptor key or write pause key. */
  static KeyParser parseStateKey(byte[] key) {
    KeyParser parser = new KeyParser(key);
    parser.readByte();
    return parser;
  }
}
