package dev.anabranch.server.leader.matching;

import java.time.Duration;
import java.util.OptionalDouble;

/**
 * A worker's request for one task.
 *
 * @param normalQueueName the name of {@code queue}, or what a sticky poll names as its normal queue
 * @param versionId the worker's deployment version, which the key of a sticky queue lacks
 * @param cacheKey identifies the worker's workflow cache; empty if a full history replaces it
 * @param maxTasksPerSecond the rate limit that the worker declares for the whole queue
 * @param timeout the latest time at which the poll ends empty
 */
public record PollRequest(
    QueueKey queue,
    String normalQueueName,
    String versionId,
    String identity,
    String cacheKey,
    OptionalDouble maxTasksPerSecond,
    Duration timeout) {
  /** A worker with a free slot polls at least this often. */
  public static final Duration MAX_POLL_INTERVAL = Duration.ofSeconds(70);

  /** The rate that stands for no limit in Temporal's API. */
  public static final double UNLIMITED_TASKS_PER_SECOND = 100_000;

  /** A string takes up to two bytes per character. */
  static int estimateBytes(String text) {
    return 2 * text.length();
  }

  int estimateTextBytes() {
    return estimateBytes(queue.name())
        + estimateBytes(normalQueueName)
        + estimateBytes(versionId)
        + estimateBytes(identity)
        + estimateBytes(cacheKey);
  }

  boolean isFromSameWorker(PollRequest other) {
    return identity.equals(other.identity)
        && versionId.equals(other.versionId)
        && cacheKey.equals(other.cacheKey);
  }
}
