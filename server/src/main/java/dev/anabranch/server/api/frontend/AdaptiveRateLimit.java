package dev.anabranch.server.api.frontend;

/**
 * Limits the calls that wake workflows to the rate at which the site finishes their steps. The
 * limit is the recently admitted rate, scaled by how far the queueing delay is from its target, so
 * it does not depend on the offered load or on retries. See journal/overload.md. Thread-safe.
 */
final class AdaptiveRateLimit {
  /** The limit is twice the admitted rate without a delay, and the minimum at twice this delay. */
  static final double TARGET_DELAY_MILLIS = 250;

  static final double MIN_CALLS_PER_SECOND = 50;

  /**
   * Above this delay the minimum falls in proportion, because a starved node serves fewer calls.
   */
  private static final double STARVATION_DELAY_MILLIS = 1_000;

  private static final double RATE_TIME_CONSTANT_SECONDS = 3;
  private static final double BURST_SECONDS = 0.1;

  /** Below this delay, bursts can be longer than {@link #BURST_SECONDS}. */
  private static final double MAX_BURST_DELAY_MILLIS = TARGET_DELAY_MILLIS / 2;

  /** The limit is removed after this time without a refusal or a delay above the target. */
  private static final double ACTIVE_SECONDS = 3;

  /** A delay below twice the target must last this long, so that one pause refuses no call. */
  private static final double MIN_DELAYED_SECONDS = 1;

  private static final double NANOS_PER_SECOND = 1e9;

  private long updateNanos;
  private double admittedPerSecond;
  private double tokenCount = MIN_CALLS_PER_SECOND;
  private double remainingActiveSeconds;
  private double delayedSeconds;

  AdaptiveRateLimit(long nowNanos) {
    updateNanos = nowNanos;
  }

  synchronized boolean tryAdmitCall(double delayMillis, long nowNanos) {
    long elapsedNanos = Math.max(0, nowNanos - updateNanos);
    double elapsedSeconds = elapsedNanos / NANOS_PER_SECOND;
    updateNanos += elapsedNanos;
    admittedPerSecond *= StrictMath.exp(-elapsedSeconds / RATE_TIME_CONSTANT_SECONDS);
    double minLimit = MIN_CALLS_PER_SECOND / Math.max(1, delayMillis / STARVATION_DELAY_MILLIS);
    double limit = Math.max(minLimit, admittedPerSecond * (2 - delayMillis / TARGET_DELAY_MILLIS));
    // Calls that come in bursts must be able to reach the limit. Otherwise the admitted rate would
    // never rise, and their refusals would keep the limit active without any delay.
    double burstSeconds =
        Math.max(BURST_SECONDS, ACTIVE_SECONDS * (1 - delayMillis / MAX_BURST_DELAY_MILLIS));
    double burstCount = Math.max(MIN_CALLS_PER_SECOND, limit * burstSeconds);
    tokenCount = Math.min(burstCount, tokenCount + limit * elapsedSeconds);
    delayedSeconds = delayMillis > TARGET_DELAY_MILLIS ? delayedSeconds + elapsedSeconds : 0;
    boolean hasStandingQueue =
        delayMillis >= 2 * TARGET_DELAY_MILLIS
            || (delayMillis > TARGET_DELAY_MILLIS
                && (remainingActiveSeconds > 0 || delayedSeconds >= MIN_DELAYED_SECONDS));
    remainingActiveSeconds =
        hasStandingQueue ? ACTIVE_SECONDS : remainingActiveSeconds - elapsedSeconds;
    if (remainingActiveSeconds > 0) {
      if (tokenCount < 1) {
        remainingActiveSeconds = ACTIVE_SECONDS;
        return false;
      }
      tokenCount--;
    }
    admittedPerSecond += 1 / RATE_TIME_CONSTANT_SECONDS;
    return true;
  }
}
