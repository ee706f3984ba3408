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
  private final List<NodeId> remoteFounders;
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
    remoteFounders =
        WireNames.decodeNodes(view.getState().getGlobalFoundersList()).stream()
            .filter(node -> !node.site().equals(view.getLocalNode().site()))
            .toList();
  }

  void pollFounders() {
    if (isFinished || view.getState().getGlobalFounded()) {
      return;
    }
    if (++pollCount % POLLS_PER_WARNING == 0) {
      LOG.warn(
          "Waiting for {} to found the global metadata group. Every site must start once. Start a site that has no backup with empty data directories, on any machine; it can be stopped and retired when all nodes are ready",
          listAwaitedNodes());
    }
    remoteFounders.stream().filter(calledNodes::add).forEach(this::pollNode);
    loop.schedule(POLL_INTERVAL, this::pollFounders);
  }

  private List<NodeId> listAwaitedNodes() {
    return remoteFounders.stream()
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
            isFinished = response.getState().getGlobalFounded() || listAwaitedNodes().isEmpty();
            if (isFinished) {
              answerConsumer.accept(answers);
            }
          }
        });
  }
}
