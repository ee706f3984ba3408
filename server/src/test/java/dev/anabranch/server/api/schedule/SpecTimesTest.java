package dev.anabranch.server.api.schedule;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.protocol.ApiException;
import io.temporal.api.schedule.v1.ScheduleSpec;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SpecTimesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "*/20 9-17 * * Mon-Fri | 2027-01-08T17:30:00Z | 2027-01-08T17:40:00Z | 2027-01-11T09:00:00Z",
        "0 0 29 feb * | 2027-01-01T00:00:00Z | 2028-02-29T00:00:00Z | 2032-02-29T00:00:00Z",
        "0 12 * * 6-7 # weekend | 2027-01-06T00:00:00Z | 2027-01-09T12:00:00Z | 2027-01-10T12:00:00Z",
        "0 0 13 * FRI | 2027-01-01T00:00:00Z | 2027-08-13T00:00:00Z | 2028-10-13T00:00:00Z",
        "5,35 * * * * * 2030 | 2027-01-01T00:00:00Z | 2030-01-01T00:00:05Z | 2030-01-01T00:00:35Z",
        "@monthly | 2027-01-01T00:00:00Z | 2027-02-01T00:00:00Z | 2027-03-01T00:00:00Z",
        "@every 1h/5m | 2027-01-01T00:05:00Z | 2027-01-01T01:05:00Z | 2027-01-01T02:05:00Z",
        "TZ=Asia/Kolkata 0 9 * * * | 2027-01-01T00:00:00Z | 2027-01-01T03:30:00Z | 2027-01-02T03:30:00Z",
        "TZ=US/Eastern 30 2 * * * | 2027-03-13T00:00:00Z | 2027-03-13T07:30:00Z | 2027-03-15T06:30:00Z",
        "TZ=US/Eastern 30 1 * * * | 2027-11-07T00:00:00Z | 2027-11-07T05:30:00Z | 2027-11-07T06:30:00Z",
      })
  void cronStringMatchesTheLocalClock(String cron, Instant after, Instant first, Instant second) {
    assertThat(listTimes(createSpec(cron), after, 2)).containsExactly(first, second);
  }

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void searchAdvancesWhenTheClockIsSetBackAcrossMidnight() {
    // On 2010-11-07, the clock of this zone went from 00:01 to 23:01 of the previous day.
    ScheduleSpec.Builder spec = createSpec("TZ=America/St_Johns 30 0 * * Sun");

    assertThat(listTimes(spec, Instant.parse("2010-11-06T00:00:00Z"), 1))
        .containsExactly(Instant.parse("2010-11-07T04:00:00Z"));
  }

  @Test
  void searchOfARangeEndsWithItAlthoughExclusionsHideAllTimes() {
    ScheduleSpec.Builder spec = createSpec("@every 2s");
    spec.addExcludeCalendarBuilder().setSecond("0-58/2").setMinute("*").setHour("*");
    SpecTimes times = new SpecTimes(SpecNormalizer.normalizeSpec(spec.build()), "nightly");

    assertThat(times.listTimes(0, 60_000, 10)).isEmpty();
    assertThat(times.isOverBudget()).isFalse();
  }

  @Test
  void fieldWithTooManyRangesIsRefused() {
    ScheduleSpec spec = createSpec("1,".repeat(1_000) + "2 * * * *").build();

    assertThatThrownBy(() -> SpecNormalizer.normalizeSpec(spec))
        .isInstanceOf(ApiException.class)
        .hasMessageContaining("minute has 1001 ranges");
  }

  @Test
  void costlyExclusionsEndAListWithoutSkippingATime() {
    // Only the first second of each day remains, after 86,399 excluded candidates.
    ScheduleSpec.Builder spec = createSpec("@every 1s");
    for (String cron : List.of("1-59 * * * * * *", "0 1-59 * * * * *", "0 0 1-23 * * * *")) {
      spec.addExcludeStructuredCalendar(
          SpecNormalizer.normalizeSpec(createSpec(cron).build()).getStructuredCalendar(0));
    }

    assertThat(listTimes(spec, Instant.EPOCH, 1_000))
        .containsExactly(
            Instant.parse("1970-01-02T00:00:00Z"),
            Instant.parse("1970-01-03T00:00:00Z"),
            Instant.parse("1970-01-04T00:00:00Z"));
  }

  @Test
  void dateThatDoesNotExistNeverMatches() {
    assertThat(listTimes(createSpec("0 0 30 2 *"), Instant.EPOCH, 1)).isEmpty();
  }

  @Test
  void excludedDayIsSkippedWithinTheStartAndEndTimes() {
    Instant midnight = Instant.parse("2027-01-09T00:00:00Z");
    Instant nextMidnight = Instant.parse("2027-01-10T00:00:00Z");
    ScheduleSpec.Builder spec =
        createSpec("@every 1s")
            .addExcludeStructuredCalendar(
                SpecNormalizer.normalizeSpec(createSpec("* * * * * Sat *").build())
                    .getStructuredCalendar(0))
            .setStartTime(Timestamps.fromSeconds(midnight.getEpochSecond() - 1))
            .setEndTime(Timestamps.fromSeconds(nextMidnight.getEpochSecond()));

    assertThat(listTimes(spec, Instant.EPOCH, 5))
        .containsExactly(midnight.minusSeconds(1), nextMidnight);
  }

  @Test
  void calendarsThatNeverMatchUseLittleOfTheBudget() {
    ScheduleSpec spec =
        SpecNormalizer.normalizeSpec(
            ScheduleSpec.newBuilder()
                .addAllCronString(Collections.nCopies(100, "0 0 31 2,4,6,9,11 *"))
                .setStartTime(Timestamps.MIN_VALUE)
                .build());
    SpecTimes times = new SpecTimes(spec, "nightly");

    assertThat(times.getNextTime(Timestamps.toMillis(Timestamps.MIN_VALUE)))
        .isEqualTo(SpecTimes.NEVER);
    assertThat(times.isOverBudget()).isFalse();
  }

  @Test
  void rarestDateIsFoundAcrossACenturyWithoutALeapDay() {
    assertThat(
            listTimes(
                createSpec("0 0 29 2 Sun").setStartTime(Timestamps.MIN_VALUE),
                Instant.parse("1880-03-01T00:00:00Z"),
                1))
        .containsExactly(Instant.parse("1920-02-29T00:00:00Z"));
  }

  @Test
  void jitterIsRepeatableAndStaysBeforeTheNextTime() {
    ScheduleSpec spec =
        SpecNormalizer.normalizeSpec(
            createSpec("@every 1m").setJitter(Durations.fromHours(1)).build());
    SpecTimes times = new SpecTimes(spec, "nightly");

    List<Long> jitters =
        LongStream.iterate(times.getNextTime(0), times::getNextTime)
            .limit(50)
            .map(nominal -> times.addJitter(nominal) - nominal)
            .boxed()
            .toList();

    assertThat(jitters).allSatisfy(millis -> assertThat(millis).isBetween(0L, 59_999L));
    assertThat(jitters.stream().distinct()).hasSizeGreaterThan(40);
    assertThat(new SpecTimes(spec, "nightly").addJitter(60_000))
        .isEqualTo(60_000 + jitters.getFirst());
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "60 * * * * | minute must be between 0 and 59",
        "* 5-1 * * * | hour must be between 0 and 23: '5-1'",
        "*/0 * * * * | minute must be",
        "* * * Smarch * | month must be",
        "* * * | 5 to 7 fields",
        "@every 10ms | at least 1 s",
        "@every soon | 'soon' is not a duration",
        "TZ=Mars/Olympus * * * * * | unknown time zone",
      })
  void invalidSpecNamesItsProblem(String cron, String expectedMessage) {
    assertThatThrownBy(() -> SpecNormalizer.normalizeSpec(createSpec(cron).build()))
        .isInstanceOf(ApiException.class)
        .hasMessageContaining(expectedMessage);
  }

  private static ScheduleSpec.Builder createSpec(String cron) {
    return ScheduleSpec.newBuilder().addCronString(cron);
  }

  private static List<Instant> listTimes(ScheduleSpec.Builder spec, Instant after, int maxCount) {
    return new SpecTimes(SpecNormalizer.normalizeSpec(spec.build()), "nightly")
        .listTimes(after.toEpochMilli(), SpecTimes.NEVER, maxCount).stream()
            .map(time -> Instant.ofEpochMilli(Timestamps.toMillis(time)))
            .toList();
  }
}
