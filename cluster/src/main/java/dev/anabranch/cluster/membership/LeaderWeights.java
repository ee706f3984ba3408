package dev.anabranch.cluster.membership;

import com.google.common.math.Quantiles;
import dev.anabranch.cluster.runtime.Backoff;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.membership.SiteState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lowers the weight of a node that is slower than its peers, one step in each period, until it is
 * not. {@link LeaderPlanner} then gives it fewer leaders. See journal/leader-weights.md.
 *
 * <p>The weights are replicated. The timers are not, and start again under a new controller.
 */
final class LeaderWeights {
  /** A smaller site has too few peers for a median, and too few nodes to share a load. */
  static final int MIN_NODE_COUNT = 5;

  private static final Logger LOG = LoggerFactory.getLogger(LeaderWeights.class);
  private static final Duration PERIOD = Duration.ofSeconds(10);
  private static final int MIN_WEIGHT = 2;

  /** Between these two thresholds a weight stays as it is. */
  private static final PeerComparison.Threshold SLOW = new PeerComparison.Threshold(1.5, 3_000);

  private static final PeerComparison.Threshold NORMAL = new PeerComparison.Threshold(1.2, 1_500);

  /** A moved leader loses its caches, so one slow period moves none. */
  private static final int MIN_SLOW_PERIOD_COUNT = 2;

  /** The time of normal latency before a weight rises. It doubles if the rise was too much. */
  private static final Backoff RAISE_BACKOFF =
      new Backoff(Duration.ofSeconds(30), Duration.ofMinutes(16));

  private final NodeClock clock;
  private final Map<String, NodeHistory> historiesByName = new TreeMap<>();
  private long periodStartNanos;

  LeaderWeights(NodeClock clock) {
    this.clock = clock;
    this.periodStartNanos = clock.getMonotonicNanos();
  }

  static int getWeight(SiteState state, String name) {
    return state.getLeaderWeightsOrDefault(name, LeaderPlanner.FULL_WEIGHT);
  }

  /** Records one latency of each serving node, and returns {@code state} with the new weights. */
  SiteState updateWeights(SiteState state, Map<String, Long> latencyMicrosByName) {
    latencyMicrosByName.forEach((name, micros) -> getHistory(name).samples.add(micros));
    if (clock.getMonotonicNanos() - periodStartNanos < PERIOD.toNanos()) {
      return state;
    }
    periodStartNanos = clock.getMonotonicNanos();
    Map<String, Double> medians = new TreeMap<>();
    for (String name : latencyMicrosByName.keySet()) {
      medians.put(name, Quantiles.median().compute(getHistory(name).samples));
    }
    historiesByName.values().forEach(history -> history.samples.clear());
    if (medians.isEmpty()) {
      return state;
    }
    double siteMicros = Quantiles.median().compute(medians.values());
    SiteState.Builder next = state.toBuilder();
    medians.forEach(
        (name, micros) -> {
          int weight = getWeight(state, name);
          // Without enough peers, every weight returns to the full one.
          double nodeMicros = medians.size() < MIN_NODE_COUNT ? 0 : micros;
          int nextWeight = getHistory(name).decideWeight(weight, nodeMicros, siteMicros);
          if (nextWeight != weight) {
            LOG.info(
                "Node {} gets {}% of an equal share of leaders: its latency is {} us, and the site's median {}",
                name,
                100 * nextWeight / LeaderPlanner.FULL_WEIGHT,
                Math.round(micros),
                Math.round(siteMicros));
          }
          if (nextWeight == LeaderPlanner.FULL_WEIGHT) {
            next.removeLeaderWeights(name);
          } else {
            next.putLeaderWeights(name, nextWeight);
          }
        });
    return next.build();
  }

  private NodeHistory getHistory(String name) {
    return historiesByName.computeIfAbsent(name, _ -> new NodeHistory());
  }

  private static final class NodeHistory {
    private final List<Long> samples = new ArrayList<>();
    private int slowPeriodCount;
    private int normalPeriodCount;

    /** How often the weight has fallen after a rise, less the rises that have lasted. */
    private int reversalCount;

    private boolean wasLastChangeRise;

    int decideWeight(int weight, double micros, double siteMicros) {
      slowPeriodCount = SLOW.isExceeded(micros, siteMicros) ? slowPeriodCount + 1 : 0;
      normalPeriodCount = NORMAL.isExceeded(micros, siteMicros) ? 0 : normalPeriodCount + 1;
      if (slowPeriodCount >= MIN_SLOW_PERIOD_COUNT && weight > MIN_WEIGHT) {
        reversalCount += wasLastChangeRise ? 1 : 0;
        wasLastChangeRise = false;
        return weight - 1;
      }
      Duration normalTime = PERIOD.multipliedBy(normalPeriodCount);
      if (weight == LeaderPlanner.FULL_WEIGHT
          || normalTime.compareTo(RAISE_BACKOFF.getDelay(reversalCount + 1)) < 0) {
        return weight;
      }
      normalPeriodCount = 0;
      reversalCount = wasLastChangeRise ? Math.max(0, reversalCount - 1) : reversalCount;
      wasLastChangeRise = true;
      return weight + 1;
    }
  }
}
