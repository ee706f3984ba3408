package dev.anabranch.engine.state;

import java.math.BigDecimal;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses the durations in Temporal's cron strings and queries, such as {@code 1h30m}. */
public final class DurationTexts {
  private static final Pattern PART =
      Pattern.compile("\\G(\\d{1,18}(?:\\.\\d{1,18})?)(ns|us|ms|s|m|h|d)");

  private DurationTexts() {}

  /** Returns the nanoseconds, at most {@code Long.MAX_VALUE}, or null for malformed text. */
  public static @Nullable Long parseNanos(String text) {
    Matcher part = PART.matcher(text);
    BigDecimal nanos = BigDecimal.ZERO;
    while (part.find()) {
      long unitNanos = getUnit(part.group(2)).toNanos();
      nanos = nanos.add(new BigDecimal(part.group(1)).multiply(BigDecimal.valueOf(unitNanos)));
      if (part.end() == text.length()) {
        return nanos.min(BigDecimal.valueOf(Long.MAX_VALUE)).longValue();
      }
    }
    return null;
  }

  private static Duration getUnit(String symbol) {
    return switch (symbol) {
      case "ns" -> Duration.ofNanos(1);
      case "us" -> Duration.ofNanos(1_000);
      case "ms" -> Duration.ofMillis(1);
      case "s" -> Duration.ofSeconds(1);
      case "m" -> Duration.ofMinutes(1);
      case "h" -> Duration.ofHours(1);
      default -> Duration.ofDays(1);
    };
  }
}
