package dev.anabranch.cluster.membership;

import com.google.protobuf.Empty;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.membership.DescribeSiteRequest;
import dev.anabranch.protocol.membership.DescribeSiteResponse;
import dev.anabranch.protocol.membership.Member;
import dev.anabranch.protocol.membership.SiteState;
import dev.anabranch.protocol.node.InitSiteResponse;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Obtains the first {@link SiteState} of a node whose disk has none. Runs on the control loop.
 *
 * <p>The node asks the configured nodes of its site, and those that contact it. If one has a state,
 * the node adopts it: it is new, or it has lost its disk. It never founds the site by itself,
 * because empty nodes that are cut off from their site look like those of a first start. Only
 * {@link #initSite} does.
 */
final class SiteFormation {
  private static final Logger LOG = LoggerFactory.getLogger(SiteFormation.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final int POLLS_PER_WARNING = 100;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private final EventLoop loop;
  private final Transport transport;
  private final ClusterView view;
  private final Consumer<SiteState> stateConsumer;
  private final Set<NodeId> calledNodes = new HashSet<>();
  private volatile boolean isFinished;
  private int pollCount;

  /** {@code stateConsumer} is called at most once, and never if {@code hasState}. */
  SiteFormation(
      EventLoop loop,
      Transport transport,
      ClusterView view,
      boolean hasState,
      Consumer<SiteState> stateConsumer) {
    this.loop = loop;
    this.transport = transport;
    this.view = view;
    this.isFinished = hasState;
    this.stateConsumer = stateConsumer;
    transport.register(
        MembershipMethods.FOUND_SITE,
        (_, state) ->
            CompletableFuture.runAsync(() -> finishFormation(state), loop)
                .thenApply(_ -> Empty.getDefaultInstance()));
  }

  /** Any thread can call this. */
  boolean isFinished() {
    return isFinished;
  }

  /** Polls until this node has a state. */
  void pollNodes() {
    if (isFinished) {
      return;
    }
    if (++pollCount % POLLS_PER_WARNING == 0) {
      String site = view.getLocalNode().site();
      LOG.warn(
          "This node is empty, and reaches no node that has the data of site {}. If the site is new or all its disks are lost, run `anabranch site init {}`",
          site,
          site);
    }
    listKnownNodes().stream().filter(calledNodes::add).forEach(this::pollNode);
    loop.schedule(POLL_INTERVAL, this::pollNodes);
  }

  /**
   * Founds the site if every known node is empty, and the configured ones would found the same
   * site. They then agree on each group's first voters and backup, so concurrent calls are safe.
   */
  CompletableFuture<InitSiteResponse> initSite() {
    List<NodeId> nodes = listKnownNodes();
    List<CompletableFuture<Map<NodeId, DescribeSiteResponse>>> calls =
        nodes.stream().map(this::collectAnswer).toList();
    return Futures.collectAll(calls)
        .thenComposeAsync(
            results -> {
              Map<NodeId, DescribeSiteResponse> answers = new TreeMap<>();
              results.forEach(answers::putAll);
              return foundUnlessFormed(nodes, answers);
            },
            loop);
  }

  private CompletableFuture<InitSiteResponse> foundUnlessFormed(
      List<NodeId> nodes, Map<NodeId, DescribeSiteResponse> answers) {
    for (DescribeSiteResponse answer : answers.values()) {
      if (answer.getFormed()) {
        return CompletableFuture.completedFuture(startResponse(answer.getState()).build());
      }
    }
    List<NodeId> silentNodes = nodes.stream().filter(node -> !answers.containsKey(node)).toList();
    if (!silentNodes.isEmpty()) {
      throw new ApiException(
          Code.UNAVAILABLE,
          "the nodes %s do not answer; start every node of the site".formatted(silentNodes));
    }
    SiteState state = collectOwnAddresses(answers);
    List<NodeId> founders = view.getNodes(view.getLocalNode().site());
    answers.keySet().retainAll(founders);
    answers
        .values()
        .removeIf(answer -> clearAddresses(answer.getState()).equals(clearAddresses(state)));
    if (!answers.isEmpty()) {
      throw new ApiException(
          Code.FAILED_PRECONDITION,
          "the nodes %s differ from %s in their nodes, zones, replicas or restore options, or in their release"
              .formatted(answers.keySet(), view.getLocalNode()));
    }
    LOG.info("An operator founds the site on the nodes {}", founders);
    return Futures.collectAll(
            founders.stream()
                .map(
                    node -> transport.call(node, MembershipMethods.FOUND_SITE, state, CALL_TIMEOUT))
                .toList())
        .thenApply(_ -> startResponse(state).setFounded(true).build());
  }

  /**
   * Returns the founding state with the address that each member has configured for itself. This
   * node's address of a peer can be a proxy's, and the peer's registration would look like a move.
   */
  private SiteState collectOwnAddresses(Map<NodeId, DescribeSiteResponse> answers) {
    SiteState.Builder state = view.getState().toBuilder();
    for (Member.Builder member : state.getMembersBuilderList()) {
      DescribeSiteResponse answer =
          answers.get(new NodeId(view.getLocalNode().site(), member.getName()));
      Member ownMember =
          answer == null ? null : SiteStates.findMember(answer.getState(), member.getName());
      if (ownMember != null) {
        member.setPeerAddress(ownMember.getPeerAddress());
      }
    }
    return state.build();
  }

  private static InitSiteResponse.Builder startResponse(SiteState state) {
    return InitSiteResponse.newBuilder()
        .addAllNodeNames(state.getMembersList().stream().map(Member::getName).toList())
        .setBackupId(state.getRestore().getBackupId());
  }

  private List<NodeId> listKnownNodes() {
    return Stream.concat(
            view.getNodes(view.getLocalNode().site()).stream(), view.getContactNodes().stream())
        .distinct()
        .toList();
  }

  private void pollNode(NodeId node) {
    Futures.handleOutcome(
        describeSite(node),
        loop,
        (response, failure) -> {
          calledNodes.remove(node);
          if (failure == null && response.getFormed()) {
            finishFormation(response.getState());
          }
        });
  }

  /** The result is empty if {@code node} does not answer. */
  private CompletableFuture<Map<NodeId, DescribeSiteResponse>> collectAnswer(NodeId node) {
    return describeSite(node)
        .handle((response, failure) -> failure == null ? Map.of(node, response) : Map.of());
  }

  private CompletableFuture<DescribeSiteResponse> describeSite(NodeId node) {
    DescribeSiteRequest request = DescribeSiteRequest.newBuilder().setIncludeState(true).build();
    return transport.call(node, MembershipMethods.DESCRIBE_SITE, request, CALL_TIMEOUT);
  }

  private void finishFormation(SiteState state) {
    if (!isFinished) {
      isFinished = true;
      stateConsumer.accept(state);
    }
  }

  /** Nodes can reach one peer at different addresses. */
  private static SiteState clearAddresses(SiteState state) {
    SiteState.Builder builder = state.toBuilder();
    builder.getMembersBuilderList().forEach(Member.Builder::clearPeerAddress);
    return builder.build();
  }
}
