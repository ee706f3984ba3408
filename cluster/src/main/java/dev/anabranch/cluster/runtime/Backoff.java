package dev.anabranch.cluster.runtime;

import java.time.Duration;

/** An exponential backoff: a delay that doubles from {@code minDelay} up to {@code maxDelay}. */
public record Backoff(Duration minDelay, Duration maxDelay) {
  /** Returns the delay that follows {@code delay}. After zero, that is {@code minDelay}. */
  public Duration getNextDelay(Duration delay) {
    return Duration.ofNanos(
        Math.clamp(2 * delay.toNanos(), minDelay.toNanos(), maxDelay.toNanos()));
  }

  /**
   * Returns the delay after {@code failureCount} consecutive failures, at least {@code minDelay}.
   */
  public Duration getDelay(int failureCount) {
    Duration delay = minDelay;
    for (int count = 1; count < failureCount && delay.compareTo(maxDelay) < 0; count++) {
      delay = getNextDelay(delay);
    }
    return delay;
  }
}
