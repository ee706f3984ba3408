package dev.anabranch.server.partition.retention;

import com.google.protobuf.util.Timestamps;
import dev.anabranch.cluster.storage.KeyParser;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.namespace.RetentionPeriods;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.context.StateChange;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.errordetails.v1.NamespaceNotActiveFailure;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Indexes closed runs by close time at every site, and deletes them at the active site when the
 * namespace's retention has passed. A change of retention therefore applies to all closed runs.
 */
final class RunExpiry implements RowSweep.RowHandler {
  private static final int DELETION_COST = 8;

  private final WorkflowStore store;
  private final RowSweep sweep;

  RunExpiry(WorkflowStore store) {
    this.store = store;
    this.sweep = new RowSweep(store, PartitionTable.RETENTION, this);
  }

  void handleStateChange(StateChange change, KeyValueWriter writer) {
    for (StateChange.RunChange runChange : change.runChanges()) {
      byte[] oldKey = findRowKey(change.key(), runChange.before());
      byte[] newKey = findRowKey(change.key(), runChange.after());
      if (oldKey != null && !Arrays.equals(oldKey, newKey)) {
        writer.delete(oldKey);
      }
      if (newKey != null && !Arrays.equals(oldKey, newKey)) {
        sweep.addRow(change.key().namespaceId(), newKey);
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
    long closeMillis = fields.readLong();
    WorkflowKey key = new WorkflowKey(namespaceId, fields.readString());
    String runId = fields.readString();
    // A branch switch can have reopened the run since its row was read.
    return store
        .getPacer()
        .acquirePermit(DELETION_COST)
        .thenCompose(
            _ ->
                store.deleteRun(
                    key, runId, run -> run.hasCloseEvent() && getCloseMillis(run) == closeMillis))
        .thenApply(_ -> true)
        .exceptionallyCompose(
            failure ->
                ApiException.fromFailure(failure).hasDetail(NamespaceNotActiveFailure.class)
                    ? CompletableFuture.completedFuture(false)
                    : CompletableFuture.failedFuture(failure));
  }

  private static byte @Nullable [] findRowKey(WorkflowKey key, @Nullable RunState run) {
    if (run == null || !run.hasCloseEvent()) {
      return null;
    }
    return PartitionTable.RETENTION
        .startKey()
        .addString(key.namespaceId())
        .addLong(getCloseMillis(run))
        .addString(key.workflowId())
        .addString(run.getRunId())
        .build();
  }

  private static long getCloseMillis(RunState run) {
    return Timestamps.toMillis(run.getCloseEvent().getEventTime());
  }
}
