package dev.anabranch.server.multisite.replication.standby;

import com.google.rpc.Code;
import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.PurgedHistory;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.multisite.replication.SnapshotCursor;
import dev.anabranch.server.multisite.replication.TransitionSink.NamespaceSnapshotPage;
import dev.anabranch.server.partition.LateSignals;
import dev.anabranch.server.partition.PendingInputs;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.store.HistoryBlocks;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.TransitionRow;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads one page of a namespace's transitions in key order, in which parents precede children. The
 * transition at a purge boundary carries what remains of the transitions before it, on any branch.
 *
 * <p>A branch that forks before the boundary follows in a second pass over its workflow. In key
 * order it could displace the winning branch at the receiver, which would record a rollback of
 * transitions that it has never had.
 */
final class NamespaceSnapshotReader {
  /** A page has at most one row, and costs one unit of the pacer, for so many of its bytes. */
  private static final int BYTES_PER_ROW = 512;

  private static final int BYTES_PER_COST_UNIT = 4096;

  /** About 300,000 input IDs. With its state, a boundary must fit in one frame. */
  private static final int MAX_INPUT_BYTES = 16 << 20;

  /** More would not fit in a frame. The transfer continues when re-injection has reduced them. */
  private static final int MAX_PENDING_INPUT_BYTES = 64 << 20;

  private final GroupReader reader;
  private final SnapshotCursor cursor;
  private final int maxBytes;
  private final List<Transition> transitions = new ArrayList<>();
  private final List<String> workflowIds = new ArrayList<>();
  private final List<String> reclaimedWorkflowIds = new ArrayList<>();
  private WorkflowHead head = WorkflowHead.getDefaultInstance();
  private @Nullable SnapshotCursor nextCursor;
  private TransitionId deferredId;
  private int rowCount;
  private long byteCount;

  private NamespaceSnapshotReader(GroupReader reader, SnapshotCursor cursor, int maxBytes) {
    this.reader = reader;
    this.maxBytes = maxBytes;
    this.cursor = cursor;
    this.deferredId = cursor.deferredId();
  }

  static CompletableFuture<NamespaceSnapshotPage> readPage(
      WorkflowStore store,
      String namespaceId,
      SnapshotCursor cursor,
      boolean isIncremental,
      int maxBytes) {
    return store
        .getPacer()
        .acquirePermit(maxBytes / BYTES_PER_COST_UNIT)
        // A purge boundary that was staged before the snapshot began must be visible to all its
        // pages.
        .thenCompose(_ -> store.getSession().awaitCommit())
        .thenCompose(
            _ ->
                store
                    .getSession()
                    .readBulk(
                        reader ->
                            new NamespaceSnapshotReader(reader, cursor, maxBytes)
                                .scanRows(namespaceId, isIncremental)));
  }

  private NamespaceSnapshotPage scanRows(String namespaceId, boolean isIncremental) {
    WorkflowKey first = new WorkflowKey(namespaceId, cursor.workflowId());
    if (isIncremental) {
      KeyBuilder prefix = PartitionTable.CHANGED_WORKFLOW.startKey().addString(namespaceId);
      KeyBuilder start =
          cursor.isNamespaceStart() ? prefix : PartitionTable.CHANGED_WORKFLOW.startKey(first);
      reader.scan(
          start.build(),
          prefix.buildPrefixEnd(),
          (key, _) -> addChangedWorkflow(WorkflowKey.parseKey(key)));
    } else {
      KeyBuilder prefix = PartitionTable.WORKFLOW_HEAD.startKey().addString(namespaceId);
      byte[] startKey = cursor.isNamespaceStart() ? prefix.build() : WorkflowRows.getHeadKey(first);
      reader.scan(
          startKey, prefix.buildPrefixEnd(), (key, _) -> addWorkflow(WorkflowKey.parseKey(key)));
    }
    if (nextCursor == null && hasDeferredRows()) {
      nextCursor =
          new SnapshotCursor(
              getLastWorkflowId(), deferredId, TransitionIds.NONE, /* isSecondPass= */ true);
    }
    return new NamespaceSnapshotPage(transitions, workflowIds, reclaimedWorkflowIds, nextCursor);
  }

  private boolean hasDeferredRows() {
    return !TransitionIds.isNone(deferredId);
  }

  private String getLastWorkflowId() {
    return workflowIds.isEmpty() ? cursor.workflowId() : workflowIds.getLast();
  }

  private boolean isSecondPass(WorkflowKey key) {
    return cursor.isSecondPass() && key.workflowId().equals(cursor.workflowId());
  }

  private boolean isPageFull() {
    return rowCount >= maxBytes / BYTES_PER_ROW || byteCount >= maxBytes;
  }

  /** Returns whether to continue. */
  private boolean addChangedWorkflow(WorkflowKey key) {
    if (isPageFull()) {
      nextCursor = new SnapshotCursor(key.workflowId(), TransitionIds.NONE);
      return false;
    }
    int previousRowCount = rowCount;
    boolean continues = addWorkflow(key);
    if (rowCount == previousRowCount && TransitionIds.isNone(getFirstId(key))) {
      reclaimedWorkflowIds.add(key.workflowId());
      rowCount++;
    }
    return continues;
  }

  /** Returns whether to continue. */
  private boolean addWorkflow(WorkflowKey key) {
    WorkflowRows rows = new WorkflowRows(reader, key);
    rows.visitAllBranches(getFirstId(key), HistoryBlocks.MAX_ID, row -> addRow(rows, row));
    return nextCursor == null && !hasDeferredRows();
  }

  private TransitionId getFirstId(WorkflowKey key) {
    return key.workflowId().equals(cursor.workflowId())
        ? cursor.transitionId()
        : TransitionIds.NONE;
  }

  /** Returns whether to continue. */
  private boolean addRow(WorkflowRows rows, TransitionRow row) {
    WorkflowKey key = rows.getKey();
    if (hasDeferredRows() && !key.workflowId().equals(getLastWorkflowId())) {
      return false;
    }
    Transition transition = row.parseTransition();
    if (isPageFull()) {
      nextCursor =
          new SnapshotCursor(key.workflowId(), transition.getId(), deferredId, isSecondPass(key));
      return false;
    }
    rowCount++;
    byteCount += row.length();
    addTransition(rows, transition);
    return true;
  }

  private void addTransition(WorkflowRows rows, Transition transition) {
    WorkflowKey key = rows.getKey();
    if (workflowIds.isEmpty() || !key.workflowId().equals(workflowIds.getLast())) {
      workflowIds.add(key.workflowId());
      head = Objects.requireNonNull(rows.findHead(), "a stored transition has no head row");
    }
    int order = TransitionIds.ORDER.compare(transition.getId(), head.getPurgeBoundaryId());
    if (order > 0 && !head.getOtherBoundaryIdsList().contains(transition.getId())) {
      if (!isSecondPass(key) && forksBeforeBoundary(transition.getId())) {
        deferredId = hasDeferredRows() ? deferredId : transition.getId();
      } else if (!isPartlyPurged(transition.getId())) {
        transitions.add(transition);
      }
    } else if (order >= 0) {
      Transition.Builder boundary =
          transition.toBuilder()
              .setPurgedHistory(readPurgedHistory(key, rows, transition.getId()).toByteString());
      byteCount += boundary.getPurgedHistory().size();
      transitions.add(
          (head.hasGcWatermarkId() ? boundary.setGcWatermarkId(head.getGcWatermarkId()) : boundary)
              .build());
    }
  }

  /**
   * Returns whether {@code id} is later than every boundary, on a losing branch without the main
   * one.
   */
  private boolean forksBeforeBoundary(TransitionId id) {
    if (!head.hasPurgeBoundaryId()) {
      return false;
    }
    HistoryTree tree = new HistoryTree(head.getSegmentsList());
    return !tree.getWinningBranch().contains(id)
        && tree.contains(id)
        && !tree.getBranch(id).contains(head.getPurgeBoundaryId())
        && !isPartlyPurged(id);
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
    PurgedHistory.Builder purged =
        PurgedHistory.newBuilder()
            .addAllSegments(tree.getSegments())
            .setState(rows.readLatestCheckpoint(tree.getWinningBranch()))
            .addAllInputs(rows.readInputsBefore(boundaryId, MAX_INPUT_BYTES))
            .addAllPendingInputs(readPendingInputsBefore(key, boundaryId));
    LateSignals.scanSignals(
        rows,
        tree.getWinningBranch(),
        (signal, occurrence) -> {
          purged
              .addLateSignals(signal)
              .addInputsBuilder()
              .setInputId(signal.getReceipt().getInputId())
              .setOccurrence(occurrence);
          return true;
        });
    return purged.build();
  }

  private List<WorkflowInput> readPendingInputsBefore(WorkflowKey key, TransitionId boundaryId) {
    List<WorkflowInput> inputs = new ArrayList<>();
    long inputBytes = 0;
    boolean hasMore = head.getReconciling();
    while (hasMore) {
      PendingInputs.Page page =
          PendingInputs.readPage(reader, key, inputs.isEmpty() ? null : inputs.getLast());
      for (WorkflowInput input : page.inputs()) {
        if (TransitionIds.isAfter(input.getReceipt().getOriginId(), boundaryId)) {
          return inputs;
        }
        inputs.add(input);
        inputBytes += input.getSerializedSize();
      }
      if (inputBytes > MAX_PENDING_INPUT_BYTES) {
        throw new ApiException(
            Code.UNAVAILABLE,
            "Workflow %s has over %d bytes of inputs that await re-injection."
                .formatted(key, MAX_PENDING_INPUT_BYTES));
      }
      hasMore = !page.isLast();
    }
    return inputs;
  }
}
