package dev.anabranch.cluster.membership;

import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.protocol.membership.DescribeSiteRequest;
import dev.anabranch.protocol.membership.DescribeSiteResponse;
import dev.anabranch.protocol.membership.Member;
import dev.anabranch.protocol.membership.SiteState;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains the first {@link SiteState} of a node whose disk has none. Runs on the control loop.
 *
 * <p>The node asks the configured nodes of its site. If one has a state, the site exists, and the
 * node adopts that state: it is new, or it lost its disk. The node founds the site only if all of
 * them have no state and would found the same site. Founders therefore agree on each group's first
 * voters, and a node that cannot reach the existing site waits instead of founding a second one.
 */
final class SiteFormation {
  private static final Logger LOG = LoggerFactory.getLogger(SiteFormation.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Nodes that agree are asked again rarely, in case one has since joined the existing site. */
  private static final int POLLS_PER_FULL_ROUND = 100;

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private final EventLoop loop;
  private final Transport transport;
  private final SiteState foundingState;
  private final Consumer<SiteState> stateConsumer;
  private final List<NodeId> configuredNodes;
  private final Set<NodeId> missingNodes = new TreeSet<>();
  private final Set<NodeId> calledNodes = new HashSet<>();
  private final Set<NodeId> disagreeingNodes = new TreeSet<>();
  private boolean finished;
  private int pollCount;

  SiteFormation(
      EventLoop loop, Transport transport, ClusterView view, Consumer<SiteState> stateConsumer) {
    this.loop = loop;
    this.transport = transport;
    this.foundingState = view.getState();
    this.stateConsumer = stateConsumer;
    this.configuredNodes = view.getNodes(view.getLocalNode().site());
    missingNodes.addAll(configuredNodes);
  }

  void pollNodes() {
    if (finished) {
      return;
    }
    boolean fullRound = ++pollCount % POLLS_PER_FULL_ROUND == 0;
    if (fullRound) {
      LOG.warn(
          "Waiting to found or join the site: no agreement from {}; of these, {} are configured with other nodes, zones or replicas",
          missingNodes,
          disagreeingNodes);
    }
    (fullRound ? configuredNodes : missingNodes)
        .stream().filter(calledNodes::add).forEach(this::pollNode);
    loop.schedule(POLL_INTERVAL, this::pollNodes);
  }

  private void pollNode(NodeId node) {
    DescribeSiteRequest request = DescribeSiteRequest.newBuilder().setIncludeState(true).build();
    Futures.handleOutcome(
        transport.call(node, MembershipMethods.DESCRIBE_SITE, request, CALL_TIMEOUT),
        loop,
        (response, _) -> handleAnswer(node, response));
  }

  private void handleAnswer(NodeId node, @Nullable DescribeSiteResponse response) {
    calledNodes.remove(node);
    if (finished || response == null) {
      return;
    }
    if (response.getFormed()) {
      finish(response.getState());
    } else if (!clearAddresses(response.getState()).equals(clearAddresses(foundingState))) {
      disagreeingNodes.add(node);
    } else if (missingNodes.remove(node) && missingNodes.isEmpty()) {
      finish(foundingState);
    }
  }

  private void finish(SiteState state) {
    finished = true;
    stateConsumer.accept(state);
  }

  /** Nodes can reach one peer at different addresses. */
  private static SiteState clearAddresses(SiteState state) {
    SiteState.Builder builder = state.toBuilder();
    builder.getMembersBuilderList().forEach(Member.Builder::clearPeerAddress);
    return builder.build();
  }
}
