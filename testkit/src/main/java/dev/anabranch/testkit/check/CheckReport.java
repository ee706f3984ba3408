package dev.anabranch.testkit.check;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.anabranch.testkit.check.rule.Promise;
import java.util.List;
import java.util.Map;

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

  @JsonProperty("passed")
  public boolean hasPassed() {
    return errors.isEmpty() && verdicts.stream().allMatch(verdict -> verdict.violationCount() == 0);
  }
}
