package dev.anabranch.server.api.backup;

import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.GroupSnapshot;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.backup.SnapshotId;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/**
 * The snapshots that this node holds for backups. They keep the store from freeing space, so those
 * of an abandoned backup expire. Thread-safe.
 */
final class SnapshotTable {
  private static final Duration HOLD_DURATION = Duration.ofMinutes(5);
  private static final int MAX_BACKUPS = 8;

  private static final class OpenBackup {
    private final Map<GroupId, GroupSnapshot> snapshots = new TreeMap<>();
    private long holdStartNanos;
  }

  private final NodeRuntime runtime;
  private final Map<String, OpenBackup> backups = new TreeMap<>();

  SnapshotTable(NodeRuntime runtime) {
    this.runtime = runtime;
  }

  /** Takes ownership of {@code snapshot}, even if it fails. */
  synchronized void addSnapshot(SnapshotId id, GroupSnapshot snapshot) {
    String backupId = id.getBackupId();
    OpenBackup backup = backups.get(backupId);
    if (backup == null) {
      if (backups.size() >= MAX_BACKUPS) {
        snapshot.close();
        throw new ApiException(
            Code.RESOURCE_EXHAUSTED, "this node already holds " + MAX_BACKUPS + " open backups");
      }
      backup = new OpenBackup();
      backups.put(backupId, backup);
      holdBackup(backupId);
      runtime.getControlLoop().schedule(HOLD_DURATION, () -> closeIfExpired(backupId));
    }
    GroupSnapshot replaced = backup.snapshots.put(BackupFiles.getGroup(id), snapshot);
    if (replaced != null) {
      replaced.close();
    }
  }

  synchronized GroupSnapshot getSnapshot(SnapshotId id) {
    OpenBackup backup = backups.get(id.getBackupId());
    GroupSnapshot snapshot = backup == null ? null : backup.snapshots.get(BackupFiles.getGroup(id));
    if (snapshot == null) {
      throw new ApiException(
          Code.ABORTED,
          "backup %s has expired, or a node that held it has restarted; start it again"
              .formatted(id.getBackupId()));
    }
    return snapshot;
  }

  synchronized void holdBackup(String backupId) {
    OpenBackup backup = backups.get(backupId);
    if (backup != null) {
      backup.holdStartNanos = runtime.getClock().getMonotonicNanos();
    }
  }

  synchronized void closeBackup(String backupId) {
    OpenBackup backup = backups.remove(backupId);
    if (backup != null) {
      backup.snapshots.values().forEach(GroupSnapshot::close);
    }
  }

  private synchronized void closeIfExpired(String backupId) {
    OpenBackup backup = backups.get(backupId);
    if (backup == null) {
      return;
    }
    long heldNanos = runtime.getClock().getMonotonicNanos() - backup.holdStartNanos;
    Duration remaining = HOLD_DURATION.minusNanos(heldNanos);
    if (remaining.isPositive()) {
      runtime.getControlLoop().schedule(remaining, () -> closeIfExpired(backupId));
    } else {
      closeBackup(backupId);
    }
  }
}
