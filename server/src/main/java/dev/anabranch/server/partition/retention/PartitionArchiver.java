package dev.anabranch.server.partition.retention;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.Empty;
import com.google.rpc.Code;
import dev.anabranch.cluster.membership.GroupRouter;
import dev.anabranch.cluster.storage.KeyValueWriter;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.archive.ArchivePosition;
import dev.anabranch.protocol.archive.ArchivePositionRequest;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.archive.ArchiveAddress;
import dev.anabranch.server.archive.ArchiveExtents;
import dev.anabranch.server.archive.Archives;
import dev.anabranch.server.partition.WorkflowStore;
import dev.anabranch.server.partition.context.StateChange;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Runs a {@link NamespaceArchiver} for each namespace of a partition that has an archive. Confined
 * to the session's loop.
 */
final class PartitionArchiver {
  private static final byte[] EMPTY_VALUE = {};

  private final WorkflowStore store;
  private final Archives archives;
  private final ArchiveExtents extents;
  private final BiFunction<String, TransitionId, AcknowledgementState> settlements;
  private final Map<String, NamespaceArchiver> archiversByNamespaceId = new LinkedHashMap<>();
  // Closed archivers whose last upload can still reach their store.
  private final List<NamespaceArchiver> closedArchivers = new ArrayList<>();
  private Consumer<RunRow> markListener = _ -> {};

  PartitionArchiver(
      WorkflowStore store,
      GroupRouter router,
      BiFunction<String, TransitionId, AcknowledgementState> settlements) {
    this.store = store;
    this.archives = store.getContext().getArchives();
    this.extents = new ArchiveExtents(router, store.getContext().getDirectory());
    this.settlements = settlements;
  }

  /** {@code listener} receives the row of each closed run when it is marked as archived. */
  void setMarkListener(Consumer<RunRow> listener) {
    markListener = listener;
  }

  /** Starts, replaces or stops the archiver of {@code namespace} according to its settings. */
  void updateNamespace(NamespaceRecord namespace) {
    NamespaceArchiver archiver = archiversByNamespaceId.get(namespace.getId());
    closedArchivers.removeIf(closed -> !closed.isUploading());
    if (archiver != null && !archiver.isCurrent()) {
      String identity = ArchiveAddress.fromNamespace(namespace).getIdentity();
      if (archiver.isUploading() && identity.equals(archiver.getAddress().getIdentity())) {
        // The archive has moved. The position must count this batch, or its number is used twice.
        return;
      }
      closedArchivers.add(archiver);
      archiversByNamespaceId.remove(namespace.getId());
      archiver.close();
      archiver = null;
    }
    if (archiver == null && Archives.hasArchive(namespace)) {
      archiver =
          new NamespaceArchiver(store, archives, extents, namespace, settlements, markListener);
      archiversByNamespaceId.put(namespace.getId(), archiver);
      archiver.start();
    }
  }

  /** Returns the namespaces whose archiver {@link #updateNamespace} has yet to replace. */
  List<String> listPendingNamespaceIds() {
    return archiversByNamespaceId.values().stream()
        .filter(archiver -> !archiver.isCurrent())
        .map(archiver -> archiver.getAddress().namespaceId())
        .toList();
  }

  /** See {@link ArchiveExtents#CHECK_ADDRESS}. */
  CompletableFuture<Empty> checkAddress(ArchivePositionRequest request) {
    ArchiveAddress address = parseAddress(request);
    NamespaceRecord namespace = store.getContext().getDirectory().findById(address.namespaceId());
    if (namespace == null
        || !ArchiveAddress.fromNamespace(namespace).equals(address)
        || Stream.concat(closedArchivers.stream(), archiversByNamespaceId.values().stream())
            .filter(archiver -> archiver.getAddress().namespaceId().equals(address.namespaceId()))
            .anyMatch(archiver -> archiver.isUploading() && !archiver.isCurrent())) {
      return CompletableFuture.failedFuture(
          new ApiException(
              Code.UNAVAILABLE,
              "Partition %d lacks the setting, or awaits the end of an upload."
                  .formatted(store.getSession().getGroupId().index())));
    }
    return completedFuture(Empty.getDefaultInstance());
  }

  /** Keeps the rows of open runs that a reset has created. Every namespace has them. */
  void handleStateChange(StateChange change, KeyValueWriter writer) {
    for (StateChange.RunChange runChange : change.runChanges()) {
      RunRow oldRow = RunRow.findResetRow(change.key(), runChange.before());
      RunRow newRow = RunRow.findResetRow(change.key(), runChange.after());
      if (oldRow != null && !oldRow.equals(newRow)) {
        writer.delete(oldRow.buildKey());
        handleRowChange(oldRow, /* isAdded= */ false);
      }
      if (newRow != null && !newRow.equals(oldRow)) {
        writer.put(newRow.buildKey(), EMPTY_VALUE);
        handleRowChange(newRow, /* isAdded= */ true);
      }
    }
  }

  /** Call it in the task that stages the addition or the deletion of {@code row}. */
  void handleRowChange(RunRow row, boolean isAdded) {
    NamespaceArchiver archiver = archiversByNamespaceId.get(row.workflow().namespaceId());
    if (archiver != null) {
      archiver.handleRowChange(row, isAdded);
    }
  }

  /** Completes with whether the run of {@code row} is in the archive now, or needs no archiving. */
  CompletableFuture<Boolean> checkArchived(RunRow row) {
    NamespaceRecord namespace =
        store.getContext().getDirectory().findById(row.workflow().namespaceId());
    if (namespace == null || !Archives.hasArchive(namespace) || !row.isArchivable()) {
      return completedFuture(true);
    }
    NamespaceArchiver archiver = archiversByNamespaceId.get(namespace.getId());
    if (archiver == null) {
      return completedFuture(false);
    }
    return archiver.verifyRun(row).thenApply(isArchived -> isArchived && archiver.isCurrent());
  }

  private static ArchiveAddress parseAddress(ArchivePositionRequest request) {
    return new ArchiveAddress(request.getNamespaceId(), request.getUrl(), request.getArchiveId());
  }

  CompletableFuture<ArchivePosition> readPosition(ArchivePositionRequest request) {
    ArchiveAddress address = parseAddress(request);
    return store.getSession().read(reader -> ArchivePositions.readPosition(reader, address));
  }

  /** Returns whether the archiver has passed {@code row}, and archives later runs before it. */
  boolean hasPassedRow(RunRow row) {
    NamespaceArchiver archiver = archiversByNamespaceId.get(row.workflow().namespaceId());
    return archiver != null && archiver.hasPassedRow(row);
  }

  void close() {
    archiversByNamespaceId.values().forEach(NamespaceArchiver::close);
  }
}
