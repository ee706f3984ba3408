package dev.anabranch.server.multisite.replication;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import com.google.rpc.Code;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.cluster.storage.KeyValueReader;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.protocol.replication.SnapshotTransferPage;
import dev.anabranch.protocol.replication.SnapshotTransferProgress;
import dev.anabranch.protocol.replication.SnapshotTransferRequest;
import dev.anabranch.protocol.replication.StagedSnapshot;
import dev.anabranch.server.partition.store.PartitionTable;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Holds the pages of a snapshot outside the history trees until the last has arrived, and then
 * applies them.
 *
 * <p>A site serves other sites only what is below its watermarks, and a snapshot moves those with
 * its last page. Applying needs no other site, so it always gets there. The death of the source
 * therefore leaves no transition in a tree that this site could extend but not serve (R5, R6).
 */
final class StagedSnapshots {
  private static final Logger LOGGER = LoggerFactory.getLogger(StagedSnapshots.class);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

  private final ReplicationSession session;
  private final OriginLogs logs;
  private final SnapshotApplier applier;
  private final Map<String, StagedSnapshot> snapshotsByNamespace;

  /** Resumes the complete snapshots among {@code stored}. */
  StagedSnapshots(
      ReplicationSession session,
      OriginLogs logs,
      SnapshotApplier applier,
      Map<String, StagedSnapshot> stored) {
    this.session = session;
    this.logs = logs;
    this.applier = applier;
    this.snapshotsByNamespace = new TreeMap<>(stored);
    snapshotsByNamespace.keySet().stream()
        .filter(namespaceId -> getSnapshot(namespaceId).getComplete())
        .forEach(this::startApplying);
  }

  static Map<String, StagedSnapshot> readStoredSnapshots(KeyValueReader reader) {
    return LogKeys.readNamespaceRows(
        reader, PartitionTable.SNAPSHOT_PROGRESS.startKey(), StagedSnapshot.parser());
  }

  boolean hasPages(String namespaceId) {
    return getSnapshot(namespaceId).getPageCount() > 0;
  }

  SnapshotTransferProgress getProgress(String namespaceId) {
    return getSnapshot(namespaceId).getProgress();
  }

  /**
   * Stages the page of {@code request}, unless its transfer has ended. A transfer that does not
   * resume the staged one replaces it.
   */
  boolean tryAddPage(SnapshotTransferRequest request, SnapshotTransferPage page) {
    String namespaceId = request.getNamespaceId();
    if (logs.isApplyingSnapshot(namespaceId)) {
      return false;
    }
    if (!SnapshotApplier.listEnds(page)
        .equals(SnapshotPlan.listEnds(getProgress(namespaceId).getLogsList()))) {
      if (request.getPageIndex() > 1) {
        return false;
      }
      discardSnapshot(namespaceId);
    }
    StagedSnapshot snapshot = getSnapshot(namespaceId);
    session
        .leader()
        .put(
            buildPageKey(namespaceId, snapshot.getPageCount()),
            request.getCompressedPage().toByteArray());
    storeSnapshot(
        namespaceId,
        snapshot.toBuilder()
            .setProgress(page.getProgress())
            .setPageCount(snapshot.getPageCount() + 1)
            .setComplete(!page.hasProgress()));
    if (!page.hasProgress()) {
      startApplying(namespaceId);
    }
    return true;
  }

  /** Frees the pages of a deleted namespace. */
  void handleNamespaceChange(String namespaceId) {
    if (isDeleted(namespaceId) && !logs.isApplyingSnapshot(namespaceId)) {
      discardSnapshot(namespaceId);
    }
  }

  private void startApplying(String namespaceId) {
    logs.setApplyingSnapshot(namespaceId, true);
    session.runAfterCommit(() -> readNextPage(namespaceId));
  }

  private void readNextPage(String namespaceId) {
    byte[] key = buildPageKey(namespaceId, getSnapshot(namespaceId).getAppliedPageCount());
    session.continueWith(
        session.leader().read(reader -> Optional.ofNullable(reader.get(key))),
        row -> {
          // Retention deletes the rows of a deleted namespace.
          if (row.isEmpty() || isDeleted(namespaceId)) {
            discardSnapshot(namespaceId);
          } else {
            applyPage(namespaceId, key, UnsafeByteOperations.unsafeWrap(row.orElseThrow()));
          }
        },
        error -> handleFailure(namespaceId, error));
  }

  private void applyPage(String namespaceId, byte[] key, ByteString compressedPage) {
    CompletableFuture<Void> applied = new CompletableFuture<>();
    session.continueWith(
        applier.decodePage(compressedPage),
        page -> applier.applyPage(namespaceId, page, applied),
        applied::completeExceptionally);
    session.continueWith(
        applied, _ -> finishPage(namespaceId, key), error -> handleFailure(namespaceId, error));
  }

  private void finishPage(String namespaceId, byte[] key) {
    StagedSnapshot snapshot = getSnapshot(namespaceId);
    long appliedPageCount = snapshot.getAppliedPageCount() + 1;
    if (appliedPageCount == snapshot.getPageCount()) {
      // The committed watermarks must include the snapshot before this site is a source again.
      session.runAfterCommit(() -> discardSnapshot(namespaceId));
    } else {
      session.leader().delete(key);
      storeSnapshot(namespaceId, snapshot.toBuilder().setAppliedPageCount(appliedPageCount));
      session.runAfterCommit(() -> readNextPage(namespaceId));
    }
  }

  private void handleFailure(String namespaceId, ApiException error) {
    LOGGER.warn(
        "Cannot apply a snapshot page of namespace {} in {}: {}",
        namespaceId,
        session.leader().getGroupId(),
        error.getMessage());
    if (error.getCode() == Code.ABORTED) {
      discardSnapshot(namespaceId);
    } else {
      session.schedule(RETRY_INTERVAL, () -> readNextPage(namespaceId));
    }
  }

  private void discardSnapshot(String namespaceId) {
    logs.setApplyingSnapshot(namespaceId, false);
    if (snapshotsByNamespace.remove(namespaceId) != null) {
      KeyBuilder pagePrefix = PartitionTable.SNAPSHOT_PAGE.startKey().addString(namespaceId);
      session.leader().deleteRange(pagePrefix.build(), pagePrefix.buildPrefixEnd());
      session.leader().delete(buildSnapshotKey(namespaceId));
    }
  }

  private boolean isDeleted(String namespaceId) {
    NamespaceRecord namespace = session.context().directory().findById(namespaceId);
    return namespace != null && namespace.getDeleted();
  }

  private StagedSnapshot getSnapshot(String namespaceId) {
    return snapshotsByNamespace.getOrDefault(namespaceId, StagedSnapshot.getDefaultInstance());
  }

  private void storeSnapshot(String namespaceId, StagedSnapshot.Builder snapshot) {
    snapshotsByNamespace.put(namespaceId, snapshot.build());
    session.leader().put(buildSnapshotKey(namespaceId), snapshot.build().toByteArray());
  }

  private static byte[] buildSnapshotKey(String namespaceId) {
    return PartitionTable.SNAPSHOT_PROGRESS.startKey().addString(namespaceId).build();
  }

  private static byte[] buildPageKey(String namespaceId, long pageIndex) {
    return PartitionTable.SNAPSHOT_PAGE
        .startKey()
        .addString(namespaceId)
        .addLong(pageIndex)
        .build();
  }
}
