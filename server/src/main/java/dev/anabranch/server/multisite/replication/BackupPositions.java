package dev.anabranch.server.multisite.replication;

import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.protocol.namespace.BackupPosition;
import dev.anabranch.protocol.namespace.StoredEpoch;
import dev.anabranch.protocol.replication.Activation;
import dev.anabranch.protocol.replication.LogDescriptor;
import dev.anabranch.server.partition.store.PartitionTable;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/** Derives the {@link BackupPosition} of each namespace from the rows of a backup's partitions. */
public final class BackupPositions {
  private final Map<String, BackupPosition> positionsByNamespace = new TreeMap<>();
  private final Map<String, StoredLogs> logsByNamespace = new TreeMap<>();
  private boolean isFirstPartition = true;

  /** Returns the first key that {@link #addRow} needs. */
  public static byte[] getStartKey() {
    return PartitionTable.REPLICATION_LOG.startKey().build();
  }

  public static byte[] getEndKey() {
    return PartitionTable.EPOCH.startKey().buildPrefixEnd();
  }

  /** Adds a row of the current partition. */
  public void addRow(byte[] key, byte[] value) {
    KeyParser fields = LogKeys.parseStateKey(key);
    if (isInTable(key, PartitionTable.REPLICATION_LOG)) {
      getLogs(fields.readString()).addSequence(fields.readLong(), fields.readLong());
    } else if (isInTable(key, PartitionTable.REPLICATION_DESCRIPTOR)) {
      getLogs(fields.readString())
          .addDescriptor(
              fields.readLong(), MessageCodec.parseMessage(LogDescriptor.parser(), value));
    } else if (isInTable(key, PartitionTable.EPOCH)) {
      getLogs(fields.readString()).epochNumber =
          MessageCodec.parseMessage(StoredEpoch.parser(), value).getNumber();
    }
  }

  /** Ends the rows of the current partition. */
  public void finishPartition() {
    positionsByNamespace.keySet().forEach(id -> logsByNamespace.putIfAbsent(id, new StoredLogs()));
    logsByNamespace.forEach(
        (namespaceId, logs) -> {
          BackupPosition total =
              positionsByNamespace.getOrDefault(namespaceId, BackupPosition.getDefaultInstance());
          long version = logs.findCompleteVersion();
          // A partition that has yet to receive the rows of its epoch makes the backup useless.
          long epochNumber = version == 0 ? 0 : logs.epochNumber;
          positionsByNamespace.put(
              namespaceId,
              BackupPosition.newBuilder()
                  .setEpochNumber(
                      isFirstPartition
                          ? epochNumber
                          : Math.min(epochNumber, total.getEpochNumber()))
                  .setFailoverVersion(
                      isFirstPartition ? version : Math.min(version, total.getFailoverVersion()))
                  .setEntryCount(total.getEntryCount() + logs.countEntries())
                  .build());
        });
    logsByNamespace.clear();
    isFirstPartition = false;
  }

  public Map<String, BackupPosition> getPositions() {
    return positionsByNamespace;
  }

  private StoredLogs getLogs(String namespaceId) {
    return logsByNamespace.computeIfAbsent(namespaceId, _ -> new StoredLogs());
  }

  private static boolean isInTable(byte[] key, PartitionTable table) {
    return key[0] == table.startKey().build()[0];
  }

  /** The origin logs of one namespace in one partition. */
  private static final class StoredLogs {
    private final Map<Long, Long> sequencesByVersion = new HashMap<>();
    private final Map<Long, Activation> activationsByVersion = new HashMap<>();
    private long epochNumber;

    void addSequence(long version, long sequence) {
      sequencesByVersion.merge(version, sequence, Math::max);
    }

    void addDescriptor(long version, LogDescriptor descriptor) {
      addSequence(version, descriptor.getTrimmedThrough().getSequence());
      if (descriptor.hasActivation()) {
        activationsByVersion.put(version, descriptor.getActivation());
      }
    }

    long countEntries() {
      return sequencesByVersion.values().stream().mapToLong(Long::longValue).sum();
    }

    long findCompleteVersion() {
      return activationsByVersion.entrySet().stream()
          .filter(entry -> hasEarlierHistory(entry.getValue()))
          .mapToLong(Map.Entry::getKey)
          .max()
          .orElse(0);
    }

    private boolean hasEarlierHistory(Activation activation) {
      return activation.getWatermarksList().stream()
          .allMatch(
              watermark ->
                  sequencesByVersion.getOrDefault(watermark.getFailoverVersion(), 0L)
                      >= watermark.getSequence());
    }
  }
}
