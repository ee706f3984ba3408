package dev.anabranch.cluster.membership;

import com.google.common.math.Quantiles;
import dev.anabranch.protocol.membership.NodePerformance;
import dev.anabranch.protocol.membership.SlowResource;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/**
 * Compares the measurements of {@code node} with the median of its {@code peers}, which is not
 * empty.
 */
record PeerComparison(NodePerformance node, List<NodePerformance> peers) {
  /** Nodes at their peak throughput measured 65 to 95%. The first to saturate holds the queue. */
  private static final double BUSY_UTILIZATION = 0.6;

  /** Above this, a node's own threads compete for its processors. */
  private static final double FULL_UTILIZATION = 0.9;

  /** Above this multiple of its peers' calls, a node's queue would move with its leaders. */
  private static final double HOT_NODE_CALL_RATIO = 1.5;

  /**
   * A node that loses this much more of its processors than its peers limits even a site of three
   * nodes as much as its eviction does.
   */
  private static final double MAX_EXCESS_FOREIGN_UTILIZATION = 1.0 / 3;

  /** Five pings. All nodes of an isolated site pass half of it before the first reaches it. */
  private static final long MAX_REMOTE_SILENCE_MICROS = 2_500_000;

  /** A latency is high above {@code ratio} times the peers' and {@code excessMicros} more. */
  record Threshold(double ratio, long excessMicros) {
    boolean isExceeded(double micros, double peerMicros) {
      return micros > ratio * peerMicros && micros > peerMicros + excessMicros;
    }
  }

  private static final Threshold EVICTION = new Threshold(4, 20_000);
  private static final Threshold RECOVERY = new Threshold(2, 10_000);

  /** For the sum of the latencies. Contention raises each a little, and a step has many of each. */
  private static final Threshold CONTENTION = new Threshold(2, 10_000);

  /**
   * Garbage collections reach the lower threshold, and busy peers have little capacity to spare.
   */
  private static final Threshold BUSY_SCHEDULING = new Threshold(4, 40_000);

  /** A node's own threads do not cause this delay, however busy the site is. */
  private static final Threshold STARVATION = new Threshold(20, 250_000);

  /** Returns the resource that is slow for a reason other than load, if any. */
  SlowResource findSlowResource() {
    if (lacksRemoteLinks()) {
      return SlowResource.SLOW_RESOURCE_NETWORK;
    }
    double utilization = getPeerMedian(NodePerformance::getUtilization);
    // A lack of CPU also raises the other latencies, so it is checked first.
    if (isContended()
        && utilization < FULL_UTILIZATION
        && isHigh(PeerComparison::sumLatencyMicros, CONTENTION)) {
      return SlowResource.SLOW_RESOURCE_CPU;
    }

    if (isHigh(NodePerformance::getSchedulingDelayMicros, STARVATION)) {
      return SlowResource.SLOW_RESOURCE_CPU;
    }
    if (isHigh(NodePerformance::getSchedulingDelayMicros, EVICTION)) {
      boolean isSevere = isHigh(NodePerformance::getSchedulingDelayMicros, BUSY_SCHEDULING);
      return utilization < (isSevere ? FULL_UTILIZATION : BUSY_UTILIZATION)
          ? SlowResource.SLOW_RESOURCE_CPU
          : SlowResource.SLOW_RESOURCE_NONE;
    }
    // Where every node waits for processors, so do the threads that answer pings and sync the log.
    double starvationMicros =
        utilization < FULL_UTILIZATION
            ? 0
            : getPeerMedian(NodePerformance::getSchedulingDelayMicros)
                + getPeerMedian(NodePerformance::getQueueDelayMicros);
    var threshold =
        new Threshold(EVICTION.ratio(), EVICTION.excessMicros() + (long) starvationMicros);
    if (isHigh(NodePerformance::getRoundTripMicros, threshold)) {
      return SlowResource.SLOW_RESOURCE_NETWORK;
    }
    if (isHigh(NodePerformance::getSyncMicros, threshold)) {
      return SlowResource.SLOW_RESOURCE_DISK;
    }
    boolean isHot =
        node.getCallsPerSecond()
            > HOT_NODE_CALL_RATIO * getPeerMedian(NodePerformance::getCallsPerSecond);
    boolean isLoaded = isHot || utilization >= BUSY_UTILIZATION;
    return !isLoaded && isHigh(NodePerformance::getQueueDelayMicros, EVICTION)
        ? SlowResource.SLOW_RESOURCE_CPU
        : SlowResource.SLOW_RESOURCE_NONE;
  }

  /**
   * Returns whether no resource is slow, and the latencies of {@code evictionCause} are well below
   * the threshold of an eviction. Contention counts only after an eviction for the CPU: an idle
   * node on shared processors always seems to have it.
   */
  boolean hasRecovered(SlowResource evictionCause) {
    if (findSlowResource() != SlowResource.SLOW_RESOURCE_NONE) {
      return false;
    }
    return switch (evictionCause) {
      case SLOW_RESOURCE_NETWORK -> !isHigh(NodePerformance::getRoundTripMicros, RECOVERY);
      case SLOW_RESOURCE_DISK -> !isHigh(NodePerformance::getSyncMicros, RECOVERY);
      default ->
          (!isContended() || arePeersOvercommitted())
              && !isHigh(NodePerformance::getSchedulingDelayMicros, RECOVERY)
              && !isHigh(NodePerformance::getRoundTripMicros, RECOVERY)
              && !isHigh(NodePerformance::getSyncMicros, RECOVERY)
              && !isHigh(NodePerformance::getQueueDelayMicros, RECOVERY);
    };
  }

  /** Returns each latency beside the peers' median, for the log. */
  String describeLatencies() {
    return String.join(
        ", ",
        describeLatency("round trip", NodePerformance::getRoundTripMicros),
        describeLatency("scheduling delay", NodePerformance::getSchedulingDelayMicros),
        describeLatency("queue delay", NodePerformance::getQueueDelayMicros),
        describeLatency("silence of other sites", NodePerformance::getRemoteSilenceMicros),
        "silent sites " + node.getSilentSitesList(),
        describeLatency("sync", NodePerformance::getSyncMicros),
        "other processes %d%% (peers %d%%)"
            .formatted(
                Math.round(100 * node.getForeignUtilization()),
                Math.round(100 * getPeerMedian(NodePerformance::getForeignUtilization))));
  }

  private String describeLatency(String name, ToDoubleFunction<NodePerformance> getMicros) {
    return String.format(
        Locale.ROOT,
        "%s %.1f ms (peers %.1f)",
        name,
        getMicros.applyAsDouble(node) / 1000,
        getPeerMedian(getMicros) / 1000);
  }

  static long sumLatencyMicros(NodePerformance performance) {
    return performance.getRoundTripMicros()
        + performance.getSchedulingDelayMicros()
        + performance.getQueueDelayMicros()
        + performance.getSyncMicros();
  }

  /** Only a partition's leader exchanges its log with the other sites. */
  boolean lacksRemoteLinks() {
    return node.getSilentSitesList().stream().anyMatch(this::isConnectedToMostPeers)
        || (node.getRemoteSilenceMicros() > MAX_REMOTE_SILENCE_MICROS
            && 2 * getPeerMedian(NodePerformance::getRemoteSilenceMicros)
                < MAX_REMOTE_SILENCE_MICROS);
  }

  private boolean isConnectedToMostPeers(String site) {
    return 2 * peers.stream().filter(peer -> peer.getConnectedSitesList().contains(site)).count()
        > peers.size();
  }

  /** An idle node that shares the processors of such peers counts their work as contention. */
  private boolean arePeersOvercommitted() {
    return getPeerMedian(NodePerformance::getUtilization) >= FULL_UTILIZATION
        && getPeerMedian(NodePerformance::getForeignUtilization) > MAX_EXCESS_FOREIGN_UTILIZATION;
  }

  private boolean isContended() {
    return node.getUtilization() >= FULL_UTILIZATION
        && node.getForeignUtilization()
            > getPeerMedian(NodePerformance::getForeignUtilization)
                + MAX_EXCESS_FOREIGN_UTILIZATION;
  }

  private boolean isHigh(ToDoubleFunction<NodePerformance> getMicros, Threshold threshold) {
    return threshold.isExceeded(getMicros.applyAsDouble(node), getPeerMedian(getMicros));
  }

  private double getPeerMedian(ToDoubleFunction<NodePerformance> getValue) {
    return Quantiles.median().computeInPlace(peers.stream().mapToDouble(getValue).toArray());
  }
}
