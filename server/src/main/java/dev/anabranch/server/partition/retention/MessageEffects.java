package dev.anabranch.server.partition.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Table;
import com.google.common.collect.TreeBasedTable;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.TrafficClass;
import dev.anabranch.engine.history.Branch;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.retention.EffectStatus;
import dev.anabranch.protocol.retention.EffectStatusRequest;
import dev.anabranch.protocol.transition.MessageConfirmed;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import dev.anabranch.server.namespace.LossVersions;
import dev.anabranch.server.partition.BranchScan;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Decides whether a purge may free the messages that a workflow has sent. Confined to the session's
 * loop.
 *
 * <p>Partitions replicate independently, so a site can have the confirmation of a message without
 * its effect. If only that site or its backup remains, the sender's history is the only copy of the
 * message. It therefore stays until every site has the effect, or the message has been sent again.
 */
final class MessageEffects {
  static final PeerMethod<EffectStatusRequest, EffectStatus> GET_STATUS =
      new PeerMethod<>(
          "retention.getEffectStatus",
          TrafficClass.DATA,
          EffectStatusRequest.parser(),
          EffectStatus.parser());

  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(4);

  private final WorkflowStore store;
  private final GroupRouter router;
  private final String localSite;
  private final int partitionCount;

  enum State {
    SETTLED,
    /** A site can still lack an effect. */
    PENDING,
    /** No site has an effect, and its message has yet to be sent again. */
    LOST
  }

  /** The confirmation of a message whose target is in the partition {@code partitionIndex}. */
  private record Effect(String messageId, int partitionIndex, TransitionId id) {}

  MessageEffects(WorkflowStore store, GroupRouter router, String localSite, int partitionCount) {
    this.store = store;
    this.router = router;
    this.localSite = localSite;
    this.partitionCount = partitionCount;
  }

  /** Returns the state of the effects that {@code sender} has confirmed up to {@code lastId}. */
  CompletableFuture<State> findState(WorkflowSnapshot sender, TransitionId lastId) {
    NamespaceRecord namespace =
        store.getContext().getDirectory().findById(sender.key().namespaceId());
    if (namespace == null
        || !LossVersions.canHaveStandbyData(namespace)
        || partitionCount == 1
        || !TransitionIds.isAfter(lastId, sender.purgeBoundaryId())) {
      return completedFuture(State.SETTLED);
    }
    // The last effect of each partition index and failover version.
    Table<Integer, Long, TransitionId> lastIds = TreeBasedTable.create();
    return scanEffects(
            sender,
            lastId,
            effect ->
                lastIds
                    .row(effect.partitionIndex())
                    .merge(
                        effect.id().getFailoverVersion(),
                        effect.id(),
                        (first, second) -> TransitionIds.isAfter(first, second) ? first : second),
            _ -> {})
        .thenCompose(_ -> fetchStatuses(namespace.getId(), lastIds))
        .thenCompose(
            statuses -> {
              if (!statuses.values().stream().allMatch(EffectStatus::getSettled)) {
                return completedFuture(State.PENDING);
              }
              return lastIds.cellSet().stream()
                      .anyMatch(cell -> isLost(statuses, cell.getRowKey(), cell.getValue()))
                  ? findRepetitions(sender, lastId, statuses)
                  : completedFuture(State.SETTLED);
            });
  }

  /** A lost message needs no history once it is in the outbox again, or its child has reported. */
  private CompletableFuture<State> findRepetitions(
      WorkflowSnapshot sender, TransitionId lastId, Map<Integer, EffectStatus> statuses) {
    Set<String> lostMessageIds = new HashSet<>();
    Consumer<TransitionRecord> recordVisitor =
        record -> {
          lostMessageIds.remove(record.getMessageEnqueued().getId());
          lostMessageIds.remove(record.getInput().getChildMessageId());
        };
    return scanEffects(
            sender,
            lastId,
            effect -> {
              if (isLost(statuses, effect.partitionIndex(), effect.id())) {
                lostMessageIds.add(effect.messageId());
              }
            },
            recordVisitor)
        .thenCompose(_ -> scanRecords(sender.key(), sender.getBranch(), lastId, recordVisitor))
        .thenApply(_ -> lostMessageIds.isEmpty() ? State.SETTLED : State.LOST);
  }

  private static boolean isLost(
      Map<Integer, EffectStatus> statuses, int partitionIndex, TransitionId effectId) {
    EffectStatus status = statuses.getOrDefault(partitionIndex, EffectStatus.getDefaultInstance());
    long version = effectId.getFailoverVersion();
    return version < status.getLossVersion()
        && effectId.getOriginSequence() > status.getSequencesByVersionOrDefault(version, 0);
  }

  private CompletableFuture<Map<Integer, EffectStatus>> fetchStatuses(
      String namespaceId, Table<Integer, Long, TransitionId> lastIds) {
    List<CompletableFuture<Map.Entry<Integer, EffectStatus>>> calls =
        lastIds.rowKeySet().stream()
            .map(
                index ->
                    fetchStatus(
                            namespaceId,
                            index,
                            Collections.max(lastIds.row(index).values(), TransitionIds.ORDER))
                        .thenApply(status -> Map.entry(index, status)))
            .toList();
    return Futures.collectAll(calls)
        .thenApplyAsync(ImmutableMap::copyOf, store.getSession().getLoop());
  }

  private CompletableFuture<EffectStatus> fetchStatus(
      String namespaceId, int partitionIndex, TransitionId lastEffectId) {
    var request =
        EffectStatusRequest.newBuilder().setNamespaceId(namespaceId).setLastEffectId(lastEffectId);
    GroupId group = GroupId.forPartition(partitionIndex);
    return router
        .callLeader(localSite, group, GET_STATUS, request.build(), CALL_TIMEOUT)
        // The effects in a partition that does not answer are not known to be settled.
        .exceptionally(_ -> EffectStatus.getDefaultInstance());
  }

  /** Omits the modes of children, which are never sent again, and effects in this partition. */
  private CompletableFuture<Void> scanEffects(
      WorkflowSnapshot sender,
      TransitionId lastId,
      Consumer<Effect> effectVisitor,
      Consumer<TransitionRecord> recordVisitor) {
    Map<String, Integer> partitionIndexesByMessageId = new HashMap<>();
    Consumer<WorkflowMessage> messageVisitor =
        message -> {
          int index =
              new WorkflowKey(sender.key().namespaceId(), message.getTarget().getWorkflowId())
                  .getPartitionIndex(partitionCount);
          if (index != store.getSession().getGroupId().index()
              && !message.hasChildModeCommand()
              && !message.hasChildModeReport()) {
            partitionIndexesByMessageId.put(message.getId(), index);
          }
        };
    return BranchScan.readBoundaryOutbox(store, sender)
        .thenAccept(outbox -> outbox.forEach(messageVisitor))
        .thenCompose(
            _ ->
                scanRecords(
                    sender.key(),
                    sender.getBranch().truncateAfter(lastId),
                    sender.purgeBoundaryId(),
                    record -> {
                      recordVisitor.accept(record);
                      if (record.hasMessageEnqueued()) {
                        messageVisitor.accept(record.getMessageEnqueued());
                      } else if (record.hasMessageConfirmed()) {
                        MessageConfirmed confirmed = record.getMessageConfirmed();
                        String messageId = confirmed.getMessageId();
                        Integer index = partitionIndexesByMessageId.remove(messageId);
                        if (index != null && confirmed.hasEffectId()) {
                          effectVisitor.accept(
                              new Effect(messageId, index, confirmed.getEffectId()));
                        }
                      }
                    }));
  }

  private CompletableFuture<Void> scanRecords(
      WorkflowKey key, Branch branch, TransitionId afterId, Consumer<TransitionRecord> visitor) {
    return BranchScan.scanBranchAfter(
        store,
        key,
        branch,
        afterId,
        page -> {
          page.forEach(transition -> transition.getRecordsList().forEach(visitor));
          return completedFuture(null);
        });
  }
}
