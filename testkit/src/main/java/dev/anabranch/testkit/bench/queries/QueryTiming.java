package dev.anabranch.testkit.bench.queries;

/**
 * The times of one kind of call. A failed call counts with the time until its failure.
 *
 * @param signalP99Millis the latency of the signals that were sent meanwhile, from their intended
 *     times
 */
public record QueryTiming(
    String name,
    int sampleCount,
    int failureCount,
    double medianMillis,
    double maxMillis,
    double signalP99Millis) {}
