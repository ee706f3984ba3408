package dev.anabranch.server.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.replication.WorkflowListing;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.store.PartitionTable;
import dev.anabranch.server.store.WorkflowKey;
import dev.anabranch.server.store.WorkflowRows;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Truncates the trees that the sender of a snapshot has reclaimed, in the key range of one page.
 */
public final class UnlistedWorkflows {
  private static final int SLICE_SIZE = 1024;

  private final WorkflowStore store;
  private final TransitionId gcWatermarkId;
  private final Set<String> listedIds;
  private final byte[] endKey;

  private UnlistedWorkflows(WorkflowStore store, WorkflowListing listing, byte[] endKey) {
    this.store = store;
    this.gcWatermarkId = listing.getGcWatermarkId();
    this.listedIds = new HashSet<>(listing.getWorkflowIdsList());
    this.endKey = endKey;
  }

  public static CompletableFuture<Void> truncateTrees(
      WorkflowStore store, String namespaceId, WorkflowListing listing) {
    if (listing.getIncremental()) {
      return truncateAll(
          store,
          listing.getReclaimedWorkflowIdsList().stream()
              .map(workflowId -> new WorkflowKey(namespaceId, workflowId)),
          listing.getGcWatermarkId());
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
    var workflows = new UnlistedWorkflows(store, listing, endKey);
    return store.getSession().awaitCommit().thenCompose(_ -> workflows.truncateFrom(startKey));
  }

  private CompletableFuture<Void> truncateFrom(byte[] startKey) {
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
                                : truncateFrom(KeyBuilder.getSuccessor(headKeys.getLast()))));
  }

  private CompletableFuture<Void> truncateUnlisted(List<byte[]> headKeys) {
    return truncateAll(
        store,
        headKeys.stream()
            .map(WorkflowKey::parseKey)
            .filter(key -> !listedIds.contains(key.workflowId())),
        gcWatermarkId);
  }

  private static CompletableFuture<Void> truncateAll(
      WorkflowStore store, Stream<WorkflowKey> keys, TransitionId gcWatermarkId) {
    return CompletableFuture.allOf(
        keys.map(key -> TreeTruncation.truncateTree(store, key, gcWatermarkId))
            .toArray(CompletableFuture[]::new));
  }

  private static byte[] getKeyAfter(String namespaceId, String workflowId) {
    return KeyBuilder.getSuccessor(
        WorkflowRows.getHeadKey(new WorkflowKey(namespaceId, workflowId)));
  }
}
