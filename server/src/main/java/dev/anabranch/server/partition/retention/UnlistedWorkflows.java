package dev.anabranch.server.partition.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.history.TransitionRange;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.protocol.replication.WorkflowListing;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Truncates the trees that the sender of a snapshot has reclaimed, in the key range of one page.
 *
 * <p>A sender also omits a workflow that it has never had, such as a start in the backup of a
 * retired site. That start can be below the sender's garbage-collection watermark, and must stay.
 */
public final class UnlistedWorkflows {
  private static final int SLICE_SIZE = 1024;

  private final WorkflowStore store;
  private final TransitionId gcWatermarkId;
  private final Set<String> listedIds;
  private final List<Watermark> senderEnds;

  private UnlistedWorkflows(WorkflowStore store, WorkflowListing listing) {
    this.store = store;
    this.gcWatermarkId = listing.getGcWatermarkId();
    this.listedIds = new HashSet<>(listing.getWorkflowIdsList());
    this.senderEnds = listing.getSenderEndsList();
  }

  public static CompletableFuture<Void> truncateTrees(
      WorkflowStore store, String namespaceId, WorkflowListing listing) {
    var workflows = new UnlistedWorkflows(store, listing);
    return store
        .getSession()
        .awaitCommit()
        .thenCompose(_ -> workflows.truncateRange(namespaceId, listing));
  }

  private CompletableFuture<Void> truncateRange(String namespaceId, WorkflowListing listing) {
    if (listing.getIncremental()) {
      return truncateAll(
          listing.getReclaimedWorkflowIdsList().stream()
              .map(workflowId -> new WorkflowKey(namespaceId, workflowId)));
    }
    if (!listing.getLast() && listing.getWorkflowIdsCount() == 0) {
      return completedFuture(null);
    }
    KeyBuilder prefix = PartitionTable.WORKFLOW_HEAD.startKey().addString(namespaceId);
    byte[] startKey =
        listing.getPreviousWorkflowId().isEmpty()
            ? prefix.build()
            : getKeyAfter(namespaceId, listing.getPreviousWorkflowId());
    byte[] endKey =
        listing.getLast()
            ? prefix.buildPrefixEnd()
            : getKeyAfter(namespaceId, listing.getWorkflowIdsList().getLast());
    return truncateFrom(startKey, endKey);
  }

  private CompletableFuture<Void> truncateFrom(byte[] startKey, byte[] endKey) {
    return store
        .getSession()
        .read(reader -> RowSweep.readKeys(reader, startKey, endKey, SLICE_SIZE))
        .thenCompose(
            headKeys ->
                truncateUnlisted(headKeys)
                    .thenCompose(
                        _ ->
                            headKeys.size() < SLICE_SIZE
                                ? completedFuture(null)
                                : truncateFrom(
                                    KeyBuilder.getSuccessor(headKeys.getLast()), endKey)));
  }

  private CompletableFuture<Void> truncateUnlisted(List<byte[]> headKeys) {
    return truncateAll(
        headKeys.stream()
            .map(WorkflowKey::parseKey)
            .filter(key -> !listedIds.contains(key.workflowId())));
  }

  private CompletableFuture<Void> truncateAll(Stream<WorkflowKey> keys) {
    return CompletableFuture.allOf(
        keys.map(
                key ->
                    store
                        .readRows(key, this::findLastReclaimedId)
                        .thenCompose(lastId -> TreeTruncation.truncateTree(store, key, lastId)))
            .toArray(CompletableFuture[]::new));
  }

  /**
   * The rest of a run that the sender has reclaimed goes with it, as it does at the other sites.
   */
  private TransitionId findLastReclaimedId(WorkflowRows rows) {
    HistoryTree tree = rows.readTree();
    List<TransitionId> limits = new ArrayList<>(List.of(gcWatermarkId, tree.getWinningTipId()));
    for (TransitionRange range : tree.getWinningBranch().ranges()) {
      if (!isKnownToSender(range.getLastId())) {
        rows.scanTransitions(
            List.of(range),
            transition -> {
              TransitionId id = transition.getId();
              boolean isKept = !isKnownToSender(id) && Transitions.isIndependentStart(transition);
              if (isKept) {
                limits.add(
                    TransitionIds.createId(id.getFailoverVersion(), id.getOriginSequence() - 1));
              }
              return !isKept;
            });
      }
    }
    return Collections.min(limits, TransitionIds.ORDER);
  }

  private boolean isKnownToSender(TransitionId id) {
    return senderEnds.stream()
        .anyMatch(
            end ->
                end.getFailoverVersion() == id.getFailoverVersion()
                    && end.getSequence() >= id.getOriginSequence());
  }

  private static byte[] getKeyAfter(String namespaceId, String workflowId) {
    return KeyBuilder.getSuccessor(
        WorkflowRows.getHeadKey(new WorkflowKey(namespaceId, workflowId)));
  }
}
