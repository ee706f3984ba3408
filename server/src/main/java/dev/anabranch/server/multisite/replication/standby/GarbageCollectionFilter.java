package dev.anabranch.server.multisite.replication.standby;

import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.TransitionApplier;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.PurgedHistory;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.multisite.replication.TransitionSink.StoreResult;
import dev.anabranch.server.partition.GarbageCollectionWatermarks;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.history.SerializedTransition;
import dev.anabranch.server.partition.retention.TreeTruncation;
import java.util.function.BiFunction;

/**
 * Reconciles a transition from another site with trees that either site has reclaimed.
 *
 * <p>Sites reclaim a tombstone at different times. The next start can therefore arrive with a
 * parent that is gone here, and becomes a root. Or it arrives as a root where the tombstone still
 * exists, and its garbage-collection watermark removes the tombstone first. In both cases it is not
 * a rival of the tombstone.
 */
final class GarbageCollectionFilter {
  private final WorkflowStore store;
  private final GarbageCollectionWatermarks gcWatermarks;

  GarbageCollectionFilter(WorkflowStore store) {
    this.store = store;
    this.gcWatermarks = store.getWriteLease().getGcWatermarks();
  }

  /**
   * Passes the transition to {@code sink} in the form that fits the tree, unless it is obsolete.
   */
  StoreResult filterTransition(
      WorkflowEntry entry,
      SerializedTransition received,
      BiFunction<WorkflowEntry, SerializedTransition, StoreResult> sink) {
    SerializedTransition serialized = received;
    Transition transition = received.message();
    if (isReclaimed(entry, transition.getId())) {
      return new StoreResult.Stored();
    }
    if (!transition.getPurgedHistory().isEmpty()) {
      serialized = cutPurgedHistory(received, entry.getHead().getGcWatermarkId());
    } else if (transition.hasParentId() && isReclaimed(entry, transition.getParentId())) {
      if (isLostTail(entry, transition)) {
        return new StoreResult.Stored();
      }
      serialized = SerializedTransition.serializeMessage(Transitions.convertToRoot(transition));
      if (gcWatermarks.isJoining(entry.getKey().namespaceId())
          && !Transitions.isIndependentStart(transition)
          && !canApplyAsRoot(serialized.message())) {
        return new StoreResult.ParentMissing();
      }
    }
    TransitionId gcWatermarkId = serialized.message().getGcWatermarkId();
    return entry.getTree().startsBy(gcWatermarkId)
        ? new StoreResult.Deferred(
            TreeTruncation.truncateTree(store, entry.getKey(), gcWatermarkId))
        : sink.apply(entry, serialized);
  }

  private boolean isReclaimed(WorkflowEntry entry, TransitionId id) {
    return !TransitionIds.isAfter(id, entry.getHead().getGcWatermarkId())
        || (gcWatermarks.isReclaimable(entry.getKey().namespaceId(), id)
            && !entry.getTree().contains(id)
            && !entry.getHead().getTreeInvalid());
  }

  /** Returns false if {@code root} continues a run, so that its parent was no tombstone. */
  private static boolean canApplyAsRoot(Transition root) {
    try {
      return TransitionApplier.apply(WorkflowState.getDefaultInstance(), root).hasTipId();
    } catch (RuntimeException _) {
      return false;
    }
  }

  /** Only the backup of a retired site can bring a tail of a run whose tree is reclaimed. */
  private boolean isLostTail(WorkflowEntry entry, Transition transition) {
    return !Transitions.isIndependentStart(transition)
        && !TransitionIds.isAfter(
            transition.getId(), gcWatermarks.getGcWatermarkId(entry.getKey().namespaceId()));
  }

  private static SerializedTransition cutPurgedHistory(
      SerializedTransition boundary, TransitionId gcWatermarkId) {
    Transition transition = boundary.message();
    if (!TransitionIds.isAfter(gcWatermarkId, transition.getGcWatermarkId())) {
      return boundary;
    }
    PurgedHistory purged =
        StoredRows.parseRow(PurgedHistory.parser(), transition.getPurgedHistory().toByteArray());
    HistoryTree tree = new HistoryTree(purged.getSegmentsList()).removeThrough(gcWatermarkId);
    PurgedHistory remainder =
        purged.toBuilder().clearSegments().addAllSegments(tree.getSegments()).build();
    return SerializedTransition.serializeMessage(
        transition.toBuilder().setPurgedHistory(remainder.toByteString()).build());
  }
}
