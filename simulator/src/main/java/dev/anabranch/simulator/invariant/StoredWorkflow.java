package dev.anabranch.simulator.invariant;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.partition.HistoryBlock;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.simulator.ledger.PartitionRows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * A workflow of one replica. {@code state} is the state that the replica's indexes must reflect.
 */
record StoredWorkflow(WorkflowKey key, WorkflowHead head, WorkflowState state) {
  static List<StoredWorkflow> readWorkflows(
      KeyValueReader store, int partitionIndex, StateFoldInvariant folds) {
    List<StoredWorkflow> workflows = new ArrayList<>();
    PartitionRows.scanTable(
        store,
        partitionIndex,
        PartitionTable.WORKFLOW_HEAD,
        (fields, value) -> {
          String namespaceId = fields.readString();
          fields.readInt();
          WorkflowKey key = new WorkflowKey(namespaceId, fields.readString());
          WorkflowHead head =
              PartitionRows.parseRow(WorkflowHead.parser(), ByteString.copyFrom(value));
          TransitionId tipId = findLastId(store, partitionIndex, key);
          WorkflowState state =
              head.getRebuilding() || !TransitionIds.isAfter(tipId, head.getState().getTipId())
                  ? head.getState()
                  : folds.getState(key.workflowId(), tipId);
          workflows.add(new StoredWorkflow(key, head, state));
        });
    return workflows;
  }

  /** A head row omits the transitions that have extended its last segment. */
  private static TransitionId findLastId(
      KeyValueReader store, int partitionIndex, WorkflowKey key) {
    List<TransitionId> ids = new ArrayList<>(List.of(TransitionId.getDefaultInstance()));
    readLastRow(
        store,
        PartitionRows.buildStoreKey(
            partitionIndex, PartitionTable.TRANSITION.startKey(key).build()),
        row -> ids.add(PartitionRows.parseRow(Transition.parser(), row).getId()));
    readLastRow(
        store,
        PartitionRows.buildStoreKey(
            partitionIndex, PartitionTable.HISTORY_BLOCK.startKey(key).build()),
        row -> ids.add(PartitionRows.parseRow(HistoryBlock.parser(), row).getLastId()));
    return Collections.max(ids, TransitionIds.ORDER);
  }

  private static void readLastRow(
      KeyValueReader store, byte[] prefix, Consumer<ByteString> consumer) {
    store.scanReverse(
        prefix,
        KeyBuilder.getPrefixEnd(prefix),
        (_, value) -> {
          consumer.accept(ByteString.copyFrom(value));
          return false;
        });
  }
}
