package dev.anabranch.cli.admin;

import com.google.protobuf.Timestamp;
import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.identifiers.TransitionId;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Locale;

/** Formats the values that the admin commands print. */
final class TextFormats {
  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd'T'HH:mm:ss.SSS'Z'", Locale.ROOT)
          .withZone(ZoneOffset.UTC);

  private TextFormats() {}

  static String formatTime(Timestamp time) {
    return formatTime(Timestamps.toMillis(time));
  }

  static String formatTime(long epochMillis) {
    return TIME_FORMAT.format(Instant.ofEpochMilli(epochMillis));
  }

  static String formatDuration(com.google.protobuf.Duration duration) {
    return formatDuration(Durations.toMillis(duration));
  }

  /** Returns whole days or hours if {@code millis} is a multiple of them, otherwise seconds. */
  static String formatDuration(long millis) {
    Duration duration = Duration.ofMillis(millis);
    if (millis > 0 && duration.equals(Duration.ofDays(duration.toDays()))) {
      return duration.toDays() + "d";
    }
    if (millis > 0 && duration.equals(Duration.ofHours(duration.toHours()))) {
      return duration.toHours() + "h";
    }
    return BigDecimal.valueOf(millis, 3).stripTrailingZeros().toPlainString() + "s";
  }

  /** Returns the failover version and the origin sequence, as in {@code 11:204}. */
  static String formatTransitionId(TransitionId id) {
    return id.getFailoverVersion() + ":" + id.getOriginSequence();
  }

  /** Returns {@code FAILOVER_KIND_FORCED} of the enum {@code FailoverKind} as {@code forced}. */
  static String formatEnum(Enum<?> value) {
    String prefix = value.getDeclaringClass().getSimpleName().replaceAll("(?<=.)(?=[A-Z])", "_");
    return value
        .name()
        .toLowerCase(Locale.ROOT)
        .replace(prefix.toLowerCase(Locale.ROOT) + "_", "")
        .replace('_', '-');
  }
}
