package dev.anabranch.testkit.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ProgressWatchdogTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  @Test
  void uninterruptibleTaskTimesOutWithoutProgress() throws IOException {
    CompletableFuture<String> result = new CompletableFuture<>();
    assertThat(ProgressWatchdog.runTask(result::join, () -> 0, TIMEOUT)).isEmpty();
    result.complete("late");
  }

  @Test
  void progressRestartsTheTimeout() throws IOException {
    CompletableFuture<String> result =
        new CompletableFuture<String>().completeOnTimeout("done", 2, TimeUnit.SECONDS);
    assertThat(ProgressWatchdog.runTask(result::join, System::nanoTime, TIMEOUT)).contains("done");
  }
}
