package dev.anabranch.cluster.consensus;

import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.NodeId;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * The peers that the repairs of one scrub have stopped asking. A dead peer stays a member until its
 * replacement has copied the pages, so that copy cannot wait for it. Confined to the replica's
 * loop.
 */
final class SilentPeers {
  /** Outlasts the time for which a follower defers its entries, but not the timeout of a copy. */
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private final NodeRuntime runtime;
  private final long startNanos;
  private final Set<NodeId> peers = new HashSet<>();

  SilentPeers(NodeRuntime runtime) {
    this.runtime = runtime;
    startNanos = runtime.getClock().getMonotonicNanos();
  }

  void recordFailure(NodeId peer) {
    if (runtime.getClock().getMonotonicNanos() - startNanos >= TIMEOUT.toNanos()) {
      addPeer(peer);
    }
  }

  void addPeer(NodeId peer) {
    peers.add(peer);
  }

  boolean hasPeer(NodeId peer) {
    return peers.contains(peer);
  }

  boolean isEmpty() {
    return peers.isEmpty();
  }
}
