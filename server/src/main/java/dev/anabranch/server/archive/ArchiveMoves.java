package dev.anabranch.server.archive;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.EventLoop;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The steps before and after a change of an archive's URL. Thread-safe. */
public record ArchiveMoves(
    Archives archives, ArchiveExtents extents, int partitionCount, EventLoop loop) {
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(200);

  /**
   * Completes once no partition leader of the active site can append a batch to a previous URL, so
   * that a copy of that URL is final. Call it after this node's directory has the change.
   */
  public CompletableFuture<Void> awaitPreviousUploads(
      String namespaceId, Supplier<Duration> remainingTime) {
    return Futures.collectAll(
            IntStream.range(0, partitionCount)
                .mapToObj(
                    index ->
                        Futures.retryWhileUnavailable(
                            loop,
                            RETRY_INTERVAL,
                            remainingTime,
                            () -> extents.checkAddress(namespaceId, index, remainingTime.get())))
                .toList())
        .handle(
            (_, failure) -> {
              if (failure != null) {
                throw new ApiException(
                    Code.UNAVAILABLE,
                    "The setting archive has changed, but the active site can still upload to the previous URL. Repeat the command before the final copy of that URL. "
                        + Futures.requireApiException(failure).getMessage());
              }
              return null;
            });
  }

  /**
   * Fails with {@code FAILED_PRECONDITION} if the archive {@code archiveId} at {@code url} can be a
   * copy of the current one that lacks its last batches. Only an archive of release 0.4.0 needs
   * this: it has no ID, so the partitions forget its count of batches when its URL changes.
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
