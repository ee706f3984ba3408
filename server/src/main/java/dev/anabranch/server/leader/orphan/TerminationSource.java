package dev.anabranch.server.leader.orphan;

import com.google.rpc.Code;
import dev.anabranch.cluster.membership.GroupLeader;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.engine.child.ChainOrigins;
import dev.anabranch.engine.child.ChildModes;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.outbox.ChildChain;
import dev.anabranch.protocol.outbox.ChildChainList;
import dev.anabranch.protocol.outbox.ListChildChainsRequest;
import dev.anabranch.protocol.outbox.ListTerminationsRequest;
import dev.anabranch.protocol.outbox.TerminationRevision;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.leader.PartitionHost;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.context.StateChange;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Answers the requests of {@link TerminationSearch} for one partition. Confined to its loop. */
public final class TerminationSource implements GroupLeader {
  private final Partition partition;
  private long terminationCount;

  private TerminationSource(Partition partition) {
    this.partition = partition;
    partition.addStateListener(this::handleStateChange);
  }

  /** Call it before the node starts. */
  public static void attachTo(PartitionHost host) {
    var endpoint = host.attachService(TerminationSource::new);
    endpoint.register(TerminationSearch.LIST_TERMINATIONS, TerminationSource::listTerminations);
    endpoint.register(TerminationSearch.LIST_CHILD_CHAINS, TerminationSource::listChildChains);
  }

  @Override
  public void close() {}

  private void handleStateChange(StateChange change, KeyValueWriter writer) {
    if (change.after().getOutboxCount() == 0) {
      return;
    }
    List<ChildChain> targets = listTerminatedChains(change.after());
    if (!targets.isEmpty()
        && !Set.copyOf(listTerminatedChains(change.before())).containsAll(targets)) {
      terminationCount++;
    }
  }

  /** The result has each termination that its revision counts and that is still in an outbox. */
  private CompletableFuture<ChildChainList> listTerminations(ListTerminationsRequest request) {
    var session = partition.getSession();
    var revision =
        TerminationRevision.newBuilder()
            .setLeaderEpoch(session.getEpoch())
            .setTerminationCount(terminationCount);
    return session
        .awaitCommit()
        .thenCompose(_ -> session.confirmLeadership())
        .thenCompose(_ -> session.read(reader -> readSenderKeys(reader, request.getNamespaceId())))
        .thenCompose(
            keys -> Futures.collectAll(keys.stream().map(partition::readWorkflow).toList()))
        .thenApply(
            senders ->
                createList(
                        senders.stream()
                            .flatMap(sender -> listTerminatedChains(sender.state()).stream()))
                    .setRevision(revision)
                    .build());
  }

  private CompletableFuture<ChildChainList> listChildChains(ListChildChainsRequest request) {
    var key = new WorkflowKey(request.getNamespaceId(), request.getParent().getWorkflowId());
    String startId = request.getParent().getStartId();
    return partition
        .readWorkflow(key)
        .thenCompose(
            parent -> partition.readRows(key, rows -> readChildren(rows, parent, startId)));
  }

  private static ChildChainList readChildren(
      WorkflowRows rows, WorkflowSnapshot parent, String startId) {
    RunState run = parent.state().getRun();
    Stream<ChildChain> pending =
        startId.equals(ChainOrigins.getStartId(run))
            ? run.getChildrenList().stream()
                .map(child -> createChain(child.getWorkflowId(), child.getMessageId()))
            : Stream.empty();
    Stream<ChildChain> detached =
        rows.readDetachedChildren(startId, parent.getBranch()).stream()
            .map(child -> createChain(child.getWorkflowId(), child.getMessageId()));
    return createList(Stream.concat(pending, detached)).build();
  }

  private static List<WorkflowKey> readSenderKeys(KeyValueReader reader, String namespaceId) {
    KeyBuilder prefix = PartitionTable.STOP_MESSAGE.startKey().addString(namespaceId);
    List<WorkflowKey> keys = new ArrayList<>();
    reader.scan(
        prefix.build(),
        prefix.buildPrefixEnd(),
        (key, _) ->
            keys.add(WorkflowKey.parseKey(key))
                && keys.size() <= TerminationSearch.MAX_CHAIN_COUNT);
    requireSearchable(keys.size());
    return keys;
  }

  private static List<ChildChain> listTerminatedChains(WorkflowState state) {
    return state.getOutboxList().stream()
        .filter(ChildModes::terminatesOrphan)
        .map(each -> createChain(each.getTarget().getWorkflowId(), each.getChildMessageId()))
        .toList();
  }

  private static ChildChainList.Builder createList(Stream<ChildChain> chains) {
    var list = ChildChainList.newBuilder().addAllChains(chains.toList());
    requireSearchable(list.getChainsCount());
    return list;
  }

  static ChildChain createChain(String workflowId, String startId) {
    return ChildChain.newBuilder().setWorkflowId(workflowId).setStartId(startId).build();
  }

  /** The child start is then repeated, until enough terminations have left their outboxes. */
  static void requireSearchable(int chainCount) {
    if (chainCount > TerminationSearch.MAX_CHAIN_COUNT) {
      throw new ApiException(
          Code.UNAVAILABLE,
          "More than %d orphans await their termination."
              .formatted(TerminationSearch.MAX_CHAIN_COUNT));
    }
  }
}
