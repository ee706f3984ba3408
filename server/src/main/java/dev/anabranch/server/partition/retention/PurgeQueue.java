package dev.anabranch.server.partition.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/** The deletions whose rows this site still stores, in the order in which they settle. */
final class PurgeQueue implements RowSweep.RowHandler {
  private final WorkflowStore store;
  private final BiFunction<String, TransitionId, AcknowledgementState> settlements;
  private final TombstoneQueue tombstones;
  private final MessageEffects effects;
  private final PurgedStepReader stepReader;
  private final RowSweep sweep;

  PurgeQueue(
      WorkflowStore store,
      BiFunction<String, TransitionId, AcknowledgementState> settlements,
      TombstoneQueue tombstones,
      PurgedStepReader stepReader,
      MessageEffects effects) {
    this.stepReader = stepReader;
    this.effects = effects;
    this.tombstones = tombstones;
    this.store = store;
    this.settlements = settlements;
    this.sweep = new RowSweep(store, PartitionTable.PURGE, this);
  }

  void addRequest(WorkflowKey key, TransitionId id) {
    sweep.addRow(key.namespaceId(), getRowKey(key, id));
  }

  List<String> listPendingNamespaceIds() {
    return sweep.listPendingNamespaceIds();
  }

  void sweepNamespace(String namespaceId) {
    sweep.sweepNamespace(namespaceId);
  }

  @Override
  public boolean isDue(String namespaceId, KeyParser fields) {
    return settlements.apply(namespaceId, readId(fields)) != AcknowledgementState.PENDING;
  }

  @Override
  public CompletableFuture<Boolean> processRow(String namespaceId, KeyParser fields) {
    TransitionId id = readId(fields);
    WorkflowKey key = new WorkflowKey(namespaceId, fields.readString());
    byte[] rowKey = getRowKey(key, id);
    // An earlier purge of the workflow can have served the request since the sweep read it.
    return store
        .getSession()
        .read(reader -> reader.get(rowKey) != null)
        .thenCompose(isPending -> isPending ? runPurge(key, id) : completedFuture(true));
  }

  private CompletableFuture<Boolean> runPurge(WorkflowKey key, TransitionId id) {
    String namespaceId = key.namespaceId();
    return new HistoryPurge(
            store,
            key,
            id,
            settled -> settlements.apply(namespaceId, settled),
            tombstones,
            stepReader,
            effects)
        .purgeHistory()
        .thenApply(
            outcome -> {
              if (outcome == HistoryPurge.Outcome.FINISHED) {
                store.getSession().delete(getRowKey(key, id));
              } else if (outcome == HistoryPurge.Outcome.SKIPPED) {
                sweep.revisitRow(namespaceId, getRowKey(key, id));
              }
              return outcome != HistoryPurge.Outcome.RETRY;
            });
  }

  static TransitionId readId(KeyParser fields) {
    return TransitionIds.createId(fields.readLong(), fields.readLong());
  }

  static byte[] getRowKey(WorkflowKey key, TransitionId id) {
    return WorkflowRows.addId(PartitionTable.PURGE.startKey().addString(key.namespaceId()), id)
        .addString(key.workflowId())
        .build();
  }
}
