package dev.anabranch.testkit.client;

import java.time.Duration;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Schedules the periodic calls of clients. */
public final class PeriodicTasks {
  private static final Logger LOGGER = LoggerFactory.getLogger(PeriodicTasks.class);

  private PeriodicTasks() {}

  /**
   * Runs {@code task} now and once per {@code period}, until {@code executor} shuts down. An
   * exception is logged, and does not cancel later executions.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The task catches its exceptions.
  public static void scheduleTask(
      ScheduledExecutorService executor, Duration period, Runnable task) {
    Runnable guardedTask =
        () -> {
          try {
            task.run();
          } catch (RuntimeException exception) {
            LOGGER.error("A periodic task has failed", exception);
          }
        };
    executor.scheduleAtFixedRate(guardedTask, 0, period.toNanos(), TimeUnit.NANOSECONDS);
  }
}
