package dev.anabranch.server.api.backup;

import com.google.protobuf.util.Timestamps;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.raft.GroupMembers;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.backup.BackupChunkRequest;
import dev.anabranch.protocol.backup.BackupManifest;
import dev.anabranch.protocol.backup.BackupServiceGrpc;
import dev.anabranch.protocol.backup.HoldBackupRequest;
import dev.anabranch.protocol.backup.HoldBackupResponse;
import dev.anabranch.protocol.backup.SnapshotId;
import dev.anabranch.protocol.backup.SnapshotInfo;
import dev.anabranch.protocol.consensus.Member;
import dev.anabranch.protocol.consensus.StateChunk;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.namespace.DirectoryCache;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Serves {@code BackupService}. It keeps no state: the manifest names the nodes that do.
 *
 * <p>All partitions are opened before any is resumed, so the backup has no workflow that has
 * received a message which its sender has not sent, nor one that lacks a message which its sender
 * considers delivered. The global group follows, so it knows every failover version in them. If
 * that group is unavailable, a {@link DirectoryCopySnapshot} replaces it.
 */
public final class BackupApi {
  private static final Duration OPEN_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration CHUNK_TIMEOUT = Duration.ofSeconds(30);

  private final NodeRuntime runtime;
  private final Transport transport;
  private final GroupRouter router;
  private final Topology topology;
  private final String deployment;
  private final SnapshotService snapshotService;
  private final DirectoryCache directory;

  public BackupApi(
      NodeRuntime runtime,
      Transport transport,
      GroupRouter router,
      Topology topology,
      String deployment,
      SnapshotService snapshotService,
      DirectoryCache directory) {
    this.runtime = runtime;
    this.transport = transport;
    this.router = router;
    this.topology = topology;
    this.deployment = deployment;
    this.snapshotService = snapshotService;
    this.directory = directory;
  }

  public void registerCalls(ApiDispatcher api) {
    api.register(BackupServiceGrpc.getOpenBackupMethod(), (_, _) -> openBackup());
    api.register(
        BackupServiceGrpc.getDownloadBackupChunkMethod(), (request, _) -> readChunk(request));
    api.register(
        BackupServiceGrpc.getHoldBackupMethod(),
        (request, _) ->
            holdBackup(request, request.getNodesList().stream().map(this::resolveNode).toList()));
  }

  private CompletableFuture<BackupManifest> openBackup() {
    String backupId = HexFormat.of().toHexDigits(runtime.getRandom().nextLong());
    BackupManifest.Builder manifest =
        BackupManifest.newBuilder()
            .setFormatVersion(FormatVersions.CURRENT)
            .setBackupId(backupId)
            .setDeployment(deployment)
            .setSite(topology.getLocalNode().site())
            .setPartitionCount(topology.getPartitionCount())
            .setCreateTime(Timestamps.fromMillis(runtime.getClock().getWallClockMillis()));
    SnapshotId.Builder id = SnapshotId.newBuilder().setBackupId(backupId);
    List<SnapshotId> partitionIds =
        IntStream.range(0, topology.getPartitionCount())
            .mapToObj(partition -> id.setPartition(partition).build())
            .toList();
    SnapshotId globalId = id.setGlobalMetadata(true).build();
    // An open snapshot pauses its partition, so none is opened while another has no leader.
    return collectResults(partitionIds.stream().map(this::pingPartition).toList())
        .thenCompose(this::openTogether)
        .thenApply(manifest::addAllSnapshots)
        .thenCompose(_ -> addDirectory(manifest, globalId))
        .exceptionallyCompose(failure -> abandonBackup(backupId, failure));
  }

  private CompletableFuture<BackupManifest> addDirectory(
      BackupManifest.Builder manifest, SnapshotId id) {
    if (directory.hasPendingDeclaration()) {
      manifest.addSnapshots(
          snapshotService.addSnapshot(id, new DirectoryCopySnapshot(directory.getView())));
      return CompletableFuture.completedFuture(
          manifest.setUsesDirectoryCopy(true).setDeclarationPending(true).build());
    }
    return openTogether(List.of(id))
        .thenApply(manifest::addAllSnapshots)
        .exceptionally(
            failure ->
                manifest
                    .addSnapshots(openDirectoryCopy(id, ApiException.fromFailure(failure)))
                    .setUsesDirectoryCopy(true))
        .thenApply(BackupManifest.Builder::build);
  }

  /** Rethrows {@code groupError} unless the group is unavailable and this node has a copy. */
  private SnapshotInfo openDirectoryCopy(SnapshotId id, ApiException groupError) {
    boolean isUnavailable =
        groupError.getCode() == Code.UNAVAILABLE || groupError.getCode() == Code.DEADLINE_EXCEEDED;
    if (!isUnavailable || !directory.isLoaded()) {
      throw groupError;
    }
    return snapshotService.addSnapshot(id, new DirectoryCopySnapshot(directory.getView()));
  }

  private CompletableFuture<List<SnapshotInfo>> openTogether(List<SnapshotId> ids) {
    return collectResults(ids.stream().map(this::openSnapshot).toList())
        .thenCompose(
            snapshots -> collectResults(snapshots.stream().map(this::resumeGroup).toList()));
  }

  private CompletableFuture<SnapshotId> pingPartition(SnapshotId id) {
    return router.callLeader(
        topology.getLocalNode().site(),
        BackupFiles.getGroup(id),
        SnapshotService.PING_PARTITION,
        id,
        OPEN_TIMEOUT);
  }

  private CompletableFuture<SnapshotInfo> openSnapshot(SnapshotId id) {
    GroupId group = BackupFiles.getGroup(id);
    var method =
        id.hasPartition() ? SnapshotService.OPEN_PARTITION : SnapshotService.OPEN_GLOBAL_METADATA;
    return router.callLeader(topology.getLocalNode().site(), group, method, id, OPEN_TIMEOUT);
  }

  private CompletableFuture<SnapshotInfo> resumeGroup(SnapshotInfo snapshot) {
    NodeId node = GroupMembers.decodeMember(snapshot.getNode());
    return transport
        .call(node, SnapshotService.RESUME_GROUP, snapshot.getId(), OPEN_TIMEOUT)
        .thenApply(_ -> snapshot);
  }

  /** Asks every node that can hold a snapshot to close it. One that is missed lets it expire. */
  private CompletableFuture<BackupManifest> abandonBackup(String backupId, Throwable failure) {
    List<NodeId> nodes = new ArrayList<>(topology.getLiveNodes());
    nodes.addAll(topology.getGlobalVoters());
    var request = HoldBackupRequest.newBuilder().setBackupId(backupId).setClose(true).build();
    return holdBackup(request, nodes)
        .handle(
            (_, _) -> {
              throw ApiException.fromFailure(failure);
            });
  }

  private CompletableFuture<StateChunk> readChunk(BackupChunkRequest request) {
    NodeId node = resolveNode(request.getSnapshot().getNode());
    return transport.call(node, SnapshotService.READ_CHUNK, request, CHUNK_TIMEOUT);
  }

  private CompletableFuture<HoldBackupResponse> holdBackup(
      HoldBackupRequest request, List<NodeId> nodes) {
    return collectResults(
            nodes.stream()
                .distinct()
                .map(
                    node ->
                        transport.call(node, SnapshotService.HOLD_BACKUP, request, OPEN_TIMEOUT))
                .toList())
        .thenApply(_ -> HoldBackupResponse.getDefaultInstance());
  }

  private NodeId resolveNode(Member member) {
    NodeId node = GroupMembers.decodeMember(member);
    if (!topology.getSites().contains(node.site())
        || !topology.getNodes(node.site()).contains(node)) {
      throw Errors.createInvalidArgument("%s is not a node of this deployment", node);
    }
    return node;
  }

  /** Completes when all {@code futures} have, even if one of them fails earlier. */
  private static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::resultNow).toList());
  }
}
