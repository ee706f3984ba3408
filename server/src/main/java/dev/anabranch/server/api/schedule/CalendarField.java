package dev.anabranch.server.api.schedule;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import io.temporal.api.schedule.v1.Range;
import java.time.DayOfWeek;
import java.time.Month;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;

/** The fields of a calendar spec, with their limits and their text syntax. */
enum CalendarField {
  SECOND(0, 59, "0"),
  MINUTE(0, 59, "0"),
  HOUR(0, 23, "0"),
  DAY_OF_MONTH(1, 31, "*"),
  MONTH(1, 12, "*"),
  YEAR(2000, 2100, "*"),
  DAY_OF_WEEK(0, 6, "*");

  /** In text, 7 also means Sunday. */
  private static final int SUNDAY_ALIAS = 7;

  /** Above the number of values of any field. */
  private static final int MAX_RANGE_COUNT = 128;

  private final int minimum;
  private final int maximum;
  private final String defaultText;

  CalendarField(int minimum, int maximum, String defaultText) {
    this.minimum = minimum;
    this.maximum = maximum;
    this.defaultText = defaultText;
  }

  static BitSet toValues(List<Range> ranges) {
    BitSet values = new BitSet();
    for (Range range : ranges) {
      int last = Math.max(range.getStart(), range.getEnd());
      for (long value = range.getStart(); value <= last; value += Math.max(1, range.getStep())) {
        values.set((int) value);
      }
    }
    return values;
  }

  int getMaximum() {
    return maximum;
  }

  /** Parses a list such as {@code 1,5-9,10-30/5} or {@code Mon-Fri}. Any year is no range. */
  List<Range> parseRanges(String text) {
    String list = text.isBlank() ? defaultText : text.strip();
    if (this == YEAR && list.equals("*")) {
      return List.of();
    }
    return Splitter.on(',')
        .trimResults()
        .splitToStream(list)
        .flatMap(item -> replaceSundayAlias(parseRange(item)).stream())
        .toList();
  }

  void checkRanges(List<Range> ranges) {
    if (ranges.size() > MAX_RANGE_COUNT) {
      throw Errors.createInvalidArgument(
          "Invalid schedule spec: %s has %d ranges; the limit is %d.",
          name().toLowerCase(Locale.ROOT), ranges.size(), MAX_RANGE_COUNT);
    }
    for (Range range : ranges) {
      if (range.getStart() < minimum
          || range.getStart() > maximum
          || (range.getEnd() != 0 && range.getEnd() < range.getStart())
          || range.getEnd() > maximum
          || range.getStep() < 0) {
        throw createFieldError(range.getStart() + "-" + range.getEnd() + "/" + range.getStep());
      }
    }
  }

  private Range parseRange(String item) {
    List<String> rangeAndStep = Splitter.on('/').limit(2).splitToList(item);
    List<String> bounds = Splitter.on('-').limit(2).splitToList(rangeAndStep.getFirst());
    Range.Builder range = Range.newBuilder().setStep(1);
    if (rangeAndStep.size() == 2) {
      Integer step = Ints.tryParse(rangeAndStep.getLast());
      if (step == null || step < 1) {
        throw createFieldError(item);
      }
      range.setStep(step);
    }
    if (rangeAndStep.getFirst().equals("*") || rangeAndStep.getFirst().equals("?")) {
      return range.setStart(minimum).setEnd(maximum).build();
    }
    range.setStart(parseValue(bounds.getFirst()));
    boolean isOpenEnded = bounds.size() == 1 && rangeAndStep.size() == 2;
    range.setEnd(isOpenEnded ? getOpenEnd(range) : parseValue(bounds.getLast()));
    if (range.getEnd() < range.getStart()) {
      throw createFieldError(item);
    }
    return range.build();
  }

  /**
   * In Temporal's schedules, days of the week such as {@code 1/2} run on to Sunday; {@code 1/1}
   * does not.
   */
  private int getOpenEnd(Range.Builder range) {
    boolean reachesSunday = this == DAY_OF_WEEK && (range.getStart() > 1 || range.getStep() > 1);
    return reachesSunday ? SUNDAY_ALIAS : maximum;
  }

  private List<Range> replaceSundayAlias(Range range) {
    if (this != DAY_OF_WEEK || range.getEnd() != SUNDAY_ALIAS) {
      return List.of(range);
    }
    Range sunday = Range.newBuilder().setStep(1).build();
    if (range.getStart() == SUNDAY_ALIAS) {
      return List.of(sunday);
    }
    Range otherDays = range.toBuilder().setEnd(maximum).build();
    return toValues(List.of(range)).get(SUNDAY_ALIAS)
        ? List.of(sunday, otherDays)
        : List.of(otherDays);
  }

  private int parseValue(String text) {
    Integer number = Ints.tryParse(text);
    if (number != null) {
      return number;
    }
    String name = text.toUpperCase(Locale.ROOT);
    for (Month month : Month.values()) {
      if (this == MONTH && name.length() >= 3 && month.name().startsWith(name)) {
        return month.getValue();
      }
    }
    for (DayOfWeek day : DayOfWeek.values()) {
      if (this == DAY_OF_WEEK && name.length() >= 2 && day.name().startsWith(name)) {
        return day.getValue() % SUNDAY_ALIAS;
      }
    }
    throw createFieldError(text);
  }

  private ApiException createFieldError(String text) {
    return Errors.createInvalidArgument(
        "Invalid schedule spec: %s must be between %d and %d: '%s'.",
        name().toLowerCase(Locale.ROOT), minimum, maximum, text);
  }
}
