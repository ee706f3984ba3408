package dev.anabranch.engine.state;

import com.google.protobuf.Duration;
import com.google.protobuf.Timestamp;
import dev.anabranch.protocol.TimeRanges;
import java.time.ZoneId;
import java.util.Map;

/** Converts between protobuf's time types and milliseconds, the resolution of workflow time. */
public final class Times {
  /** Longer durations are truncated to 100 years, so that sums cannot overflow. */
  public static final long MAX_DURATION_MILLIS = TimeRanges.MAX_DURATION_SECONDS * 1_000;

  private static final int NANOS_PER_MILLI = 1_000_000;
  private static final int NANOS_PER_SECOND = 1_000_000_000;

  private Times() {}

  /** Rounds up, so that no timeout is early and no positive duration becomes zero. */
  public static long toMillis(Duration duration) {
    long seconds = Math.min(duration.getSeconds(), MAX_DURATION_MILLIS / 1_000);
    return seconds * 1_000 + Math.ceilDiv(duration.getNanos(), NANOS_PER_MILLI);
  }

  public static long toMillis(Timestamp timestamp) {
    return timestamp.getSeconds() * 1_000 + timestamp.getNanos() / NANOS_PER_MILLI;
  }

  public static Duration toDuration(long millis) {
    return Duration.newBuilder()
        .setSeconds(millis / 1_000)
        .setNanos((int) (millis % 1_000) * NANOS_PER_MILLI)
        .build();
  }

  /** Multiplies without rounding to milliseconds. */
  static Duration multiplyDuration(Duration duration, int factor) {
    long seconds = Math.min(duration.getSeconds(), MAX_DURATION_MILLIS / 1_000) * factor;
    long nanos = (long) duration.getNanos() * factor;
    return Duration.newBuilder()
        .setSeconds(seconds + nanos / NANOS_PER_SECOND)
        .setNanos((int) (nanos % NANOS_PER_SECOND))
        .build();
  }

  public static Timestamp toTimestamp(long millis) {
    return Timestamp.newBuilder()
        .setSeconds(Math.floorDiv(millis, 1_000))
        .setNanos(Math.floorMod(millis, 1_000) * NANOS_PER_MILLI)
        .build();
  }

  /** Throws {@code INVALID_ARGUMENT} if {@code duration} is negative. */
  public static void checkNotNegative(String fieldName, Duration duration) {
    if (duration.getSeconds() < 0 || duration.getNanos() < 0) {
      throw Errors.createInvalidArgument(
          "%s cannot be negative: %d ms.", fieldName, toMillis(duration));
    }
  }

  /** Returns the shorter of two timeouts, where zero means no timeout. */
  public static Duration getShorterTimeout(Duration first, Duration second) {
    long firstMillis = toMillis(first);
    long secondMillis = toMillis(second);
    return firstMillis == 0 || (secondMillis != 0 && secondMillis < firstMillis) ? second : first;
  }

  /** Like {@link ZoneId#of(String)}, which omits three names of the time zone database. */
  public static ZoneId parseZone(String name) {
    return ZoneId.of(name, Map.of("EST", "-05:00", "MST", "-07:00", "HST", "-10:00"));
  }
}
