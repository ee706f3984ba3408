package dev.anabranch.server.api.archive;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.replication.LogStatus;
import dev.anabranch.protocol.replication.PartitionStatus;
import dev.anabranch.server.api.archive.ArchiveReader.Location;
import dev.anabranch.server.archive.BatchBuilder;
import dev.anabranch.server.archive.BatchIndex;
import dev.anabranch.server.archive.BatchLog;
import dev.anabranch.server.archive.IndexBlock;
import dev.anabranch.server.archive.Manifest;
import dev.anabranch.server.multisite.replication.Watermarks;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * One pass over a partition's archive after a loss. If the last copy of a run is of an abandoned
 * restore, it appends the copy of the current history again, because readers of the feed keep the
 * later one. It is idempotent. Its steps block, and run one at a time.
 *
 * <p>It reads backwards until a batch that this deployment wrote before the loss. After an ordinary
 * restore that is the first one that it reads.
 */
final class FeedCorrection {
  private static final long MAX_BATCH_BYTES = 8 << 20;

  private final PartitionStatus status;
  private final long lossVersion;
  private final long activeVersion;
  private final Set<String> removedRunIds = new HashSet<>();

  // The manifests from firstNumber until endNumber have been read.
  private long firstNumber;
  private long endNumber;

  FeedCorrection(PartitionStatus status, long lossVersion, long activeVersion, long batchCount) {
    this.status = status;
    this.lossVersion = lossVersion;
    this.activeVersion = activeVersion;
    this.firstNumber = batchCount;
    this.endNumber = batchCount;
  }

  /** Returns whether an earlier batch remains. */
  boolean correctNextBatch(BatchLog log, BatchIndex index) {
    if (firstNumber == 0) {
      return false;
    }
    Optional<BatchLog.Batch> batch = readIntactBatch(log, --firstNumber);
    if (batch.isEmpty()) {
      return true;
    }
    Manifest manifest = batch.get().manifest();
    if (isFromBeforeLoss(manifest)) {
      return false;
    }
    List<Location> copies = new ArrayList<>();
    long byteCount = 0;
    for (Manifest.Run run : manifest.runs()) {
      Optional<Location> copy =
          RunCopies.isFinal(status, new Location(batch.get(), run))
              ? Optional.empty()
              : findCurrentCopy(log, index, run);
      if (copy.isPresent()) {
        byteCount += copy.get().run().length();
        if (byteCount > MAX_BATCH_BYTES) {
          appendCopies(log, index, copies);
          copies.clear();
          byteCount = copy.get().run().length();
        }
        copies.add(copy.get());
      }
    }
    appendCopies(log, index, copies);
    return true;
  }

  private boolean isFromBeforeLoss(Manifest manifest) {
    long version =
        manifest.writerVersion() != 0 ? manifest.writerVersion() : manifest.failoverVersion();
    return version < lossVersion
        && Watermarks.hasActivation(
            status.getLogsList().stream().map(LogStatus::getWatermark).toList(), version);
  }

  /** The result is empty if the last copy of {@code run} is the right one, or no intact copy is. */
  private Optional<Location> findCurrentCopy(BatchLog log, BatchIndex index, Manifest.Run run) {
    long hash = BatchIndex.hashKey(run.workflowId(), run.runId());
    List<Long> numbers =
        IndexBlock.listBlocks(endNumber).stream()
            .flatMap(block -> index.findBatches(block, hash).stream())
            .sorted()
            .distinct()
            .toList();
    try {
      RunCopies copies = RunCopies.readCopies(log, index, numbers, run.workflowId(), run.runId());
      Optional<Location> current =
          copies
              .findNewestCopy()
              .flatMap(
                  newest ->
                      Optional.of(copies.selectCopy(status, lossVersion))
                          .filter(selected -> !selected.hasSameClose(newest)));
      current.ifPresent(copy -> log.scanRun(copy.batch(), copy.run()));
      return current;
    } catch (ApiException failure) {
      return ignoreDamage(failure);
    }
  }

  /** A removal announces itself in a batch before it erases, so no erased run returns. */
  private void appendCopies(BatchLog log, BatchIndex index, List<Location> copies) {
    if (copies.isEmpty()) {
      return;
    }
    for (long count = index.countBatches(endNumber); endNumber < count; endNumber++) {
      var _ = readIntactBatch(log, endNumber);
    }
    BatchBuilder batch = new BatchBuilder();
    batch.setWriterVersion(activeVersion);
    for (Location copy : copies) {
      if (!removedRunIds.contains(copy.run().runId())) {
        batch.addCopy(copy.run(), log.openRun(copy.batch(), copy.run()), copy.getCloseId());
      }
    }
    if (!batch.isEmpty()) {
      if (log.appendBatch(endNumber, batch) == null) {
        throw new ApiException(Code.ABORTED, "Another writer has taken batch " + endNumber + ".");
      }
      endNumber++;
    }
  }

  private Optional<BatchLog.Batch> readIntactBatch(BatchLog log, long number) {
    try {
      BatchLog.Batch batch = log.readBatch(number);
      removedRunIds.addAll(batch.manifest().removedRunIds());
      return Optional.of(batch);
    } catch (ApiException failure) {
      return ignoreDamage(failure);
    }
  }

  /** The log has reported the damage, which no repetition repairs. */
  private static <T> Optional<T> ignoreDamage(ApiException failure) {
    if (!BatchLog.isDamage(failure)) {
      throw failure;
    }
    return Optional.empty();
  }
}
