package dev.anabranch.testkit.check;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import dev.anabranch.testkit.check.rule.Promise;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/**
 * The result of one check.
 *
 * @param errors failures outside the promises, such as a timeout or an INTERNAL response
 * @param counts evidence of what the run exercised
 * @param measurements timings, which are reported and not judged
 */
public record CheckReport(
    String scenario,
    long seed,
    List<Verdict> verdicts,
    List<String> errors,
    Map<String, Long> counts,
    List<Measurement> measurements) {

  /** The violations of one promise. {@code examples} holds the first few. */
  public record Verdict(Promise promise, int violationCount, List<String> examples) {}

  public record Measurement(String name, double value, String unit) {}

  /** Adds a later round to this report, which has passed. Keeps the maximum of each measurement. */
  public CheckReport addRound(CheckReport round) {
    Map<String, Long> totals = new LinkedHashMap<>(counts);
    round.counts.forEach((name, count) -> totals.merge(name, count, Long::sum));
    Map<String, Measurement> maximums = new LinkedHashMap<>();
    for (Measurement measurement : Iterables.concat(measurements, round.measurements)) {
      maximums.merge(
          measurement.name(),
          measurement,
          BinaryOperator.maxBy(Comparator.comparingDouble(Measurement::value)));
    }
    return new CheckReport(
        scenario, seed, round.verdicts, round.errors, totals, List.copyOf(maximums.values()));
  }

  public CheckReport addFindings(List<String> newErrors, List<Measurement> newMeasurements) {
    return new CheckReport(
        scenario,
        seed,
        verdicts,
        ImmutableList.copyOf(Iterables.concat(errors, newErrors)),
        counts,
        ImmutableList.copyOf(Iterables.concat(measurements, newMeasurements)));
  }

  @JsonProperty("passed")
  public boolean hasPassed() {
    return errors.isEmpty() && verdicts.stream().allMatch(verdict -> verdict.violationCount() == 0);
  }
}
