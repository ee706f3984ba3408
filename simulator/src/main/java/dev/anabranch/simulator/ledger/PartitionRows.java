package dev.anabranch.simulator.ledger;

import static java.util.Objects.requireNonNull;

import com.google.common.base.VerifyException;
import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Shorts;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.server.partition.store.PartitionTable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** Locates the rows of partitions in a node's store, where each group has a 16-bit key prefix. */
public final class PartitionRows {
  private static final int PREFIX_BYTES = 2;
  private static final int FIRST_PARTITION_PREFIX = 3;

  private static final Map<PartitionTable, Byte> TABLE_PREFIXES =
      Maps.immutableEnumMap(
          Maps.toMap(List.of(PartitionTable.values()), table -> table.startKey().build()[0]));

  private PartitionRows() {}

  /** Returns the partition of {@code storeKey}, or a negative number for any other row. */
  public static int getPartitionIndex(byte[] storeKey) {
    return Short.toUnsignedInt(Shorts.fromByteArray(storeKey)) - FIRST_PARTITION_PREFIX;
  }

  public static byte[] buildStoreKey(int partitionIndex, byte[] rowKey) {
    return Bytes.concat(
        Shorts.toByteArray((short) (FIRST_PARTITION_PREFIX + partitionIndex)), rowKey);
  }

  public static boolean isInTable(byte[] storeKey, PartitionTable table) {
    return storeKey.length > PREFIX_BYTES
        && storeKey[PREFIX_BYTES] == requireNonNull(TABLE_PREFIXES.get(table))
        && getPartitionIndex(storeKey) >= 0;
  }

  /** Returns a parser that is positioned after the table's byte. */
  public static KeyParser parseKey(byte[] storeKey) {
    return new KeyParser(Arrays.copyOfRange(storeKey, PREFIX_BYTES + 1, storeKey.length));
  }

  /** Passes the fields of each key after the table's byte, and the value, to {@code visitor}. */
  public static void scanTable(
      KeyValueReader store,
      int partitionIndex,
      PartitionTable table,
      BiConsumer<KeyParser, byte[]> visitor) {
    store.scan(
        buildStoreKey(partitionIndex, table.startKey().build()),
        buildStoreKey(partitionIndex, table.startKey().buildPrefixEnd()),
        (key, value) -> {
          visitor.accept(parseKey(key), value);
          return true;
        });
  }

  public static <M> M parseRow(Parser<M> parser, ByteString value) {
    try {
      return parser.parseFrom(value);
    } catch (InvalidProtocolBufferException exception) {
      throw new VerifyException("a value of " + value.size() + " bytes is malformed", exception);
    }
  }
}
