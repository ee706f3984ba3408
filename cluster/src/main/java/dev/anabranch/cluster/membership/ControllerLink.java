package dev.anabranch.cluster.membership;

import dev.anabranch.cluster.consensus.ReplicaHost;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeRuntime;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.protocol.membership.DescribeSiteRequest;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects that this node cannot reach the {@link SiteController}, although another node can. It
 * then has no lease and the controller cannot evict it, so it hands its groups over by itself. Runs
 * on the control loop.
 */
final class ControllerLink {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerLink.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);

  /** Fewer consecutive failures or responses also occur when the controller changes. */
  private static final int MIN_FAILURE_COUNT = 2;

  private static final int MIN_RESPONSE_COUNT = 5;
  private static final int ASKED_PEER_COUNT = 2;

  private final EventLoop loop;
  private final Transport transport;
  private final ReplicaHost replicaHost;
  private final ClusterView view;
  private long responseCount;
  private long failureCount;
  private volatile boolean isCut;

  ControllerLink(
      NodeRuntime runtime, Transport transport, ReplicaHost replicaHost, ClusterView view) {
    this.loop = runtime.getControlLoop();
    this.transport = transport;
    this.replicaHost = replicaHost;
    this.view = view;
  }

  /** Any thread can call this. */
  boolean isCut() {
    return isCut;
  }

  /** Returns whether the last several heartbeats have had a response. */
  boolean isEstablished() {
    return responseCount >= MIN_RESPONSE_COUNT;
  }

  void recordResponse() {
    responseCount++;
    failureCount = 0;
    isCut = false;
  }

  void recordFailure() {
    responseCount = 0;
    if (++failureCount < MIN_FAILURE_COUNT) {
      return;
    }
    List<NodeId> peers =
        view.getLiveNodes().stream().filter(node -> !node.equals(view.getLocalNode())).toList();
    for (int index = 0; index < Math.min(ASKED_PEER_COUNT, peers.size()); index++) {
      askPeer(peers.get(Math.floorMod(ASKED_PEER_COUNT * failureCount + index, peers.size())));
    }
  }

  private void askPeer(NodeId peer) {
    Futures.handleOutcome(
        transport.call(
            peer,
            MembershipMethods.DESCRIBE_SITE,
            DescribeSiteRequest.getDefaultInstance(),
            CALL_TIMEOUT),
        loop,
        (response, failure) -> {
          if (failure == null
              && response.getReachesController()
              && failureCount >= MIN_FAILURE_COUNT) {
            if (!isCut) {
              LOG.warn(
                  "{} reaches the site's metadata leader, but this node does not. It stops serving",
                  peer);
            }
            isCut = true;
            new LeadershipHandover(loop, replicaHost, view).startTransfers();
          }
        });
  }
}
