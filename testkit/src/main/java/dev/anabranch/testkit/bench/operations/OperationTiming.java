package dev.anabranch.testkit.bench.operations;

/** The latency of one operation on one server. */
public record OperationTiming(
    Operation operation,
    String address,
    int sampleCount,
    double medianMillis,
    double p99Millis,
    double maxMillis) {}
