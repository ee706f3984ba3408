package dev.anabranch.testkit.link;

import java.util.random.RandomGenerator;

/**
 * Computes when the bytes of one direction of a TCP connection arrive.
 *
 * <p>A relay cannot drop packets, so it reproduces what loss does to TCP. A lost segment arrives
 * one round trip late, or after a retransmission timeout if it is lost again, and delays everything
 * behind it. Each loss halves a Reno congestion window, which limits throughput to about {@code
 * segment size / round trip * sqrt(1.5 / lossRate)}.
 */
final class TcpModel {
  private static final int SEGMENT_BYTES = 1460;
  private static final double INITIAL_WINDOW_SEGMENTS = 64;
  private static final double MIN_WINDOW_SEGMENTS = 2;
  private static final long MIN_RETRANSMISSION_TIMEOUT_NANOS = 200_000_000;

  private final SharedBandwidth bandwidth;
  private final RandomGenerator random;
  private double windowSegments = INITIAL_WINDOW_SEGMENTS;
  private long windowOpenAtNanos = Long.MIN_VALUE;
  private long recoveryEndNanos = Long.MIN_VALUE;
  private long lastArrivalNanos = Long.MIN_VALUE;

  TcpModel(SharedBandwidth bandwidth, RandomGenerator random) {
    this.bandwidth = bandwidth;
    this.random = random;
  }

  /** Returns the arrival time of the next {@code byteCount} bytes. It never decreases. */
  long computeArrivalNanos(long nowNanos, int byteCount, LinkProfile profile) {
    long roundTripNanos = profile.roundTripMicros() * 1000;
    long departureNanos = nowNanos;
    if (profile.bitsPerSecond() > 0) {
      departureNanos = bandwidth.reserveTransmission(nowNanos, byteCount, profile.bitsPerSecond());
    }
    long arrivalNanos = departureNanos;
    if (profile.lossRate() > 0) {
      for (int offset = 0; offset < byteCount; offset += SEGMENT_BYTES) {
        int segmentBytes = Math.min(SEGMENT_BYTES, byteCount - offset);
        long sentNanos = sendSegment(departureNanos, segmentBytes, roundTripNanos, profile);
        arrivalNanos = Math.max(arrivalNanos, sentNanos);
      }
    }
    arrivalNanos += (roundTripNanos + random.nextLong(profile.jitterMicros() * 1000 + 1)) / 2;
    lastArrivalNanos = Math.max(lastArrivalNanos, arrivalNanos);
    return lastArrivalNanos;
  }

  /** Returns the time of the segment's first transmission that is not lost. */
  private long sendSegment(
      long readyNanos, int segmentBytes, long roundTripNanos, LinkProfile profile) {
    // An idle connection may send one window at once.
    windowOpenAtNanos =
        Math.max(windowOpenAtNanos, readyNanos - roundTripNanos)
            + (long) ((double) roundTripNanos * segmentBytes / (windowSegments * SEGMENT_BYTES));
    long sentNanos = Math.max(readyNanos, windowOpenAtNanos);
    if (random.nextDouble() >= profile.lossRate()) {
      windowSegments += 1 / windowSegments;
      return sentNanos;
    }
    if (sentNanos >= recoveryEndNanos) {
      windowSegments = Math.max(MIN_WINDOW_SEGMENTS, windowSegments / 2);
      recoveryEndNanos = sentNanos + roundTripNanos;
    }
    sentNanos += roundTripNanos;
    while (random.nextDouble() < profile.lossRate()) {
      sentNanos += roundTripNanos + MIN_RETRANSMISSION_TIMEOUT_NANOS;
    }
    return sentNanos;
  }
}
