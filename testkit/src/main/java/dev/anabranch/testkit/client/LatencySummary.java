package dev.anabranch.testkit.client;

import java.util.Locale;
import org.HdrHistogram.Histogram;

/** Percentiles of a latency distribution. */
public record LatencySummary(
    long count, double p50Millis, double p90Millis, double p99Millis, double maxMillis) {

  public static LatencySummary summarizeMicros(Histogram micros) {
    return new LatencySummary(
        micros.getTotalCount(),
        micros.getValueAtPercentile(50) / 1000.0,
        micros.getValueAtPercentile(90) / 1000.0,
        micros.getValueAtPercentile(99) / 1000.0,
        micros.getMaxValue() / 1000.0);
  }

  public String formatPercentiles() {
    return String.format(
        Locale.ROOT,
        "p50 %.1f, p90 %.1f, p99 %.1f, max %.1f ms",
        p50Millis,
        p90Millis,
        p99Millis,
        maxMillis);
  }
}
