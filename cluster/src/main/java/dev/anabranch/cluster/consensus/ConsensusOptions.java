package dev.anabranch.cluster.consensus;

/**
 * The settings of a {@link ReplicaHost}.
 *
 * @param segmentBytes the size of a log file, and the log growth between two checkpoints
 * @param retainedLogBytes the most log that is kept for members that are behind
 * @param transferBytesPerSecond the rate limit of state transfers to this node
 * @param restored whether the operator has declared that the disk comes from a backup
 */
public record ConsensusOptions(
    int segmentBytes, long retainedLogBytes, long transferBytesPerSecond, boolean restored) {
  public static final ConsensusOptions DEFAULT =
      new ConsensusOptions(64 << 20, 4L << 30, 64L << 20, false);

  public ConsensusOptions withRestored(boolean isRestored) {
    return new ConsensusOptions(segmentBytes, retainedLogBytes, transferBytesPerSecond, isRestored);
  }
}
