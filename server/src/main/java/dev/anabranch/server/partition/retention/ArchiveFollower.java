package dev.anabranch.server.partition.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Range;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.archive.ArchivePosition;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.archive.ArchiveExtents;
import dev.anabranch.server.archive.BatchIndex;
import dev.anabranch.server.archive.BatchLog;
import dev.anabranch.server.archive.Manifest;
import dev.anabranch.server.archive.PartitionArchive;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.WriteLease;
import dev.anabranch.server.partition.store.PartitionTable;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads the manifests of one partition's archive in order, and marks the rows of their runs. The
 * position commits with each batch's marks or after them. Confined to the session's loop.
 */
final class ArchiveFollower {
  private final WorkflowStore store;
  private final LeaderSession session;
  private final PartitionArchive archive;
  private final String namespaceId;
  private final ArchiveExtents extents;
  private final ArchiveMarks marks;
  private final BooleanSupplier isClosed;
  private boolean hasLoadedPosition;
  private boolean hasListedLog;
  private boolean hasReachedEnd;
  private boolean hasMarks;
  private long batchCount;
  private long endNumber;

  /** {@code manifest} is null if no batch from the position on has a run that is stored here. */
  private record NextBatch(long number, @Nullable Manifest manifest) {}

  ArchiveFollower(
      WorkflowStore store,
      PartitionArchive archive,
      ArchiveExtents extents,
      ArchiveMarks marks,
      BooleanSupplier isClosed) {
    this.store = store;
    this.session = store.getSession();
    this.archive = archive;
    this.namespaceId = archive.getAddress().namespaceId();
    this.extents = extents;
    this.marks = marks;
    this.isClosed = isClosed;
  }

  /** Returns the number of the first batch that has not been read. */
  long getBatchCount() {
    return batchCount;
  }

  /** Refers to the last round. An unread batch can have another version of a marked run. */
  boolean hasReachedEnd() {
    return hasReachedEnd;
  }

  /** Completes with whether it has read all batches. A standby waits for the runs of the next. */
  CompletableFuture<Boolean> followLog() {
    if (store.getWriteLease().listCommittedWatermarks(namespaceId).isEmpty()) {
      // The site is not one of the namespace's, or has yet to receive its rows.
      return completedFuture(false);
    }
    return loadPosition()
        .thenCompose(_ -> fetchKnownCount())
        .thenAccept(this::raiseEndNumber)
        .thenCompose(_ -> findEndNumber())
        .thenCompose(
            number -> {
              hasListedLog = true;
              raiseEndNumber(number);
              return AsyncLoop.repeatStep(session.getLoop(), this::followNextBatch);
            })
        .thenApply(_ -> batchCount == endNumber)
        .whenComplete((isAtEnd, failure) -> hasReachedEnd = failure == null && isAtEnd);
  }

  /** Marks the rows that {@code manifest} has, and moves the position past {@code number}. */
  CompletableFuture<Void> markRows(long number, Manifest manifest) {
    raiseEndNumber(number + 1);
    return marks
        .applyManifest(number, manifest)
        .thenAccept(
            hasMarkedRows -> {
              hasMarks |= hasMarkedRows;
              storePosition(number + 1);
            });
  }

  private CompletableFuture<Void> loadPosition() {
    if (hasLoadedPosition) {
      return completedFuture(null);
    }
    return session
        .awaitCommit()
        .thenCompose(
            _ ->
                session.read(reader -> ArchivePositions.readPosition(reader, archive.getAddress())))
        .thenAccept(
            position -> {
              hasLoadedPosition = true;
              batchCount = position.getReadCount();
              endNumber = position.getBatchCount();
              hasMarks = position.getHasMarks();
            });
  }

  /** Another site can know of batches that the store has lost before this site has seen them. */
  private CompletableFuture<Long> fetchKnownCount() {
    NamespaceRecord namespace = store.getContext().getDirectory().findById(namespaceId);
    return extents
        .fetchMaxCount(archive, namespace == null ? List.of() : namespace.getSitesList())
        .whenCompleteAsync((_, _) -> {}, session.getLoop());
  }

  private void raiseEndNumber(long number) {
    if (number > endNumber) {
      endNumber = number;
      storePosition(batchCount);
    }
  }

  /**
   * After the first round, an unchanged log costs no listing. The number of a lost batch is never
   * used again, because readers of the feed have passed it.
   */
  private CompletableFuture<Long> findEndNumber() {
    long knownCount = endNumber;
    boolean needsListing = !hasListedLog;
    return runTask(
        (log, index) -> {
          boolean isUnchanged =
              !needsListing
                  && !log.hasBatch(knownCount)
                  && !index.hasBatchShard(knownCount)
                  && (knownCount == 0 || log.hasBatch(knownCount - 1));
          long number = isUnchanged ? knownCount : index.countBatches(knownCount);
          log.requirePredecessor(number);
          return number;
        });
  }

  private CompletableFuture<Boolean> followNextBatch() {
    if (batchCount >= endNumber || isClosed.getAsBoolean()) {
      return completedFuture(false);
    }
    long firstNumber = batchCount;
    // A batch without a stored run's close time can still have another version of a marked run.
    long skipEndNumber = hasMarks ? firstNumber : endNumber - 1;
    return session
        .read(this::readMinCloseMillis)
        .thenCompose(
            minMillis ->
                runTask(
                    (log, index) ->
                        readBatch(
                            log,
                            index.skipBatches(
                                firstNumber, skipEndNumber, Range.atLeast(minMillis)))))
        .thenCompose(this::applyBatch);
  }

  /** The runs of a damaged batch stay unmarked, and are archived again. */
  private static NextBatch readBatch(BatchLog log, long number) {
    try {
      return new NextBatch(number, log.readBatch(number).manifest());
    } catch (ApiException failure) {
      if (!BatchLog.isDamage(failure)) {
        throw failure;
      }
      return new NextBatch(number, null);
    }
  }

  private CompletableFuture<Boolean> applyBatch(NextBatch batch) {
    Manifest manifest = batch.manifest();
    if (manifest == null) {
      storePosition(batch.number() + 1);
      return completedFuture(true);
    }
    if (awaitsReplication(manifest)) {
      return completedFuture(false);
    }
    return store
        .getPacer()
        .acquirePermit(1 + manifest.runs().size() / 8)
        .thenCompose(_ -> markRows(batch.number(), manifest))
        .thenApply(_ -> true);
  }

  /** A row that arrived after its manifest would be archived again if this site became active. */
  private boolean awaitsReplication(Manifest manifest) {
    TransitionId id = TransitionIds.createId(manifest.failoverVersion(), manifest.originSequence());
    WriteLease lease = store.getWriteLease();
    return !lease.isWritable(namespaceId)
        && lease.listCommittedWatermarks(namespaceId).stream()
            .filter(end -> end.getSequence() > 0)
            .map(end -> TransitionIds.createId(end.getFailoverVersion(), end.getSequence()))
            .allMatch(storedId -> TransitionIds.isAfter(id, storedId));
  }

  /** Returns the close time of the oldest stored run, so that a new site skips years of batches. */
  private long readMinCloseMillis(KeyValueReader reader) {
    KeyBuilder prefix = PartitionTable.RETENTION.startKey().addString(namespaceId);
    List<byte[]> keys = RowSweep.readKeys(reader, prefix.build(), prefix.buildPrefixEnd(), 1);
    return keys.isEmpty()
        ? store.getContext().getWallClockMillis()
        : RunRow.parseKey(PartitionTable.RETENTION, keys.getFirst()).timeMillis();
  }

  private void storePosition(long newBatchCount) {
    batchCount = newBatchCount;
    if (!isClosed.getAsBoolean()) {
      var position =
          ArchivePosition.newBuilder()
              .setUrl(archive.getAddress().url())
              .setBatchCount(endNumber)
              .setReadCount(batchCount)
              .setHasMarks(hasMarks);
      session.put(ArchivePositions.buildKey(archive.getAddress()), position.build().toByteArray());
    }
  }

  private <T> CompletableFuture<T> runTask(BiFunction<BatchLog, BatchIndex, T> task) {
    return archive.runTask(task).whenCompleteAsync((_, _) -> {}, session.getLoop());
  }
}
