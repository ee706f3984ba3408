package dev.anabranch.server.api.backup;

import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.consensus.GroupSnapshot;
import dev.anabranch.cluster.consensus.ReplicaHost;
import dev.anabranch.cluster.consensus.raft.GroupMembers;
import dev.anabranch.cluster.membership.GroupLeader;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.LeaderEndpoint;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.protocol.backup.BackupChunkRequest;
import dev.anabranch.protocol.backup.HoldBackupRequest;
import dev.anabranch.protocol.backup.HoldBackupResponse;
import dev.anabranch.protocol.backup.SnapshotId;
import dev.anabranch.protocol.backup.SnapshotInfo;
import dev.anabranch.protocol.consensus.StateChunk;
import java.util.concurrent.CompletableFuture;

/**
 * A node's part in a backup. A group's leader opens the snapshot. Later calls go to that node by
 * name, because the snapshot outlives its leadership.
 */
public final class SnapshotService {
  static final PeerMethod<SnapshotId, SnapshotInfo> OPEN_PARTITION =
      createOpenMethod("backup.open-partition");
  static final PeerMethod<SnapshotId, SnapshotInfo> OPEN_GLOBAL_METADATA =
      createOpenMethod("backup.open-global-metadata");
  static final PeerMethod<SnapshotId, SnapshotId> PING_PARTITION =
      new PeerMethod<>(
          "backup.ping-partition", TrafficClass.CONTROL, SnapshotId.parser(), SnapshotId.parser());
  static final PeerMethod<SnapshotId, SnapshotId> RESUME_GROUP =
      new PeerMethod<>(
          "backup.resume-group", TrafficClass.CONTROL, SnapshotId.parser(), SnapshotId.parser());
  static final PeerMethod<BackupChunkRequest, StateChunk> READ_CHUNK =
      new PeerMethod<>(
          "backup.read-chunk", TrafficClass.BULK, BackupChunkRequest.parser(), StateChunk.parser());
  static final PeerMethod<HoldBackupRequest, HoldBackupResponse> HOLD_BACKUP =
      new PeerMethod<>(
          "backup.hold",
          TrafficClass.CONTROL,
          HoldBackupRequest.parser(),
          HoldBackupResponse.parser());

  private final Transport transport;
  private final ReplicaHost replicaHost;
  private final SnapshotTable snapshots;

  public SnapshotService(NodeRuntime runtime, Transport transport, ReplicaHost replicaHost) {
    this.transport = transport;
    this.replicaHost = replicaHost;
    snapshots = new SnapshotTable(runtime);
  }

  public void registerHandlers(GroupRouter router) {
    hostOpenMethod(router, GroupKind.PARTITION, OPEN_PARTITION)
        .register(PING_PARTITION, (_, id) -> CompletableFuture.completedFuture(id));
    hostOpenMethod(router, GroupKind.GLOBAL_METADATA, OPEN_GLOBAL_METADATA);
    transport.register(
        RESUME_GROUP, (_, id) -> snapshots.getSnapshot(id).resumeGroup().thenApply(_ -> id));
    transport.register(
        READ_CHUNK,
        (_, request) ->
            snapshots.getSnapshot(request.getSnapshot().getId()).readChunk(request.getStartKey()));
    transport.register(HOLD_BACKUP, (_, request) -> holdBackup(request));
  }

  private static PeerMethod<SnapshotId, SnapshotInfo> createOpenMethod(String name) {
    return new PeerMethod<>(name, TrafficClass.CONTROL, SnapshotId.parser(), SnapshotInfo.parser());
  }

  private LeaderEndpoint<GroupLeader> hostOpenMethod(
      GroupRouter router, GroupKind kind, PeerMethod<SnapshotId, SnapshotInfo> method) {
    GroupLeader statelessLeader = () -> {};
    LeaderEndpoint<GroupLeader> endpoint =
        router.hostService(kind, _ -> CompletableFuture.completedFuture(statelessLeader));
    endpoint.register(method, (_, id) -> openSnapshot(id));
    return endpoint;
  }

  private CompletableFuture<SnapshotInfo> openSnapshot(SnapshotId id) {
    return replicaHost
        .openSnapshot(BackupFiles.getGroup(id))
        .thenApply(snapshot -> addSnapshot(id, snapshot));
  }

  /** Takes ownership of {@code snapshot}, and serves its chunks until the backup closes. */
  SnapshotInfo addSnapshot(SnapshotId id, GroupSnapshot snapshot) {
    snapshots.addSnapshot(id, snapshot);
    return SnapshotInfo.newBuilder()
        .setId(id)
        .setNode(GroupMembers.encodeMember(transport.getLocalNode()))
        .setAppliedIndex(snapshot.getAppliedIndex())
        .build();
  }

  private CompletableFuture<HoldBackupResponse> holdBackup(HoldBackupRequest request) {
    if (request.getClose()) {
      snapshots.closeBackup(request.getBackupId());
    } else {
      snapshots.holdBackup(request.getBackupId());
    }
    return CompletableFuture.completedFuture(HoldBackupResponse.getDefaultInstance());
  }
}
