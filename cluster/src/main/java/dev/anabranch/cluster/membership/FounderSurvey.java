package dev.anabranch.cluster.membership;

import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.protocol.membership.DescribeSiteRequest;
import dev.anabranch.protocol.membership.DescribeSiteResponse;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the other sites' founders of the global group for their states, until each has given a final
 * one or any knows that the group exists. Runs on the control loop.
 */
final class FounderSurvey {
  private static final Logger LOG = LoggerFactory.getLogger(FounderSurvey.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final int POLLS_PER_WARNING = 100;

  private final EventLoop loop;
  private final Transport transport;
  private final ClusterView view;

  private final BiPredicate<NodeId, DescribeSiteResponse> isFinal;
  private final Consumer<Map<NodeId, DescribeSiteResponse>> answerConsumer;
  private final Map<NodeId, DescribeSiteResponse> answers = new TreeMap<>();
  private final Set<NodeId> calledNodes = new HashSet<>();
  private boolean isFinished;
  private int pollCount;

  FounderSurvey(
      EventLoop loop,
      Transport transport,
      ClusterView view,
      BiPredicate<NodeId, DescribeSiteResponse> isFinal,
      Consumer<Map<NodeId, DescribeSiteResponse>> answerConsumer) {
    this.loop = loop;
    this.transport = transport;
    this.view = view;
    this.isFinal = isFinal;
    this.answerConsumer = answerConsumer;
  }

  void pollFounders() {
    if (isFinished || view.getState().getGlobalFounded()) {
      return;
    }
    if (++pollCount % POLLS_PER_WARNING == 0) {
      LOG.warn(
          "Waiting for {} to found the global metadata group. Start a site that has no backup with empty data directories. In a restore of all sites, `anabranch namespace retire-site` gives it up instead",
          listAwaitedNodes());
    }
    listRemoteFounders().stream().filter(calledNodes::add).forEach(this::pollNode);
    finishIfAnswered();
    loop.schedule(POLL_INTERVAL, this::pollFounders);
  }

  private List<NodeId> listRemoteFounders() {
    return view.listGlobalFounders().stream()
        .filter(node -> !node.site().equals(view.getLocalNode().site()))
        .toList();
  }

  private void finishIfAnswered() {
    if (listAwaitedNodes().isEmpty()
        || answers.values().stream().anyMatch(answer -> answer.getState().getGlobalFounded())) {
      isFinished = true;
      answerConsumer.accept(answers);
    }
  }

  private List<NodeId> listAwaitedNodes() {
    return listRemoteFounders().stream()
        .filter(node -> !answers.containsKey(node) || !isFinal.test(node, answers.get(node)))
        .toList();
  }

  private void pollNode(NodeId node) {
    DescribeSiteRequest request = DescribeSiteRequest.newBuilder().setIncludeState(true).build();
    Futures.handleOutcome(
        transport.call(node, MembershipMethods.DESCRIBE_SITE, request, CALL_TIMEOUT),
        loop,
        (response, failure) -> {
          calledNodes.remove(node);
          if (failure != null) {
            answers.remove(node);
          } else if (!isFinished) {
            answers.put(node, response);
            response.getAbandonedSitesList().forEach(view::recordAbandonedSite);
            finishIfAnswered();
          }
        });
  }
}
