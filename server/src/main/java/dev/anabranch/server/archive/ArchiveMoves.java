package dev.anabranch.server.archive;

import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Checks the move of an archive that release 0.4.0 has created. It has no ID, so the partitions
 * forget its count of batches when its URL changes. Thread-safe.
 */
public record ArchiveMoves(Archives archives, ArchiveExtents extents, int partitionCount) {

  /**
   * Fails with {@code FAILED_PRECONDITION} if the archive {@code archiveId} at {@code url} can be a
   * copy of the current one that lacks its last batches.
   */
  public CompletableFuture<Void> requireCompleteCopy(
      NamespaceRecord namespace, String url, String archiveId) {
    if (!archiveId.isEmpty()
        || !Archives.hasArchive(namespace)
        || !namespace.getSettings().getArchiveId().isEmpty()
        || url.equals(namespace.getSettings().getArchiveUrl())) {
      return CompletableFuture.completedFuture(null);
    }
    NamespaceRecord.Builder moved = namespace.toBuilder();
    moved.getSettingsBuilder().setArchiveUrl(url);
    NamespaceRecord target = moved.build();
    return Futures.collectAll(
            IntStream.range(0, partitionCount)
                .mapToObj(index -> requireLastBatch(namespace, target, index))
                .toList())
        .thenRun(() -> {});
  }

  private CompletableFuture<Boolean> requireLastBatch(
      NamespaceRecord current, NamespaceRecord target, int partitionIndex) {
    return extents
        .fetchMaxCount(archives.getArchive(current, partitionIndex), current.getSitesList())
        .thenCompose(
            batchCount ->
                archives
                    .getArchive(target, partitionIndex)
                    .runTask(
                        (log, _) -> {
                          if (batchCount > 0 && !log.hasBatch(batchCount - 1)) {
                            throw Errors.createFailedPrecondition(
                                "The archive at %s lacks batch %d of partition %d. Copy the remaining objects. If it is another archive, first set --archive ''.",
                                target.getSettings().getArchiveUrl(),
                                batchCount - 1,
                                partitionIndex);
                          }
                          return true;
                        }));
  }
}
