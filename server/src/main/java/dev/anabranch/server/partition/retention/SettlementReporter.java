package dev.anabranch.server.partition.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.child.ChildModes;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.outbox.ChildCheckProgress;
import dev.anabranch.protocol.reconciliation.DirtyFlag;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.protocol.retention.EffectStatus;
import dev.anabranch.protocol.retention.EffectStatusRequest;
import dev.anabranch.protocol.retention.SettlementStatus;
import dev.anabranch.protocol.retention.SettlementStatusRequest;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.namespace.LossVersions;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.WriteLease;
import dev.anabranch.server.partition.context.StateChange;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Answers {@link SettlementBarrier} and {@link MessageEffects} for one partition. Confined to its
 * loop.
 */
final class SettlementReporter {
  private static final byte[] EMPTY_VALUE = {};

  private final WorkflowStore store;
  private final BiFunction<String, TransitionId, AcknowledgementState> settlements;
  private long stopMessageRevision;

  SettlementReporter(
      WorkflowStore store, BiFunction<String, TransitionId, AcknowledgementState> settlements) {
    this.store = store;
    this.settlements = settlements;
  }

  /** Indexes the workflows whose outbox has the termination of an orphan. */
  void handleStateChange(StateChange change, KeyValueWriter writer) {
    boolean hadMessage = hasStopMessage(change.before());
    boolean hasMessage = hasStopMessage(change.after());
    if (!hadMessage && !hasMessage) {
      return;
    }
    stopMessageRevision++;
    byte[] rowKey = PartitionTable.STOP_MESSAGE.startKey(change.key()).build();
    if (!hadMessage) {
      writer.put(rowKey, EMPTY_VALUE);
    } else if (!hasMessage) {
      writer.delete(rowKey);
    }
  }

  CompletableFuture<SettlementStatus> getStatus(SettlementStatusRequest request) {
    String namespaceId = request.getNamespaceId();
    WriteLease lease = store.getWriteLease();
    if (!lease.isWritable(namespaceId) || store.getLagWindows().hasOpenLagWindow(namespaceId)) {
      return completedFuture(SettlementStatus.getDefaultInstance());
    }
    TransitionId nextId = lease.getNextTransitionId(namespaceId);
    boolean isSettled =
        request.hasEarlierId()
            && settlements.apply(namespaceId, request.getEarlierId())
                == AcknowledgementState.ALL_SITES;
    SettlementStatus status =
        SettlementStatus.newBuilder()
            .setQuiescent(true)
            .setLastId(nextId.toBuilder().setOriginSequence(nextId.getOriginSequence() - 1))
            .setEarlierIdSettled(isSettled)
            .setLeaderEpoch(store.getSession().getEpoch())
            .setStopMessageRevision(stopMessageRevision)
            .build();
    long scanVersion = getScanVersion(namespaceId);
    return store
        .getSession()
        .awaitCommit()
        .thenCompose(_ -> store.getSession().confirmLeadership())
        .thenCompose(
            _ ->
                store.getSession().read(reader -> hasPendingWork(reader, namespaceId, scanVersion)))
        .thenApply(isPending -> isPending ? SettlementStatus.getDefaultInstance() : status);
  }

  /**
   * The first entry of a later version settles only when the sites have exchanged their earlier
   * logs. So an effect that is still missing then is lost.
   */
  CompletableFuture<EffectStatus> getEffectStatus(EffectStatusRequest request) {
    String namespaceId = request.getNamespaceId();
    TransitionId effectId = request.getLastEffectId();
    EffectStatus.Builder status =
        EffectStatus.newBuilder().setLossVersion(getScanVersion(namespaceId));
    for (Watermark end : store.getWriteLease().listCommittedWatermarks(namespaceId)) {
      long version = end.getFailoverVersion();
      status.putSequencesByVersion(version, end.getSequence());
      long sequence = version == effectId.getFailoverVersion() ? effectId.getOriginSequence() : 1;
      if (version >= effectId.getFailoverVersion()
          && sequence <= end.getSequence()
          && settlements.apply(namespaceId, TransitionIds.createId(version, sequence))
              != AcknowledgementState.PENDING) {
        status.setSettled(true);
      }
    }
    return completedFuture(status.build());
  }

  private long getScanVersion(String namespaceId) {
    return LossVersions.getScanVersion(store.getContext().getDirectory().findById(namespaceId));
  }

  private static boolean hasStopMessage(WorkflowState state) {
    return state.getOutboxCount() > 0
        && state.getOutboxList().stream().anyMatch(ChildModes::terminatesOrphan);
  }

  private static boolean hasPendingWork(
      KeyValueReader reader, String namespaceId, long scanVersion) {
    return hasUnreconciledWorkflow(reader, namespaceId)
        || hasRows(reader, PartitionTable.STOP_MESSAGE, namespaceId)
        || (scanVersion > 0 && !hasCompletedScan(reader, namespaceId, scanVersion));
  }

  /** The scan after a loss needs the history of deleted senders, and their targets' input IDs. */
  private static boolean hasCompletedScan(
      KeyValueReader reader, String namespaceId, long scanVersion) {
    byte[] row = reader.get(PartitionTable.CHILD_CHECK.startKey().addString(namespaceId).build());
    if (row == null) {
      return false;
    }
    ChildCheckProgress progress = StoredRows.parseRow(ChildCheckProgress.parser(), row);
    return progress.getLossVersion() == scanVersion && progress.getComplete();
  }

  /**
   * A quarantine has no end that the namespace could await. Such a workflow needs the tombstone of
   * another only to repeat a message.
   */
  private static boolean hasUnreconciledWorkflow(KeyValueReader reader, String namespaceId) {
    KeyBuilder prefix = PartitionTable.RECONCILIATION.startKey().addString(namespaceId);
    boolean[] isFound = {false};
    reader.scan(
        prefix.build(),
        prefix.buildPrefixEnd(),
        (key, value) -> {
          isFound[0] =
              StoredRows.parseRow(DirtyFlag.parser(), value).getQuarantineReason().isEmpty()
                  || reader.get(PartitionTable.OUTBOX.startKey(WorkflowKey.parseKey(key)).build())
                      != null;
          return !isFound[0];
        });
    return isFound[0];
  }

  private static boolean hasRows(KeyValueReader reader, PartitionTable table, String namespaceId) {
    KeyBuilder prefix = table.startKey().addString(namespaceId);
    return !RowSweep.readKeys(reader, prefix.build(), prefix.buildPrefixEnd(), 1).isEmpty();
  }
}
