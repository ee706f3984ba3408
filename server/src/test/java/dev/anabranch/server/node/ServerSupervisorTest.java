package dev.anabranch.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ServerSupervisorTest {
  private final CompletableFuture<Void> halt = new CompletableFuture<>();

  @Test
  void startThatBlocksAfterAHaltIsAbandoned() throws IOException {
    CompletableFuture<String> binding = new CompletableFuture<>();
    Callable<String> start =
        () -> {
          halt.complete(null);
          return binding.join();
        };

    assertThat(ServerSupervisor.awaitStart(start, halt, Duration.ofMillis(10))).isNull();
    binding.complete("ends the thread");
  }

  @Test
  void timeoutDoesNotApplyWithoutAHalt() throws IOException {
    Callable<String> start =
        () -> {
          Thread.sleep(100);
          return "server";
        };

    assertThat(ServerSupervisor.awaitStart(start, halt, Duration.ZERO)).isEqualTo("server");
  }

  @Test
  void failureOfTheStartIsThrown() {
    IOException failure = new IOException("the port is in use");
    Callable<String> start =
        () -> {
          throw failure;
        };

    assertThatThrownBy(() -> ServerSupervisor.awaitStart(start, halt, Duration.ZERO))
        .isSameAs(failure);
  }
}
