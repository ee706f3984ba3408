package dev.anabranch.cluster.membership;

import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.transport.PeerMessageType;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.membership.AbandonSiteRequest;
import dev.anabranch.protocol.membership.DescribeSiteRequest;
import dev.anabranch.protocol.membership.DescribeSiteResponse;
import dev.anabranch.protocol.membership.FindLeaderRequest;
import dev.anabranch.protocol.membership.FindLeaderResponse;
import dev.anabranch.protocol.membership.GroupWaitList;
import dev.anabranch.protocol.membership.HeartbeatRequest;
import dev.anabranch.protocol.membership.HeartbeatResponse;
import dev.anabranch.protocol.membership.LeaderAnnouncement;
import dev.anabranch.protocol.membership.ReconcileGroupRequest;
import dev.anabranch.protocol.membership.SetMemberStateRequest;
import dev.anabranch.protocol.membership.SiteState;
import dev.anabranch.protocol.membership.SiteStatus;
import dev.anabranch.protocol.membership.TakeOverRequest;

/** The peer methods of this package. */
final class MembershipMethods {
  static final PeerMessageType<LeaderAnnouncement> ANNOUNCE_LEADER =
      new PeerMessageType<>(
          "membership.AnnounceLeader", TrafficClass.CONTROL, LeaderAnnouncement.parser());

  /** Asks a node for an early heartbeat, whose response carries an urgent change. */
  static final PeerMessageType<Empty> REQUEST_HEARTBEAT =
      new PeerMessageType<>("membership.RequestHeartbeat", TrafficClass.CONTROL, Empty.parser());

  static final PeerMessageType<AbandonSiteRequest> ABANDON_SITE =
      new PeerMessageType<>(
          "membership.AbandonSite", TrafficClass.CONTROL, AbandonSiteRequest.parser());

  static final PeerMethod<FindLeaderRequest, FindLeaderResponse> FIND_LEADER =
      createMethod("FindLeader", FindLeaderRequest.parser(), FindLeaderResponse.parser());
  static final PeerMethod<DescribeSiteRequest, DescribeSiteResponse> DESCRIBE_SITE =
      createMethod("DescribeSite", DescribeSiteRequest.parser(), DescribeSiteResponse.parser());
  static final PeerMethod<SiteState, Empty> FOUND_SITE =
      createMethod("FoundSite", SiteState.parser(), Empty.parser());
  static final PeerMethod<HeartbeatRequest, HeartbeatResponse> HEARTBEAT =
      createMethod("Heartbeat", HeartbeatRequest.parser(), HeartbeatResponse.parser());
  static final PeerMethod<SetMemberStateRequest, SiteStatus> SET_MEMBER_STATE =
      createMethod("SetMemberState", SetMemberStateRequest.parser(), SiteStatus.parser());
  static final PeerMethod<Empty, SiteStatus> GET_SITE_STATUS =
      createMethod("GetSiteStatus", Empty.parser(), SiteStatus.parser());

  static final PeerMethod<TakeOverRequest, Empty> TAKE_OVER =
      createMethod("TakeOver", TakeOverRequest.parser(), Empty.parser());

  static final PeerMethod<Empty, GroupWaitList> LIST_WAITS =
      createMethod("ListWaits", Empty.parser(), GroupWaitList.parser());

  static final PeerMethod<Empty, Empty> PING = createMethod("Ping", Empty.parser(), Empty.parser());

  private MembershipMethods() {}

  static PeerMethod<ReconcileGroupRequest, Empty> getReconcileMethod(GroupKind kind) {
    return createMethod("Reconcile." + kind.name(), ReconcileGroupRequest.parser(), Empty.parser());
  }

  private static <Q extends MessageLite, R extends MessageLite> PeerMethod<Q, R> createMethod(
      String name, Parser<Q> requestParser, Parser<R> responseParser) {
    return new PeerMethod<>(
        "membership." + name, TrafficClass.CONTROL, requestParser, responseParser);
  }
}
