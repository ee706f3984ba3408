package dev.anabranch.server.leader.matching;

import java.time.Duration;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;

/** A rate limit that permits a burst of one second's tokens. Not thread-safe. */
public final class TokenBucket {
  private static final double NANOS_PER_SECOND = 1e9;

  private double tokensPerSecond;
  private double tokenCount;
  private long refillNanos;

  public TokenBucket(double tokensPerSecond, long nowNanos) {
    this.tokensPerSecond = tokensPerSecond;
    this.tokenCount = getCapacity();
    this.refillNanos = nowNanos;
  }

  /** Returns {@code bucket} or a new one with {@code rate}, and null if {@code rate} is empty. */
  static @Nullable TokenBucket updateRate(
      @Nullable TokenBucket bucket, OptionalDouble rate, long nowNanos) {
    if (rate.isEmpty()) {
      return null;
    }
    if (bucket == null) {
      return new TokenBucket(rate.getAsDouble(), nowNanos);
    }
    bucket.setRate(rate.getAsDouble());
    return bucket;
  }

  public void setRate(double tokensPerSecond) {
    this.tokensPerSecond = tokensPerSecond;
  }

  /** Takes up to {@code maxCount} tokens and returns how many it took. */
  public int takeTokens(int maxCount, long nowNanos) {
    double earnedCount = (nowNanos - refillNanos) * tokensPerSecond / NANOS_PER_SECOND;
    tokenCount = Math.min(getCapacity(), tokenCount + earnedCount);
    refillNanos = nowNanos;
    int takenCount = (int) Math.min(maxCount, tokenCount);
    tokenCount -= takenCount;
    return takenCount;
  }

  void returnTokens(int count) {
    tokenCount += count;
  }

  /** Returns the time from the last {@link #takeTokens} to the next token, at most a second. */
  Duration getRefillDelay() {
    double seconds = Math.max(0, 1 - tokenCount) / Math.max(tokensPerSecond, Double.MIN_NORMAL);
    return Duration.ofNanos((long) (Math.min(1, seconds) * NANOS_PER_SECOND)).plusMillis(1);
  }

  private double getCapacity() {
    return Math.ceil(tokensPerSecond);
  }
}
