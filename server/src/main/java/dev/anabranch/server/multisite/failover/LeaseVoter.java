package dev.anabranch.server.multisite.failover;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.rpc.Code;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.lease.GrantRequest;
import dev.anabranch.protocol.lease.GrantResponse;
import dev.anabranch.protocol.lease.SiteIdentity;
import dev.anabranch.protocol.lease.SiteReport;
import dev.anabranch.protocol.lease.VoterReport;
import dev.anabranch.protocol.lease.VoterSet;
import dev.anabranch.protocol.namespace.DirectoryCommand;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import dev.anabranch.server.namespace.DirectoryCache;
import dev.anabranch.server.namespace.DirectoryClient;
import dev.anabranch.server.namespace.DirectorySnapshot;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Grants leases on a global voter; see {@link LeaseProtocol}. Call it on the control loop.
 *
 * <p>It stores nothing, so an empty or old disk cannot mislead it. Two rules replace storage. It
 * grants only after a linearizable read of the directory since its start, which includes every
 * revocation that an earlier process reported. And it assumes that the earlier process granted to
 * every site, at revision 0, just before this one started.
 */
final class LeaseVoter {
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(2);

  private final NodeRuntime runtime;
  private final Topology topology;
  private final DirectoryCache cache;
  private final DirectoryClient directoryClient;
  private final long startNanos;
  private final Map<String, SiteGrants> grantsBySite = new HashMap<>();
  private boolean catchingUp;
  private boolean caughtUp;

  LeaseVoter(
      NodeRuntime runtime,
      Topology topology,
      DirectoryCache cache,
      DirectoryClient directoryClient) {
    this.runtime = runtime;
    this.topology = topology;
    this.cache = cache;
    this.directoryClient = directoryClient;
    this.startNanos = runtime.getClock().getMonotonicNanos();
  }

  GrantResponse grantLease(String site, GrantRequest request) {
    VoterSet voterSet = requireMembership();
    GrantResponse.Builder response = GrantResponse.newBuilder();
    if (cache.hasPendingDeclaration()) {
      response.setPendingDeclaration(cache.getDeclaration());
    }
    if (!caughtUp) {
      startCatchUp();
      if (response.hasPendingDeclaration()) {
        return response.build();
      }
      throw new ApiException(
          Code.UNAVAILABLE,
          "Voter " + topology.getLocalNode() + " has not read the directory yet.");
    }
    DirectorySnapshot directory = cache.getSnapshot();
    SiteGrants grants = getGrants(site);
    grants.recordGrant(
        request,
        Math.max(directory.getRevision(), request.getKnownRevision()),
        runtime.getClock().getMonotonicNanos());
    return response
        .setDelta(directory.createDelta(request.getKnownRevision()))
        .setHighestRenewalCount(grants.identity.getRenewalCount())
        .setVoterSet(voterSet)
        .build();
  }

  /** Applies the global leader's {@code delta}, and reports on every site's lease. */
  VoterReport createReport(DirectoryDelta delta) {
    cache.mergeDelta(delta);
    VoterSet voterSet = requireMembership();
    startCatchUp();
    long nowNanos = runtime.getClock().getMonotonicNanos();
    long revision = cache.getSnapshot().getRevision();
    VoterReport.Builder report =
        VoterReport.newBuilder()
            .setRevision(revision)
            .setUptimeMillis(NANOSECONDS.toMillis(nowNanos - startNanos))
            .setVoterSet(voterSet);
    for (String site : topology.getSites()) {
      report.addSites(getGrants(site).createReport(revision, nowNanos).setSite(site));
    }
    return report.build();
  }

  private VoterSet requireMembership() {
    List<NodeId> voters = topology.getGlobalVoters();
    if (!voters.contains(topology.getLocalNode())) {
      throw new ApiException(
          Code.UNAVAILABLE, "Node " + topology.getLocalNode() + " is not a global voter.");
    }
    return VoterQuorum.describeVoters(voters);
  }

  private void startCatchUp() {
    if (caughtUp || catchingUp) {
      return;
    }
    catchingUp = true;
    Futures.handleOnLoop(
        runtime.getControlLoop(),
        directoryClient.sendCommand(DirectoryCommand.newBuilder(), CATCH_UP_TIMEOUT),
        _ -> caughtUp = true,
        _ -> catchingUp = false);
  }

  private SiteGrants getGrants(String site) {
    return grantsBySite.computeIfAbsent(site, _ -> new SiteGrants(startNanos));
  }

  /** The unexpired grants to one site, and what the site last said of its lease. */
  private static final class SiteGrants {
    private final NavigableMap<Long, Long> expiryNanosByRevision = new TreeMap<>();
    private SiteIdentity identity = SiteIdentity.getDefaultInstance();
    private boolean leaseReported;
    private long reportedExpiryNanos;
    private long reportedHeldMillis;

    SiteGrants(long startNanos) {
      expiryNanosByRevision.put(0L, startNanos + LeaseProtocol.GRANT_DURATION.toNanos());
    }

    void recordGrant(GrantRequest request, long revision, long nowNanos) {
      removeExpiredGrants(nowNanos);
      expiryNanosByRevision.put(revision, nowNanos + LeaseProtocol.GRANT_DURATION.toNanos());
      SiteIdentity requester = request.getIdentity();
      if (requester.getIncarnation() != identity.getIncarnation()
          || requester.getRenewalCount() > identity.getRenewalCount()) {
        identity = requester;
      }
      if (request.getRemainingMillis() > 0) {
        leaseReported = true;
        reportedExpiryNanos = nowNanos + MILLISECONDS.toNanos(request.getRemainingMillis());
        reportedHeldMillis = request.getHeldMillis();
      }
    }

    SiteReport.Builder createReport(long directoryRevision, long nowNanos) {
      removeExpiredGrants(nowNanos);
      long floorRevision =
          expiryNanosByRevision.isEmpty()
              ? directoryRevision
              : Math.min(directoryRevision, expiryNanosByRevision.firstKey());
      SiteReport.Builder report = SiteReport.newBuilder().setGrantFloorRevision(floorRevision);
      if (leaseReported) {
        report
            .setLeaseReported(true)
            .setRemainingMillis(NANOSECONDS.toMillis(reportedExpiryNanos - nowNanos))
            .setHeldMillis(reportedHeldMillis);
      }
      return report;
    }

    private void removeExpiredGrants(long nowNanos) {
      expiryNanosByRevision.values().removeIf(expiryNanos -> expiryNanos - nowNanos <= 0);
    }
  }
}
