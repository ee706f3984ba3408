package dev.anabranch.cluster.membership;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.membership.GroupReport;
import dev.anabranch.protocol.membership.HeartbeatRequest;
import dev.anabranch.protocol.membership.NodePerformance;
import dev.anabranch.protocol.membership.Placement;
import dev.anabranch.protocol.membership.SiteState;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the {@link SiteController} has learned from heartbeats during its session. */
final class MemberTracker {
  private static final Duration LIVENESS_TIMEOUT = MemberAgent.HEARTBEAT_INTERVAL.multipliedBy(4);
  private static final Comparator<GroupReport> REPORT_RECENCY =
      Comparator.comparingLong(GroupReport::getTerm)
          .thenComparingLong(GroupReport::getAppliedIndex);

  private final NodeClock clock;
  private final String site;
  private final int partitionCount;

  private final Map<String, Contact> contactsByName = new TreeMap<>();
  private final Map<GroupId, ReportedGroup> reportsByGroup = new TreeMap<>();
  private long startNanos;
  private long lastRefreshNanos;

  /** The nodes that {@code view} lists as live count as live until they miss their heartbeats. */
  MemberTracker(NodeClock clock, ClusterView view) {
    this.clock = clock;
    this.site = view.getLocalNode().site();
    this.partitionCount = view.getPartitionCount();
    this.startNanos = clock.getMonotonicNanos();
    this.lastRefreshNanos = startNanos;
    for (NodeId node : view.getLiveNodes()) {
      contactsByName.put(
          node.name(), new Contact(HeartbeatRequest.getDefaultInstance(), startNanos, startNanos));
    }
  }

  void recordHeartbeat(HeartbeatRequest heartbeat) {
    // A bad routing key must fail this request, not a later tick.
    heartbeat
        .getReportsList()
        .forEach(report -> WireNames.decodeGroup(report.getGroup(), partitionCount));
    String name = heartbeat.getMember().getName();
    long nowNanos = clock.getMonotonicNanos();
    Contact previous = contactsByName.get(name);
    // A restart can be shorter than the liveness timeout. Only a new process begins to accept loss.
    boolean hasRestarted =
        heartbeat.getAcceptsDataLoss()
            && findHeartbeat(name).filter(HeartbeatRequest::getAcceptsDataLoss).isEmpty();
    long liveSinceNanos =
        previous != null && isAvailable(name) && !hasRestarted
            ? previous.liveSinceNanos()
            : nowNanos;
    contactsByName.put(name, new Contact(heartbeat, nowNanos, liveSinceNanos));
  }

  /** Selects the most recent report of each group among the last heartbeats of the live nodes. */
  void refreshReports() {
    long nowNanos = clock.getMonotonicNanos();
    if (nowNanos - lastRefreshNanos > LIVENESS_TIMEOUT.toNanos()) {
      // This process was paused, so the silence of other nodes says nothing about them.
      startNanos = nowNanos;
    }
    lastRefreshNanos = nowNanos;
    reportsByGroup.clear();
    contactsByName.forEach(
        (name, contact) -> {
          if (isLive(name)) {
            contact.heartbeat().getReportsList().forEach(report -> addReport(name, report));
          }
        });
  }

  @Nullable ReportedGroup findReport(GroupId group) {
    return reportsByGroup.get(group);
  }

  Collection<ReportedGroup> getReports() {
    return reportsByGroup.values();
  }

  boolean isLive(String name) {
    Contact contact = contactsByName.get(name);
    return contact != null
        && clock.getMonotonicNanos() - contact.lastNanos() < LIVENESS_TIMEOUT.toNanos();
  }

  /** Returns whether the node is live, and is neither warming up nor shutting down. */
  boolean isAvailable(String name) {
    Contact contact = contactsByName.get(name);
    return contact != null
        && isLive(name)
        && !contact.heartbeat().getWarmingUp()
        && !contact.heartbeat().getStopping();
  }

  /** Returns whether the node has been available for at least {@code duration}. */
  boolean isAvailableFor(String name, Duration duration) {
    Contact contact = contactsByName.get(name);
    return contact != null
        && isAvailable(name)
        && clock.getMonotonicNanos() - contact.liveSinceNanos() >= duration.toNanos();
  }

  /** Returns the last measurements of a live node that has joined. */
  Optional<NodePerformance> findPerformance(String name) {
    return findHeartbeat(name)
        .filter(HeartbeatRequest::hasPerformance)
        .map(HeartbeatRequest::getPerformance);
  }

  /** Returns the mean load of the live nodes other than {@code name} that have joined. */
  double getPeerCallsPerSecond(String name) {
    return contactsByName.keySet().stream()
        .filter(peer -> !peer.equals(name))
        .flatMap(peer -> findPerformance(peer).stream())
        .mapToDouble(NodePerformance::getCallsPerSecond)
        .average()
        .orElse(0);
  }

  /**
   * Returns whether the node has reported that its process has yet to join, catch up or warm up.
   */
  boolean isStarting(String name) {
    return findHeartbeat(name)
        .filter(heartbeat -> heartbeat.hasMember() && !heartbeat.hasPerformance())
        .isPresent();
  }

  /**
   * Returns the nodes with a full disk whose halt would leave a partition of {@code state} without
   * a majority. Another such node may halt, so that it does not stop its site.
   */
  List<String> listNeededFullDiskNodes(SiteState state) {
    List<String> fullNames = contactsByName.keySet().stream().filter(this::hasFullDisk).toList();
    return fullNames.stream()
        .filter(
            name ->
                state.getPartitionsList().stream()
                    .map(Placement::getNodesList)
                    .anyMatch(names -> names.contains(name) && !hasWritableMajority(names)))
        .toList();
  }

  private boolean hasWritableMajority(List<String> names) {
    return 2 * names.stream().filter(name -> isLive(name) && !hasFullDisk(name)).count()
        > names.size();
  }

  private boolean hasFullDisk(String name) {
    return findHeartbeat(name).filter(HeartbeatRequest::getDiskFull).isPresent();
  }

  /** Returns the live nodes from which this controller has received a heartbeat. */
  List<NodeId> listReportingNodes() {
    return contactsByName.keySet().stream()
        .filter(name -> findHeartbeat(name).filter(HeartbeatRequest::hasMember).isPresent())
        .map(name -> new NodeId(site, name))
        .toList();
  }

  /** Returns whether a leader reports {@code name} as a lagging voter, or has yet to report. */
  boolean hasLaggingReplica(String name) {
    NodeId node = new NodeId(site, name);
    return contactsByName.keySet().stream().anyMatch(this::awaitsFirstHeartbeat)
        || getReports().stream().anyMatch(group -> group.isLagging(node) && group.hasVoter(node));
  }

  /** Returns whether the node counts as live only because it was before this session. */
  boolean awaitsFirstHeartbeat(String name) {
    return findHeartbeat(name).filter(heartbeat -> !heartbeat.hasMember()).isPresent();
  }

  /** Returns the last heartbeat of a live node. */
  Optional<HeartbeatRequest> findHeartbeat(String name) {
    return Optional.ofNullable(contactsByName.get(name))
        .filter(_ -> isLive(name))
        .map(Contact::heartbeat);
  }

  /** Returns how long this controller has been listening without a heartbeat from the node. */
  Duration getSilence(String name) {
    Contact contact = contactsByName.get(name);
    long nowNanos = clock.getMonotonicNanos();
    long listeningNanos = nowNanos - startNanos;
    return Duration.ofNanos(
        contact == null
            ? listeningNanos
            : Math.min(listeningNanos, nowNanos - contact.lastNanos()));
  }

  private void addReport(String reporterName, GroupReport report) {
    GroupId group = WireNames.decodeGroup(report.getGroup(), partitionCount);
    ReportedGroup previous = reportsByGroup.get(group);
    if (previous == null || REPORT_RECENCY.compare(report, previous.report()) > 0) {
      reportsByGroup.put(group, new ReportedGroup(group, new NodeId(site, reporterName), report));
    }
  }

  private record Contact(HeartbeatRequest heartbeat, long lastNanos, long liveSinceNanos) {}
}
