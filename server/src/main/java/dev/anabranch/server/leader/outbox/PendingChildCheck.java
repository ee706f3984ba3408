package dev.anabranch.server.leader.outbox;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.cluster.membership.GroupLeader;
import dev.anabranch.cluster.pages.GroupReader;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.child.ChildRestarts;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.outbox.CheckChildRequest;
import dev.anabranch.protocol.outbox.CheckChildResponse;
import dev.anabranch.protocol.outbox.ChildCheckProgress;
import dev.anabranch.protocol.partition.WorkflowHead;
import dev.anabranch.protocol.replication.LogStatus;
import dev.anabranch.protocol.replication.PartitionStatus;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.protocol.state.PendingChild;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.server.namespace.LossVersions;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.partition.NamespaceScan;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.cache.UnsealedSlots;
import dev.anabranch.server.partition.cache.WorkflowLoader;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import io.temporal.api.history.v1.HistoryEvent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the lost messages between workflows, and the parents that wait for a child in vain, after a
 * restore of all sites, a declaration or the loss of most sites. Confined to the partition's loop.
 *
 * <p>Each can lose confirmed history, and a standby's partitions replicate independently. So the
 * removal of a message from an outbox can survive its effect. The active site therefore scans the
 * namespace once, and repeats each such message, and the start of each child that will report no
 * result. It writes to no other workflow, because that would roll back a stranded tail. A partition
 * scans again if it later receives more entries from before the loss.
 */
final class PendingChildCheck implements GroupLeader {
  private static final Logger LOGGER = LoggerFactory.getLogger(PendingChildCheck.class);
  private static final int PAGE_SIZE = 256;
  private static final int PAGE_COST = 4 * PAGE_SIZE;
  private static final Duration RETRY_DELAY = Duration.ofSeconds(2);
  private static final Duration TAIL_POLL_INTERVAL = Duration.ofSeconds(10);
  private static final Set<Code> TRANSIENT_CODES =
      Set.of(Code.UNAVAILABLE, Code.DEADLINE_EXCEEDED, Code.RESOURCE_EXHAUSTED, Code.ABORTED);

  private final Partition partition;
  private final OutboxClient client;
  private final NamespaceDirectory directory;
  private final Set<String> scannedNamespaceIds = new HashSet<>();

  private final Map<String, LostEffects> effectsByNamespace = new HashMap<>();
  private final Map<String, ChildCheckProgress> completedScansByNamespace = new HashMap<>();

  private record Page(
      List<WorkflowKey> senderKeys,
      List<WorkflowKey> parentKeys,
      ChildCheckProgress nextProgress) {}

  PendingChildCheck(Partition partition, OutboxClient client, NamespaceDirectory directory) {
    this.partition = partition;
    this.client = client;
    this.directory = directory;
    partition
        .getWriteLease()
        .addWritableListener(
            namespaceId -> {
              if (scannedNamespaceIds.add(namespaceId)) {
                checkNextPage(namespaceId);
              }
            });
  }

  /** Runs at the child's partition. */
  CompletableFuture<CheckChildResponse> checkChild(CheckChildRequest request) {
    return partition
        .getWriteLease()
        .awaitWritable(request.getNamespaceId())
        .thenCompose(
            _ ->
                partition.readWorkflow(
                    new WorkflowKey(request.getNamespaceId(), request.getWorkflowId())))
        .thenApply(
            child ->
                CheckChildResponse.newBuilder()
                    .setWillReportResult(
                        ChildRestarts.willReportResult(child.state(), request.getStartMessageId()))
                    .build());
  }

  @Override
  public void close() {}

  private long getLossVersion(String namespaceId) {
    return LossVersions.getScanVersion(directory.findById(namespaceId));
  }

  private void checkNextPage(String namespaceId) {
    long lossVersion = getLossVersion(namespaceId);
    if (lossVersion == 0 || !partition.getWriteLease().isWritable(namespaceId)) {
      endScan(namespaceId);
      return;
    }
    ChildCheckProgress initial = createProgress(namespaceId, lossVersion);
    Futures.handleOnLoop(
        partition.getSession().getLoop(),
        partition
            .getSession()
            .read(reader -> readProgress(reader, namespaceId, initial))
            .thenCompose(
                progress ->
                    progress.getComplete()
                        ? completedFuture(progress)
                        : loadEffects(namespaceId, lossVersion)
                            .thenCompose(effects -> checkPage(namespaceId, progress, effects))
                            .thenApply(_ -> progress)),
        progress -> {
          if (progress.getComplete() && getLossVersion(namespaceId) == lossVersion) {
            endScan(namespaceId);
            if (completedScansByNamespace.put(namespaceId, progress) == null) {
              scheduleTailPoll(namespaceId, /* siteEntryCount= */ 0);
            }
          } else {
            checkNextPage(namespaceId);
          }
        },
        _ ->
            partition
                .getSession()
                .getLoop()
                .schedule(RETRY_DELAY, () -> checkNextPage(namespaceId)));
  }

  private void scheduleTailPoll(String namespaceId, long siteEntryCount) {
    partition
        .getSession()
        .getLoop()
        .schedule(TAIL_POLL_INTERVAL, () -> pollTail(namespaceId, siteEntryCount));
  }

  /**
   * Repeats a completed scan if a tail has arrived since it began. The tails of the targets can be
   * slower, so the entries of all partitions must still number {@code previousSiteEntryCount}.
   */
  private void pollTail(String namespaceId, long previousSiteEntryCount) {
    ChildCheckProgress completed =
        Objects.requireNonNull(completedScansByNamespace.get(namespaceId));
    long lossVersion = completed.getLossVersion();
    if (getLossVersion(namespaceId) != lossVersion
        || !partition.getWriteLease().isWritable(namespaceId)) {
      completedScansByNamespace.remove(namespaceId);
      return;
    }
    ChildCheckProgress initial = createProgress(namespaceId, lossVersion);
    if (initial.getEntryCount() <= completed.getEntryCount()) {
      scheduleTailPoll(namespaceId, /* siteEntryCount= */ 0);
      return;
    }
    Futures.handleOnLoop(
        partition.getSession().getLoop(),
        client.readStatuses(namespaceId),
        statuses -> {
          long siteEntryCount = countSiteEntries(statuses, lossVersion);
          if (siteEntryCount == previousSiteEntryCount && scannedNamespaceIds.add(namespaceId)) {
            restartScan(namespaceId, initial);
          } else {
            scheduleTailPoll(namespaceId, siteEntryCount);
          }
        },
        _ -> scheduleTailPoll(namespaceId, /* siteEntryCount= */ 0));
  }

  private void restartScan(String namespaceId, ChildCheckProgress initial) {
    completedScansByNamespace.remove(namespaceId);
    Futures.handleOnLoop(
        partition.getSession().getLoop(),
        storeProgress(namespaceId, initial),
        _ -> checkNextPage(namespaceId),
        _ -> checkNextPage(namespaceId));
  }

  private ChildCheckProgress createProgress(String namespaceId, long lossVersion) {
    List<Watermark> watermarks = partition.getWriteLease().listCommittedWatermarks(namespaceId);
    return ChildCheckProgress.newBuilder()
        .setLossVersion(lossVersion)
        .setEntryCount(countEntriesBefore(watermarks, lossVersion))
        .build();
  }

  private static long countSiteEntries(List<PartitionStatus> statuses, long lossVersion) {
    return countEntriesBefore(
        statuses.stream()
            .flatMap(status -> status.getLogsList().stream())
            .map(LogStatus::getWatermark)
            .toList(),
        lossVersion);
  }

  static long countEntriesBefore(List<Watermark> watermarks, long version) {
    return watermarks.stream()
        .filter(watermark -> watermark.getFailoverVersion() < version)
        .mapToLong(Watermark::getSequence)
        .sum();
  }

  private void endScan(String namespaceId) {
    scannedNamespaceIds.remove(namespaceId);
    effectsByNamespace.remove(namespaceId);
  }

  private CompletableFuture<LostEffects> loadEffects(String namespaceId, long lossVersion) {
    LostEffects loaded = effectsByNamespace.get(namespaceId);
    if (loaded != null && loaded.getLossVersion() == lossVersion) {
      return completedFuture(loaded);
    }
    NamespaceRecord namespace = Objects.requireNonNull(directory.findById(namespaceId));
    return client
        .readStatuses(namespaceId)
        .thenApplyAsync(
            statuses -> {
              LostEffects effects = new LostEffects(namespace, statuses);
              effectsByNamespace.put(namespaceId, effects);
              return effects;
            },
            partition.getSession().getLoop());
  }

  private CompletableFuture<Void> checkPage(
      String namespaceId, ChildCheckProgress progress, LostEffects effects) {
    return partition
        .getPacer()
        .acquirePermit(PAGE_COST)
        .thenCompose(
            _ ->
                partition
                    .getSession()
                    .read(reader -> readPage(reader, namespaceId, progress, effects)))
        .thenCompose(
            page ->
                runInOrder(page.senderKeys(), key -> checkSender(key, effects))
                    .thenCompose(_ -> runInOrder(page.parentKeys(), this::checkParent))
                    .thenCompose(_ -> storeProgress(namespaceId, page.nextProgress())));
  }

  private CompletableFuture<Void> storeProgress(String namespaceId, ChildCheckProgress progress) {
    if (partition.getWriteLease().isWritable(namespaceId)) {
      partition.getSession().put(buildProgressKey(namespaceId), progress.toByteArray());
    }
    return partition.getSession().awaitCommit();
  }

  private CompletableFuture<Void> checkSender(WorkflowKey key, LostEffects effects) {
    LostMessageScan scan = new LostMessageScan(partition, key, effects);
    return skipPermanentFailure(
        key,
        scan.listLostMessages().thenCompose(messages -> runInOrder(messages, scan::repeatMessage)));
  }

  private CompletableFuture<Void> checkParent(WorkflowKey key) {
    return skipPermanentFailure(
        key,
        partition
            .readWorkflow(key)
            .thenCompose(
                parent ->
                    runInOrder(
                        ChildRestarts.listConfirmedChildren(parent.state()),
                        child ->
                            skipPermanentFailure(
                                key,
                                repairChild(key, parent.state().getRun().getRunId(), child)))));
  }

  private CompletableFuture<Void> repairChild(WorkflowKey key, String runId, PendingChild child) {
    return partition
        .getPacer()
        .acquirePermit(1)
        .thenCompose(_ -> client.checkChild(key.namespaceId(), child))
        .whenCompleteAsync((_, _) -> {}, partition.getSession().getLoop())
        .thenCompose(
            response ->
                response.getWillReportResult()
                    ? completedFuture(null)
                    : repeatStart(key, runId, child));
  }

  private CompletableFuture<Void> repeatStart(WorkflowKey key, String runId, PendingChild child) {
    long eventId = child.getInitiatedEventId();
    return partition
        .getHistoryReader()
        .readRunEvents(key, runId, (_, event) -> event.getEventId() == eventId)
        .thenCompose(
            history ->
                partition.updateWorkflow(
                    key,
                    update -> {
                      if (!update.isOnWinningBranch(history.tipId())) {
                        throw LostMessageScan.createHistoryChangedError(key);
                      }
                      HistoryEvent initiated = history.events().get(Math.toIntExact(eventId - 1));
                      ChildRestarts.repeatStart(update.getDecision(), child, initiated);
                      return true;
                    }))
        .thenApply(_ -> null);
  }

  /** A quarantined or deleted workflow must not stop the scan. */
  private CompletableFuture<Void> skipPermanentFailure(
      WorkflowKey key, CompletableFuture<Void> check) {
    return check.exceptionally(
        failure -> {
          ApiException error = ApiException.fromFailure(failure);
          if (TRANSIENT_CODES.contains(error.getCode())
              || !partition.getWriteLease().isWritable(key.namespaceId())) {
            throw error;
          }
          LOGGER.warn("Cannot check the messages or children of workflow {}", key, failure);
          return null;
        });
  }

  private static <T> CompletableFuture<Void> runInOrder(
      List<T> items, Function<T, CompletableFuture<Void>> step) {
    CompletableFuture<Void> result = completedFuture(null);
    for (T item : items) {
      result = result.thenCompose(_ -> step.apply(item));
    }
    return result;
  }

  private static ChildCheckProgress readProgress(
      GroupReader reader, String namespaceId, ChildCheckProgress initial) {
    byte[] row = reader.get(buildProgressKey(namespaceId));
    ChildCheckProgress stored =
        row == null
            ? ChildCheckProgress.getDefaultInstance()
            : StoredRows.parseRow(ChildCheckProgress.parser(), row);
    return stored.getLossVersion() == initial.getLossVersion() ? stored : initial;
  }

  private static Page readPage(
      GroupReader reader, String namespaceId, ChildCheckProgress progress, LostEffects effects) {
    Set<WorkflowKey> unsealedKeys = UnsealedSlots.readSlots(reader).keySet();
    List<WorkflowKey> senderKeys = new ArrayList<>();
    List<WorkflowKey> parentKeys = new ArrayList<>();
    ByteString nextPageToken =
        new NamespaceScan(reader, PartitionTable.WORKFLOW_HEAD, namespaceId)
            .scanPage(
                progress.getPageToken(),
                PAGE_SIZE,
                (key, value) -> {
                  if (StoredRows.parseRow(WorkflowHead.parser(), value)
                      .getQuarantineReason()
                      .isEmpty()) {
                    WorkflowState state =
                        WorkflowLoader.loadState(
                            new WorkflowRows(reader, key), unsealedKeys.contains(key));
                    if (state.getTimestampMillis() >= effects.getEarliestMillis()) {
                      senderKeys.add(key);
                    }
                    if (!ChildRestarts.listConfirmedChildren(state).isEmpty()) {
                      parentKeys.add(key);
                    }
                  }
                });
    return new Page(
        senderKeys,
        parentKeys,
        progress.toBuilder()
            .setPageToken(nextPageToken)
            .setComplete(nextPageToken.isEmpty())
            .build());
  }

  private static byte[] buildProgressKey(String namespaceId) {
    return PartitionTable.CHILD_CHECK.startKey().addString(namespaceId).build();
  }
}
