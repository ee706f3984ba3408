package dev.anabranch.cluster.runtime;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.simulator.environment.Scheduler;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FuturesTest {
  private final Scheduler scheduler = new Scheduler(1);
  private final RuntimeException unexpectedFailure = new IllegalStateException("unexpected");

  @Test
  void logsExceptionOfHandler() {
    assertLogsFailure(() -> Futures.runOnSuccess(completedFuture(1), this::throwFailure));
  }

  @Test
  void logsUnexpectedFailureOfEarlierStage() {
    assertLogsFailure(
        () -> Futures.logUnexpectedFailure(completedFuture(1).thenRun(this::throwFailure)));
  }

  @Test
  void skipsHandlerWithoutLoggingAfterApiException() {
    CompletableFuture<?> call = failedFuture(new ApiException(Code.UNAVAILABLE, "timeout")).copy();

    assertThatCode(() -> runTask(() -> Futures.runOnSuccess(call, this::throwFailure)))
        .doesNotThrowAnyException();
  }

  private void assertLogsFailure(Runnable task) {
    assertThatThrownBy(() -> runTask(task))
        .hasMessageContaining("logged an error")
        .hasCause(unexpectedFailure);
  }

  private void runTask(Runnable task) {
    scheduler.getLog().failOnErrors(_ -> false);
    scheduler.schedule(Duration.ZERO, task);
    scheduler.runFor(Duration.ofSeconds(1));
  }

  private void throwFailure() {
    throw unexpectedFailure;
  }
}
