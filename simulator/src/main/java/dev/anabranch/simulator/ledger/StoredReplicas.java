package dev.anabranch.simulator.ledger;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Shorts;
import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.protocol.consensus.AppliedState;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;

/**
 * Locates the replicas in a node's store. A group's rows start with its 16-bit number. Its applied
 * state has the prefix 0, followed by the number in 32 bits.
 */
public final class StoredReplicas {
  public static final int GLOBAL_GROUP_NUMBER = 2;

  private static final byte[] APPLIED_STATE_PREFIX = {0, 0};

  private StoredReplicas() {}

  public static boolean isAppliedStateKey(byte[] storeKey) {
    return storeKey.length == APPLIED_STATE_PREFIX.length + Integer.BYTES
        && Shorts.fromByteArray(storeKey) == 0;
  }

  public static int getGroupNumber(byte[] appliedStateKey) {
    return Ints.fromByteArray(
        Arrays.copyOfRange(appliedStateKey, APPLIED_STATE_PREFIX.length, appliedStateKey.length));
  }

  /** Returns the log position of each replica in {@code store}, by group number. */
  public static SortedMap<Integer, AppliedState> readAppliedStates(KeyValueReader store) {
    SortedMap<Integer, AppliedState> states = new TreeMap<>();
    store.scan(
        APPLIED_STATE_PREFIX,
        KeyBuilder.getPrefixEnd(APPLIED_STATE_PREFIX),
        (key, value) -> {
          if (isAppliedStateKey(key)) {
            states.put(
                getGroupNumber(key),
                PartitionRows.parseRow(AppliedState.parser(), ByteString.copyFrom(value)));
          }
          return true;
        });
    return states;
  }

  /** Returns the index of each partition that {@code store} has and is not copying. */
  public static List<Integer> listCompletePartitions(KeyValueReader store) {
    return readAppliedStates(store).entrySet().stream()
        .filter(replica -> !replica.getValue().hasTransfer())
        .map(
            replica ->
                PartitionRows.getPartitionIndex(Shorts.toByteArray(replica.getKey().shortValue())))
        .filter(partitionIndex -> partitionIndex >= 0)
        .toList();
  }

  /** Returns a checksum of the keys and values of a group. */
  public static long computeChecksum(KeyValueReader store, int groupNumber) {
    byte[] prefix = Shorts.toByteArray((short) groupNumber);
    CRC32C checksum = new CRC32C();
    store.scan(
        prefix,
        KeyBuilder.getPrefixEnd(prefix),
        (key, value) -> {
          checksum.update(key);
          checksum.update(value);
          return true;
        });
    return checksum.getValue();
  }
}
