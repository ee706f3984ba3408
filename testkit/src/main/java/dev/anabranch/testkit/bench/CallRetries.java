package dev.anabranch.testkit.bench;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/** Repeats a protocol-level call after the errors that an SDK retries. */
final class CallRetries {
  static final Duration RETRY_DELAY = Duration.ofMillis(100);

  static final Duration REFUSAL_DELAY = Duration.ofSeconds(1);

  private static final int MAX_ATTEMPTS = 100;
  private static final Set<Status.Code> RETRYABLE_CODES =
      Set.of(
          Status.Code.UNAVAILABLE, Status.Code.RESOURCE_EXHAUSTED, Status.Code.DEADLINE_EXCEEDED);

  private CallRetries() {}

  /** Stops retrying when the thread is interrupted. */
  static <T> T callWithRetries(Supplier<T> call) {
    for (int attempt = 1; ; attempt++) {
      try {
        return call.get();
      } catch (StatusRuntimeException exception) {
        boolean retryable = RETRYABLE_CODES.contains(exception.getStatus().getCode());
        if (!retryable || attempt == MAX_ATTEMPTS || Thread.currentThread().isInterrupted()) {
          throw exception;
        }
        Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
      }
    }
  }

  /**
   * Like {@link #callWithRetries}, but returns false if the answer is RESOURCE_EXHAUSTED. After an
   * attempt with an unknown outcome, a refusal does not show that the call had no effect, so the
   * call is then repeated until it is accepted.
   */
  static boolean callUnlessRefused(Runnable call) {
    AtomicBoolean isUncertain = new AtomicBoolean();
    while (!offerCall(call, isUncertain)) {
      if (!isUncertain.get() || Thread.currentThread().isInterrupted()) {
        return false;
      }
      Uninterruptibles.sleepUninterruptibly(REFUSAL_DELAY);
    }
    return true;
  }

  private static boolean offerCall(Runnable call, AtomicBoolean isUncertain) {
    return callWithRetries(
        () -> {
          try {
            call.run();
            return true;
          } catch (StatusRuntimeException failure) {
            if (failure.getStatus().getCode() != Status.Code.RESOURCE_EXHAUSTED) {
              isUncertain.set(true);
              throw failure;
            }
            return false;
          }
        });
  }
}
