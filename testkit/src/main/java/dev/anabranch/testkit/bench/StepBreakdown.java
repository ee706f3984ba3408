package dev.anabranch.testkit.bench;

import com.google.common.math.DoubleMath;
import java.util.Map;
import java.util.TreeMap;

/** A histogram of step latencies that also sums each bucket's phases. Thread-safe. */
final class StepBreakdown {
  private static final int BUCKETS_PER_DOUBLING = 8;

  private Map<Integer, long[]> rowsByBucket = new TreeMap<>();

  /** {@code boundaryMicros} has the step's intended time, and then the end of each phase. */
  synchronized void recordStep(long... boundaryMicros) {
    long totalMicros = Math.max(1, boundaryMicros[boundaryMicros.length - 1] - boundaryMicros[0]);
    int bucket = (int) Math.ceil(BUCKETS_PER_DOUBLING * DoubleMath.log2((double) totalMicros));
    long[] row = rowsByBucket.computeIfAbsent(bucket, _ -> new long[boundaryMicros.length]);
    row[0]++;
    for (int index = 1; index < boundaryMicros.length; index++) {
      row[index] += boundaryMicros[index] - boundaryMicros[index - 1];
    }
  }

  /**
   * Returns the steps since the previous call. Bucket B has those of up to 2^(B/8) µs. Its row is
   * their count, and then the sum of each phase in µs.
   */
  synchronized Map<Integer, long[]> takeRows() {
    Map<Integer, long[]> rows = rowsByBucket;
    rowsByBucket = new TreeMap<>();
    return rows;
  }
}
