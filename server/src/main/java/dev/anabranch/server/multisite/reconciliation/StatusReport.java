package dev.anabranch.server.multisite.reconciliation;

import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.protocol.reconciliation.DirtyFlag;
import dev.anabranch.protocol.reconciliation.QuarantinedWorkflow;
import dev.anabranch.protocol.reconciliation.ReconciliationStatus;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.server.partition.LateSignals;
import dev.anabranch.server.partition.NamespaceScan;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.Map;

/** Counts the unfinished reconciliation of one namespace. Blocking. */
final class StatusReport {
  private static final int MAX_LISTED_WORKFLOWS = 100;

  private StatusReport() {}

  static ReconciliationStatus readStatus(GroupReader reader, String namespaceId) {
    ReconciliationStatus.Builder status = countUndeliveredInputs(reader, namespaceId).toBuilder();
    new NamespaceScan(reader, PartitionTable.RECONCILIATION, namespaceId)
        .scanAll(
            (key, value) ->
                addDirtyFlag(status, key, StoredRows.parseRow(DirtyFlag.parser(), value)));
    new NamespaceScan(reader, PartitionTable.PENDING_INPUT, namespaceId)
        .scanAll((_, _) -> status.setPendingInputCount(status.getPendingInputCount() + 1));
    return status.build();
  }

  /** Returns the whole status of a namespace that has no dirty flag. */
  static ReconciliationStatus countUndeliveredInputs(GroupReader reader, String namespaceId) {
    ReconciliationStatus.Builder status = ReconciliationStatus.newBuilder();
    new NamespaceScan(reader, PartitionTable.LATE_SIGNAL, namespaceId)
        .scanAll(
            (key, value) -> {
              WorkflowInput input = StoredRows.parseRow(WorkflowInput.parser(), value);
              switch (LateSignals.readDisposition(new WorkflowRows(reader, key), input)) {
                case INPUT_DISPOSITION_LATE ->
                    status.setLateSignalCount(status.getLateSignalCount() + 1);
                case INPUT_DISPOSITION_REFUSED ->
                    status.setDroppedInputCount(status.getDroppedInputCount() + 1);
                case null, default -> {}
              }
            });
    return status.build();
  }

  /** Adds the workflows that only this node has quarantined, and that have no such flag. */
  static ReconciliationStatus addFailedWorkflows(
      ReconciliationStatus status, Map<String, String> reasonsByWorkflowId) {
    ReconciliationStatus.Builder result = status.toBuilder();
    reasonsByWorkflowId.forEach(
        (workflowId, reason) -> {
          if (status.getQuarantinedWorkflowsList().stream()
              .noneMatch(listed -> listed.getWorkflowId().equals(workflowId))) {
            addQuarantine(result, workflowId, reason);
          }
        });
    return result.build();
  }

  private static void addDirtyFlag(
      ReconciliationStatus.Builder status, WorkflowKey key, DirtyFlag flag) {
    status.setReconcilingCount(status.getReconcilingCount() + 1);
    if (flag.getQuarantineReason().isEmpty()) {
      status.setRebuildingCount(status.getRebuildingCount() + (flag.getRebuilding() ? 1 : 0));
      return;
    }
    addQuarantine(status, key.workflowId(), flag.getQuarantineReason());
  }

  private static void addQuarantine(
      ReconciliationStatus.Builder status, String workflowId, String reason) {
    status.setQuarantinedCount(status.getQuarantinedCount() + 1);
    if (status.getQuarantinedCount() <= MAX_LISTED_WORKFLOWS) {
      status.addQuarantinedWorkflows(
          QuarantinedWorkflow.newBuilder().setWorkflowId(workflowId).setReason(reason));
    }
  }
}
