package dev.anabranch.server.api.schedule;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.protobuf.Duration;
import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.engine.run.CronSchedules;
import dev.anabranch.engine.state.DurationTexts;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.Times;
import io.temporal.api.schedule.v1.CalendarSpec;
import io.temporal.api.schedule.v1.IntervalSpec;
import io.temporal.api.schedule.v1.ScheduleSpec;
import io.temporal.api.schedule.v1.StructuredCalendarSpec;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Validates a schedule's spec, and turns its text forms into structured calendars and intervals.
 */
final class SpecNormalizer {
  private static final int MAX_PART_COUNT = 100;
  private static final long MIN_INTERVAL_MILLIS = 1_000;
  private static final Pattern CRON_STRING =
      Pattern.compile(
          "\\s*(?:(?:CRON_)?TZ=(?<zone>\\S+)\\s+)?(?<expression>[^#]*)(?:#(?<comment>.*))?",
          Pattern.DOTALL);
  private static final Pattern INTERVAL =
      Pattern.compile("@every\\s+(?<interval>[^/]+)(?:/(?<phase>.+))?");

  private SpecNormalizer() {}

  /** Returns the equivalent structured spec, or throws {@code INVALID_ARGUMENT}. */
  @SuppressWarnings("deprecation") // Old SDKs still send exclude_calendar.
  static ScheduleSpec normalizeSpec(ScheduleSpec spec) {
    ScheduleSpec.Builder normalized =
        spec.toBuilder().clearCalendar().clearExcludeCalendar().clearCronString();
    spec.getCalendarList().forEach(text -> normalized.addStructuredCalendar(parseCalendar(text)));
    spec.getExcludeCalendarList()
        .forEach(text -> normalized.addExcludeStructuredCalendar(parseCalendar(text)));
    spec.getCronStringList().forEach(cronString -> addCronString(normalized, cronString));
    checkSpec(normalized.build());
    normalized.getStructuredCalendarBuilderList().forEach(SpecNormalizer::fillRangeDefaults);
    normalized.getExcludeStructuredCalendarBuilderList().forEach(SpecNormalizer::fillRangeDefaults);
    return normalized.build();
  }

  /** Gives each range an explicit end and step. */
  private static void fillRangeDefaults(StructuredCalendarSpec.Builder calendar) {
    Stream.of(
            calendar.getSecondBuilderList(),
            calendar.getMinuteBuilderList(),
            calendar.getHourBuilderList(),
            calendar.getDayOfMonthBuilderList(),
            calendar.getMonthBuilderList(),
            calendar.getYearBuilderList(),
            calendar.getDayOfWeekBuilderList())
        .flatMap(List::stream)
        .forEach(
            range ->
                range
                    .setEnd(Math.max(range.getStart(), range.getEnd()))
                    .setStep(Math.max(1, range.getStep())));
  }

  private static StructuredCalendarSpec parseCalendar(CalendarSpec calendar) {
    return StructuredCalendarSpec.newBuilder()
        .addAllSecond(CalendarField.SECOND.parseRanges(calendar.getSecond()))
        .addAllMinute(CalendarField.MINUTE.parseRanges(calendar.getMinute()))
        .addAllHour(CalendarField.HOUR.parseRanges(calendar.getHour()))
        .addAllDayOfMonth(CalendarField.DAY_OF_MONTH.parseRanges(calendar.getDayOfMonth()))
        .addAllMonth(CalendarField.MONTH.parseRanges(calendar.getMonth()))
        .addAllYear(CalendarField.YEAR.parseRanges(calendar.getYear()))
        .addAllDayOfWeek(CalendarField.DAY_OF_WEEK.parseRanges(calendar.getDayOfWeek()))
        .setComment(calendar.getComment())
        .build();
  }

  private static void addCronString(ScheduleSpec.Builder spec, String cronString) {
    Matcher parts = CRON_STRING.matcher(cronString);
    if (!parts.matches()) {
      throw Errors.createInvalidArgument("Invalid schedule spec: cron string '%s'.", cronString);
    }
    String zone = parts.group("zone");
    if (zone != null) {
      if (!spec.getTimezoneName().isEmpty() && !spec.getTimezoneName().equals(zone)) {
        throw Errors.createInvalidArgument(
            "Invalid schedule spec: the time zones %s and %s conflict.",
            spec.getTimezoneName(), zone);
      }
      spec.setTimezoneName(zone);
    }
    String expression = parts.group("expression").strip();
    Matcher interval = INTERVAL.matcher(expression);
    if (interval.matches()) {
      spec.addInterval(parseInterval(interval));
      return;
    }
    CalendarSpec.Builder calendar = splitCronFields(CronSchedules.expandNickname(expression));
    if (parts.group("comment") != null) {
      calendar.setComment(parts.group("comment").strip());
    }
    spec.addStructuredCalendar(parseCalendar(calendar.build()));
  }

  /** Five fields start with the minute, six add the year, and seven also start with the second. */
  private static CalendarSpec.Builder splitCronFields(String expression) {
    List<String> fields =
        new ArrayList<>(
            Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().splitToList(expression));
    if (fields.size() < 5 || fields.size() > 7) {
      throw Errors.createInvalidArgument(
          "Invalid schedule spec: the cron string '%s' must have 5 to 7 fields.", expression);
    }
    return CalendarSpec.newBuilder()
        .setSecond(fields.size() == 7 ? fields.removeFirst() : "")
        .setYear(fields.size() == 6 ? fields.removeLast() : "")
        .setMinute(fields.get(0))
        .setHour(fields.get(1))
        .setDayOfMonth(fields.get(2))
        .setMonth(fields.get(3))
        .setDayOfWeek(fields.get(4));
  }

  private static IntervalSpec parseInterval(Matcher text) {
    IntervalSpec.Builder interval =
        IntervalSpec.newBuilder().setInterval(parseDuration(text.group("interval")));
    if (text.group("phase") != null) {
      interval.setPhase(parseDuration(text.group("phase")));
    }
    return interval.build();
  }

  private static Duration parseDuration(String text) {
    Long nanos = DurationTexts.parseNanos(text.strip());
    if (nanos == null) {
      throw Errors.createInvalidArgument("Invalid schedule spec: '%s' is not a duration.", text);
    }
    return Durations.fromNanos(nanos);
  }

  private static void checkSpec(ScheduleSpec spec) {
    int partCount =
        spec.getStructuredCalendarCount()
            + spec.getExcludeStructuredCalendarCount()
            + spec.getIntervalCount();
    if (partCount > MAX_PART_COUNT) {
      throw Errors.createInvalidArgument(
          "Invalid schedule spec: %d calendars and intervals exceed the limit of %d.",
          partCount, MAX_PART_COUNT);
    }
    spec.getStructuredCalendarList().forEach(SpecNormalizer::checkCalendar);
    spec.getExcludeStructuredCalendarList().forEach(SpecNormalizer::checkCalendar);
    for (IntervalSpec interval : spec.getIntervalList()) {
      long intervalMillis = Times.toMillis(interval.getInterval());
      long phaseMillis = Times.toMillis(interval.getPhase());
      if (intervalMillis < MIN_INTERVAL_MILLIS
          || phaseMillis < 0
          || phaseMillis >= intervalMillis) {
        throw Errors.createInvalidArgument(
            "Invalid schedule spec: the interval (%d ms) must be at least 1 s, and above the"
                + " phase (%d ms).",
            intervalMillis, phaseMillis);
      }
    }
    Times.checkNotNegative("Jitter", spec.getJitter());
    if (!Timestamps.isValid(spec.getStartTime()) || !Timestamps.isValid(spec.getEndTime())) {
      throw Errors.createInvalidArgument("Invalid schedule spec: the start or end time.");
    }
    checkTimeZone(spec);
  }

  private static void checkTimeZone(ScheduleSpec spec) {
    if (!spec.getTimezoneData().isEmpty()) {
      throw Errors.createInvalidArgument("TimezoneData is not supported. Use TimezoneName.");
    }
    try {
      ZoneId _ = SpecTimes.getZone(spec);
    } catch (DateTimeException unknown) {
      throw Errors.createInvalidArgument(
          "Invalid schedule spec: unknown time zone '%s'.", spec.getTimezoneName());
    }
  }

  private static void checkCalendar(StructuredCalendarSpec calendar) {
    CalendarField.SECOND.checkRanges(calendar.getSecondList());
    CalendarField.MINUTE.checkRanges(calendar.getMinuteList());
    CalendarField.HOUR.checkRanges(calendar.getHourList());
    CalendarField.DAY_OF_MONTH.checkRanges(calendar.getDayOfMonthList());
    CalendarField.MONTH.checkRanges(calendar.getMonthList());
    CalendarField.YEAR.checkRanges(calendar.getYearList());
    CalendarField.DAY_OF_WEEK.checkRanges(calendar.getDayOfWeekList());
  }
}
