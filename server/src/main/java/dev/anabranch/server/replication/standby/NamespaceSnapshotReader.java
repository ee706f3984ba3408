package dev.anabranch.server.replication.standby;

import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.PurgedHistory;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.PendingInputs;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.replication.SnapshotCursor;
import dev.anabranch.server.replication.TransitionSink.NamespaceSnapshotPage;
import dev.anabranch.server.store.PartitionTable;
import dev.anabranch.server.store.WorkflowKey;
import dev.anabranch.server.store.WorkflowRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a namespace's transitions in key order, in which parents precede children. The
 * transition at a purge boundary carries what remains of the transitions before it, on any branch.
 */
final class NamespaceSnapshotReader {
  private static final int PAGE_SIZE = 2048;
  private static final int PAGE_BYTES = 1 << 20;
  private static final int PAGE_COST = 256;

  /** About 300,000 input IDs. With its state, a boundary must fit in one frame. */
  private static final int MAX_INPUT_BYTES = 16 << 20;

  private final KeyValueReader reader;
  private final List<Transition> transitions = new ArrayList<>();
  private final List<String> workflowIds = new ArrayList<>();
  private final List<String> reclaimedWorkflowIds = new ArrayList<>();
  private WorkflowHead head = WorkflowHead.getDefaultInstance();
  private @Nullable SnapshotCursor nextCursor;
  private int rowCount;
  private long byteCount;

  private NamespaceSnapshotReader(KeyValueReader reader) {
    this.reader = reader;
  }

  static CompletableFuture<NamespaceSnapshotPage> readPage(
      WorkflowStore store, String namespaceId, SnapshotCursor cursor, boolean isIncremental) {
    return store
        .getPacer()
        .acquirePermit(PAGE_COST)
        // A purge boundary that was staged before the snapshot began must be visible to all its
        // pages.
        .thenCompose(_ -> store.getSession().awaitCommit())
        .thenCompose(
            _ ->
                store
                    .getSession()
                    .readBulk(
                        reader ->
                            new NamespaceSnapshotReader(reader)
                                .scanRows(namespaceId, cursor, isIncremental)));
  }

  private NamespaceSnapshotPage scanRows(
      String namespaceId, SnapshotCursor cursor, boolean isIncremental) {
    WorkflowKey first = new WorkflowKey(namespaceId, cursor.workflowId());
    if (isIncremental) {
      KeyBuilder prefix = PartitionTable.CHANGED_WORKFLOW.startKey().addString(namespaceId);
      KeyBuilder start =
          cursor.isNamespaceStart() ? prefix : PartitionTable.CHANGED_WORKFLOW.startKey(first);
      reader.scan(
          start.build(),
          prefix.buildPrefixEnd(),
          (key, _) -> addChangedWorkflow(WorkflowKey.parseKey(key), cursor));
    } else {
      KeyBuilder prefix = PartitionTable.TRANSITION.startKey().addString(namespaceId);
      byte[] startKey =
          cursor.isNamespaceStart()
              ? prefix.build()
              : WorkflowRows.getTransitionKey(first, cursor.transitionId());
      reader.scan(startKey, prefix.buildPrefixEnd(), this::addRow);
    }
    return new NamespaceSnapshotPage(transitions, workflowIds, reclaimedWorkflowIds, nextCursor);
  }

  private boolean isPageFull() {
    return rowCount >= PAGE_SIZE || byteCount >= PAGE_BYTES;
  }

  /** Returns whether to continue. */
  private boolean addChangedWorkflow(WorkflowKey key, SnapshotCursor cursor) {
    if (isPageFull()) {
      nextCursor = new SnapshotCursor(key.workflowId(), TransitionIds.NONE);
      return false;
    }
    TransitionId firstId =
        key.workflowId().equals(cursor.workflowId()) ? cursor.transitionId() : TransitionIds.NONE;
    int previousRowCount = rowCount;
    reader.scan(
        WorkflowRows.getTransitionKey(key, firstId),
        PartitionTable.TRANSITION.startKey(key).buildPrefixEnd(),
        this::addRow);
    if (rowCount == previousRowCount && TransitionIds.isNone(firstId)) {
      reclaimedWorkflowIds.add(key.workflowId());
      rowCount++;
    }
    return nextCursor == null;
  }

  /** Returns whether to continue. */
  private boolean addRow(byte[] rowKey, byte[] value) {
    WorkflowKey key = WorkflowKey.parseKey(rowKey);
    Transition transition = StoredRows.parseRow(Transition.parser(), value);
    if (isPageFull()) {
      nextCursor = new SnapshotCursor(key.workflowId(), transition.getId());
      return false;
    }
    rowCount++;
    byteCount += value.length;
    addTransition(key, transition);
    return true;
  }

  private void addTransition(WorkflowKey key, Transition transition) {
    WorkflowRows rows = new WorkflowRows(reader, key);
    if (workflowIds.isEmpty() || !key.workflowId().equals(workflowIds.getLast())) {
      workflowIds.add(key.workflowId());
      head = Objects.requireNonNull(rows.findHead(), "a stored transition has no head row");
    }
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
