package dev.anabranch.server.partition.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Equivalence;
import dev.anabranch.cluster.consensus.LeaderSession;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.server.archive.ArchiveAddress;
import dev.anabranch.server.archive.Manifest;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.store.Failures;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** Sets and clears the marks of one archive in one partition. Confined to the session's loop. */
final class ArchiveMarks {
  private static final byte[] EMPTY_VALUE = {};
  private static final int SCAN_PAGE_SIZE = 1000;

  private final WorkflowStore store;
  private final LeaderSession session;
  private final String namespaceId;
  private final long archiveHash;
  private final BooleanSupplier isClosed;
  private final BiConsumer<RunRow, Boolean> listener;
  // For each read of rows that precedes a write, the rows that have been added or deleted since.
  private final List<Set<RunRow>> changedRowSets = new ArrayList<>();

  /** The entries of a manifest that have a row, and the runs without one in stored workflows. */
  private record Matches(List<RunRow> storedRows, Deque<RunRow> unmatchedRows) {}

  /** {@code listener} receives each written row, and whether it is marked. */
  ArchiveMarks(
      WorkflowStore store,
      ArchiveAddress address,
      BooleanSupplier isClosed,
      BiConsumer<RunRow, Boolean> listener) {
    this.store = store;
    this.session = store.getSession();
    this.namespaceId = address.namespaceId();
    this.archiveHash = ArchiveMark.hashArchive(address);
    this.isClosed = isClosed;
    this.listener = listener;
  }

  void handleRowChange(RunRow row) {
    changedRowSets.forEach(rows -> rows.add(row));
  }

  CompletableFuture<Optional<ArchiveMark>> readMark(RunRow row) {
    return session.read(
        reader ->
            Optional.ofNullable(ArchiveMark.parseMark(reader.get(row.buildKey()), archiveHash)));
  }

  /**
   * Marks the rows that {@code manifest} has. Reads prefer a later batch, so it also clears the
   * mark of a run that it has with another close, which only another restore can have produced.
   * Completes with whether it has marked a row.
   */
  CompletableFuture<Boolean> applyManifest(long number, Manifest manifest) {
    byte[] mark = new ArchiveMark(archiveHash, number, ArchiveMark.hashBatch(manifest)).toBytes();
    if (!manifest.removedRunIds().isEmpty()) {
      // The announcement of a removal has no runs.
      return markRemovedRuns(manifest, mark);
    }
    return updateRows(
            reader -> matchRows(reader, manifest), Matches::storedRows, row -> writeRow(row, mark))
        .thenCompose(
            matches ->
                AsyncLoop.repeatStep(session.getLoop(), () -> clearNextRun(matches.unmatchedRows()))
                    .thenApply(_ -> !matches.storedRows().isEmpty()));
  }

  /**
   * Marks the rows of the runs that {@code manifest} announces as removed, which an upload would
   * bring back. It has only their run IDs, so this scans all closed runs of the namespace.
   */
  private CompletableFuture<Boolean> markRemovedRuns(Manifest manifest, byte[] mark) {
    KeyBuilder prefix = PartitionTable.RETENTION.startKey().addString(namespaceId);
    byte[] endKey = prefix.buildPrefixEnd();
    Set<String> runIds = Set.copyOf(manifest.removedRunIds());
    var startKey = new AtomicReference<>(prefix.build());
    var hasMarkedRow = new AtomicBoolean();
    Supplier<CompletableFuture<Boolean>> markPage =
        () -> {
          byte[] pageKey = startKey.get();
          return updateRows(
                  reader -> RowSweep.readKeys(reader, pageKey, endKey, SCAN_PAGE_SIZE),
                  keys ->
                      keys.stream()
                          .map(key -> RunRow.parseKey(PartitionTable.RETENTION, key))
                          .filter(row -> runIds.contains(row.runId()))
                          .toList(),
                  row -> {
                    hasMarkedRow.set(true);
                    writeRow(row, mark);
                  })
              .thenApply(
                  keys -> {
                    if (keys.size() < SCAN_PAGE_SIZE) {
                      return false;
                    }
                    startKey.set(keys.getLast());
                    return !isClosed.getAsBoolean();
                  });
        };
    return AsyncLoop.repeatStep(session.getLoop(), markPage).thenApply(_ -> hasMarkedRow.get());
  }

  /** Makes the active site archive the run of {@code row} again. */
  CompletableFuture<Void> clearMark(RunRow row) {
    return updateRows(
            reader -> reader.get(row.buildKey()) != null,
            isStored -> isStored ? List.of(row) : List.of(),
            storedRow -> writeRow(storedRow, EMPTY_VALUE))
        .thenRun(() -> {});
  }

  /** Completes with the stored run that has the ID of {@code row}, with any close. */
  CompletableFuture<RunState> readRun(RunRow row) {
    return store
        .getBackgroundLoads()
        .useEntry(
            row.workflow(),
            entry -> {
              if (entry.isRebuilding()) {
                return CompletableFuture.failedFuture(
                    Failures.createQuarantineError(
                        row.workflow(), entry.getHead().getQuarantineReason()));
              }
              WorkflowSnapshot snapshot = entry.createSnapshot();
              return entry
                  .awaitCommit()
                  .thenCompose(_ -> store.resolveRun(snapshot, row.runId()))
                  .thenApply(record -> record.getRun());
            });
  }

  private CompletableFuture<Boolean> clearNextRun(Deque<RunRow> unmatchedRows) {
    RunRow archivedRow = unmatchedRows.poll();
    if (archivedRow == null || isClosed.getAsBoolean()) {
      return completedFuture(false);
    }
    return readRun(archivedRow)
        .thenCompose(
            run -> {
              RunRow storedRow = RunRow.findClosedRow(archivedRow.workflow(), run);
              return storedRow == null || storedRow.equals(archivedRow)
                  ? completedFuture(true)
                  : clearMark(storedRow).thenApply(_ -> true);
            })
        .exceptionallyCompose(
            failure ->
                switch (ApiException.fromFailure(failure).getCode()) {
                  case UNAVAILABLE, RESOURCE_EXHAUSTED -> CompletableFuture.failedFuture(failure);
                  // The run is deleted or quarantined. One workflow must not block the rest.
                  default -> completedFuture(true);
                });
  }

  private <T> CompletableFuture<T> updateRows(
      Function<KeyValueReader, T> query,
      Function<T, List<RunRow>> rowSelector,
      Consumer<RunRow> update) {
    Set<RunRow> changedRows = new HashSet<>();
    changedRowSets.add(changedRows);
    return session
        .awaitCommit()
        .thenCompose(_ -> session.readBulk(query))
        .thenApply(
            result -> {
              // A write would bring back a row that has been deleted since the read.
              rowSelector.apply(result).stream()
                  .filter(row -> !changedRows.contains(row) && !isClosed.getAsBoolean())
                  .forEach(update);
              return result;
            })
        .whenComplete(
            (_, _) ->
                changedRowSets.removeIf(
                    rows -> Equivalence.identity().equivalent(rows, changedRows)));
  }

  private void writeRow(RunRow row, byte[] value) {
    session.put(row.buildKey(), value);
    listener.accept(row, value.length > 0);
  }

  private Matches matchRows(KeyValueReader reader, Manifest manifest) {
    var matches = new Matches(new ArrayList<>(), new ArrayDeque<>());
    for (Manifest.Run run : manifest.runs()) {
      WorkflowKey key = new WorkflowKey(namespaceId, run.workflowId());
      var row = new RunRow(PartitionTable.RETENTION, key, run.closeTimeMillis(), run.runId());
      if (reader.get(row.buildKey()) != null) {
        matches.storedRows().add(row);
      } else if (reader.get(WorkflowRows.getHeadKey(key)) != null) {
        matches.unmatchedRows().add(row);
      }
    }
    for (Manifest.Supersession entry : manifest.supersessions()) {
      WorkflowKey key = new WorkflowKey(namespaceId, entry.workflowId());
      var row = new RunRow(PartitionTable.RESET_RUN, key, entry.timeMillis(), entry.newRunId());
      if (reader.get(row.buildKey()) != null) {
        matches.storedRows().add(row);
      }
    }
    return matches;
  }
}
