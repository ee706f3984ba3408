package dev.anabranch.server.leader.orphan;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.membership.Topology;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.protocol.outbox.ChildChain;
import dev.anabranch.protocol.outbox.ChildChainList;
import dev.anabranch.protocol.outbox.ListChildChainsRequest;
import dev.anabranch.protocol.outbox.ListTerminationsRequest;
import dev.anabranch.protocol.outbox.TerminationRevision;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Determines once whether a termination is on its way to a chain whose ancestors are unknown. It
 * follows each termination in the namespace's outboxes to the descendants of its target.
 */
final class TerminationSearch {
  static final PeerMethod<ListTerminationsRequest, ChildChainList> LIST_TERMINATIONS =
      new PeerMethod<>(
          "orphan.ListTerminations",
          TrafficClass.DATA,
          ListTerminationsRequest.parser(),
          ChildChainList.parser());
  static final PeerMethod<ListChildChainsRequest, ChildChainList> LIST_CHILD_CHAINS =
      new PeerMethod<>(
          "orphan.ListChildChains",
          TrafficClass.DATA,
          ListChildChainsRequest.parser(),
          ChildChainList.parser());
  static final int MAX_CHAIN_COUNT = 1_024;

  private final Topology topology;
  private final GroupRouter router;
  private final String namespaceId;
  private final ChildChain target;
  private final Set<ChildChain> visitedChains = new HashSet<>();

  TerminationSearch(Topology topology, GroupRouter router, String namespaceId, ChildChain target) {
    this.topology = topology;
    this.router = router;
    this.namespaceId = namespaceId;
    this.target = target;
  }

  /**
   * Completes with false only if no outbox had a termination for the target or an ancestor. The
   * second listing shows that none has moved to a partition that had already answered the first.
   */
  CompletableFuture<Boolean> mayTerminateTarget() {
    return listTerminations()
        .thenCompose(
            first ->
                listTerminations()
                    .thenCompose(
                        second ->
                            listRevisions(first).equals(listRevisions(second))
                                ? searchDescendants(first)
                                : completedFuture(true)));
  }

  private CompletableFuture<Boolean> searchDescendants(List<ChildChainList> generation) {
    List<ChildChain> chains =
        generation.stream()
            .flatMap(list -> list.getChainsList().stream())
            .filter(visitedChains::add)
            .toList();
    if (chains.isEmpty() || visitedChains.contains(target)) {
      return completedFuture(!chains.isEmpty());
    }
    TerminationSource.requireSearchable(visitedChains.size());
    return Futures.collectAll(chains.stream().map(this::listChildChains).toList())
        .thenCompose(this::searchDescendants);
  }

  private CompletableFuture<List<ChildChainList>> listTerminations() {
    var request = ListTerminationsRequest.newBuilder().setNamespaceId(namespaceId).build();
    return Futures.collectAll(
        IntStream.range(0, topology.getPartitionCount())
            .mapToObj(
                index ->
                    router.callLeader(
                        topology.getLocalNode().site(),
                        GroupId.forPartition(index),
                        LIST_TERMINATIONS,
                        request,
                        AncestorClient.CALL_TIMEOUT))
            .toList());
  }

  private CompletableFuture<ChildChainList> listChildChains(ChildChain parent) {
    return router.callLeader(
        topology.getLocalNode().site(),
        new WorkflowKey(namespaceId, parent.getWorkflowId())
            .getGroupId(topology.getPartitionCount()),
        LIST_CHILD_CHAINS,
        ListChildChainsRequest.newBuilder().setNamespaceId(namespaceId).setParent(parent).build(),
        AncestorClient.CALL_TIMEOUT);
  }

  private static List<TerminationRevision> listRevisions(List<ChildChainList> lists) {
    return lists.stream().map(ChildChainList::getRevision).toList();
  }
}
