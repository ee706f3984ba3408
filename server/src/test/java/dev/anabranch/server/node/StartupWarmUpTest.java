package dev.anabranch.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StartupWarmUpTest {
  @TempDir private Path directory;

  /** A missing data directory fails the warm-up. */
  @ParameterizedTest
  @ValueSource(strings = {".", "missing"})
  void letsTheNodeServeAfterItsTimeoutOrAFailure(String dataDirectory) throws Exception {
    CountDownLatch completion = new CountDownLatch(1);
    try (var warmUp =
        new StartupWarmUp(
            directory.resolve(dataDirectory),
            Duration.ofSeconds(2),
            () -> true,
            completion::countDown)) {
      warmUp.start();

      assertThat(completion.await(2, TimeUnit.MINUTES)).isTrue();
      assertThat(directory).isEmptyDirectory();
    }
  }
}
