package dev.anabranch.server.multisite.replication;

import com.google.protobuf.Empty;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.namespace.EpochCommand;
import dev.anabranch.protocol.replication.NamespaceWatermarks;
import dev.anabranch.protocol.replication.PartitionStatus;
import dev.anabranch.protocol.replication.PartitionStatusRequest;
import dev.anabranch.protocol.replication.SiteChangeBarrier;
import dev.anabranch.protocol.replication.WritePauseRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Drives and inspects the replication of any site's partitions, from any node. Thread-safe. */
public final class ReplicationControl {
  static final PeerMethod<WritePauseRequest, PartitionStatus> WRITE_PAUSE =
      new PeerMethod<>(
          "replication.fence",
          TrafficClass.CONTROL,
          WritePauseRequest.parser(),
          PartitionStatus.parser());
  static final PeerMethod<PartitionStatusRequest, PartitionStatus> GET_STATUS =
      new PeerMethod<>(
          "replication.status",
          TrafficClass.CONTROL,
          PartitionStatusRequest.parser(),
          PartitionStatus.parser());

  static final PeerMethod<SiteChangeBarrier, NamespaceWatermarks> APPLY_BARRIER =
      new PeerMethod<>(
          "replication.site-change-barrier",
          TrafficClass.CONTROL,
          SiteChangeBarrier.parser(),
          NamespaceWatermarks.parser());

  static final PeerMethod<EpochCommand, Empty> DROP_ROWS =
      new PeerMethod<>(
          "replication.drop-rows", TrafficClass.CONTROL, EpochCommand.parser(), Empty.parser());

  private final GroupRouter router;

  public ReplicationControl(GroupRouter router) {
    this.router = router;
  }

  /**
   * Durably stops the partition's writes at the pause's version, and completes when the target site
   * stores everything that the partition has. Idempotent. The pause ends by itself once the node's
   * namespace record shows that the attempt has ended without a change of version.
   */
  public CompletableFuture<PartitionStatus> pauseAndDrain(
      String site, int partitionIndex, WritePauseRequest request, Duration timeout) {
    return router.callLeader(
        site, GroupId.forPartition(partitionIndex), WRITE_PAUSE, request, timeout);
  }

  /** Returns the partition's watermarks once it has durably passed {@code barrier}. Idempotent. */
  public CompletableFuture<NamespaceWatermarks> applyBarrier(
      String site, int partitionIndex, SiteChangeBarrier barrier, Duration timeout) {
    return router.callLeader(
        site, GroupId.forPartition(partitionIndex), APPLY_BARRIER, barrier, timeout);
  }

  /** Deletes the partition's rows of another epoch, or of a namespace that its site has left. */
  public CompletableFuture<Empty> dropRows(
      int partitionIndex, EpochCommand request, Duration timeout) {
    return router.callLeader(
        request.getSite(), GroupId.forPartition(partitionIndex), DROP_ROWS, request, timeout);
  }

  /** Returns the partition's watermarks, the lag window of each version, and each peer's lag. */
  public CompletableFuture<PartitionStatus> getStatus(
      String site, int partitionIndex, String namespaceId, Duration timeout) {
    var request = PartitionStatusRequest.newBuilder().setNamespaceId(namespaceId).build();
    return router.callLeader(
        site, GroupId.forPartition(partitionIndex), GET_STATUS, request, timeout);
  }

  /** Like {@link #getStatus}, for a caller that polls and reads no activation. */
  public CompletableFuture<PartitionStatus> getStatusWithoutActivations(
      String site, int partitionIndex, String namespaceId, Duration timeout) {
    var request =
        PartitionStatusRequest.newBuilder()
            .setNamespaceId(namespaceId)
            .setOmitActivations(true)
            .build();
    return router.callLeader(
        site, GroupId.forPartition(partitionIndex), GET_STATUS, request, timeout);
  }
}
