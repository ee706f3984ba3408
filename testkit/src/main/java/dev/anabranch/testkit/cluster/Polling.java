package dev.anabranch.testkit.cluster;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;

/** Waits for conditions in other processes, which offer no notification. */
public final class Polling {
  private static final Duration INTERVAL = Duration.ofMillis(50);

  /** A condition whose evaluation can fail. */
  @FunctionalInterface
  public interface Condition {
    boolean isMet() throws IOException;
  }

  private Polling() {}

  /**
   * Returns when {@code condition} is met.
   *
   * @param description completes "timeout while waiting for"
   */
  public static void waitUntil(String description, Duration timeout, Condition condition)
      throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.isMet()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IOException(
            "timeout after " + timeout.toSeconds() + " s while waiting for " + description);
      }
      sleepFor(INTERVAL);
    }
  }

  public static void sleepFor(Duration duration) throws InterruptedIOException {
    try {
      Thread.sleep(duration);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    }
  }
}
