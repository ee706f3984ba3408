package dev.anabranch.testkit.bench;

import java.time.Duration;
import java.util.List;

/** Chooses the rates of phases that find the highest open-loop rate within a latency limit. */
public final class RateSearch {
  private static final double GROWTH_FACTOR = 1.5;
  private static final double RESOLUTION = 1.06;
  private static final double MIN_RATE = 50;
  private static final double MIN_THROUGHPUT_SHARE = 0.98;

  private final Duration maxP99;
  private double highestHeldRate;
  private double lowestFailedRate = Double.POSITIVE_INFINITY;

  RateSearch(Duration maxP99) {
    this.maxP99 = maxP99;
  }

  /** Returns the highest offered rate that one of {@code phases} held, or 0. */
  public static double findHighestRate(List<BenchReport.Phase> phases, Duration maxP99) {
    RateSearch search = new RateSearch(maxP99);
    phases.forEach(search::addPhase);
    return search.highestHeldRate;
  }

  /** Returns the highest throughput of a closed-loop phase in {@code phases}, or 0. */
  public static double findSaturationThroughput(List<BenchReport.Phase> phases) {
    return phases.stream()
        .filter(phase -> phase.offeredStepsPerSecond() == 0)
        .mapToDouble(BenchReport.Phase::stepsPerSecond)
        .max()
        .orElse(0);
  }

  void addPhase(BenchReport.Phase phase) {
    double rate = phase.offeredStepsPerSecond();
    if (phase.stepLatency().p99Millis() <= maxP99.toMillis()
        && phase.stepsPerSecond() >= MIN_THROUGHPUT_SHARE * rate
        && phase.refusalsPerSecond() == 0) {
      highestHeldRate = Math.max(highestHeldRate, rate);
    } else {
      lowestFailedRate = Math.min(lowestFailedRate, rate);
    }
  }

  boolean isFinished() {
    return lowestFailedRate <= Math.max(MIN_RATE, RESOLUTION * highestHeldRate);
  }

  /** Call it after at least one phase. */
  double getNextRate() {
    if (highestHeldRate == 0) {
      return Math.rint(lowestFailedRate / GROWTH_FACTOR);
    }
    return Math.rint(
        Math.min(GROWTH_FACTOR * highestHeldRate, Math.sqrt(highestHeldRate * lowestFailedRate)));
  }
}
