package dev.anabranch.cluster.membership;

import dev.anabranch.cluster.runtime.Backoff;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.membership.Member;
import dev.anabranch.protocol.membership.MemberState;
import dev.anabranch.protocol.membership.NodePerformance;
import dev.anabranch.protocol.membership.SiteState;
import dev.anabranch.protocol.membership.SlowNode;
import dev.anabranch.protocol.membership.SlowResource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which nodes are evicted because they are slow. Part of the {@link SiteController}. An
 * evicted node keeps its replicas and votes, so a wrong decision costs only capacity.
 *
 * <pre>
 * healthy, probation -> evicted    slower than its peers for CONFIRMATION_TIME, within the limit
 * evicted -> probation             like its peers for the recovery time, too few nodes serve, or a
 *                                  much slower node needs its place within the limit
 * probation -> healthy             after PROBATION_TIME
 * evicted, probation -> healthy    the node restarts
 * </pre>
 *
 * <p>The states are replicated. The timers are not, and start again under a new controller.
 */
final class SlowNodeDetector {
  private static final Logger LOG = LoggerFactory.getLogger(SlowNodeDetector.class);

  /** Three heartbeats. */
  private static final Duration CONFIRMATION_TIME = Duration.ofMillis(1_200);

  /** One report below the thresholds does not restart the confirmation. Samples vary widely. */
  private static final Duration MAX_CONFIRMATION_GAP = Duration.ofMillis(600);

  /** Doubles with each eviction during a probation, because a node can be slow only under load. */
  private static final Backoff RECOVERY_BACKOFF =
      new Backoff(Duration.ofSeconds(15), Duration.ofMinutes(32));

  private static final Duration PROBATION_TIME = Duration.ofMinutes(10);
  private static final Duration MIN_PEER_UPTIME = Duration.ofSeconds(5);
  private static final int MIN_PEER_COUNT = 2;

  /** Evictions stop when one member in this many, or one of a smaller site, does not serve. */
  private static final int MEMBERS_PER_EVICTION = 5;

  /** A node replaces an evicted one after it has been this many times slower for this long. */
  private static final int MIN_REPLACEMENT_RATIO = 2;

  private static final Duration REPLACEMENT_TIME = Duration.ofSeconds(3);

  /** An eviction this soon after a return shows that the load makes the node slow. */
  private static final Duration RELAPSE_TIME = Duration.ofMinutes(1);

  /** A cut link ranks above any latency. */
  private static final long CUT_LINK_MICROS = TimeUnit.MINUTES.toMicros(1);

  private final NodeClock clock;
  private final LeaderWeights leaderWeights;
  private final MemberTracker tracker;

  /** Since when the condition of each node's next eviction or recovery has held. */
  private final Map<String, Long> conditionStartNanos = new HashMap<>();

  private final Map<String, Long> gapStartNanos = new HashMap<>();
  private final Map<String, Long> probationStartNanos = new HashMap<>();
  private final Map<String, Long> replacementStartNanos = new HashMap<>();

  SlowNodeDetector(NodeClock clock, MemberTracker tracker) {
    this.clock = clock;
    this.tracker = tracker;
    this.leaderWeights = new LeaderWeights(clock);
  }

  /** Returns {@code state} with the next eviction, return or change of weights, or unchanged. */
  SiteState updateSlowNodes(SiteState state) {
    List<String> slowestFirst =
        state.getMembersList().stream()
            .map(Member::getName)
            .sorted(Comparator.comparingLong(this::getLatencyMicros).reversed())
            .toList();
    for (String name : slowestFirst) {
      SlowNode current = SiteStates.getSlowNode(state, name);
      List<SlowNode> changes = decideChanges(state, current);
      if (!changes.equals(List.of(current))) {
        replacementStartNanos.clear();
        SiteState next = state;
        for (SlowNode changed : changes) {
          conditionStartNanos.remove(changed.getName());
          probationStartNanos.remove(changed.getName());
          next = SiteStates.putSlowNode(next, changed);
        }
        return next;
      }
    }
    Map<String, Long> latencyMicrosByName = new HashMap<>();
    listServingNames(state).stream()
        .filter(name -> tracker.findPerformance(name).isPresent())
        .forEach(name -> latencyMicrosByName.put(name, getLatencyMicros(name)));
    return leaderWeights.updateWeights(state, latencyMicrosByName);
  }

  /** Returns the next entry of {@code node}, and that of the evicted node which it replaces. */
  private List<SlowNode> decideChanges(SiteState state, SlowNode node) {
    String name = node.getName();
    boolean isEvicted = SiteStates.isEvicted(state, name);
    boolean isOnProbation = !isEvicted && node.getEvictionCount() > 0;
    if (tracker.isStarting(name)
        || hasHeldFor(probationStartNanos, name, isOnProbation, PROBATION_TIME)) {
      return List.of(SlowNode.newBuilder().setName(name).build());
    }
    return isEvicted ? List.of(decideRecovery(state, node)) : decideEviction(state, node);
  }

  private List<SlowNode> decideEviction(SiteState state, SlowNode node) {
    String name = node.getName();
    Optional<PeerComparison> comparison = compareWithPeers(state, name);
    List<String> unreachablePeers = listUnreachablePeers(state, name);
    SlowResource resource =
        comparison
            .map(
                peers ->
                    unreachablePeers.isEmpty()
                        ? peers.findSlowResource()
                        : SlowResource.SLOW_RESOURCE_NETWORK)
            .orElse(SlowResource.SLOW_RESOURCE_NONE);
    boolean isSlow = resource != SlowResource.SLOW_RESOURCE_NONE;
    if (hasHeldFor(gapStartNanos, name, !isSlow, MAX_CONFIRMATION_GAP)) {
      conditionStartNanos.remove(name);
      replacementStartNanos.remove(name);
    }
    if (!isSlow || !hasHeldFor(conditionStartNanos, name, true, CONFIRMATION_TIME)) {
      return List.of(node);
    }
    List<SlowNode> changes = new ArrayList<>();
    if (!canEvict(state, /* hasCutLink= */ !unreachablePeers.isEmpty())) {
      Optional<SlowNode> replaced = findFasterEvictedNode(state, name);
      if (!hasHeldFor(replacementStartNanos, name, replaced.isPresent(), REPLACEMENT_TIME)) {
        return List.of(node);
      }
      SlowNode returning = replaced.orElseThrow().toBuilder().clearResource().build();
      LOG.info("Node {} serves again, because {} is slower", returning.getName(), name);
      changes.add(returning);
    }
    LOG.warn(
        "Evicting node {} for {}: {}",
        name,
        resource,
        unreachablePeers.isEmpty()
            ? comparison.orElseThrow().describeLatencies()
            : "it cannot reach " + unreachablePeers);
    boolean isRelapse =
        node.getEvictionCount() > 0 && !hasHeldFor(probationStartNanos, name, true, RELAPSE_TIME);
    changes.add(
        node.toBuilder()
            .setResource(resource)
            .setEvictionCount(node.getEvictionCount() + 1)
            .setRelapseLatencyMicros(isRelapse ? getSeverityMicros(state, name) : 0)
            .build());
    return changes;
  }

  /** Returns the fastest of the evicted nodes that would serve much better than {@code name}. */
  private Optional<SlowNode> findFasterEvictedNode(SiteState state, String name) {
    ToLongFunction<SlowNode> getExpectedMicros =
        node -> Math.max(getSeverityMicros(state, node.getName()), node.getRelapseLatencyMicros());
    long maxMicros = getSeverityMicros(state, name) / MIN_REPLACEMENT_RATIO;
    return listActiveNames(state).stream()
        .filter(other -> SiteStates.isEvicted(state, other) && tracker.isAvailable(other))
        .filter(other -> tracker.findPerformance(other).isPresent())
        .map(other -> SiteStates.getSlowNode(state, other))
        .filter(node -> getExpectedMicros.applyAsLong(node) < maxMicros)
        .min(Comparator.comparingLong(getExpectedMicros));
  }

  private long getSeverityMicros(SiteState state, String name) {
    boolean hasCutLink =
        !listUnreachablePeers(state, name).isEmpty()
            || compareWithPeers(state, name).filter(PeerComparison::lacksRemoteLinks).isPresent();
    return hasCutLink ? CUT_LINK_MICROS : getLatencyMicros(name);
  }

  private long getLatencyMicros(String name) {
    return tracker.findPerformance(name).map(PeerComparison::sumLatencyMicros).orElse(0L);
  }

  private SlowNode decideRecovery(SiteState state, SlowNode node) {
    String name = node.getName();
    boolean hasCutLink = !listUnreachablePeers(state, name).isEmpty();
    long nodeCount = hasCutLink ? countAvailableNodes(state) : listActiveNames(state).size();
    boolean hasRecovered =
        !hasCutLink
            && compareWithPeers(state, name)
                .filter(peers -> peers.hasRecovered(node.getResource()))
                .isPresent();
    Duration recoveryTime = RECOVERY_BACKOFF.getDelay(node.getEvictionCount());
    // On a busy machine, single reports of a healthy node exceed the thresholds every few seconds.
    if (hasHeldFor(gapStartNanos, name, !hasRecovered, CONFIRMATION_TIME)) {
      conditionStartNanos.remove(name);
    }
    if (hasRecovered && hasHeldFor(conditionStartNanos, name, true, recoveryTime)) {
      LOG.info("Node {} serves again after {} s of normal latency", name, recoveryTime.toSeconds());
    } else if (2L * listServingNames(state).size() <= nodeCount) {
      LOG.warn("The slow node {} serves again, because at most half of the nodes serve", name);
    } else {
      return node;
    }
    return node.toBuilder().clearResource().build();
  }

  /**
   * No call is relayed, so only one end of a cut link can serve. A peer that has only just returned
   * can still be listed from its absence.
   */
  private List<String> listUnreachablePeers(SiteState state, String name) {
    return tracker.findPerformance(name).stream()
        .flatMap(performance -> performance.getUnreachablePeersList().stream())
        .filter(peer -> tracker.isAvailableFor(peer, MIN_PEER_UPTIME))
        .filter(peer -> !SiteStates.isEvicted(state, peer))
        .toList();
  }

  /**
   * A node with a cut link fails calls, so the nodes that are down do not count toward its limit,
   * which is also one higher. Most of the others must still serve, or {@link #decideRecovery} would
   * end the eviction.
   */
  private boolean canEvict(SiteState state, boolean hasCutLink) {
    List<String> names = listActiveNames(state);
    int servingCount = listServingNames(state).size();
    int limit = Math.max(1, names.size() / MEMBERS_PER_EVICTION);
    long evictedCount = names.stream().filter(name -> SiteStates.isEvicted(state, name)).count();
    return names.size() - servingCount < limit
        || (hasCutLink
            && evictedCount <= limit
            && 2L * (servingCount - 1) > countAvailableNodes(state));
  }

  private long countAvailableNodes(SiteState state) {
    return listActiveNames(state).stream().filter(tracker::isAvailable).count();
  }

  private Optional<PeerComparison> compareWithPeers(SiteState state, String name) {
    List<NodePerformance> peers =
        listServingNames(state).stream()
            .filter(peer -> !peer.equals(name))
            .flatMap(peer -> tracker.findPerformance(peer).stream())
            .toList();
    // An evicted peer is no reference, but the slower of two serving nodes can replace it.
    boolean hasEvictedPeer =
        listActiveNames(state).stream()
            .anyMatch(peer -> !peer.equals(name) && SiteStates.isEvicted(state, peer));
    return peers.size() < (hasEvictedPeer ? 1 : MIN_PEER_COUNT)
        ? Optional.empty()
        : tracker.findPerformance(name).map(performance -> new PeerComparison(performance, peers));
  }

  private List<String> listServingNames(SiteState state) {
    return listActiveNames(state).stream()
        .filter(name -> tracker.isAvailable(name) && !SiteStates.isEvicted(state, name))
        .toList();
  }

  private static List<String> listActiveNames(SiteState state) {
    return state.getMembersList().stream()
        .filter(member -> member.getState() == MemberState.MEMBER_STATE_ACTIVE)
        .map(Member::getName)
        .toList();
  }

  private boolean hasHeldFor(
      Map<String, Long> startNanosByName, String name, boolean condition, Duration duration) {
    if (!condition) {
      startNanosByName.remove(name);
      return false;
    }
    long nowNanos = clock.getMonotonicNanos();
    return nowNanos - startNanosByName.computeIfAbsent(name, _ -> nowNanos) >= duration.toNanos();
  }
}
