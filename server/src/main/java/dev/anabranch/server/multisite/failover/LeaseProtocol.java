package dev.anabranch.server.multisite.failover;

import com.google.protobuf.Empty;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.admin.DeclareSitesLostRequest;
import dev.anabranch.protocol.admin.DeclareSitesLostResponse;
import dev.anabranch.protocol.lease.GrantRequest;
import dev.anabranch.protocol.lease.GrantResponse;
import dev.anabranch.protocol.lease.LeasePoll;
import dev.anabranch.protocol.lease.LeaseStatus;
import dev.anabranch.protocol.lease.LeaseUpdate;
import dev.anabranch.protocol.lease.VoterChange;
import dev.anabranch.protocol.lease.VoterReport;
import dev.anabranch.protocol.membership.MoveRecord;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import java.time.Duration;

/**
 * The calls and durations of the lease (rule R1).
 *
 * <p>A site has one lease, for all of its namespaces. A lease is a directory revision and an expiry
 * time, and means: until then, no site starts writing through a forced failover that this revision
 * does not show. A node is active for a namespace if its lease has not expired, and its directory,
 * which is at least at the lease's revision, names its site and shows no revocation.
 *
 * <ol>
 *   <li>The site's {@link LeaseHolder} asks every {@link LeaseVoter}. Each grant carries the
 *       voter's directory. A majority of grants is a lease, timed from before the request.
 *   <li>Each node's {@link LeaseClient} polls the holder, and times the lease from before its poll.
 *   <li>A forced failover commits a revocation at some revision r. The {@link FailoverCoordinator}
 *       activates the successor once a majority of voters reports that none of its unexpired or
 *       future grants to the source site is below r.
 * </ol>
 *
 * <p>Safety: any two majorities share a voter. Each lease of the source site therefore includes a
 * grant that has expired or is at r or above, and a node with a directory at r is not active.
 */
final class LeaseProtocol {
  /** How long a grant lasts on the clocks of the site that asked for it. */
  static final Duration LEASE_DURATION = Duration.ofSeconds(5);

  /** How long it lasts on the voter's clock. The margin covers clock rate errors of 4% each way. */
  static final Duration GRANT_DURATION = Duration.ofMillis(5_500);

  static final Duration RENEWAL_INTERVAL = Duration.ofMillis(500);

  static final PeerMethod<GrantRequest, GrantResponse> GRANT =
      new PeerMethod<>(
          "lease.grant", TrafficClass.CONTROL, GrantRequest.parser(), GrantResponse.parser());
  static final PeerMethod<DirectoryDelta, VoterReport> REPORT =
      new PeerMethod<>(
          "lease.report", TrafficClass.CONTROL, DirectoryDelta.parser(), VoterReport.parser());
  static final PeerMethod<LeasePoll, LeaseUpdate> POLL =
      new PeerMethod<>(
          "lease.poll", TrafficClass.CONTROL, LeasePoll.parser(), LeaseUpdate.parser());
  static final PeerMethod<Empty, LeaseStatus> GET_STATUS =
      new PeerMethod<>("lease.status", TrafficClass.CONTROL, Empty.parser(), LeaseStatus.parser());

  static final PeerMethod<VoterChange, Empty> PERMIT_VOTER_CHANGE =
      new PeerMethod<>(
          "lease.permit-voter-change", TrafficClass.CONTROL, VoterChange.parser(), Empty.parser());

  static final PeerMethod<MoveRecord, Empty> PERMIT_MOVE =
      new PeerMethod<>(
          "lease.permit-move", TrafficClass.CONTROL, MoveRecord.parser(), Empty.parser());

  static final PeerMethod<DeclareSitesLostRequest, DeclareSitesLostResponse> DECLARE_SITES_LOST =
      new PeerMethod<>(
          "lease.declare-sites-lost",
          TrafficClass.CONTROL,
          DeclareSitesLostRequest.parser(),
          DeclareSitesLostResponse.parser());

  private LeaseProtocol() {}
}
