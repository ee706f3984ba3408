package dev.anabranch.cluster.membership;

import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.Transport;
import dev.anabranch.protocol.membership.DescribeSiteRequest;
import dev.anabranch.protocol.membership.DescribeSiteResponse;
import dev.anabranch.protocol.membership.SiteState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Finds out whether no member has a replica of the site metadata group, and whether this node is
 * the one to create it again. Runs on the control loop.
 *
 * <p>As for a partition in {@link LostPartitionDetector}, every member must answer, and only the
 * first that accepts the loss creates the group. That must hold for several rounds, so that a node
 * that starts to accept it meanwhile sees the new replica.
 */
final class LostMetadataSurvey {
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(500);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(1);
  private static final int REQUIRED_ROUND_COUNT = 10;

  private final EventLoop loop;
  private final Transport transport;
  private final ClusterView view;
  private final BooleanSupplier acceptsLoss;
  private final BooleanSupplier hasDirectoryCopy;
  private final Consumer<SiteState> stateConsumer;
  private int confirmedRoundCount;

  /** {@code stateConsumer} receives each state that is later than the local one. */
  LostMetadataSurvey(
      EventLoop loop,
      Transport transport,
      ClusterView view,
      BooleanSupplier acceptsLoss,
      BooleanSupplier hasDirectoryCopy,
      Consumer<SiteState> stateConsumer) {
    this.loop = loop;
    this.transport = transport;
    this.view = view;
    this.acceptsLoss = acceptsLoss;
    this.hasDirectoryCopy = hasDirectoryCopy;
    this.stateConsumer = stateConsumer;
  }

  /** Polls for as long as the loss is accepted, and runs {@code createGroup} at most once. */
  void pollMembers(Runnable createGroup) {
    if (!acceptsLoss.getAsBoolean()) {
      return;
    }
    List<NodeId> nodes = view.getNodes(view.getLocalNode().site());
    // A node that has joined since the local state knows of later members, and of later voters.
    List<NodeId> polledNodes =
        Stream.concat(nodes.stream(), view.getContactNodes().stream()).distinct().toList();
    Futures.handleSuccess(
        Futures.collectAll(polledNodes.stream().map(this::pollMember).toList()),
        answers -> loop.execute(() -> finishRound(nodes, answers, createGroup)));
  }

  private CompletableFuture<DescribeSiteResponse> pollMember(NodeId node) {
    DescribeSiteRequest request = DescribeSiteRequest.newBuilder().setIncludeState(true).build();
    return transport
        .call(node, MembershipMethods.DESCRIBE_SITE, request, CALL_TIMEOUT)
        .exceptionally(_ -> DescribeSiteResponse.getDefaultInstance());
  }

  /** {@code answers} begins with those of the members, {@code nodes}. */
  private void finishRound(
      List<NodeId> nodes, List<DescribeSiteResponse> answers, Runnable createGroup) {
    if (!acceptsLoss.getAsBoolean()) {
      return;
    }
    boolean isLost = answers.stream().limit(nodes.size()).allMatch(this::lacksReplica);
    int localIndex = nodes.indexOf(view.getLocalNode());
    boolean isCreator =
        localIndex >= 0
            && answers.stream()
                .limit(localIndex)
                .noneMatch(DescribeSiteResponse::getAcceptsMetadataLoss);
    // New namespaces would have other IDs, and so hide every workflow.
    boolean hasNamespaces = view.getSites().size() > 1 || hasDirectoryCopy.getAsBoolean();
    confirmedRoundCount = isLost && isCreator && hasNamespaces ? confirmedRoundCount + 1 : 0;
    for (DescribeSiteResponse answer : answers) {
      if (isLost
          && isOfSameFounding(answer)
          && answer.getState().getVersion() > view.getState().getVersion()) {
        // It can list further members.
        stateConsumer.accept(answer.getState());
        confirmedRoundCount = 0;
      }
    }
    if (confirmedRoundCount == REQUIRED_ROUND_COUNT) {
      createGroup.run();
    } else {
      loop.schedule(ROUND_INTERVAL, () -> pollMembers(createGroup));
    }
  }

  private boolean lacksReplica(DescribeSiteResponse answer) {
    return isOfSameFounding(answer) && answer.getLacksMetadataReplica();
  }

  private boolean isOfSameFounding(DescribeSiteResponse answer) {
    return answer.getFormed()
        && !answer.getState().getFounding()
        && answer.getState().getFoundingId() == view.getState().getFoundingId();
  }
}
