package dev.anabranch.server.reconciliation;

import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.engine.history.HistoryTree;
import dev.anabranch.protocol.partition.PurgedHistory;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.LateSignals;
import dev.anabranch.server.partition.PendingInputs;
import dev.anabranch.server.partition.WorkflowEntry;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.store.WorkflowKey;
import dev.anabranch.server.store.WorkflowRows;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The pending inputs and late signals of this site that the sender of a purge boundary has already
 * delivered. Their records of delivery can have expired, so only their absence shows that (R7).
 *
 * <p>A boundary lists every pending input and late signal of the transitions in its tree. A
 * delivery after the boundary is in the same snapshot, which is applied as a whole.
 */
final class ExpiredInputs {
  private final HistoryTree senderTree;
  private final Set<String> listedInputIds = new HashSet<>();
  private final List<WorkflowInput> storedPendingInputs = new ArrayList<>();
  private final List<byte[]> lateSignalRowKeys = new ArrayList<>();

  private ExpiredInputs(PurgedHistory purged) {
    senderTree = new HistoryTree(purged.getSegmentsList());
    purged.getInputsList().forEach(input -> listedInputIds.add(input.getInputId()));
    purged
        .getPendingInputsList()
        .forEach(input -> listedInputIds.add(input.getReceipt().getInputId()));
  }

  /** Blocks. Requires that the boundary of {@code purged} is on the winning branch. */
  static ExpiredInputs readInputs(KeyValueReader reader, WorkflowKey key, PurgedHistory purged) {
    ExpiredInputs expired = new ExpiredInputs(purged);
    expired.readPendingInputs(reader, key);
    expired.readLateSignals(new WorkflowRows(reader, key));
    return expired;
  }

  /** Deletes the rows that were read, and those staged since then for {@code rolledBackInputs}. */
  void deleteRows(
      WorkflowStore store,
      PendingInputs pendingInputs,
      WorkflowEntry entry,
      List<WorkflowInput> rolledBackInputs) {
    lateSignalRowKeys.forEach(store.getSession()::delete);
    storedPendingInputs.forEach(input -> pendingInputs.deleteRow(entry, input));
    rolledBackInputs.stream()
        .filter(this::isDelivered)
        .forEach(input -> pendingInputs.deleteRow(entry, input));
  }

  private boolean isDelivered(WorkflowInput input) {
    return senderTree.contains(input.getReceipt().getOriginId())
        && !listedInputIds.contains(input.getReceipt().getInputId());
  }

  private void readPendingInputs(KeyValueReader reader, WorkflowKey key) {
    PendingInputs.Page page = PendingInputs.readPage(reader, key, null);
    while (true) {
      page.inputs().stream()
          .filter(this::isDelivered)
          .forEach(input -> storedPendingInputs.add(retainRowKeyFields(input)));
      if (page.isLast()) {
        return;
      }
      page = PendingInputs.readPage(reader, key, page.inputs().getLast());
    }
  }

  private void readLateSignals(WorkflowRows rows) {
    LateSignals.scanSignals(
        rows,
        senderTree.getWinningBranch(),
        (signal, occurrence) -> {
          String inputId = signal.getReceipt().getInputId();
          if (!listedInputIds.contains(inputId)) {
            lateSignalRowKeys.add(WorkflowRows.getLateSignalKey(rows.getKey(), inputId));
            lateSignalRowKeys.add(WorkflowRows.getInputKey(rows.getKey(), inputId, occurrence));
          }
          return true;
        });
  }

  private static WorkflowInput retainRowKeyFields(WorkflowInput input) {
    return WorkflowInput.newBuilder()
        .setReceipt(
            InputReceipt.newBuilder()
                .setInputId(input.getReceipt().getInputId())
                .setOriginId(input.getReceipt().getOriginId()))
        .build();
  }
}
