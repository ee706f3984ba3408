package dev.anabranch.server.schedule;

import static dev.anabranch.server.schedule.CalendarField.containsValue;

import com.google.common.hash.Hashing;
import com.google.protobuf.Duration;
import dev.anabranch.engine.state.Times;
import io.temporal.api.schedule.v1.IntervalSpec;
import io.temporal.api.schedule.v1.ScheduleSpec;
import io.temporal.api.schedule.v1.StructuredCalendarSpec;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/**
 * Computes the times of a normalized spec. A calendar matches the local clock, so a time that a
 * change of offset skips does not occur, and one that it repeats occurs twice.
 */
final class SpecTimes {
  /** The result when no later time matches. */
  static final long NEVER = Long.MAX_VALUE;

  /** A spec whose exclusions remove this many times in a row is treated as having ended. */
  private static final int MAX_EXCLUDED_COUNT = 10_000;

  private final ScheduleSpec spec;
  private final String jitterSeed;
  private final ZoneId zone;

  /** By calendar index. A rare calendar would otherwise be searched again for every time. */
  private final Map<Integer, CalendarMatch> lastMatches = new HashMap<>();

  SpecTimes(ScheduleSpec spec, String jitterSeed) {
    this.spec = spec;
    this.jitterSeed = jitterSeed;
    this.zone = getZone(spec);
  }

  static ZoneId getZone(ScheduleSpec spec) {
    return spec.getTimezoneName().isEmpty() ? ZoneOffset.UTC : ZoneId.of(spec.getTimezoneName());
  }

  /** Returns the nominal times after {@code afterMillis}, in order. */
  LongStream streamTimes(long afterMillis) {
    return LongStream.iterate(
        getNextTime(afterMillis), millis -> millis != NEVER, this::getNextTime);
  }

  /** Returns the first nominal time after {@code afterMillis}, or {@link #NEVER}. */
  long getNextTime(long afterMillis) {
    long millis = Math.max(afterMillis, Times.toMillis(spec.getStartTime()) - 1);
    long endMillis = spec.hasEndTime() ? Times.toMillis(spec.getEndTime()) : NEVER - 1;
    for (int excludedCount = 0; excludedCount < MAX_EXCLUDED_COUNT; excludedCount++) {
      long candidate = getNextMatch(millis);
      if (candidate > endMillis) {
        return NEVER;
      }
      millis = getExclusionEnd(candidate) - 1;
      if (millis < candidate) {
        return candidate;
      }
    }
    return NEVER;
  }

  /** Adds a jitter that is the same at every site, and that keeps the times in order. */
  long addJitter(long nominalMillis) {
    long jitterMillis = Times.toMillis(spec.getJitter());
    if (jitterMillis == 0 || nominalMillis == NEVER) {
      return nominalMillis;
    }
    long hash =
        Hashing.farmHashFingerprint64()
            .hashString(jitterSeed + "/" + nominalMillis, StandardCharsets.UTF_8)
            .asLong();
    long gapMillis = getNextTime(nominalMillis) - nominalMillis;
    return nominalMillis + Math.floorMod(hash, Math.min(jitterMillis, gapMillis));
  }

  private long getNextMatch(long afterMillis) {
    long nextMillis = NEVER;
    for (IntervalSpec interval : spec.getIntervalList()) {
      long periodMillis = getMillisOfWholeSeconds(interval.getInterval());
      long phaseMillis = getMillisOfWholeSeconds(interval.getPhase());
      long elapsedMillis = Math.floorMod(afterMillis - phaseMillis, periodMillis);
      nextMillis = Math.min(nextMillis, afterMillis - elapsedMillis + periodMillis);
    }
    for (int index = 0; index < spec.getStructuredCalendarCount(); index++) {
      CalendarMatch match = lastMatches.get(index);
      if (match == null || afterMillis < match.afterMillis() || afterMillis >= match.millis()) {
        match =
            new CalendarMatch(
                afterMillis, getNextCalendarMatch(spec.getStructuredCalendar(index), afterMillis));
        lastMatches.put(index, match);
      }
      nextMillis = Math.min(nextMillis, match.millis());
    }
    return nextMillis;
  }

  private long getNextCalendarMatch(StructuredCalendarSpec calendar, long afterMillis) {
    if (calendar.getSecondCount() == 0
        || calendar.getMinuteCount() == 0
        || calendar.getHourCount() == 0) {
      return NEVER;
    }
    ZonedDateTime time = Instant.ofEpochSecond(Math.floorDiv(afterMillis, 1_000) + 1).atZone(zone);
    while (time.getYear() <= CalendarField.YEAR.getMaximum()) {
      ZonedDateTime next = skipMismatch(calendar, time);
      if (next.isEqual(time)) {
        return time.toInstant().toEpochMilli();
      }
      time = next;
    }
    return NEVER;
  }

  /** Returns {@code time} if it matches, or else the end of its largest unit that does not. */
  private ZonedDateTime skipMismatch(StructuredCalendarSpec calendar, ZonedDateTime time) {
    LocalDate date = time.toLocalDate();
    if ((calendar.getYearCount() > 0 && !containsValue(calendar.getYearList(), date.getYear()))
        || !containsValue(calendar.getMonthList(), date.getMonthValue())) {
      return getStartOfDay(date.withDayOfMonth(1).plusMonths(1), time);
    }
    if (!containsValue(calendar.getDayOfMonthList(), date.getDayOfMonth())
        || !containsValue(calendar.getDayOfWeekList(), date.getDayOfWeek().getValue() % 7)) {
      return getStartOfDay(date.plusDays(1), time);
    }
    if (!containsValue(calendar.getHourList(), time.getHour())) {
      return getNextHour(time);
    }
    if (!containsValue(calendar.getMinuteList(), time.getMinute())) {
      return getNextMinute(time);
    }
    return containsValue(calendar.getSecondList(), time.getSecond()) ? time : time.plusSeconds(1);
  }

  /**
   * A day starts twice if the clock is set back across midnight. The result is after {@code time}.
   */
  private ZonedDateTime getStartOfDay(LocalDate date, ZonedDateTime time) {
    ZonedDateTime start = date.atStartOfDay(zone);
    return start.isAfter(time) ? start : start.withLaterOffsetAtOverlap();
  }

  /** Returns {@code millis} unless it is excluded, or else a time up to which all are excluded. */
  private long getExclusionEnd(long millis) {
    ZonedDateTime time = Instant.ofEpochMilli(millis).truncatedTo(ChronoUnit.SECONDS).atZone(zone);
    for (StructuredCalendarSpec exclusion : spec.getExcludeStructuredCalendarList()) {
      if (skipMismatch(exclusion, time).isEqual(time)) {
        ZonedDateTime end = time.plusSeconds(1);
        if (CalendarField.SECOND.isCoveredBy(exclusion.getSecondList())) {
          boolean coversHour = CalendarField.MINUTE.isCoveredBy(exclusion.getMinuteList());
          end = coversHour ? getNextHour(time) : getNextMinute(time);
        }
        return end.toInstant().toEpochMilli();
      }
    }
    return millis;
  }

  private static long getMillisOfWholeSeconds(Duration duration) {
    return Times.toMillis(duration) / 1_000 * 1_000;
  }

  private static ZonedDateTime getNextMinute(ZonedDateTime time) {
    return time.plusSeconds(60L - time.getSecond());
  }

  private static ZonedDateTime getNextHour(ZonedDateTime time) {
    return getNextMinute(time).plusMinutes(59L - time.getMinute());
  }

  /** The first time of a calendar after {@code afterMillis}. */
  private record CalendarMatch(long afterMillis, long millis) {}
}
