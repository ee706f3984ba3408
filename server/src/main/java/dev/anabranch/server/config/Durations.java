package dev.anabranch.server.config;

import com.google.common.collect.ImmutableMap;
import java.time.Duration;
import java.util.List;

/** Parses and formats durations such as {@code 500ms}, {@code 1h30m} and {@code 5 minutes}. */
public final class Durations {
  private static final QuantityFormat FORMAT =
      new QuantityFormat(
          "a duration with a unit (us, ms, s, m, h, d, w, y), such as 30s or 1h30m",
          ImmutableMap.<String, Long>builder()
              .putAll(createUnit(Duration.ofDays(1), "d", "day", "days"))
              .putAll(createUnit(Duration.ofHours(1), "h", "hr", "hour", "hours"))
              .putAll(createUnit(Duration.ofMinutes(1), "m", "min", "mins", "minute", "minutes"))
              .putAll(createUnit(Duration.ofSeconds(1), "s", "sec", "secs", "second", "seconds"))
              .putAll(createUnit(Duration.ofMillis(1), "ms", "millisecond", "milliseconds"))
              .putAll(createUnit(Duration.ofNanos(1000), "us", "µs"))
              .putAll(createUnit(Duration.ofNanos(1), "ns"))
              // These follow the day, so that no duration is formatted with them.
              .putAll(createUnit(Duration.ofDays(7), "w", "week", "weeks"))
              .putAll(createUnit(Duration.ofDays(365), "y", "yr", "year", "years"))
              .buildOrThrow());

  private Durations() {}

  public static Duration parseDuration(String text) {
    return Duration.ofNanos(FORMAT.parseQuantity(text));
  }

  public static String formatDuration(Duration duration) {
    return FORMAT.formatQuantity(duration.toNanos());
  }

  private static ImmutableMap<String, Long> createUnit(Duration unit, String... names) {
    return List.of(names).stream()
        .collect(ImmutableMap.toImmutableMap(name -> name, _ -> unit.toNanos()));
  }
}
