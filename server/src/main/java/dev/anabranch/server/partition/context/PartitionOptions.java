package dev.anabranch.server.partition.context;

import java.time.Duration;

/**
 * The settings that all partitions of a node share.
 *
 * @param cacheBytes the estimated heap for cached workflows, divided among the led partitions
 * @param diskCacheBytes the disk space for the workflows that have left that cache
 * @param checkpointIntervalBytes the least size of the transitions between two checkpoint rows
 * @param timerBatchSize how many timer rows one scan loads; memory holds at most twice as many
 * @param pacing whether background work yields to live requests. Turn it off only to measure what
 *     it gains; see journal/paced-rebuilds.md
 * @param rebuildFromCheckpoints whether a rebuild starts at a checkpoint instead of the first
 *     transition. Turn it off only to measure what it gains; see journal/paced-rebuilds.md
 * @param tombstoneRetention how long the IDs of a deleted run and of its inputs are kept
 * @param largeWorkBytes the heap for each of large loads, background loads, resets and rebuilds
 */
public record PartitionOptions(
    long cacheBytes,
    long diskCacheBytes,
    PackingOptions packing,
    int checkpointIntervalBytes,
    int timerBatchSize,
    boolean pacing,
    boolean rebuildFromCheckpoints,
    Duration tombstoneRetention,
    long largeWorkBytes) {

  public static final PartitionOptions DEFAULTS =
      new PartitionOptions(
          128L << 20,
          1L << 30,
          PackingOptions.DEFAULTS,
          64 << 10,
          1024,
          true,
          true,
          Duration.ofHours(24),
          128L << 20);

  public PartitionOptions withCacheBytes(long bytes) {
    return new PartitionOptions(
        bytes,
        diskCacheBytes,
        packing,
        checkpointIntervalBytes,
        timerBatchSize,
        pacing,
        rebuildFromCheckpoints,
        tombstoneRetention,
        largeWorkBytes);
  }

  public PartitionOptions withDiskCacheBytes(long bytes) {
    return new PartitionOptions(
        cacheBytes,
        bytes,
        packing,
        checkpointIntervalBytes,
        timerBatchSize,
        pacing,
        rebuildFromCheckpoints,
        tombstoneRetention,
        largeWorkBytes);
  }

  public PartitionOptions withPacking(PackingOptions options) {
    return new PartitionOptions(
        cacheBytes,
        diskCacheBytes,
        options,
        checkpointIntervalBytes,
        timerBatchSize,
        pacing,
        rebuildFromCheckpoints,
        tombstoneRetention,
        largeWorkBytes);
  }

  public PartitionOptions withPacing(boolean enabled) {
    return new PartitionOptions(
        cacheBytes,
        diskCacheBytes,
        packing,
        checkpointIntervalBytes,
        timerBatchSize,
        enabled,
        rebuildFromCheckpoints,
        tombstoneRetention,
        largeWorkBytes);
  }

  public PartitionOptions withRebuildFromCheckpoints(boolean enabled) {
    return new PartitionOptions(
        cacheBytes,
        diskCacheBytes,
        packing,
        checkpointIntervalBytes,
        timerBatchSize,
        pacing,
        enabled,
        tombstoneRetention,
        largeWorkBytes);
  }

  public PartitionOptions withTombstoneRetention(Duration retention) {
    return new PartitionOptions(
        cacheBytes,
        diskCacheBytes,
        packing,
        checkpointIntervalBytes,
        timerBatchSize,
        pacing,
        rebuildFromCheckpoints,
        retention,
        largeWorkBytes);
  }

  /** The four budgets of {@code largeWorkBytes} share at most a quarter of the heap. */
  public PartitionOptions withHeapBytes(long heapBytes) {
    return new PartitionOptions(
        cacheBytes,
        diskCacheBytes,
        packing,
        checkpointIntervalBytes,
        timerBatchSize,
        pacing,
        rebuildFromCheckpoints,
        tombstoneRetention,
        Math.min(heapBytes / 16, DEFAULTS.largeWorkBytes));
  }
}
