package dev.anabranch.cluster.consensus;

import dev.anabranch.protocol.consensus.RaftMessage;

/**
 * Keeps a replica of the global group apart from the group that a restore of all sites has founded
 * since, whose terms and indexes start again. It runs on the replica's loop.
 */
record GlobalLineage(HostContext host, ReplicaLog log) {
  private static final long UNKNOWN_ID = 0;
  private static final long ORIGINAL_ID = 1;

  long getLineageId() {
    if (log.getHardState().getRestoreMillis() != 0) {
      return log.getHardState().getRestoreMillis();
    }
    boolean hasHistory = log.getEntryTerm(log.getLastIndex()) != 0;
    return hasHistory && !host.witness().isLogDamaged() ? ORIGINAL_ID : UNKNOWN_ID;
  }

  /** Call it before this replica imports a backup. */
  void startLineage() {
    if (getLineageId() == UNKNOWN_ID) {
      saveLineageId(host.runtime().getClock().getWallClockMillis());
    }
  }

  /** Returns whether to process {@code message}. Halts the node if a later lineage has a leader. */
  boolean admitMessage(RaftMessage message) {
    long localId = getLineageId();
    long senderId = message.getLineageId();
    if (message.hasAppendRequest() && senderId > Math.max(localId, ORIGINAL_ID)) {
      if (localId == UNKNOWN_ID) {
        saveLineageId(senderId);
      } else {
        String reason =
            "this data directory belongs to another founding of the deployment, from before a restore of all sites; start the node with an empty data directory";
        host.runtime().halt(reason, new IllegalStateException(reason));
      }
    }
    return localId == senderId || localId == UNKNOWN_ID || senderId == UNKNOWN_ID;
  }

  private void saveLineageId(long restoreMillis) {
    log.saveHardState(log.getHardState().toBuilder().setRestoreMillis(restoreMillis).build());
  }
}
