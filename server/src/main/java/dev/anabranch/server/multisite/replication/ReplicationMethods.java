package dev.anabranch.server.multisite.replication;

import com.google.protobuf.Empty;
import com.google.protobuf.StringValue;
import dev.anabranch.cluster.transport.PeerMessageType;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.replication.AwaitSegmentRequest;
import dev.anabranch.protocol.replication.BranchPage;
import dev.anabranch.protocol.replication.BranchRequest;
import dev.anabranch.protocol.replication.FetchSegmentRequest;
import dev.anabranch.protocol.replication.OutcomeIndexPage;
import dev.anabranch.protocol.replication.OutcomeIndexRequest;
import dev.anabranch.protocol.replication.ShipRequest;
import dev.anabranch.protocol.replication.ShipResponse;
import dev.anabranch.protocol.replication.SiteWatermarks;
import dev.anabranch.protocol.replication.SnapshotTransferRequest;
import dev.anabranch.protocol.replication.SnapshotTransferResponse;
import dev.anabranch.protocol.replication.VersionFenceRequest;
import dev.anabranch.protocol.replication.VersionFenceResponse;
import dev.anabranch.protocol.replication.WorkflowTailPage;
import dev.anabranch.protocol.replication.WorkflowTailRequest;

/** The calls between the leaders of one partition at different sites. */
final class ReplicationMethods {
  static final PeerMethod<ShipRequest, ShipResponse> SHIP =
      new PeerMethod<>(
          "replication.ship",
          TrafficClass.REPLICATION,
          ShipRequest.parser(),
          ShipResponse.parser());

  /** Inside a site. Names the site at the other end of the link. */
  static final PeerMessageType<StringValue> CLAIM_LINK =
      new PeerMessageType<>("replication.claim-link", TrafficClass.CONTROL, StringValue.parser());

  static final PeerMethod<AwaitSegmentRequest, ShipResponse> AWAIT_SEGMENT =
      new PeerMethod<>(
          "replication.await",
          TrafficClass.REPLICATION,
          AwaitSegmentRequest.parser(),
          ShipResponse.parser());
  static final PeerMethod<SiteWatermarks, SiteWatermarks> EXCHANGE_WATERMARKS =
      new PeerMethod<>(
          "replication.watermarks",
          TrafficClass.REPLICATION,
          SiteWatermarks.parser(),
          SiteWatermarks.parser());
  static final PeerMethod<VersionFenceRequest, VersionFenceResponse> FENCE_VERSIONS =
      new PeerMethod<>(
          "replication.fence-versions",
          TrafficClass.CONTROL,
          VersionFenceRequest.parser(),
          VersionFenceResponse.parser());

  static final PeerMethod<FetchSegmentRequest, ShipRequest> FETCH_SEGMENT =
      new PeerMethod<>(
          "replication.fetch-segment",
          TrafficClass.DATA,
          FetchSegmentRequest.parser(),
          ShipRequest.parser());

  static final PeerMethod<SnapshotTransferRequest, SnapshotTransferResponse> TRANSFER_SNAPSHOT =
      new PeerMethod<>(
          "replication.seed",
          TrafficClass.BULK,
          SnapshotTransferRequest.parser(),
          SnapshotTransferResponse.parser());

  /** Not in the class of the pages, behind which it would wait. */
  static final PeerMethod<SnapshotTransferRequest, Empty> KEEP_SNAPSHOT_ALIVE =
      new PeerMethod<>(
          "replication.snapshot-keepalive",
          TrafficClass.REPLICATION,
          SnapshotTransferRequest.parser(),
          Empty.parser());

  static final PeerMethod<BranchRequest, BranchPage> FETCH_BRANCH =
      new PeerMethod<>(
          "replication.branch", TrafficClass.BULK, BranchRequest.parser(), BranchPage.parser());

  /**
   * Releases before 0.5.0 answer this method and the next with {@code UNIMPLEMENTED}. Live steps
   * wait for both, so they do not share the connections of the tail.
   */
  static final PeerMethod<OutcomeIndexRequest, OutcomeIndexPage> FETCH_OUTCOME_INDEX =
      new PeerMethod<>(
          "replication.outcome-index",
          TrafficClass.DATA,
          OutcomeIndexRequest.parser(),
          OutcomeIndexPage.parser());

  static final PeerMethod<WorkflowTailRequest, WorkflowTailPage> FETCH_WORKFLOW_TAIL =
      new PeerMethod<>(
          "replication.workflow-tail",
          TrafficClass.DATA,
          WorkflowTailRequest.parser(),
          WorkflowTailPage.parser());

  private ReplicationMethods() {}
}
