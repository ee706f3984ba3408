package dev.anabranch.server.multisite.replication;

import dev.anabranch.cluster.consensus.GroupId;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.TimeGauge;
import io.micrometer.core.instrument.Timer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** The lag of each peer site, over the partitions that this node leads. Thread-safe. */
public final class ReplicationMetrics {
  private final MeterRegistry registry;
  private final Map<String, Peer> peersBySite = new ConcurrentHashMap<>();

  public ReplicationMetrics(MeterRegistry registry) {
    this.registry = registry;
  }

  Peer getPeer(String site) {
    return peersBySite.computeIfAbsent(site, key -> new Peer(registry, site));
  }

  /** The meters of one peer site. */
  static final class Peer {
    private final Timer lag;
    private final Counter snapshotTransfers;
    private final Counter snapshotReads;
    private final Map<GroupId, Long> pendingMillisByPartition = new ConcurrentHashMap<>();

    private Peer(MeterRegistry registry, String site) {
      lag =
          Timer.builder("anabranch.replication.lag")
              .description("Time from a commit until the peer site has acknowledged it")
              .tag("peer", site)
              .publishPercentiles(0.5, 0.99)
              .register(registry);
      snapshotReads =
          Counter.builder("anabranch.replication.snapshot.reads")
              .description("Transitions read for snapshot transfers to the peer site")
              .tag("peer", site)
              .register(registry);
      snapshotTransfers =
          Counter.builder("anabranch.replication.snapshot.transfers")
              .description("Snapshot transfers of a partition's namespace to the peer site")
              .tag("peer", site)
              .register(registry);
      TimeGauge.builder(
              "anabranch.replication.pending.age", this::getPendingMillis, TimeUnit.MILLISECONDS)
          .description("Age of the oldest entry that the peer site has not acknowledged")
          .tag("peer", site)
          .register(registry);
    }

    void recordLag(long lagNanos) {
      lag.record(lagNanos, TimeUnit.NANOSECONDS);
    }

    void countSnapshotReads(int transitionCount) {
      snapshotReads.increment(transitionCount);
    }

    void countSnapshotTransfer() {
      snapshotTransfers.increment();
    }

    void setPendingMillis(GroupId partition, long ageMillis) {
      pendingMillisByPartition.put(partition, ageMillis);
    }

    private long getPendingMillis() {
      return pendingMillisByPartition.values().stream().reduce(0L, Math::max);
    }
  }
}
