package dev.anabranch.server.api.schedule;

import io.temporal.api.schedule.v1.StructuredCalendarSpec;
import java.time.LocalDate;
import java.time.YearMonth;
import java.time.ZonedDateTime;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A calendar as sets of values, so that a comparison does not depend on the number of ranges. */
final class CalendarMatcher {
  /** The longest gap between two February 29 that are the same day of the week. */
  private static final int MAX_YEARS_BETWEEN_MATCHES = 40;

  private final BitSet seconds;
  private final BitSet minutes;
  private final BitSet hours;
  private final BitSet daysOfMonth;
  private final BitSet months;
  private final BitSet daysOfWeek;

  /** Empty if any year matches. */
  private final BitSet years;

  CalendarMatcher(StructuredCalendarSpec calendar) {
    seconds = CalendarField.toValues(calendar.getSecondList());
    minutes = CalendarField.toValues(calendar.getMinuteList());
    hours = CalendarField.toValues(calendar.getHourList());
    daysOfMonth = CalendarField.toValues(calendar.getDayOfMonthList());
    months = CalendarField.toValues(calendar.getMonthList());
    daysOfWeek = CalendarField.toValues(calendar.getDayOfWeekList());
    years = CalendarField.toValues(calendar.getYearList());
  }

  boolean hasTimeOfDay() {
    return !seconds.isEmpty() && !minutes.isEmpty() && !hours.isEmpty();
  }

  boolean matchesTime(ZonedDateTime time) {
    return seconds.get(time.getSecond())
        && minutes.get(time.getMinute())
        && hours.get(time.getHour())
        && matchesDay(time.toLocalDate())
        && matchesMonth(time.toLocalDate());
  }

  /** Returns a later time before which none matches, or null if no later day does. */
  @Nullable ZonedDateTime skipMismatch(ZonedDateTime time) {
    LocalDate date = time.toLocalDate();
    if (!matchesMonth(date) || !matchesDay(date)) {
      LocalDate nextDate = findDateAfter(date);
      return nextDate == null ? null : getStartOfDay(nextDate, time);
    }
    if (!hours.get(time.getHour())) {
      return getNextHour(time);
    }
    int nextSecond = seconds.nextSetBit(time.getSecond());
    return minutes.get(time.getMinute()) && nextSecond >= 0
        ? time.plusSeconds((long) nextSecond - time.getSecond())
        : getNextMinute(time);
  }

  /** Returns the end of the largest unit of a matching {@code time} that matches throughout. */
  ZonedDateTime skipMatch(ZonedDateTime time) {
    if (seconds.cardinality() < 60) {
      return time.plusSeconds(1);
    }
    return minutes.cardinality() < 60 ? getNextMinute(time) : getNextHour(time);
  }

  private @Nullable LocalDate findDateAfter(LocalDate date) {
    if (daysOfWeek.isEmpty()) {
      return null;
    }
    IntStream candidateYears =
        years.isEmpty()
            ? IntStream.rangeClosed(date.getYear(), date.getYear() + MAX_YEARS_BETWEEN_MATCHES)
            : years.stream().filter(year -> year >= date.getYear());
    for (int year : candidateYears.toArray()) {
      for (int month = months.nextSetBit(year == date.getYear() ? date.getMonthValue() : 1);
          month > 0;
          month = months.nextSetBit(month + 1)) {
        int dayCount = YearMonth.of(year, month).lengthOfMonth();
        for (int day = daysOfMonth.nextSetBit(1);
            day > 0 && day <= dayCount;
            day = daysOfMonth.nextSetBit(day + 1)) {
          LocalDate candidate = LocalDate.of(year, month, day);
          if (candidate.isAfter(date) && matchesDay(candidate)) {
            return candidate;
          }
        }
      }
    }
    return null;
  }

  private boolean matchesMonth(LocalDate date) {
    boolean matchesYear = years.isEmpty() || (date.getYear() >= 0 && years.get(date.getYear()));
    return matchesYear && months.get(date.getMonthValue());
  }

  private boolean matchesDay(LocalDate date) {
    return daysOfMonth.get(date.getDayOfMonth())
        && daysOfWeek.get(date.getDayOfWeek().getValue() % 7);
  }

  /**
   * A day starts twice if the clock is set back across midnight. The result is after {@code time}.
   */
  private static ZonedDateTime getStartOfDay(LocalDate date, ZonedDateTime time) {
    ZonedDateTime start = date.atStartOfDay(time.getZone());
    return start.isAfter(time) ? start : start.withLaterOffsetAtOverlap();
  }

  private static ZonedDateTime getNextMinute(ZonedDateTime time) {
    return time.plusSeconds(60L - time.getSecond());
  }

  private static ZonedDateTime getNextHour(ZonedDateTime time) {
    return getNextMinute(time).plusMinutes(59L - time.getMinute());
  }
}
