package dev.anabranch.server.multisite.replication;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.RestartRecord;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.partition.store.PartitionTable;

/**
 * Blocks the namespaces of a partition after a {@linkplain LeaderSession#getRestartId restart}. Its
 * rows and its site's directory can be old copies, so any failover version that it knows can have
 * further entries at other sites, in task tokens or in workers' caches. {@link RestartRecovery}
 * unblocks it. A namespace whose rows are of another epoch stays blocked.
 */
final class RestartGuard {
  private final LeaderSession leader;
  private final NamespaceDirectory directory;
  private final PartitionEpochs epochs;
  private final long restartId;
  private final boolean hasLostLogs;
  private RestartRecord record;

  RestartGuard(
      LeaderSession leader,
      ReplicationContext context,
      PartitionEpochs epochs,
      RestartRecord stored,
      boolean hasLogs) {
    this.epochs = epochs;
    this.leader = leader;
    this.directory = context.directory();
    this.restartId = leader.getRestartId();
    this.record = stored.getRestartId() == restartId ? stored : RestartRecord.getDefaultInstance();
    this.hasLostLogs = stored.getLogsLost() || (!hasLogs && !stored.hasRenewedRevision());
  }

  static RestartRecord readStoredRecord(KeyValueReader reader) {
    byte[] row = reader.get(PartitionTable.RESTART.startKey().build());
    return row == null
        ? RestartRecord.getDefaultInstance()
        : MessageCodec.parseMessage(RestartRecord.parser(), row);
  }

  /**
   * Returns whether the partition must not write, serve reads or count toward a quorum of sites.
   */
  boolean isBlocked(String namespaceId) {
    // The epoch is read second, so that it is from after a restart.
    return isBlockedByRestart(namespaceId) || !epochs.isCurrent(namespaceId);
  }

  PartitionEpochs getEpochs() {
    return epochs;
  }

  private boolean isBlockedByRestart(String namespaceId) {
    if (isRenewed()) {
      return directory.getRevision() < record.getRenewedRevision();
    }
    NamespaceRecord namespace = directory.findById(namespaceId);
    return namespace == null || !isDeclaredSinceRestart(namespace);
  }

  /** Returns whether the directory has replaced this site's versions from before the restart. */
  boolean isRenewed() {
    return restartId == 0 || record.hasRenewedRevision();
  }

  long getRestartId() {
    return restartId;
  }

  boolean isDeclaredSinceRestart(NamespaceRecord namespace) {
    return record.hasDeclaredVersion()
        && record.getDeclaredVersion() == namespace.getDeclaredVersion();
  }

  /** Returns whether the restart left no origin log, as in a partition that is created again. */
  boolean hasLostLogs() {
    return hasLostLogs;
  }

  /** Entries of other sites can arrive before the renewal, and before the next leader starts. */
  void recordLostLogs() {
    if (hasLostLogs && !record.getLogsLost()) {
      storeRecord(record.toBuilder().setLogsLost(true));
    }
  }

  /** Lets a restart before the first entry distinguish a new partition from one that is lost. */
  void recordFirstStart() {
    if (restartId == 0 && hasLostLogs) {
      recordRenewal(/* directoryRevision= */ 0);
    }
  }

  void recordDeclaration(long declaredVersion) {
    storeRecord(
        RestartRecord.newBuilder().setDeclaredVersion(declaredVersion).setLogsLost(hasLostLogs));
  }

  void recordRenewal(long directoryRevision) {
    storeRecord(RestartRecord.newBuilder().setRenewedRevision(directoryRevision));
  }

  private void storeRecord(RestartRecord.Builder newRecord) {
    record = newRecord.setRestartId(restartId).build();
    leader.put(PartitionTable.RESTART.startKey().build(), record.toByteArray());
  }
}
