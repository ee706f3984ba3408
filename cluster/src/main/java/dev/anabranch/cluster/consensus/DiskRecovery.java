package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.KeyValueStore;
import dev.anabranch.cluster.wal.LogScan;
import dev.anabranch.cluster.wal.LogScanner;
import dev.anabranch.protocol.consensus.AppliedState;
import dev.anabranch.protocol.consensus.LogRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** What a node finds in its write-ahead log and its store when it starts. */
record DiskRecovery(LogScan scan, List<RecoveredReplica> replicas) {
  /** Reads the disk without changing it. */
  static DiskRecovery readDisk(Disk disk, KeyValueStore store) throws IOException {
    SortedMap<GroupId, LogReplay> replays = new TreeMap<>();
    LogScan scan =
        LogScanner.scanLog(
            disk,
            (position, payload) -> {
              LogRecord record = LogRecord.parseFrom(payload);
              GroupId group = GroupId.fromNumber(record.getGroup());
              replays.computeIfAbsent(group, LogReplay::new).replayRecord(position, record);
            });
    if (scan.corruption() != null) {
      throw new IOException("the write-ahead log is corrupt: " + scan.corruption());
    }
    SortedMap<GroupId, AppliedState> appliedStates = ReplicaRows.readAppliedStates(store);
    appliedStates.keySet().forEach(group -> replays.computeIfAbsent(group, LogReplay::new));
    List<RecoveredReplica> replicas = new ArrayList<>();
    replays.forEach(
        (group, replay) ->
            replicas.add(
                replay.joinRows(
                    appliedStates.getOrDefault(group, AppliedState.getDefaultInstance()))));
    return new DiskRecovery(scan, replicas);
  }
}
