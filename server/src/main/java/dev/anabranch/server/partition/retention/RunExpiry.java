package dev.anabranch.server.partition.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.RetentionPeriods;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.context.StateChange;
import dev.anabranch.server.partition.store.PartitionTable;
import io.temporal.api.errordetails.v1.NamespaceNotActiveFailure;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Indexes closed runs by close time at every site, and deletes them at the active site when the
 * namespace's retention has passed. A change of retention therefore applies to all closed runs. If
 * the namespace has an archive, a run stays until it is archived.
 */
final class RunExpiry implements RowSweep.RowHandler {
  private static final int DELETION_COST = 8;

  private final WorkflowStore store;
  private final PartitionArchiver archiver;
  private final RowSweep sweep;

  RunExpiry(WorkflowStore store, PartitionArchiver archiver) {
    this.store = store;
    this.archiver = archiver;
    this.sweep = new RowSweep(store, PartitionTable.RETENTION, this);
    archiver.setMarkListener(
        row -> sweep.returnToRow(row.workflow().namespaceId(), row.buildKey()));
  }

  void handleStateChange(StateChange change, KeyValueWriter writer) {
    for (StateChange.RunChange runChange : change.runChanges()) {
      RunRow oldRow = RunRow.findClosedRow(change.key(), runChange.before());
      RunRow newRow = RunRow.findClosedRow(change.key(), runChange.after());
      if (oldRow != null && !oldRow.equals(newRow)) {
        writer.delete(oldRow.buildKey());
        archiver.handleRowChange(oldRow, /* isAdded= */ false);
      }
      if (newRow != null && !newRow.equals(oldRow)) {
        sweep.addRow(change.key().namespaceId(), newRow.buildKey());
        archiver.handleRowChange(newRow, /* isAdded= */ true);
      }
    }
  }

  List<String> listPendingNamespaceIds() {
    return sweep.listPendingNamespaceIds();
  }

  void sweepNamespace(String namespaceId) {
    if (store.getWriteLease().isWritable(namespaceId)) {
      sweep.sweepNamespace(namespaceId);
    }
  }

  @Override
  public boolean isDue(String namespaceId, KeyParser fields) {
    NamespaceRecord namespace = store.getContext().getDirectory().findById(namespaceId);
    long retentionMillis =
        namespace == null
            ? 0
            : RetentionPeriods.getEffectiveMillis(
                namespace.getSettings(), store.getContext().getWallClockMillis());
    return retentionMillis > 0
        && fields.readLong() + retentionMillis <= store.getContext().getWallClockMillis()
        && store.getWriteLease().isWritable(namespaceId);
  }

  @Override
  public CompletableFuture<Boolean> processRow(String namespaceId, KeyParser fields) {
    RunRow row = RunRow.parseFields(PartitionTable.RETENTION, namespaceId, fields);
    return archiver
        .checkArchived(row)
        .thenCompose(isArchived -> isArchived ? deleteRun(row) : completedFuture(skipRow(row)));
  }

  /** Returns whether the sweep continues, because later runs can have been archived. */
  private boolean skipRow(RunRow row) {
    boolean isPassed = archiver.hasPassedRow(row);
    if (isPassed) {
      sweep.revisitRow(row.workflow().namespaceId(), row.buildKey());
    }
    return isPassed;
  }

  private CompletableFuture<Boolean> deleteRun(RunRow row) {
    // A branch switch can have reopened the run since its row was read.
    return store
        .getPacer()
        .acquirePermit(DELETION_COST)
        .thenCompose(_ -> store.deleteRun(row.workflow(), row.runId(), row::matchesRun))
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure ->
                ApiException.fromFailure(failure).hasDetail(NamespaceNotActiveFailure.class)
                    ? CompletableFuture.completedFuture(false)
                    : CompletableFuture.failedFuture(failure));
  }
}
