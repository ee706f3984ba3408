package dev.anabranch.server.config;

import com.google.common.collect.ImmutableMap;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;

/** Parses and formats durations such as {@code 500ms}, {@code 1h30m} and {@code 5 minutes}. */
public final class Durations {
  private static final QuantityFormat FORMAT =
      new QuantityFormat(
          "a duration with a unit (us, ms, s, m, h, d), such as 30s or 1h30m",
          ImmutableMap.<String, Long>builder()
              .putAll(createUnit(ChronoUnit.DAYS, "d", "day", "days"))
              .putAll(createUnit(ChronoUnit.HOURS, "h", "hr", "hour", "hours"))
              .putAll(createUnit(ChronoUnit.MINUTES, "m", "min", "mins", "minute", "minutes"))
              .putAll(createUnit(ChronoUnit.SECONDS, "s", "sec", "secs", "second", "seconds"))
              .putAll(createUnit(ChronoUnit.MILLIS, "ms", "millisecond", "milliseconds"))
              .putAll(createUnit(ChronoUnit.MICROS, "us", "µs"))
              .putAll(createUnit(ChronoUnit.NANOS, "ns"))
              .buildOrThrow());

  private Durations() {}

  public static Duration parseDuration(String text) {
    return Duration.ofNanos(FORMAT.parseQuantity(text));
  }

  public static String formatDuration(Duration duration) {
    return FORMAT.formatQuantity(duration.toNanos());
  }

  private static ImmutableMap<String, Long> createUnit(ChronoUnit unit, String... names) {
    return List.of(names).stream()
        .collect(ImmutableMap.toImmutableMap(name -> name, _ -> unit.getDuration().toNanos()));
  }
}
