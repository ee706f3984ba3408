package dev.anabranch.cluster.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.stream.IntStream;

/** Creates the histograms of a request's phases. Their buckets double from 125 µs to 16 s. */
public final class PhaseTimers {
  /** The last bucket has no upper bound. */
  public static final int BUCKET_COUNT = 19;

  private static final long FIRST_BOUND_NANOS = 125_000;

  private PhaseTimers() {}

  public static Timer createTimer(MeterRegistry registry, String name, Tags tags) {
    Duration[] bounds =
        IntStream.range(0, BUCKET_COUNT - 1)
            .mapToObj(PhaseTimers::getUpperBound)
            .toArray(Duration[]::new);
    return Timer.builder(name).tags(tags).serviceLevelObjectives(bounds).register(registry);
  }

  /** Returns the index of the first bucket whose upper bound is at least {@code durationNanos}. */
  public static int findBucket(long durationNanos) {
    long multiple = Math.max(0, durationNanos - 1) / FIRST_BOUND_NANOS;
    return Math.min(Long.SIZE - Long.numberOfLeadingZeros(multiple), BUCKET_COUNT - 1);
  }

  /** Returns a bucket's upper bound in seconds, as a Prometheus label value. */
  public static String formatUpperBound(int bucketIndex) {
    return bucketIndex == BUCKET_COUNT - 1
        ? "+Inf"
        : Double.toString(getUpperBound(bucketIndex).toNanos() / 1e9);
  }

  private static Duration getUpperBound(int bucketIndex) {
    return Duration.ofNanos(FIRST_BOUND_NANOS << bucketIndex);
  }
}
