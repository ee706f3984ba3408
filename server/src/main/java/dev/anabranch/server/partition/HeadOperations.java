package dev.anabranch.server.partition;

import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.IndexUpdate;
import dev.anabranch.protocol.partition.PendingInputId;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.partition.WorkflowHeadOrBuilder;
import dev.anabranch.protocol.reconciliation.DirtyFlag;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.partition.cache.HeadWriter;
import dev.anabranch.server.partition.context.StateChange.RunChange;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.store.PartitionTable;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The changes of a workflow's head other than the addition of a transition. Each stages its own
 * writes. Confined to the partition's loop.
 *
 * <pre>
 * from                     operation        to
 * current                  beginRebuild     rebuilding
 * any                      beginQuarantine  quarantined
 * quarantined              endQuarantine    rebuilding
 * rebuilding, quarantined  advanceRebuild   the same
 * rebuilding, quarantined  finishRebuild    current
 * any                      invalidateTree   quarantined, and no rebuild is attempted
 * any                      truncateTree     current if no transition remains
 * </pre>
 *
 * <p>The dirty flag and the purge boundary are independent of these states.
 */
public final class HeadOperations {
  private static final int MAX_LISTED_INPUT_COUNT = 16;

  private final LeaderSession session;
  private final WorkflowWriter writer;
  private final HeadWriter heads;

  HeadOperations(LeaderSession session, WorkflowWriter writer, HeadWriter heads) {
    this.session = session;
    this.writer = writer;
    this.heads = heads;
  }

  /** Blocks the workflow, whose state is no longer the fold of the winning branch. */
  public void beginRebuild(WorkflowEntry entry) {
    editHead(entry).setRebuilding(true);
  }

  /** {@code state} must be the fold of the winning branch. */
  public void finishRebuild(
      WorkflowEntry entry,
      WorkflowState state,
      List<RunChange> runChanges,
      long bytesSinceCheckpoint) {
    editHead(entry)
        .setBytesSinceCheckpoint(bytesSinceCheckpoint)
        .setRebuilding(false)
        .clearQuarantineReason()
        .clearIndexedBoundaryId();
    writer.replaceState(entry, state, runChanges);
  }

  /**
   * Commits a part of a rebuild: {@code state} is on the winning branch, at or after the purge
   * boundary. If {@code runChanges} omits the earlier runs, {@code update} is their remaining work.
   */
  public void advanceRebuild(
      WorkflowEntry entry,
      WorkflowState state,
      List<RunChange> runChanges,
      @Nullable IndexUpdate update) {
    WorkflowHead.Builder head = editHead(entry).clearIndexedBoundaryId();
    if (update != null) {
      head.setIndexUpdate(update);
    }
    writer.replaceState(entry, state, runChanges);
  }

  /** {@code lastRunId} is null for the last page. */
  void advanceIndexUpdate(
      WorkflowEntry entry, List<RunChange> runChanges, @Nullable String lastRunId) {
    if (lastRunId == null) {
      editHead(entry).clearIndexUpdate();
    } else {
      editHead(entry).getIndexUpdateBuilder().setLastRunId(lastRunId);
    }
    writer.publishRunChanges(entry, runChanges);
  }

  /** See {@link Partition#amendRun}. */
  boolean amendRun(WorkflowEntry entry, Function<WorkflowSnapshot, RunState> amendment) {
    if (entry.isQuarantined() || heads.isNamespaceDeleted(entry.getKey())) {
      return false;
    }
    RunState run = amendment.apply(entry.createSnapshot());
    if (run.equals(entry.getState().getRun())) {
      return false;
    }
    entry.setState(entry.getState().toBuilder().setRun(run).build(), entry.getRecentEvents());
    heads.writeHead(entry);
    return true;
  }

  public void beginQuarantine(WorkflowEntry entry, String reason) {
    editHead(entry).setRebuilding(true).setQuarantineReason(reason);
  }

  /** The next operation on the workflow then waits for a rebuild. */
  void endQuarantine(WorkflowEntry entry) {
    editHead(entry).clearQuarantineReason();
  }

  /** Records a transition that no valid tree can contain. */
  public void invalidateTree(WorkflowEntry entry) {
    editHead(entry).setTreeInvalid(true).setRebuilding(true);
  }

  /** Writes the row by which reconciliation finds the workflow, with its present status. */
  public void setDirtyFlag(WorkflowEntry entry) {
    DirtyFlag flag =
        DirtyFlag.newBuilder()
            .setRebuilding(entry.isRebuilding())
            .setQuarantineReason(entry.getHead().getQuarantineReason())
            .build();
    session.put(PartitionTable.RECONCILIATION.startKey(entry.getKey()).build(), flag.toByteArray());
    editHead(entry).setReconciling(true).clearHasOnlyUnusedResults();
  }

  public void clearDirtyFlag(WorkflowEntry entry) {
    session.delete(PartitionTable.RECONCILIATION.startKey(entry.getKey()).build());
    editHead(entry)
        .setReconciling(false)
        .clearPendingInputIds()
        .setListsPendingInputs(true)
        .clearMinPendingOriginId();
  }

  /** Records that no pending input has an origin below {@code originId}. */
  public void setMinPendingOriginId(WorkflowEntry entry, TransitionId originId) {
    if (!originId.equals(entry.getHead().getMinPendingOriginId())) {
      editHead(entry).setMinPendingOriginId(originId);
    }
  }

  /** Records that no input is pending. */
  public void clearMinPendingOriginId(WorkflowEntry entry) {
    if (entry.getHead().hasMinPendingOriginId()) {
      editHead(entry).clearMinPendingOriginId();
    }
  }

  void addPendingInput(WorkflowEntry entry, PendingInputId id) {
    WorkflowHeadOrBuilder head = entry.getHead();
    if (!head.hasMinPendingOriginId()
        || TransitionIds.isAfter(head.getMinPendingOriginId(), id.getOriginId())) {
      setMinPendingOriginId(entry, id.getOriginId());
    }
    if (!head.getListsPendingInputs() || head.getPendingInputIdsList().contains(id)) {
      return;
    }
    if (head.getPendingInputIdsCount() < MAX_LISTED_INPUT_COUNT) {
      editHead(entry).addPendingInputIds(id);
    } else {
      editHead(entry).clearPendingInputIds().setListsPendingInputs(false);
    }
  }

  /** Returns false if the workflow is known to have no row for {@code id}. */
  boolean removePendingInput(WorkflowEntry entry, PendingInputId id) {
    int index = entry.getHead().getPendingInputIdsList().indexOf(id);
    if (index >= 0) {
      editHead(entry).removePendingInputIds(index);
    }
    return index >= 0 || !entry.getHead().getListsPendingInputs();
  }

  /**
   * Adds the IDs of transitions that another site has purged. {@code tree} contains the old one.
   */
  public void extendTree(WorkflowEntry entry, HistoryTree tree) {
    entry.setTree(tree);
    heads.writeHead(entry);
  }

  /** Moves the purge boundary forward to the tip of {@code state}, for a purge at this site. */
  public void advancePurgeBoundary(WorkflowEntry entry, WorkflowState state) {
    List<TransitionId> laterIds =
        entry.getHead().getOtherBoundaryIdsList().stream()
            .filter(id -> TransitionIds.isAfter(id, state.getTipId()))
            .toList();
    editHead(entry).clearOtherBoundaryIds().addAllOtherBoundaryIds(laterIds);
    setPurgeBoundary(entry, state);
  }

  /**
   * Takes the purge boundary of another site, which can be on any branch: the tip of {@code state},
   * or none for the default state. A rebuild must follow.
   */
  public void adoptPurgeBoundary(WorkflowEntry entry, WorkflowState state) {
    WorkflowHead.Builder head = editHead(entry);
    TransitionId oldId = head.getPurgeBoundaryId();
    if (!head.hasIndexedBoundaryId()) {
      head.setIndexedBoundaryId(oldId);
    }
    boolean supersedesOldBoundary =
        TransitionIds.isNone(oldId)
            || (entry.getTree().getWinningBranch().contains(state.getTipId())
                && entry.getTree().getBranch(state.getTipId()).contains(oldId));
    if (!supersedesOldBoundary && !head.getOtherBoundaryIdsList().contains(oldId)) {
      head.addOtherBoundaryIds(oldId);
    }
    setPurgeBoundary(entry, state);
  }

  /**
   * Removes the transitions up to {@code gcWatermarkId} from the tree.
   *
   * @param visibleRuns the runs that disappear if this removes the tip of the state
   */
  public void truncateTree(
      WorkflowEntry entry, TransitionId gcWatermarkId, List<RunState> visibleRuns) {
    entry.setTree(entry.getTree().removeThrough(gcWatermarkId));
    WorkflowHead.Builder head = editHead(entry).setGcWatermarkId(gcWatermarkId);
    if (!TransitionIds.isAfter(head.getPurgeBoundaryId(), gcWatermarkId)) {
      head.clearPurgeBoundaryId();
    }
    if (TransitionIds.isAfter(entry.getState().getTipId(), gcWatermarkId)) {
      return;
    }
    String quarantineReason = head.getQuarantineReason();
    finishRebuild(
        entry,
        WorkflowState.getDefaultInstance(),
        visibleRuns.stream().map(run -> new RunChange(run, null)).toList(),
        head.getBytesSinceCheckpoint());
    writer.removeStepsOfOtherRuns(entry);
    if (entry.getTree().isEmpty()) {
      head.clearOtherBoundaryIds()
          .clearTreeInvalid()
          .clearHasRepeatableInputs()
          .clearBytesSinceCheckpoint();
    } else {
      // Only a quarantined workflow has transitions that its state lacks.
      beginQuarantine(entry, quarantineReason);
    }
  }

  private void setPurgeBoundary(WorkflowEntry entry, WorkflowState state) {
    if (state.hasTipId()) {
      editHead(entry).setPurgeBoundaryId(state.getTipId());
      writer.writeCheckpoint(entry, state);
    } else {
      editHead(entry).clearPurgeBoundaryId();
    }
  }

  /** The row is built when the proposal is sealed, so it includes the caller's changes. */
  private WorkflowHead.Builder editHead(WorkflowEntry entry) {
    heads.writeHead(entry);
    return entry.getHeadBuilder();
  }
}
