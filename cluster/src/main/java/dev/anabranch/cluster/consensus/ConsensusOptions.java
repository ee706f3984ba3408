package dev.anabranch.cluster.consensus;

import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link ReplicaHost}.
 *
 * @param segmentBytes the size of a log file
 * @param retainedLogBytes the most log that is kept for members that are behind
 * @param transferBytesPerSecond the rate limit of state transfers to this node
 * @param restored whether the operator has declared that the disk is an old copy
 * @param initialState the rows with which this node founds groups, or null for none
 * @param unreplicated whether the site is configured with one replica of each partition
 * @param trustsDisks whether a restarted replica counts without proof, unless a witness objects. It
 *     lets a site resume from a power cut that one node does not survive. It is off by default,
 *     because a disk copy can then lose acknowledged writes: turn it on only if disks are never
 *     reverted. See journal/old-disks.md.
 * @param acceptsDataLoss whether the operator has given up the data that this node's empty replicas
 *     had
 */
public record ConsensusOptions(
    int segmentBytes,
    long retainedLogBytes,
    long transferBytesPerSecond,
    boolean restored,
    @Nullable InitialState initialState,
    boolean unreplicated,
    boolean trustsDisks,
    boolean acceptsDataLoss) {
  public static final ConsensusOptions DEFAULT =
      new ConsensusOptions(64 << 20, 4L << 30, 1L << 30, false);

  private static final int MAX_ENTRY_BYTES = 4 << 20;
  private static final int CHECKPOINTS_PER_RETAINED_LOG = 16;
  private static final int MAX_CHECKPOINT_SEGMENT_COUNT = 3;
  private static final int MIN_ENTRIES_PER_SEGMENT = 16;

  public ConsensusOptions(
      int segmentBytes, long retainedLogBytes, long transferBytesPerSecond, boolean restored) {
    this(
        segmentBytes,
        retainedLogBytes,
        transferBytesPerSecond,
        restored,
        null,
        false,
        false,
        false);
  }

  /** Returns the most bytes of writes in one log entry, which bounds the delay of a heartbeat. */
  int getMaxEntryBytes() {
    return Math.min(MAX_ENTRY_BYTES, segmentBytes / MIN_ENTRIES_PER_SEGMENT);
  }

  /** Returns the number of new segments that start a checkpoint without a delay. */
  int getCheckpointSegmentCount() {
    return Math.clamp(
        retainedLogBytes / segmentBytes / CHECKPOINTS_PER_RETAINED_LOG,
        1,
        MAX_CHECKPOINT_SEGMENT_COUNT);
  }

  public ConsensusOptions withRestored(boolean isRestored) {
    return new ConsensusOptions(
        segmentBytes,
        retainedLogBytes,
        transferBytesPerSecond,
        isRestored,
        initialState,
        unreplicated,
        trustsDisks,
        acceptsDataLoss);
  }

  public ConsensusOptions withInitialState(InitialState state) {
    return new ConsensusOptions(
        segmentBytes,
        retainedLogBytes,
        transferBytesPerSecond,
        restored,
        state,
        unreplicated,
        trustsDisks,
        acceptsDataLoss);
  }

  public ConsensusOptions withUnreplicated(boolean isUnreplicated) {
    return new ConsensusOptions(
        segmentBytes,
        retainedLogBytes,
        transferBytesPerSecond,
        restored,
        initialState,
        isUnreplicated,
        trustsDisks,
        acceptsDataLoss);
  }

  public ConsensusOptions withTrustsDisks(boolean isTrusting) {
    return new ConsensusOptions(
        segmentBytes,
        retainedLogBytes,
        transferBytesPerSecond,
        restored,
        initialState,
        unreplicated,
        isTrusting,
        acceptsDataLoss);
  }

  public ConsensusOptions withAcceptsDataLoss(boolean isAccepting) {
    return new ConsensusOptions(
        segmentBytes,
        retainedLogBytes,
        transferBytesPerSecond,
        restored,
        initialState,
        unreplicated,
        trustsDisks,
        isAccepting);
  }
}
