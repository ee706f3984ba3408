package dev.anabranch.engine.run;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * The five fields of a workflow's cron schedule, read as Temporal reads them with robfig/cron. In
 * addition, Sunday can be written as 7 and can end a range.
 */
final class CronExpression {
  /** February 29 can be eight years away. */
  private static final int MAX_SEARCH_YEARS = 9;

  private static final int SUNDAY_ALIAS = 7;

  private final BitSet minutes;
  private final BitSet hours;
  private final BitSet daysOfMonth;
  private final BitSet months;
  private final BitSet daysOfWeek;

  /** If both day fields are restricted, a day needs to match only one of them. */
  private final boolean matchesEitherDay;

  private enum CronField {
    MINUTE(0, 59, ""),
    HOUR(0, 23, ""),
    DAY_OF_MONTH(1, 31, ""),
    MONTH(1, 12, "JAN FEB MAR APR MAY JUN JUL AUG SEP OCT NOV DEC"),
    DAY_OF_WEEK(0, 6, "SUN MON TUE WED THU FRI SAT");

    private final int minimum;
    private final int maximum;
    private final String valueNames;

    CronField(int minimum, int maximum, String valueNames) {
      this.minimum = minimum;
      this.maximum = maximum;
      this.valueNames = valueNames;
    }

    BitSet parseValues(String list) {
      BitSet values = new BitSet();
      Splitter.on(',').omitEmptyStrings().split(list).forEach(item -> addRange(values, item));
      checkArgument(!values.isEmpty(), "%s has no value: '%s'", this, list);
      return values;
    }

    private void addRange(BitSet values, String item) {
      List<String> rangeAndStep = Splitter.on('/').limit(2).splitToList(item);
      boolean hasStep = rangeAndStep.size() == 2;
      Integer step = Ints.tryParse(hasStep ? rangeAndStep.getLast() : "1");
      if (step == null || step < 1) {
        throw new IllegalArgumentException("the step of '%s' must be positive".formatted(item));
      }
      int first = minimum;
      int last = maximum;
      if (!rangeAndStep.getFirst().equals("*") && !rangeAndStep.getFirst().isEmpty()) {
        List<String> bounds = Splitter.on('-').limit(2).splitToList(rangeAndStep.getFirst());
        first = parseValue(bounds.getFirst());
        boolean isOpenEnded = hasStep && bounds.size() == 1;
        last = isOpenEnded ? Math.max(first, maximum) : parseValue(bounds.getLast());
      }
      if (this == DAY_OF_WEEK && first > 0 && last == 0) {
        last = SUNDAY_ALIAS;
      }
      checkArgument(first <= last, "the range '%s' ends before it starts", item);
      for (long value = first; value <= last; value += step) {
        values.set(value > maximum ? minimum : (int) value);
      }
    }

    private int parseValue(String text) {
      int nameIndex =
          Splitter.on(' ')
              .omitEmptyStrings()
              .splitToList(valueNames)
              .indexOf(text.toUpperCase(Locale.ROOT));
      if (nameIndex >= 0) {
        return minimum + nameIndex;
      }
      Integer value = Ints.tryParse(text);
      if (value == null
          || value < minimum
          || value > (this == DAY_OF_WEEK ? SUNDAY_ALIAS : maximum)) {
        throw new IllegalArgumentException(
            "%s must be between %d and %d: '%s'".formatted(this, minimum, maximum, text));
      }
      return value;
    }
  }

  /** Throws {@link IllegalArgumentException} if {@code expression} is malformed. */
  CronExpression(String expression) {
    List<String> fields =
        Splitter.on(CharMatcher.whitespace()).omitEmptyStrings().splitToList(expression);
    checkArgument(fields.size() == 5, "expected 5 fields, found %s", fields.size());
    minutes = CronField.MINUTE.parseValues(fields.get(0));
    hours = CronField.HOUR.parseValues(fields.get(1));
    daysOfMonth = CronField.DAY_OF_MONTH.parseValues(fields.get(2));
    months = CronField.MONTH.parseValues(fields.get(3));
    daysOfWeek = CronField.DAY_OF_WEEK.parseValues(fields.get(4));
    matchesEitherDay = isRestricted(fields.get(2)) && isRestricted(fields.get(4));
  }

  /**
   * Returns the first match after {@code start}, or throws {@link IllegalArgumentException}. A
   * local time that the zone skips does not match, and one that it repeats matches twice.
   */
  ZonedDateTime findNextTime(ZonedDateTime start) {
    ZonedDateTime time = start.truncatedTo(ChronoUnit.MINUTES).plusMinutes(1);
    while (time.getYear() <= start.getYear() + MAX_SEARCH_YEARS) {
      if (!matchesDate(time.toLocalDate())) {
        ZonedDateTime nextDay = time.toLocalDate().plusDays(1).atStartOfDay(time.getZone());
        time = nextDay.isAfter(time) ? nextDay : nextDay.withLaterOffsetAtOverlap();
      } else if (hours.get(time.getHour()) && minutes.get(time.getMinute())) {
        return time;
      } else {
        time = time.plusMinutes(1);
      }
    }
    throw new IllegalArgumentException("no time matches");
  }

  private boolean matchesDate(LocalDate date) {
    boolean matchesDayOfMonth = daysOfMonth.get(date.getDayOfMonth());
    boolean matchesDayOfWeek = daysOfWeek.get(date.getDayOfWeek().getValue() % SUNDAY_ALIAS);
    boolean matchesDay =
        matchesEitherDay
            ? matchesDayOfMonth || matchesDayOfWeek
            : matchesDayOfMonth && matchesDayOfWeek;
    return matchesDay && months.get(date.getMonthValue());
  }

  private static boolean isRestricted(String list) {
    return Splitter.on(',').splitToStream(list).noneMatch(Set.of("*", "*/1")::contains);
  }
}
