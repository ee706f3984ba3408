package dev.anabranch.server.partition;

/**
 * The settings that all partitions of a node share.
 *
 * @param cacheBytes the estimated heap for cached workflows, divided among the led partitions
 * @param checkpointIntervalBytes the least size of the transitions between two checkpoint rows
 * @param timerBatchSize how many timer rows one scan loads; memory holds at most twice as many
 * @param pacing whether background work yields to live requests. Turn it off only to measure what
 *     it gains; see journal/paced-rebuilds.md
 * @param rebuildFromCheckpoints whether a rebuild starts at a checkpoint instead of the first
 *     transition. Turn it off only to measure what it gains; see journal/paced-rebuilds.md
 */
public record PartitionOptions(
    long cacheBytes,
    int checkpointIntervalBytes,
    int timerBatchSize,
    boolean pacing,
    boolean rebuildFromCheckpoints) {

  public static final PartitionOptions DEFAULTS =
      new PartitionOptions(128L << 20, 64 << 10, 1024, true, true);

  public PartitionOptions withCacheBytes(long bytes) {
    return new PartitionOptions(
        bytes, checkpointIntervalBytes, timerBatchSize, pacing, rebuildFromCheckpoints);
  }

  public PartitionOptions withPacing(boolean enabled) {
    return new PartitionOptions(
        cacheBytes, checkpointIntervalBytes, timerBatchSize, enabled, rebuildFromCheckpoints);
  }

  public PartitionOptions withRebuildFromCheckpoints(boolean enabled) {
    return new PartitionOptions(
        cacheBytes, checkpointIntervalBytes, timerBatchSize, pacing, enabled);
  }
}
