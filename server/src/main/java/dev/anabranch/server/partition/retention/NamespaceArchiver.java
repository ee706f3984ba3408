package dev.anabranch.server.partition.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.runAsync;

import com.google.common.collect.Comparators;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.Watermark;
import dev.anabranch.server.archive.ArchiveAddress;
import dev.anabranch.server.archive.ArchiveExtents;
import dev.anabranch.server.archive.Archives;
import dev.anabranch.server.archive.BatchBuilder;
import dev.anabranch.server.archive.PartitionArchive;
import dev.anabranch.server.archive.SpoolDirectory.SpoolFile;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.PartitionTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Archives the closed runs of one namespace in one partition. Confined to the session's loop.
 *
 * <p>The archive's log is the record of progress that all sites share. In each round, the leader of
 * every site reads the new manifests, and marks the rows of their runs. The leader of the active
 * site then appends the runs of unmarked rows. A row is marked only from a stored batch, and
 * retention deletes only marked runs that it has read back, so a fault can repeat a run but cannot
 * omit one.
 */
final class NamespaceArchiver {
  private static final Logger LOG = LoggerFactory.getLogger(NamespaceArchiver.class);
  private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(10);
  private static final Duration LOG_INTERVAL = Duration.ofMinutes(10);

  private final WorkflowStore store;
  private final LeaderSession session;
  private final Archives archives;
  private final PartitionArchive archive;
  private final String namespaceId;
  private final String namespaceName;
  private final String url;
  private final BiFunction<String, TransitionId, AcknowledgementState> settlements;
  private final ArchiveMarks marks;
  private final ArchiveFollower follower;
  private final ArchiveVerifier verifier;
  private final UnarchivedRows closedRows;
  private final UnarchivedRows resetRows;
  // The archive has the runs that closed before this time, unless they have arrived since.
  private final AtomicLong progressMillis;
  // Releases the memory and the file of the current batch.
  private final List<Runnable> batchCleanups = new ArrayList<>();
  private long indexedCount;
  private boolean isIndexing;
  private boolean isUploading;
  private long nextLogMillis;
  private boolean isClosed;

  NamespaceArchiver(
      WorkflowStore store,
      Archives archives,
      ArchiveExtents extents,
      NamespaceRecord namespace,
      BiFunction<String, TransitionId, AcknowledgementState> settlements,
      Consumer<RunRow> markListener) {
    this.store = store;
    this.session = store.getSession();
    this.archives = archives;
    this.settlements = settlements;
    namespaceId = namespace.getId();
    namespaceName = namespace.getName();
    url = namespace.getSettings().getArchiveUrl();
    archive = archives.getArchive(namespace, session.getGroupId().index());
    long archiveHash = ArchiveMark.hashArchive(archive.getAddress());
    closedRows = new UnarchivedRows(session, PartitionTable.RETENTION, namespaceId, archiveHash);
    resetRows = new UnarchivedRows(session, PartitionTable.RESET_RUN, namespaceId, archiveHash);
    marks =
        new ArchiveMarks(
            store,
            archive.getAddress(),
            () -> isClosed,
            (row, isMarked) -> {
              if (!isMarked) {
                closedRows.handleNewRow(row);
              } else if (row.table() == PartitionTable.RETENTION) {
                markListener.accept(row);
              }
            });
    follower = new ArchiveFollower(store, archive, extents, marks, () -> isClosed);
    verifier = new ArchiveVerifier(store, archive, marks);
    progressMillis = new AtomicLong(store.getContext().getWallClockMillis());
  }

  /** The first round has a random delay, so that the partitions do not upload at the same time. */
  void start() {
    archives.addProgressTime(progressMillis);
    long delayMillis =
        store.getContext().getRuntime().getRandom().nextLong(archives.getInterval().toMillis());
    session.getLoop().schedule(Duration.ofMillis(delayMillis), this::runRound);
  }

  ArchiveAddress getAddress() {
    return archive.getAddress();
  }

  /** Returns whether a batch is being stored, or its rows are being marked. */
  boolean isUploading() {
    return isUploading;
  }

  /** Returns whether the namespace's settings on this node still select this archiver's address. */
  boolean isCurrent() {
    NamespaceRecord namespace = store.getContext().getDirectory().findById(namespaceId);
    return namespace != null
        && Archives.hasArchive(namespace)
        && ArchiveAddress.fromNamespace(namespace).equals(archive.getAddress());
  }

  /** See {@link ArchiveVerifier#verifyRun}. {@code UNAVAILABLE} makes the next sweep retry. */
  CompletableFuture<Boolean> verifyRun(RunRow row) {
    return follower.hasReachedEnd()
        ? verifier.verifyRun(row)
        : CompletableFuture.failedFuture(
            new ApiException(
                Code.UNAVAILABLE, "The archive %s has unread batches.".formatted(url)));
  }

  void handleRowChange(RunRow row, boolean isAdded) {
    marks.handleRowChange(row);
    if (isAdded) {
      (row.table() == PartitionTable.RETENTION ? closedRows : resetRows).handleNewRow(row);
    }
  }

  boolean hasPassedRow(RunRow row) {
    return closedRows.hasPassedRow(row);
  }

  /** The loop of a closed session drops the tasks that would release the reservation. */
  void close() {
    isClosed = true;
    archives.removeProgressTime(progressMillis);
    releaseMemory();
  }

  private void runRound() {
    if (isClosed) {
      return;
    }
    long startMillis = store.getContext().getWallClockMillis();
    closedRows.beginRound();
    resetRows.beginRound();
    CompletableFuture<Void> round =
        follower
            .followLog()
            .thenCompose(isCurrent -> isCurrent ? archiveTables() : completedFuture(null));
    Futures.handleOutcome(
        round,
        session.getLoop(),
        (_, failure) -> {
          releaseMemory();
          if (isClosed) {
            return;
          }
          Duration delay = archives.getInterval();
          if (failure != null) {
            reportFailure(failure);
            delay = Comparators.min(delay, MAX_RETRY_DELAY);
          } else {
            progressMillis.set(
                canUpload() ? closedRows.findMinDeferredMillis(startMillis) : startMillis);
          }
          session.getLoop().schedule(delay, this::runRound);
        });
  }

  private boolean canUpload() {
    return !isClosed && isCurrent() && store.getWriteLease().isWritable(namespaceId);
  }

  private CompletableFuture<Void> archiveTables() {
    updateIndex();
    return archiveRows(closedRows).thenCompose(_ -> archiveRows(resetRows));
  }

  private CompletableFuture<Void> archiveRows(UnarchivedRows rows) {
    return AsyncLoop.repeatStep(
        session.getLoop(),
        () ->
            !canUpload() || rows.isBlocked()
                ? completedFuture(false)
                : rows.readPage().thenCompose(page -> archivePage(rows, page)));
  }

  /** Completes with whether the round has further rows. */
  private CompletableFuture<Boolean> archivePage(UnarchivedRows rows, UnarchivedRows.Page page) {
    if (isClosed || page.rows().isEmpty()) {
      rows.finishPage(page, 0, List.of());
      return completedFuture(!page.isLast());
    }
    SpoolFile spoolFile = archives.getSpoolDirectory().createFile();
    Executor executor = store.getContext().getRuntime().getBackgroundExecutor();
    batchCleanups.add(
        () -> Futures.logUnexpectedFailure(runAsync(spoolFile::deleteFile, executor)));
    return reserveMemory(archives.getStoreBudget(url))
        .thenCompose(_ -> reserveMemory(archives.getUploadBudget()))
        .thenCompose(
            _ -> new BatchCollector(store, settlements, page.rows(), spoolFile).collectRuns())
        .thenCompose(
            collector ->
                uploadBatch(collector.getBatch())
                    .thenCompose(
                        isStored -> {
                          releaseMemory();
                          Optional.ofNullable(collector.findSpoolFailure())
                              .ifPresent(this::reportFailure);
                          if (!isStored) {
                            // The batch with this number can have the same runs.
                            return follower.followLog();
                          }
                          rows.finishPage(
                              page, collector.getRowCount(), collector.getDeferredRows());
                          return completedFuture(
                              !page.isLast() || collector.getRowCount() < page.rows().size());
                        }));
  }

  private CompletableFuture<Boolean> reserveMemory(MemoryBudget budget) {
    if (isClosed) {
      return CompletableFuture.failedFuture(Failures.createSessionClosedError());
    }
    MemoryBudget.Reservation reservation = budget.reserveBytes(BatchCollector.MAX_BATCH_BYTES);
    batchCleanups.add(reservation::releaseBytes);
    return reservation.getGrant().whenCompleteAsync((_, _) -> {}, session.getLoop());
  }

  /** Completes with false unless the archive is known to have {@code batch}. */
  private CompletableFuture<Boolean> uploadBatch(BatchBuilder batch) {
    if (isClosed || !isCurrent()) {
      return completedFuture(false);
    }
    if (batch.isEmpty()) {
      return completedFuture(true);
    }
    long number = follower.getBatchCount();
    batch.setWriterVersion(
        store.getWriteLease().listCommittedWatermarks(namespaceId).stream()
            .filter(end -> end.getSequence() > 0)
            .mapToLong(Watermark::getFailoverVersion)
            .max()
            .orElse(0));
    isUploading = true;
    return archive
        .runTask((log, _) -> Optional.ofNullable(log.appendBatch(number, batch)))
        .whenCompleteAsync((_, _) -> {}, session.getLoop())
        .thenCompose(
            manifest -> {
              if (manifest.isEmpty()) {
                return completedFuture(false);
              }
              archives.countRuns(manifest.get().runs().size());
              return follower
                  .markRows(number, manifest.get())
                  .thenApply(
                      _ -> {
                        updateIndex();
                        return true;
                      });
            })
        .whenComplete((_, _) -> isUploading = false);
  }

  /** The index is written beside the uploads, because a large block takes minutes. */
  private void updateIndex() {
    long firstNumber = indexedCount;
    long endNumber = follower.getBatchCount();
    if (isIndexing || firstNumber == endNumber || !canUpload()) {
      return;
    }
    isIndexing = true;
    Futures.handleOutcome(
        archive.runTask(
            (_, index) -> {
              index.writeShards(firstNumber, endNumber);
              return true;
            }),
        session.getLoop(),
        (_, failure) -> {
          isIndexing = false;
          if (failure == null) {
            indexedCount = endNumber;
          } else {
            reportFailure(failure);
          }
        });
  }

  private void reportFailure(Throwable failure) {
    ApiException error = Failures.reportFailure(url, failure);
    archives.countFailure();
    long nowMillis = store.getContext().getWallClockMillis();
    if (nowMillis >= nextLogMillis) {
      nextLogMillis = nowMillis + LOG_INTERVAL.toMillis();
      LOG.warn(
          "The archive of namespace {} has failed in partition {}, which keeps its closed runs until they are archived. {}",
          namespaceName,
          session.getGroupId().index(),
          error.getMessage());
    }
  }

  private void releaseMemory() {
    batchCleanups.forEach(Runnable::run);
    batchCleanups.clear();
  }
}
