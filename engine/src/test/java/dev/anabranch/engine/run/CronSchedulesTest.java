package dev.anabranch.engine.run;

import static dev.anabranch.engine.testing.TestBranch.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The expected times are those of robfig/cron 3.0.1, which Temporal uses. */
class CronSchedulesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "0 9 * * SUN-THU | 2027-01-08T00:00:00Z | 2027-01-10T09:00:00Z",
        "0 */24 * * * | 2027-01-08T00:00:00Z | 2027-01-09T00:00:00Z",
        "*/90 * * * * | 2027-01-08T00:00:00Z | 2027-01-08T01:00:00Z",
        "0 9 * * 1/2 | 2027-01-09T00:00:00Z | 2027-01-11T09:00:00Z",
        "0 0 13 * fri | 2027-01-09T00:00:00Z | 2027-01-13T00:00:00Z",
        "0 0 */1 * fri | 2027-01-09T00:00:00Z | 2027-01-15T00:00:00Z",
        "0 0 */2 * fri | 2027-01-09T00:00:00Z | 2027-01-11T00:00:00Z",
        "0 0 29 Feb ? | 2027-01-09T00:00:00Z | 2028-02-29T00:00:00Z",
        "TZ=US/Eastern 30 2 * * * | 2027-03-13T08:00:00Z | 2027-03-15T06:30:00Z",
        "TZ=US/Eastern 30 1 * * * | 2027-11-07T05:30:00Z | 2027-11-07T06:30:00Z",
      })
  void findsTheSameTimeAsTemporal(String schedule, Instant after, Instant expected) {
    assertThat(findNextTime(schedule, after)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0 0 * * 7", "0 0 * * 5-7", "0 0 * * FRI-SUN"})
  void alsoReadsSundayAsTheLastDayOfTheWeek(String schedule) {
    assertThat(findNextTime(schedule, Instant.parse("2027-01-09T00:00:00Z")))
        .isEqualTo("2027-01-10T00:00:00Z");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "* * * *",
        "60 * * * *",
        "*/0 * * * *",
        "5-1 * * * *",
        "1-2-3 * * * *",
        "0 0 30 2 *",
        "0 0 * * 8",
        "0 0 * * x",
        ", * * * *"
      })
  void refusesAMalformedSchedule(String schedule) {
    assertFailsWith(Code.INVALID_ARGUMENT, () -> CronSchedules.checkSchedule(schedule));
  }

  private static Instant findNextTime(String schedule, Instant after) {
    CronSchedules.checkSchedule(schedule);
    long afterMillis = after.toEpochMilli();
    return after.plusMillis(CronSchedules.getBackoffMillis(schedule, afterMillis, afterMillis));
  }

  @Test
  void acceptsTheZonesThatHaveOnlyAnAbbreviation() {
    assertThat(CronSchedules.getBackoffMillis("CRON_TZ=EST 0 0 * * *", 0, 0))
        .isEqualTo(5 * 3_600_000);
  }
}
