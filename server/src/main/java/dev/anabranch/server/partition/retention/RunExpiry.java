package dev.anabranch.server.partition.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.frontend.RetryAtClient;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.namespace.RetentionPeriods;
import dev.anabranch.server.partition.UnknownWorkflows;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.context.StateChange;
import dev.anabranch.server.partition.store.PartitionTable;
import io.temporal.api.errordetails.v1.NamespaceNotActiveFailure;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Indexes closed runs by close time at every site, and deletes them at the active site when the
 * namespace's retention has passed. A change of retention therefore applies to all closed runs. If
 * the namespace has an archive, a run stays until it is archived. The runs of an unknown workflow
 * stay until it is known.
 */
final class RunExpiry implements RowSweep.RowHandler {
  private static final int DELETION_COST = 8;

  private final WorkflowStore store;
  private final PartitionArchiver archiver;
  private final RowSweep sweep;
  private final Map<String, Deferral> deferralsByNamespaceId = new LinkedHashMap<>();

  /** The first row that a sweep has passed because a tail of one of {@code versions} can win. */
  private record Deferral(RunRow firstRow, List<Long> versions) {}

  RunExpiry(WorkflowStore store, PartitionArchiver archiver) {
    this.store = store;
    this.archiver = archiver;
    this.sweep = new RowSweep(store, PartitionTable.RETENTION, this);
    archiver.setMarkListener(
        row -> sweep.returnToRow(row.workflow().namespaceId(), row.buildKey()));
  }

  void handleStateChange(StateChange change, KeyValueWriter writer) {
    revisitIfKnown(change);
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

  /**
   * A new run, or a transition of a later version, makes a workflow known while the lag window is
   * still open.
   */
  private void revisitIfKnown(StateChange change) {
    String namespaceId = change.key().namespaceId();
    Deferral deferral = deferralsByNamespaceId.get(namespaceId);
    WorkflowState before = change.before();
    if (deferral != null
        && before.hasTipId()
        && ((!Runs.isOpen(before.getRun()) && Runs.isOpen(change.after().getRun()))
            || change.after().getTipId().getFailoverVersion()
                > before.getTipId().getFailoverVersion())) {
      sweep.revisitRow(namespaceId, deferral.firstRow().buildKey());
    }
  }

  List<String> listPendingNamespaceIds() {
    return Stream.concat(
            sweep.listPendingNamespaceIds().stream(), deferralsByNamespaceId.keySet().stream())
        .toList();
  }

  void sweepNamespace(String namespaceId) {
    Deferral deferral = deferralsByNamespaceId.get(namespaceId);
    if (deferral != null && !listProtectedVersions(namespaceId).containsAll(deferral.versions())) {
      deferralsByNamespaceId.remove(namespaceId);
      sweep.returnToRow(namespaceId, deferral.firstRow().buildKey());
    }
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
                namespace.getSettings(), store.getContext().getWitnessedTimeMillis());
    return retentionMillis > 0
        && fields.readLong() + retentionMillis <= store.getContext().getWitnessedTimeMillis()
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
            failure -> {
              ApiException error = ApiException.fromFailure(failure);
              if (error.hasDetail(RetryAtClient.class)) {
                return completedFuture(deferRow(row));
              }
              return error.hasDetail(NamespaceNotActiveFailure.class)
                  ? completedFuture(false)
                  : CompletableFuture.failedFuture(failure);
            });
  }

  /** Returns whether the sweep continues behind {@code row}, whose workflow a tail can extend. */
  private boolean deferRow(RunRow row) {
    String namespaceId = row.workflow().namespaceId();
    List<Long> versions = listProtectedVersions(namespaceId);
    if (versions.isEmpty()) {
      return false;
    }
    deferralsByNamespaceId.merge(
        namespaceId,
        new Deferral(row, versions),
        (earlier, _) ->
            new Deferral(
                Arrays.compareUnsigned(row.buildKey(), earlier.firstRow().buildKey()) < 0
                    ? row
                    : earlier.firstRow(),
                Stream.concat(earlier.versions().stream(), versions.stream()).distinct().toList()));
    return true;
  }

  private List<Long> listProtectedVersions(String namespaceId) {
    NamespaceRecord namespace = store.getContext().getDirectory().findById(namespaceId);
    return namespace == null
        ? List.of()
        : UnknownWorkflows.listProtectedVersions(
            store.getLagWindows(), namespaceId, namespace.getSettings());
  }
}
