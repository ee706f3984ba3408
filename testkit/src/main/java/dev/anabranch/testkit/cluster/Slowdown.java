package dev.anabranch.testkit.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Locale;

/** A fault that makes one resource of {@code node} slow. */
public record Slowdown(String node, Resource resource, long delayMillis) {
  private static final long MAX_DELAY_MILLIS = 60_000;

  /** What the delay applies to. */
  public enum Resource {
    /** Everything that the node sends through the link emulator. */
    NETWORK,
    /** The process stops for the delay after each 20 ms that it runs. */
    CPU,
    /** Each sync. */
    DISK;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Slowdown {
    checkArgument(
        delayMillis >= 1 && delayMillis <= MAX_DELAY_MILLIS,
        "the delay is %s ms, expected 1 to %s",
        delayMillis,
        MAX_DELAY_MILLIS);
  }
}
