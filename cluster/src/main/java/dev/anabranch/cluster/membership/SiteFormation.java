package dev.anabranch.cluster.membership;

import com.google.common.collect.Sets;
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
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains the first {@link SiteState} of a node whose disk has none. Runs on the control loop.
 *
 * <p>The node asks the configured nodes of its site. If one has a state, the site exists, and the
 * node adopts that state: it is new, or it lost its disk. The node founds the site only if all of
 * them have no state and would found the same site. Founders therefore agree on each group's first
 * voters and backup, and a node that cannot reach the existing site waits instead of founding a
 * second one.
 *
 * <p>The site can live on nodes that no configuration here lists. They contact their silent
 * members, so the node first waits for the founding delay, and also asks every node that contacts
 * it.
 */
final class SiteFormation {
  private static final Logger LOG = LoggerFactory.getLogger(SiteFormation.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Nodes that agree are asked again rarely, in case one has since joined the existing site. */
  private static final int POLLS_PER_FULL_ROUND = 100;

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private final EventLoop loop;
  private final Transport transport;
  private final ClusterView view;
  private final long foundingPollCount;
  private final SiteState foundingState;
  private final Consumer<SiteState> stateConsumer;
  private final List<NodeId> configuredNodes;
  private final Set<NodeId> missingNodes = new TreeSet<>();
  private final Set<NodeId> calledNodes = new HashSet<>();
  private final Set<NodeId> emptyNodes = new HashSet<>();
  private final Set<NodeId> disagreeingNodes = new TreeSet<>();
  private boolean finished;
  private int pollCount;

  SiteFormation(
      EventLoop loop,
      Transport transport,
      ClusterView view,
      Duration foundingDelay,
      Consumer<SiteState> stateConsumer) {
    this.view = view;
    this.foundingPollCount = foundingDelay.dividedBy(POLL_INTERVAL);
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
    List<NodeId> unansweredContacts =
        view.getContactNodes().stream().filter(node -> !emptyNodes.contains(node)).toList();
    boolean fullRound = ++pollCount % POLLS_PER_FULL_ROUND == 0;
    if (fullRound) {
      LOG.warn(
          "Waiting to found or join the site: no agreement from {}; of these, {} differ in their nodes, zones, replicas, --restore-from or --all-sites-lost",
          Sets.union(missingNodes, new TreeSet<>(unansweredContacts)),
          disagreeingNodes);
    }
    if (missingNodes.isEmpty() && unansweredContacts.isEmpty() && pollCount > foundingPollCount) {
      finish(foundingState);
      return;
    }
    Stream.concat(
            (fullRound ? configuredNodes : missingNodes).stream(), unansweredContacts.stream())
        .filter(calledNodes::add)
        .forEach(this::pollNode);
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
      return;
    }
    emptyNodes.add(node);
    if (clearAddresses(response.getState()).equals(clearAddresses(foundingState))) {
      missingNodes.remove(node);
    } else {
      disagreeingNodes.add(node);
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
