package dev.anabranch.testkit.bench;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;

/** Stops waiting for a task that makes no progress, even if the task ignores interrupts. */
final class ProgressWatchdog {
  private static final long POLL_INTERVAL_MILLIS = 100;

  private ProgressWatchdog() {}

  /**
   * Runs {@code task} on a daemon thread. Returns empty once {@code progressCount} has been
   * constant for {@code timeout}.
   */
  static <T> Optional<T> runTask(Callable<T> task, LongSupplier progressCount, Duration timeout)
      throws IOException {
    FutureTask<T> future = new FutureTask<>(task);
    Thread.ofPlatform().daemon().name("benchmark").start(future);
    long previousCount = progressCount.getAsLong();
    long progressNanos = System.nanoTime();
    try {
      do {
        try {
          return Optional.of(future.get(POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS));
        } catch (TimeoutException _) {
          long count = progressCount.getAsLong();
          if (count != previousCount) {
            previousCount = count;
            progressNanos = System.nanoTime();
          }
        }
      } while (System.nanoTime() - progressNanos < timeout.toNanos());
      return Optional.empty();
    } catch (ExecutionException exception) {
      Throwable cause = Objects.requireNonNull(exception.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IOException(exception);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted");
    } finally {
      future.cancel(true);
    }
  }
}
