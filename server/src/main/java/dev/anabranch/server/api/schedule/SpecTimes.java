package dev.anabranch.server.api.schedule;

import com.google.common.hash.Hashing;
import com.google.protobuf.Duration;
import com.google.protobuf.Timestamp;
import dev.anabranch.engine.state.Times;
import io.temporal.api.schedule.v1.IntervalSpec;
import io.temporal.api.schedule.v1.ScheduleSpec;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Computes the times of a normalized spec. A calendar matches the local clock, so a time that a
 * change of offset skips does not occur, and one that it repeats occurs twice.
 */
final class SpecTimes {
  /** The result when no later time matches. */
  static final long NEVER = Long.MAX_VALUE;

  /**
   * Bounds the time on a loop, in comparisons of a time with a calendar or an interval. A spec
   * whose exclusions hide its next time for this long is treated as having ended.
   */
  private static final int MAX_COMPARISON_COUNT = 500_000;

  private final ScheduleSpec spec;
  private final String jitterSeed;
  private final ZoneId zone;
  private final List<CalendarMatcher> calendars;
  private final List<CalendarMatcher> exclusions;

  /** By calendar index. A rare calendar would otherwise be searched again for every time. */
  private final Map<Integer, CalendarMatch> lastMatches = new HashMap<>();

  private long comparisonCount;

  SpecTimes(ScheduleSpec spec, String jitterSeed) {
    this.spec = spec;
    this.jitterSeed = jitterSeed;
    this.zone = getZone(spec);
    this.calendars = spec.getStructuredCalendarList().stream().map(CalendarMatcher::new).toList();
    this.exclusions =
        spec.getExcludeStructuredCalendarList().stream().map(CalendarMatcher::new).toList();
  }

  static ZoneId getZone(ScheduleSpec spec) {
    return spec.getTimezoneName().isEmpty()
        ? ZoneOffset.UTC
        : Times.parseZone(spec.getTimezoneName());
  }

  /** Returns whether the caller must stop asking for times, so that it does not stall its loop. */
  boolean isOverBudget() {
    return comparisonCount >= MAX_COMPARISON_COUNT;
  }

  /** Returns the times in the range, with jitter. The list ends early if {@link #isOverBudget}. */
  List<Timestamp> listTimes(long afterMillis, long endMillis, long maxCount) {
    List<Timestamp> times = new ArrayList<>();
    long nominalMillis = afterMillis;
    while (times.size() < maxCount && !isOverBudget()) {
      nominalMillis = getNextTime(nominalMillis, endMillis);
      if (nominalMillis == NEVER) {
        break;
      }
      times.add(Times.toTimestamp(addJitter(nominalMillis)));
    }
    return times;
  }

  /** Returns the first nominal time after {@code afterMillis}, or {@link #NEVER}. */
  long getNextTime(long afterMillis) {
    return getNextTime(afterMillis, NEVER);
  }

  private long getNextTime(long afterMillis, long maxMillis) {
    long millis = Math.max(afterMillis, Times.toMillis(spec.getStartTime()) - 1);
    long endMillis =
        Math.min(maxMillis, spec.hasEndTime() ? Times.toMillis(spec.getEndTime()) : NEVER - 1);
    long comparisonLimit = comparisonCount + MAX_COMPARISON_COUNT;
    while (comparisonCount < comparisonLimit) {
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
    comparisonCount += spec.getIntervalCount() + calendars.size();
    long nextMillis = NEVER;
    for (IntervalSpec interval : spec.getIntervalList()) {
      long periodMillis = getMillisOfWholeSeconds(interval.getInterval());
      long phaseMillis = getMillisOfWholeSeconds(interval.getPhase());
      long elapsedMillis = Math.floorMod(afterMillis - phaseMillis, periodMillis);
      nextMillis = Math.min(nextMillis, afterMillis - elapsedMillis + periodMillis);
    }
    for (int index = 0; index < calendars.size(); index++) {
      CalendarMatch match = lastMatches.get(index);
      if (match == null || afterMillis < match.afterMillis() || afterMillis >= match.millis()) {
        match =
            new CalendarMatch(afterMillis, getNextCalendarMatch(calendars.get(index), afterMillis));
        lastMatches.put(index, match);
      }
      nextMillis = Math.min(nextMillis, match.millis());
    }
    return nextMillis;
  }

  private long getNextCalendarMatch(CalendarMatcher calendar, long afterMillis) {
    if (!calendar.hasTimeOfDay()) {
      return NEVER;
    }
    ZonedDateTime time = Instant.ofEpochSecond(Math.floorDiv(afterMillis, 1_000) + 1).atZone(zone);
    while (time != null && time.getYear() <= CalendarField.YEAR.getMaximum()) {
      comparisonCount++;
      if (calendar.matchesTime(time)) {
        return time.toInstant().toEpochMilli();
      }
      time = calendar.skipMismatch(time);
    }
    return NEVER;
  }

  /** Returns {@code millis} unless it is excluded, or else a time up to which all are excluded. */
  private long getExclusionEnd(long millis) {
    ZonedDateTime time = Instant.ofEpochMilli(millis).truncatedTo(ChronoUnit.SECONDS).atZone(zone);
    for (CalendarMatcher exclusion : exclusions) {
      comparisonCount++;
      if (exclusion.matchesTime(time)) {
        return exclusion.skipMatch(time).toInstant().toEpochMilli();
      }
    }
    return millis;
  }

  private static long getMillisOfWholeSeconds(Duration duration) {
    return Times.toMillis(duration) / 1_000 * 1_000;
  }

  /** The first time of a calendar after {@code afterMillis}. */
  private record CalendarMatch(long afterMillis, long millis) {}
}
