package dev.anabranch.testkit.bench;

import com.google.errorprone.annotations.FormatMethod;
import dev.anabranch.testkit.client.LatencySummary;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;

/** Draws a report's step latency against its throughput, as SVG. */
public final class LatencyChart {
  private static final int LEFT = 70;
  private static final int RIGHT = 660;
  private static final int TOP = 40;
  private static final int BOTTOM = 350;
  private static final int TICK_COUNT = 5;

  private final StringBuilder svg = new StringBuilder();
  private final List<BenchReport.Phase> phases;
  private final double maxThroughput;
  private final double maxLatencyMillis;

  private LatencyChart(BenchReport report) {
    phases =
        report.phases().stream()
            .sorted(Comparator.comparingDouble(BenchReport.Phase::stepsPerSecond))
            .toList();
    maxThroughput = computeAxisLimit(BenchReport.Phase::stepsPerSecond);
    maxLatencyMillis = computeAxisLimit(phase -> phase.stepLatency().p99Millis());
  }

  public static String renderSvg(BenchReport report) {
    LatencyChart chart = new LatencyChart(report);
    chart.appendElement(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 720 410' font-family='sans-serif'"
            + " font-size='13'><rect width='720' height='410' fill='white'/>");
    chart.appendText(LEFT, TOP - 18, "start", "Step latency in ms, workload " + report.workload());
    chart.appendText((LEFT + RIGHT) / 2.0, BOTTOM + 44, "middle", "steps/s");
    chart.appendAxes();
    chart.appendSeries("p50", "#1f6fb2", LatencySummary::p50Millis);
    chart.appendSeries("p99", "#c2491d", LatencySummary::p99Millis);
    return chart.svg + "</svg>\n";
  }

  /** Returns a limit above all values whose ticks are whole numbers with one significant digit. */
  private double computeAxisLimit(ToDoubleFunction<BenchReport.Phase> value) {
    double interval = Math.max(1, phases.stream().mapToDouble(value).max().orElse(0) / TICK_COUNT);
    double magnitude = Math.pow(10, Math.floor(Math.log10(interval)));
    return Math.ceil(interval / magnitude) * magnitude * TICK_COUNT;
  }

  private void appendAxes() {
    for (int tick = 0; tick <= TICK_COUNT; tick++) {
      double throughput = maxThroughput * tick / TICK_COUNT;
      double latencyMillis = maxLatencyMillis * tick / TICK_COUNT;
      double y = computeY(latencyMillis);
      appendElement("<path d='M%d %.1fH%d' stroke='#ddd'/>", LEFT, y, RIGHT);
      appendText(LEFT - 8, y + 4, "end", Long.toString(Math.round(latencyMillis)));
      appendText(
          computeX(throughput), BOTTOM + 20, "middle", Long.toString(Math.round(throughput)));
    }
  }

  private void appendSeries(
      String label, String color, ToDoubleFunction<LatencySummary> percentile) {
    StringBuilder points = new StringBuilder();
    double x = LEFT;
    double y = BOTTOM;
    for (BenchReport.Phase phase : phases) {
      x = computeX(phase.stepsPerSecond());
      y = computeY(percentile.applyAsDouble(phase.stepLatency()));
      points.append(Math.round(x)).append(',').append(Math.round(y)).append(' ');
      appendElement("<circle cx='%.0f' cy='%.0f' r='4' fill='%s'/>", x, y, color);
    }
    appendElement(
        "<polyline points='%s' fill='none' stroke='%s' stroke-width='2'/>", points, color);
    appendText(x + 10, y + 4, "start", label);
  }

  private double computeX(double throughput) {
    return LEFT + (RIGHT - LEFT) * throughput / maxThroughput;
  }

  private double computeY(double latencyMillis) {
    return BOTTOM - (BOTTOM - TOP) * latencyMillis / maxLatencyMillis;
  }

  private void appendText(double x, double y, String anchor, String text) {
    appendElement("<text x='%.0f' y='%.0f' text-anchor='%s'>%s</text>", x, y, anchor, text);
  }

  @FormatMethod
  private void appendElement(String format, Object... arguments) {
    svg.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
