package dev.anabranch.server.multisite.failover;

import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.lease.SiteReport;
import dev.anabranch.protocol.lease.VoterReport;
import dev.anabranch.protocol.namespace.DirectoryDelta;
import dev.anabranch.server.namespace.DirectorySnapshot;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The global leader's view of every site's lease, from the voters' reports. The leader need not
 * reach a site to judge it, so a cut between two sites does not look like a dead site.
 *
 * <p>Only {@link #isRevoked} affects safety. The other answers decide when to fail over, and where.
 */
final class VoterMonitor {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration MAX_REPORT_AGE = Duration.ofMillis(1_500);

  /** How long the voters wait for a site that has reported no lease since they started. */
  private static final Duration STARTUP_GRACE_PERIOD = Duration.ofSeconds(60);

  private final FailoverContext context;
  private final EventLoop loop;
  private final Map<NodeId, TimedReport> reportsByVoter = new TreeMap<>();
  private final Set<NodeId> votersInFlight = new TreeSet<>();

  VoterMonitor(FailoverContext context, EventLoop loop) {
    this.context = context;
    this.loop = loop;
  }

  /** Sends {@code directory}, which must be committed, to the voters and collects their reports. */
  void pollVoters(DirectorySnapshot directory) {
    List<NodeId> voters = context.topology().getGlobalVoters();
    reportsByVoter.keySet().retainAll(voters);
    for (NodeId voter : voters) {
      if (!votersInFlight.add(voter)) {
        continue;
      }
      TimedReport previous = reportsByVoter.get(voter);
      DirectoryDelta delta =
          directory.createDelta(
              previous == null ? directory.getRevision() : previous.report().getRevision());
      long sendNanos = context.runtime().getClock().getMonotonicNanos();
      Futures.handleOnLoop(
          loop,
          context.transport().call(voter, LeaseProtocol.REPORT, delta, CALL_TIMEOUT),
          report -> {
            votersInFlight.remove(voter);
            reportsByVoter.put(voter, new TimedReport(report, sendNanos));
          },
          _ -> votersInFlight.remove(voter));
    }
  }

  /** Returns whether {@code site} has no lease below {@code revision}, and never will have one. */
  boolean isRevoked(String site, long revision) {
    // A reported lower bound stays true, so the age of a report does not matter.
    return hasQuorum(
        reportsByVoter.values().stream()
            .map(TimedReport::report)
            .filter(
                report ->
                    selectSite(report, site)
                        .anyMatch(siteReport -> siteReport.getGrantFloorRevision() >= revision))
            .toList());
  }

  /** Returns whether a majority knows of no lease of {@code site} within the last {@code delay}. */
  boolean hasLapsed(String site, Duration delay) {
    List<VoterReport> reports = listRecentReports();
    if (!hasQuorum(reports)) {
      return false;
    }
    List<SiteReport> leases = listReportedLeases(reports, site);
    if (leases.isEmpty()) {
      long graceMillis = STARTUP_GRACE_PERIOD.plus(delay).toMillis();
      return hasQuorum(
          reports.stream().filter(report -> report.getUptimeMillis() >= graceMillis).toList());
    }
    return leases.stream().allMatch(lease -> lease.getRemainingMillis() <= -delay.toMillis());
  }

  /** Returns whether a majority has reported, and none of them knows of a lease of {@code site}. */
  boolean lacksLease(String site) {
    return hasQuorum(listRecentReports()) && !hasLease(site);
  }

  boolean hasLease(String site) {
    return listReportedLeases(listRecentReports(), site).stream()
        .anyMatch(lease -> lease.getRemainingMillis() > 0);
  }

  /**
   * Returns whether {@code site} is renewing its lease and has had it for a whole lease duration.
   * After a fault that hit all sites, this gives the active site time to recover as well.
   */
  boolean isHealthy(String site) {
    long leaseMillis = LeaseProtocol.LEASE_DURATION.toMillis();
    return listReportedLeases(listRecentReports(), site).stream()
        .anyMatch(
            lease ->
                lease.getRemainingMillis() > leaseMillis / 2
                    && lease.getHeldMillis() >= leaseMillis);
  }

  private List<VoterReport> listRecentReports() {
    long nowNanos = context.runtime().getClock().getMonotonicNanos();
    return reportsByVoter.values().stream()
        .filter(timed -> nowNanos - timed.sendNanos() <= MAX_REPORT_AGE.toNanos())
        .map(TimedReport::report)
        .toList();
  }

  private static List<SiteReport> listReportedLeases(List<VoterReport> reports, String site) {
    return reports.stream()
        .flatMap(report -> selectSite(report, site))
        .filter(SiteReport::getLeaseReported)
        .toList();
  }

  private static Stream<SiteReport> selectSite(VoterReport report, String site) {
    return report.getSitesList().stream().filter(siteReport -> siteReport.getSite().equals(site));
  }

  private static boolean hasQuorum(Collection<VoterReport> reports) {
    VoterQuorum quorum = new VoterQuorum();
    reports.forEach(report -> quorum.addVote(report.getVoterSet()));
    return quorum.isReached();
  }

  private record TimedReport(VoterReport report, long sendNanos) {}
}
