package dev.anabranch.server.partition.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.HeartbeatDetails;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.entry.WorkflowEntry;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Removes the details of superseded heartbeats from this site's transitions. It waits until the
 * superseding transition has settled at all sites. Every branch that can still win then contains
 * that transition, so its state does not depend on the details (R3).
 */
final class HeartbeatPurge implements RowSweep.RowHandler {
  private static final int ROW_COST = 2;

  private final WorkflowStore store;
  private final BiFunction<String, TransitionId, AcknowledgementState> settlements;
  private final RowSweep sweep;

  private record Request(WorkflowKey key, TransitionId supersedingId, TransitionId heartbeatId) {
    byte[] getRowKey() {
      KeyBuilder prefix = PartitionTable.HEARTBEAT_PURGE.startKey().addString(key.namespaceId());
      return WorkflowRows.addId(WorkflowRows.addId(prefix, supersedingId), heartbeatId)
          .addString(key.workflowId())
          .build();
    }
  }

  HeartbeatPurge(
      WorkflowStore store, BiFunction<String, TransitionId, AcknowledgementState> settlements) {
    this.store = store;
    this.settlements = settlements;
    this.sweep = new RowSweep(store, PartitionTable.HEARTBEAT_PURGE, this);
  }

  void addRequest(WorkflowKey key, TransitionId supersedingId, TransitionId heartbeatId) {
    sweep.addRow(key.namespaceId(), new Request(key, supersedingId, heartbeatId).getRowKey());
  }

  List<String> listPendingNamespaceIds() {
    return sweep.listPendingNamespaceIds();
  }

  void sweepNamespace(String namespaceId) {
    sweep.sweepNamespace(namespaceId);
  }

  @Override
  public boolean isDue(String namespaceId, KeyParser fields) {
    return isSettled(namespaceId, PurgeQueue.readId(fields));
  }

  @Override
  public CompletableFuture<Boolean> processRow(String namespaceId, KeyParser fields) {
    TransitionId supersedingId = PurgeQueue.readId(fields);
    TransitionId heartbeatId = PurgeQueue.readId(fields);
    WorkflowKey key = new WorkflowKey(namespaceId, fields.readString());
    Request request = new Request(key, supersedingId, heartbeatId);
    return store
        .getPacer()
        .acquirePermit(ROW_COST)
        .thenCompose(
            _ ->
                store.readRows(
                    key,
                    rows ->
                        Optional.ofNullable(rows.findTransition(heartbeatId))
                            .map(HeartbeatDetails::removeDetails)))
        .thenCompose(
            replacement ->
                store
                    .getCache()
                    .useEntry(
                        key, entry -> completedFuture(replaceRow(entry, request, replacement))));
  }

  /** Returns false if the request must wait. */
  private boolean replaceRow(
      WorkflowEntry entry, Request request, Optional<Transition> replacement) {
    Branch winner = entry.getTree().getWinningBranch();
    // A purge can have deleted a row before its boundary since the read.
    if (replacement.isPresent()
        && winner.contains(request.supersedingId())
        && winner.contains(request.heartbeatId())
        && TransitionIds.isAfter(request.heartbeatId(), entry.getHead().getPurgeBoundaryId())) {
      // A site that lacks the winning segment can still continue another branch.
      if (!isSettled(request.key().namespaceId(), winner.ranges().getLast().getFirstId())) {
        return false;
      }
      store
          .getSession()
          .put(
              WorkflowRows.getTransitionKey(request.key(), request.heartbeatId()),
              replacement.get().toByteArray());
    }
    store.getSession().delete(request.getRowKey());
    return true;
  }

  private boolean isSettled(String namespaceId, TransitionId id) {
    return settlements.apply(namespaceId, id) == AcknowledgementState.ALL_SITES;
  }
}
