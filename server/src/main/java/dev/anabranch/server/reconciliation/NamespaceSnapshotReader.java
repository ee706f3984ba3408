package dev.anabranch.server.reconciliation;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.PurgedHistory;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.NamespaceScan;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.replication.TransitionSink.NamespaceSnapshotPage;
import dev.anabranch.server.store.PartitionTable;
import dev.anabranch.server.store.WorkflowKey;
import dev.anabranch.server.store.WorkflowRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Reads one page of a namespace's transitions in key order, in which parents precede children. The
 * transition at a purge boundary carries what remains of the transitions before it, on any branch.
 */
final class NamespaceSnapshotReader {
  private static final int PAGE_SIZE = 2048;
  private static final int PAGE_COST = 256;

  /** About 300,000 input IDs. With its state, a boundary must fit in one frame. */
  private static final int MAX_INPUT_BYTES = 16 << 20;

  private final KeyValueReader reader;
  private final List<Transition> transitions = new ArrayList<>();
  private final List<String> workflowIds = new ArrayList<>();
  private WorkflowHead head = WorkflowHead.getDefaultInstance();

  private NamespaceSnapshotReader(KeyValueReader reader) {
    this.reader = reader;
  }

  static CompletableFuture<NamespaceSnapshotPage> readPage(
      WorkflowStore store, String namespaceId, ByteString cursor) {
    return store
        .getPacer()
        .acquirePermit(PAGE_COST)
        // A purge boundary that was staged before the copy began must be visible to all its pages.
        .thenCompose(_ -> store.getSession().awaitCommit())
        .thenCompose(
            _ ->
                store
                    .getSession()
                    .read(
                        reader ->
                            new NamespaceSnapshotReader(reader).scanRows(namespaceId, cursor)));
  }

  private NamespaceSnapshotPage scanRows(String namespaceId, ByteString cursor) {
    ByteString nextCursor =
        new NamespaceScan(reader, PartitionTable.TRANSITION, namespaceId)
            .scanPage(cursor, PAGE_SIZE, this::addRow);
    return new NamespaceSnapshotPage(transitions, workflowIds, nextCursor);
  }

  private void addRow(WorkflowKey key, byte[] value) {
    WorkflowRows rows = new WorkflowRows(reader, key);
    if (workflowIds.isEmpty() || !key.workflowId().equals(workflowIds.getLast())) {
      workflowIds.add(key.workflowId());
      head = Objects.requireNonNull(rows.findHead(), "a stored transition has no head row");
    }
    Transition transition = StoredRows.parseRow(Transition.parser(), value);
    int order = TransitionIds.ORDER.compare(transition.getId(), head.getPurgeBoundaryId());
    if (order > 0 && !head.getOtherBoundaryIdsList().contains(transition.getId())) {
      if (!isPartlyPurged(transition.getId())) {
        transitions.add(transition);
      }
    } else if (order >= 0) {
      Transition.Builder boundary =
          transition.toBuilder()
              .setPurgedHistory(readPurgedHistory(key, rows, transition.getId()).toByteString());
      transitions.add(
          (head.hasGcWatermarkId() ? boundary.setGcWatermarkId(head.getGcWatermarkId()) : boundary)
              .build());
    }
  }

  /** A losing boundary follows such a transition, and carries its ID. */
  private boolean isPartlyPurged(TransitionId id) {
    return head.getOtherBoundaryIdsList().stream()
            .anyMatch(boundaryId -> TransitionIds.isAfter(boundaryId, id))
        && !new HistoryTree(head.getSegmentsList()).getWinningBranch().contains(id);
  }

  private PurgedHistory readPurgedHistory(
      WorkflowKey key, WorkflowRows rows, TransitionId boundaryId) {
    HistoryTree tree = new HistoryTree(head.getSegmentsList()).truncateAfter(boundaryId);
    return PurgedHistory.newBuilder()
        .addAllSegments(tree.getSegments())
        .setState(rows.readLatestCheckpoint(tree.getWinningBranch()))
        .addAllInputs(rows.readInputsBefore(boundaryId, MAX_INPUT_BYTES))
        .addAllPendingInputs(readPendingInputsBefore(key, boundaryId))
        .build();
  }

  private List<WorkflowInput> readPendingInputsBefore(WorkflowKey key, TransitionId boundaryId) {
    List<WorkflowInput> inputs = new ArrayList<>();
    boolean hasMore = head.getReconciling();
    while (hasMore) {
      PendingInputs.Page page =
          PendingInputs.readPage(reader, key, inputs.isEmpty() ? null : inputs.getLast());
      inputs.addAll(page.inputs());
      hasMore = !page.isLast();
    }
    inputs.removeIf(
        input -> TransitionIds.ORDER.compare(input.getReceipt().getOriginId(), boundaryId) > 0);
    return inputs;
  }
}
