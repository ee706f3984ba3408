package dev.anabranch.server.multisite.failover;

import dev.anabranch.cluster.membership.Membership;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.membership.PartitionPlacement;
import dev.anabranch.protocol.membership.SiteStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The global leader's view of the partitions that have no leader at a site that keeps its lease, as
 * when they wait for a node. It runs on the loop of the global leader's session.
 */
final class PartitionOutages {
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  /** Longer than a lease and than any election, and as long as a call waits for a leader. */
  private static final Duration MIN_OUTAGE = Duration.ofSeconds(10);

  private final FailoverContext context;
  private final EventLoop loop;

  /** By site and partition index: the time of the first and of the last report without a leader. */
  private final Map<String, Map<Integer, Outage>> outagesBySite = new HashMap<>();

  private record Outage(long startNanos, long lastNanos) {}

  PartitionOutages(FailoverContext context, EventLoop loop) {
    this.context = context;
    this.loop = loop;
  }

  /** Polls every site until the session closes. */
  void start() {
    context.topology().getSites().forEach(this::pollSite);
  }

  /**
   * Returns the partitions of {@code site} whose outage has outlasted an election by {@code delay}.
   */
  List<Integer> listLeaderlessPartitions(String site, Duration delay) {
    long minNanos = MIN_OUTAGE.plus(delay).toNanos();
    return outagesBySite.getOrDefault(site, Map.of()).entrySet().stream()
        .filter(entry -> entry.getValue().lastNanos() - entry.getValue().startNanos() >= minNanos)
        .map(Map.Entry::getKey)
        .toList();
  }

  private void pollSite(String site) {
    Futures.handleOnLoop(
        loop,
        Membership.getSiteStatus(context.router(), site),
        status -> recordStatus(site, status),
        _ -> recordStatus(site, SiteStatus.getDefaultInstance()));
  }

  private void recordStatus(String site, SiteStatus status) {
    long nowNanos = context.runtime().getClock().getMonotonicNanos();
    Map<Integer, Outage> previous = outagesBySite.getOrDefault(site, Map.of());
    Map<Integer, Outage> outages = new TreeMap<>();
    for (PartitionPlacement partition : status.getPartitionsList()) {
      if (partition.getLeader().isEmpty()) {
        Outage outage = previous.get(partition.getIndex());
        outages.put(
            partition.getIndex(),
            new Outage(outage == null ? nowNanos : outage.startNanos(), nowNanos));
      }
    }
    outagesBySite.put(site, outages);
    loop.schedule(POLL_INTERVAL, () -> pollSite(site));
  }
}
