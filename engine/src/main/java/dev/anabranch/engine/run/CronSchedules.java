package dev.anabranch.engine.run;

import com.cronutils.model.CronType;
import com.cronutils.model.definition.CronDefinitionBuilder;
import com.cronutils.model.time.ExecutionTime;
import com.cronutils.parser.CronParser;
import dev.anabranch.engine.state.DurationTexts;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.state.WorkflowLimits;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.util.function.BiFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Evaluates cron schedules: five fields or a nickname such as {@code @daily}, with an optional
 * {@code CRON_TZ=} prefix, or {@code @every} and a duration.
 */
public final class CronSchedules {
  private static final Pattern TIME_ZONE_PREFIX = Pattern.compile("(?:CRON_)?TZ=(\\S+)\\s+(.*)");
  private static final String INTERVAL_PREFIX = "@every ";

  private CronSchedules() {}

  /** Throws {@code INVALID_ARGUMENT} if {@code schedule} is malformed or never matches. */
  public static void checkSchedule(String schedule) {
    WorkflowLimits.DEFAULTS.checkIdLength("CronSchedule", schedule);
    try {
      computeBackoffMillis(schedule, 0, 0, CronSchedules::findNextTime);
    } catch (IllegalArgumentException | DateTimeException e) {
      throw Errors.createInvalidArgument("Invalid CronSchedule '%s': %s", schedule, e.getMessage());
    }
  }

  /**
   * Returns the delay until the first match after both the previous match and the present.
   *
   * @param schedule one that this release or release 0.1.0 has accepted
   */
  public static long getBackoffMillis(String schedule, long previousMillis, long nowMillis) {
    try {
      return computeBackoffMillis(schedule, previousMillis, nowMillis, CronSchedules::findNextTime);
    } catch (IllegalArgumentException _) {
      return computeBackoffMillis(
          schedule, previousMillis, nowMillis, CronSchedules::findNextLegacyTime);
    }
  }

  private static long computeBackoffMillis(
      String schedule,
      long previousMillis,
      long nowMillis,
      BiFunction<String, ZonedDateTime, ZonedDateTime> evaluator) {
    String expression = schedule.strip();
    ZoneId zone = ZoneOffset.UTC;
    Matcher prefix = TIME_ZONE_PREFIX.matcher(expression);
    if (prefix.matches()) {
      zone = Times.parseZone(prefix.group(1));
      expression = prefix.group(2);
    }
    long afterMillis = Math.max(previousMillis, nowMillis);
    if (expression.startsWith(INTERVAL_PREFIX)) {
      long intervalMillis = parseIntervalMillis(expression.substring(INTERVAL_PREFIX.length()));
      return afterMillis
          + intervalMillis
          - (afterMillis - previousMillis) % intervalMillis
          - nowMillis;
    }
    ZonedDateTime next =
        evaluator.apply(expandNickname(expression), Instant.ofEpochMilli(afterMillis).atZone(zone));
    return next.toInstant().toEpochMilli() - nowMillis;
  }

  private static ZonedDateTime findNextTime(String expression, ZonedDateTime start) {
    return new CronExpression(expression).findNextTime(start);
  }

  /** Uses the parser of release 0.1.0, which also accepted syntax such as {@code a || b}. */
  private static ZonedDateTime findNextLegacyTime(String expression, ZonedDateTime start) {
    CronParser parser = new CronParser(CronDefinitionBuilder.instanceDefinitionFor(CronType.UNIX));
    return ExecutionTime.forCron(parser.parse(expression))
        .nextExecution(start.withNano(0))
        .orElseThrow(() -> new IllegalArgumentException("no time matches"));
  }

  /** Returns the five fields that a nickname stands for, or else {@code expression}. */
  public static String expandNickname(String expression) {
    return switch (expression) {
      case "@yearly", "@annually" -> "0 0 1 1 *";
      case "@monthly" -> "0 0 1 * *";
      case "@weekly" -> "0 0 * * 0";
      case "@daily", "@midnight" -> "0 0 * * *";
      case "@hourly" -> "0 * * * *";
      default -> expression.replace('?', '*');
    };
  }

  /** Parses a duration such as {@code 1h30m}, and rounds it down to at least one whole second. */
  private static long parseIntervalMillis(String text) {
    Long nanos = DurationTexts.parseNanos(text);
    if (nanos == null) {
      throw new IllegalArgumentException("'" + text + "' is not a duration");
    }
    return Math.clamp(nanos / 1_000_000_000, 1, Times.MAX_DURATION_MILLIS / 1_000) * 1_000;
  }
}
