package dev.anabranch.server.partition.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Range;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.archive.ArchivePosition;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.server.archive.BatchIndex;
import dev.anabranch.server.archive.BatchLog;
import dev.anabranch.server.archive.Manifest;
import dev.anabranch.server.archive.PartitionArchive;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.WriteLease;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads the manifests of one partition's archive in order, and marks the rows of their runs. Each
 * batch's marks commit with the position after it. Confined to the session's loop.
 */
final class ArchiveFollower {
  private final WorkflowStore store;
  private final LeaderSession session;
  private final PartitionArchive archive;
  private final String namespaceId;
  private final String url;
  private final BooleanSupplier isClosed;
  private final Consumer<RunRow> markListener;
  // Present between the read of rows and the write of their marks.
  private @Nullable Set<RunRow> changedRows;
  private boolean hasListedLog;
  private long batchCount;
  private long endNumber;

  /** {@code manifest} is null if no batch from the position on has a run that is stored here. */
  private record NextBatch(long number, @Nullable Manifest manifest) {}

  ArchiveFollower(
      WorkflowStore store,
      PartitionArchive archive,
      String namespaceId,
      String url,
      BooleanSupplier isClosed,
      Consumer<RunRow> markListener) {
    this.markListener = markListener;
    this.store = store;
    this.session = store.getSession();
    this.archive = archive;
    this.namespaceId = namespaceId;
    this.url = url;
    this.isClosed = isClosed;
  }

  /** Returns the number of the first batch that has not been read. */
  long getBatchCount() {
    return batchCount;
  }

  void handleRowChange(RunRow row) {
    if (changedRows != null) {
      changedRows.add(row);
    }
  }

  /** Completes with whether it has read all batches. A standby waits for the runs of the next. */
  CompletableFuture<Boolean> followLog() {
    if (store.getWriteLease().listCommittedWatermarks(namespaceId).isEmpty()) {
      // The site is not one of the namespace's, or has yet to receive its rows.
      return completedFuture(false);
    }
    return loadPosition()
        .thenCompose(_ -> findEndNumber())
        .thenCompose(
            number -> {
              hasListedLog = true;
              endNumber = number;
              return AsyncLoop.repeatStep(session.getLoop(), this::followNextBatch);
            })
        .thenApply(_ -> batchCount == endNumber);
  }

  /** Marks the rows that {@code manifest} has, and moves the position past {@code number}. */
  CompletableFuture<Void> markRows(long number, Manifest manifest) {
    Set<RunRow> changes = new HashSet<>();
    changedRows = changes;
    return session
        .awaitCommit()
        .thenCompose(_ -> session.readBulk(reader -> selectStoredRows(reader, manifest)))
        .thenAccept(
            rows -> {
              if (!isClosed.getAsBoolean()) {
                byte[] mark = RunRow.createMark(url);
                // A write would bring back a row that has been deleted since the read.
                rows.stream()
                    .filter(row -> !changes.contains(row))
                    .forEach(row -> writeMark(row, mark));
              }
              storePosition(number + 1);
            })
        .whenComplete((_, _) -> changedRows = null);
  }

  private void writeMark(RunRow row, byte[] mark) {
    session.put(row.buildKey(), mark);
    if (row.table() == PartitionTable.RETENTION) {
      markListener.accept(row);
    }
  }

  private CompletableFuture<Void> loadPosition() {
    if (hasListedLog) {
      return completedFuture(null);
    }
    return session
        .read(this::readPosition)
        .thenAccept(
            position -> batchCount = position.getUrl().equals(url) ? position.getBatchCount() : 0);
  }

  private ArchivePosition readPosition(KeyValueReader reader) {
    byte[] row = reader.get(getPositionKey());
    try {
      return row == null ? ArchivePosition.getDefaultInstance() : ArchivePosition.parseFrom(row);
    } catch (InvalidProtocolBufferException failure) {
      throw new UncheckedIOException("the position of the archive is malformed", failure);
    }
  }

  /** After the first round, an unchanged log that has a batch costs no listing. */
  private CompletableFuture<Long> findEndNumber() {
    long knownCount = batchCount;
    boolean needsListing = !hasListedLog || knownCount == 0;
    return runTask(
        (log, _) -> {
          // A batch must not follow a gap, which a reader of the feed would never pass.
          if (knownCount > 0 && !log.hasBatch(knownCount - 1) && log.countBatches() < knownCount) {
            throw log.reportMissingBatch(knownCount - 1);
          }
          return needsListing || log.hasBatch(knownCount)
              ? Math.max(knownCount, log.countBatches())
              : knownCount;
        });
  }

  private CompletableFuture<Boolean> followNextBatch() {
    if (batchCount >= endNumber || isClosed.getAsBoolean()) {
      return completedFuture(false);
    }
    long firstNumber = batchCount;
    long lastEndNumber = endNumber;
    return session
        .read(this::readMinCloseMillis)
        .thenCompose(
            minMillis ->
                runTask(
                    (log, index) ->
                        readBatch(
                            log,
                            index.skipBatches(
                                firstNumber, lastEndNumber - 1, Range.atLeast(minMillis)))))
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

  private List<RunRow> selectStoredRows(KeyValueReader reader, Manifest manifest) {
    List<RunRow> rows = new ArrayList<>();
    for (Manifest.Run run : manifest.runs()) {
      WorkflowKey key = new WorkflowKey(namespaceId, run.workflowId());
      rows.add(new RunRow(PartitionTable.RETENTION, key, run.closeTimeMillis(), run.runId()));
    }
    for (Manifest.Supersession entry : manifest.supersessions()) {
      WorkflowKey key = new WorkflowKey(namespaceId, entry.workflowId());
      rows.add(new RunRow(PartitionTable.RESET_RUN, key, entry.timeMillis(), entry.newRunId()));
    }
    rows.removeIf(row -> reader.get(row.buildKey()) == null);
    return rows;
  }

  private void storePosition(long newBatchCount) {
    batchCount = newBatchCount;
    if (!isClosed.getAsBoolean()) {
      var position = ArchivePosition.newBuilder().setUrl(url).setBatchCount(newBatchCount);
      session.put(getPositionKey(), position.build().toByteArray());
    }
  }

  private <T> CompletableFuture<T> runTask(BiFunction<BatchLog, BatchIndex, T> task) {
    return archive.runTask(task).whenCompleteAsync((_, _) -> {}, session.getLoop());
  }

  private byte[] getPositionKey() {
    return PartitionTable.ARCHIVE_POSITION.startKey().addString(namespaceId).build();
  }
}
