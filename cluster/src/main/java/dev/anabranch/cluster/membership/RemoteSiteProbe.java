package dev.anabranch.cluster.membership;

import com.google.protobuf.Empty;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.Transport;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Measures for how long no other site has answered this node. It pings one global voter of another
 * site, and all of them while that one is silent. Runs on the control loop.
 */
final class RemoteSiteProbe {
  private static final Duration PING_INTERVAL = Duration.ofMillis(500);
  private static final Duration PING_TIMEOUT = Duration.ofSeconds(5);

  private final NodeRuntime runtime;
  private final Transport transport;
  private final Topology topology;
  private @Nullable NodeId lastResponder;
  private long lastResponseNanos;

  RemoteSiteProbe(NodeRuntime runtime, Transport transport, Topology topology) {
    this.runtime = runtime;
    this.transport = transport;
    this.topology = topology;
  }

  /** Pings until the node stops. */
  void start() {
    recordResponse(null);
    pingVoters();
  }

  /** Returns zero if the deployment has no other site. */
  Duration getSilence() {
    return listRemoteVoters().isEmpty()
        ? Duration.ZERO
        : Duration.ofNanos(runtime.getClock().getMonotonicNanos() - lastResponseNanos);
  }

  private void pingVoters() {
    List<NodeId> targets = lastResponder == null ? listRemoteVoters() : List.of(lastResponder);
    lastResponder = null;
    for (NodeId voter : targets) {
      Futures.handleOnLoop(
          runtime.getControlLoop(),
          transport.call(voter, MembershipMethods.PING, Empty.getDefaultInstance(), PING_TIMEOUT),
          _ -> recordResponse(voter),
          _ -> {});
    }
    runtime.getControlLoop().scheduleTick(PING_INTERVAL, this::pingVoters);
  }

  private void recordResponse(@Nullable NodeId voter) {
    lastResponder = voter;
    lastResponseNanos = runtime.getClock().getMonotonicNanos();
  }

  private List<NodeId> listRemoteVoters() {
    String localSite = topology.getLocalNode().site();
    return topology.getGlobalVoters().stream()
        .filter(voter -> !voter.site().equals(localSite))
        .toList();
  }
}
