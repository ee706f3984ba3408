package dev.anabranch.cluster.consensus;

import static java.util.Objects.requireNonNull;

import dev.anabranch.cluster.consensus.raft.GroupMembers;
import dev.anabranch.cluster.storage.Disk;
import dev.anabranch.cluster.storage.KeyValueStore;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.wal.LogPosition;
import dev.anabranch.cluster.wal.LogScan;
import dev.anabranch.cluster.wal.LogScanner;
import dev.anabranch.protocol.consensus.AppliedState;
import dev.anabranch.protocol.consensus.LogRecord;
import dev.anabranch.protocol.consensus.WitnessState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node finds in its write-ahead log and its store when it starts. */
record DiskRecovery(
    LogScan scan,
    boolean hasLostRecords,
    WitnessState witnessState,
    List<RecoveredReplica> replicas) {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskRecovery.class);

  /** Reads the disk without changing it. */
  static DiskRecovery readDisk(
      Disk disk, KeyValueStore store, NodeId localNode, boolean isUnreplicated) throws IOException {
    SortedMap<GroupId, LogReplay> replays = new TreeMap<>();
    var witnessState = new AtomicReference<>(WitnessState.getDefaultInstance());
    LogScan scan =
        LogScanner.scanLog(
            disk,
            (position, payload) -> {
              LogRecord record = LogRecord.parseFrom(payload);
              if (record.hasWitnessState()) {
                witnessState.set(record.getWitnessState());
              } else {
                GroupId group = GroupId.fromNumber(record.getGroup());
                replays.computeIfAbsent(group, LogReplay::new).replayRecord(position, record);
              }
            });

    SortedMap<GroupId, AppliedState> appliedStates = ReplicaRows.readAppliedStates(store);
    appliedStates.keySet().forEach(group -> replays.computeIfAbsent(group, LogReplay::new));
    List<RecoveredReplica> replicas = new ArrayList<>();
    replays.forEach(
        (group, replay) ->
            replicas.add(
                replay.joinRows(
                    appliedStates.getOrDefault(group, AppliedState.getDefaultInstance()))));
    WitnessState.Builder recoveredState = requireNonNull(witnessState.get()).toBuilder();
    String logDamage = scan.corruption();
    if (logDamage == null
        && LogPosition.getOffset(scan.endPosition()) == 0
        && !replicas.isEmpty()) {
      logDamage = "it has no segment";
    }
    for (RecoveredReplica replica : replicas) {
      checkRepairable(replica, logDamage, localNode, isUnreplicated);
    }
    if (logDamage != null && isUnreplicated) {
      throw createRefusal(logDamage, "a site with replicas: 1");
    }
    if (logDamage != null) {
      LOGGER.error("The write-ahead log is corrupt: {}. Repairing it from peers", logDamage);
      recoveredState.setLogDamaged(true);
    }
    return new DiskRecovery(scan, logDamage != null, recoveredState.build(), replicas);
  }

  /** A replica that has lost its store does not know its voters. */
  private static void checkRepairable(
      RecoveredReplica replica,
      @Nullable String logDamage,
      NodeId localNode,
      boolean isUnreplicated)
      throws IOException {
    int voterCount = replica.index().getLatestMembers().voters().size();
    boolean isOnlyVoter =
        voterCount == 1
            || (voterCount == 0 && isUnreplicated && replica.group().kind() == GroupKind.PARTITION);
    // An only voter has elected itself. A learner can have the entries of an earlier only voter.
    boolean hasElectedItself =
        GroupMembers.decodeMember(replica.hardState().getVotedFor()).equals(localNode);
    if (isOnlyVoter && (logDamage != null || (hasElectedItself && replica.hasLostEntries()))) {
      throw createRefusal(logDamage, replica.group().toString());
    }
  }

  private static IOException createRefusal(@Nullable String logDamage, String owner) {
    String cause =
        logDamage == null
            ? "the store and the write-ahead log do not meet"
            : "the write-ahead log is corrupt: " + logDamage;
    return new IOException(
        "%s, and %s has no other voter to repair it from; restore the data directory from a backup"
            .formatted(cause, owner));
  }
}
