package dev.anabranch.server.api.visibility;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.engine.versioning.VersionInheritance;
import dev.anabranch.engine.versioning.VersionRouter;
import dev.anabranch.protocol.transition.WorkflowMessage;
import dev.anabranch.protocol.versioning.UnusedVersionsRequest;
import dev.anabranch.protocol.versioning.UnusedVersionsResponse;
import dev.anabranch.server.partition.Confirmations;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.WriteLease;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Finds the worker versions that one partition needs, for an open run or for a child that has not
 * started yet. Confined to the partition's loop.
 */
final class VersionUsage {
  /** Every version counts as used while more workflows than this have undelivered messages. */
  private static final int MAX_SENDER_COUNT = 256;

  /** Shorter than the timeout of the search. */
  private static final Duration CONFIRMATION_TIMEOUT = Duration.ofSeconds(2);

  private final Partition partition;
  private final LeaderSession session;

  /** By {@link IndexLayout#getPinnedRunPrefix}. */
  private final Map<ByteString, Long> changeCounts = new HashMap<>();

  /** The count of each version at which its lack of open runs was confirmed. */
  private final Map<ByteString, Long> confirmedCounts = new HashMap<>();

  private record IndexRows(List<String> unusedVersionIds, List<WorkflowKey> senders) {}

  VersionUsage(Partition partition) {
    this.partition = partition;
    this.session = partition.getSession();
  }

  /** Call it with the old and the new row of each run whose index rows are replaced. */
  void recordChange(String namespaceId, WorkflowExecutionInfo run) {
    String versionId = VersionRouter.getPinnedVersionId(run.getVersioningInfo());
    if (!versionId.isEmpty() && !run.hasCloseTime()) {
      changeCounts.merge(IndexLayout.getPinnedRunPrefix(namespaceId, versionId), 1L, Long::sum);
    }
  }

  /** Returns no version unless this partition is active and awaits no stranded transitions. */
  CompletableFuture<UnusedVersionsResponse> listUnusedVersions(UnusedVersionsRequest request) {
    String namespaceId = request.getNamespaceId();
    WriteLease lease = partition.getWriteLease();
    if (!lease.isWritable(namespaceId) || partition.getLagWindows().hasOpenLagWindow(namespaceId)) {
      return completedFuture(UnusedVersionsResponse.getDefaultInstance());
    }
    // The scan sees every change that these counts include.
    var response = UnusedVersionsResponse.newBuilder().setLeaderEpoch(session.getEpoch());
    for (String versionId : request.getVersionIdsList()) {
      ByteString prefix = IndexLayout.getPinnedRunPrefix(namespaceId, versionId);
      response.putChangeCounts(versionId, changeCounts.getOrDefault(prefix, 0L));
    }
    return lease
        .runRead(namespaceId, session::confirmLeadership)
        .thenCompose(_ -> session.readScan(reader -> readIndexRows(reader, request)))
        .thenCompose(this::removeVersionsOfChildren)
        .thenCompose(
            ids -> selectConfirmedVersions(namespaceId, ids, response.getChangeCountsMap()))
        .thenApply(versionIds -> response.addAllVersionIds(versionIds).build());
  }

  /**
   * Omits the versions whose last close a forced failover can still roll back.
   *
   * @param countsByVersionId the change counts from before the scan that found {@code unusedIds}
   */
  private CompletableFuture<List<String>> selectConfirmedVersions(
      String namespaceId, List<String> unusedIds, Map<String, Long> countsByVersionId) {
    Map<ByteString, Long> unconfirmedCounts = new HashMap<>();
    List<String> confirmedIds = new ArrayList<>();
    for (String versionId : unusedIds) {
      ByteString prefix = IndexLayout.getPinnedRunPrefix(namespaceId, versionId);
      long changeCount = countsByVersionId.getOrDefault(versionId, 0L);
      if (confirmedCounts.getOrDefault(prefix, -1L) == changeCount) {
        confirmedIds.add(versionId);
      } else {
        unconfirmedCounts.put(prefix, changeCount);
      }
    }
    Confirmations confirmations = partition.getConfirmations();
    if (unconfirmedCounts.isEmpty() || !confirmations.confirmsControlOperations(namespaceId)) {
      return completedFuture(unusedIds);
    }
    OptionalLong failoverVersion = partition.getWriteLease().findWritableVersion(namespaceId);
    if (failoverVersion.isEmpty()) {
      return completedFuture(confirmedIds);
    }
    return confirmations
        .awaitConfirmedLog(namespaceId, failoverVersion.getAsLong(), CONFIRMATION_TIMEOUT)
        .thenApply(
            _ -> {
              confirmedCounts.putAll(unconfirmedCounts);
              return unusedIds;
            })
        .exceptionally(_ -> confirmedIds);
  }

  private static IndexRows readIndexRows(KeyValueReader reader, UnusedVersionsRequest request) {
    List<String> unusedIds = new ArrayList<>(request.getVersionIdsList());
    for (String versionId : request.getVersionIdsList()) {
      byte[] prefix =
          IndexLayout.getPinnedRunPrefix(request.getNamespaceId(), versionId).toByteArray();
      reader.scan(
          prefix,
          KeyBuilder.getPrefixEnd(prefix),
          (_, _) -> {
            unusedIds.remove(versionId);
            return false;
          });
    }
    List<WorkflowKey> senders = new ArrayList<>();
    KeyBuilder outboxPrefix = PartitionTable.OUTBOX.startKey().addString(request.getNamespaceId());
    reader.scan(
        outboxPrefix.build(),
        outboxPrefix.buildPrefixEnd(),
        (key, _) -> {
          senders.add(WorkflowKey.parseKey(key));
          return senders.size() <= MAX_SENDER_COUNT;
        });
    return new IndexRows(unusedIds, senders);
  }

  /** A parent can close before its child has started, and the child inherits its version. */
  private CompletableFuture<List<String>> removeVersionsOfChildren(IndexRows rows) {
    if (rows.unusedVersionIds().isEmpty() || rows.senders().size() > MAX_SENDER_COUNT) {
      return completedFuture(List.of());
    }
    return Futures.collectAll(rows.senders().stream().map(this::listVersionsOfChildren).toList())
        .thenApply(
            usedIdsBySender -> {
              List<String> unusedIds = new ArrayList<>(rows.unusedVersionIds());
              usedIdsBySender.forEach(unusedIds::removeAll);
              return unusedIds;
            });
  }

  private CompletableFuture<List<String>> listVersionsOfChildren(WorkflowKey sender) {
    return partition
        .readWorkflow(sender)
        .thenApply(
            snapshot ->
                snapshot.state().getOutboxList().stream()
                    .filter(WorkflowMessage::hasChildStart)
                    .map(message -> VersionInheritance.getPinnedVersionId(message.getChildStart()))
                    .toList());
  }
}
