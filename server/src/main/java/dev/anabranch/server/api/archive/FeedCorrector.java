package dev.anabranch.server.api.archive;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.anabranch.cluster.membership.GroupLeader;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.archive.Archives;
import dev.anabranch.server.archive.PartitionArchive;
import dev.anabranch.server.namespace.LossVersions;
import dev.anabranch.server.namespace.NamespaceDirectory;
import dev.anabranch.server.partition.Partition;
import dev.anabranch.server.partition.store.Failures;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Runs a {@link FeedCorrection} at the active site, once after each restore or other loss. The
 * archive records its end for all sites. Confined to the partition's loop.
 */
final class FeedCorrector implements GroupLeader {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(10);

  private final Partition partition;
  private final NamespaceDirectory directory;
  private final Archives archives;
  private final ArchiveReader reader;
  private final Set<String> runningNamespaceIds = new HashSet<>();

  FeedCorrector(
      Partition partition, NamespaceDirectory directory, Archives archives, ArchiveReader reader) {
    this.partition = partition;
    this.directory = directory;
    this.archives = archives;
    this.reader = reader;
    partition.getWriteLease().addWritableListener(this::startCorrection);
  }

  @Override
  public void close() {
    // The loop of a closed session runs no further step.
  }

  private void startCorrection(String namespaceId) {
    NamespaceRecord namespace = directory.findById(namespaceId);
    long lossVersion = namespace == null ? 0 : LossVersions.getLatest(namespace);
    if (namespace == null
        || lossVersion == 0
        || !Archives.hasArchive(namespace)
        || !partition.getWriteLease().isWritable(namespaceId)
        || !runningNamespaceIds.add(namespaceId)) {
      return;
    }
    long activeVersion =
        partition.getWriteLease().getNextTransitionId(namespaceId).getFailoverVersion();
    PartitionArchive archive =
        archives.getArchive(namespace, partition.getSession().getGroupId().index());
    Futures.handleOutcome(
        archive
            .runTask((_, index) -> index.hasCorrectionMark(lossVersion))
            .thenCompose(
                isCorrected ->
                    isCorrected || activeVersion < lossVersion
                        ? completedFuture(null)
                        : correctFeed(archive, lossVersion, activeVersion)),
        partition.getSession().getLoop(),
        (_, failure) -> {
          runningNamespaceIds.remove(namespaceId);
          if (failure != null) {
            Failures.reportFailure(archive.getAddress().url(), failure);
            archives.countFailure();
          }
          NamespaceRecord current = directory.findById(namespaceId);
          if (failure != null
              || activeVersion < lossVersion
              || (current != null && LossVersions.getLatest(current) != lossVersion)) {
            partition
                .getSession()
                .getLoop()
                .schedule(RETRY_DELAY, () -> startCorrection(namespaceId));
          }
        });
  }

  private CompletableFuture<Void> correctFeed(
      PartitionArchive archive, long lossVersion, long activeVersion) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    CompletableFuture<Long> batchCount =
        reader
            .fetchKnownCount(archive)
            .thenCompose(count -> archive.runTask((_, index) -> index.countBatches(count)));
    Futures.handleOnLoop(
        partition.getSession().getLoop(),
        batchCount.thenCombine(
            reader.fetchStatus(archive),
            (count, status) -> new FeedCorrection(status, lossVersion, activeVersion, count)),
        correction -> runSteps(archive, correction, result),
        result::completeExceptionally);
    return result
        .thenCompose(_ -> archive.runTask((_, index) -> index.createCorrectionMark(lossVersion)))
        .thenRun(() -> {});
  }

  private void runSteps(
      PartitionArchive archive, FeedCorrection correction, CompletableFuture<Void> result) {
    Futures.handleOnLoop(
        partition.getSession().getLoop(),
        archive.runTask(correction::correctNextBatch),
        hasMore -> {
          if (hasMore) {
            runSteps(archive, correction, result);
          } else {
            result.complete(null);
          }
        },
        result::completeExceptionally);
  }
}
