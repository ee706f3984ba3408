package dev.anabranch.testkit.link;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The properties of the link between two sites, equal in both directions.
 *
 * @param roundTripMicros the round trip without jitter
 * @param jitterMicros the upper bound of a uniformly distributed addition to the round trip
 * @param lossRate the probability that a segment is lost
 * @param bitsPerSecond the bandwidth that all connections share in one direction, or 0 for no limit
 */
public record LinkProfile(
    long roundTripMicros, long jitterMicros, double lossRate, long bitsPerSecond) {
  public static final LinkProfile IDEAL = new LinkProfile(0, 0, 0, 0);

  public LinkProfile {
    checkArgument(roundTripMicros >= 0, "roundTripMicros is negative: %s", roundTripMicros);
    checkArgument(jitterMicros >= 0, "jitterMicros is negative: %s", jitterMicros);
    checkArgument(lossRate >= 0 && lossRate <= 0.5, "lossRate is %s, expected 0 to 0.5", lossRate);
    checkArgument(bitsPerSecond >= 0, "bitsPerSecond is negative: %s", bitsPerSecond);
  }

  public LinkProfile withRoundTripMicros(long micros) {
    return new LinkProfile(micros, jitterMicros, lossRate, bitsPerSecond);
  }
}
