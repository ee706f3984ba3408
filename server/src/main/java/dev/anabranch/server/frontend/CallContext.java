package dev.anabranch.server.frontend;

import dev.anabranch.cluster.runtime.NodeClock;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The deadline, cancellation state and headers of one client call. Thread-safe. */
public final class CallContext {
  private final NodeClock clock;
  private final long deadlineNanos;
  private final CallHeaders headers;
  private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();

  /** Creates the context of a call that ends {@code timeout} from now on the serving node. */
  public CallContext(NodeClock clock, Duration timeout, CallHeaders headers) {
    this.clock = clock;
    this.deadlineNanos = clock.getMonotonicNanos() + timeout.toNanos();
    this.headers = headers;
  }

  public CallHeaders getHeaders() {
    return headers;
  }

  /** Returns the time until the deadline, or zero after it. */
  public Duration getRemainingTime() {
    return Duration.ofNanos(Math.max(0, deadlineNanos - clock.getMonotonicNanos()));
  }

  /** Records that the client has cancelled the call or disconnected. */
  public void cancelCall() {
    cancellation.complete(true);
  }

  public boolean isCancelled() {
    return cancellation.isDone();
  }

  /** Runs {@code listener} on the cancelling thread, or at once if the call is cancelled. */
  public void addCancellationListener(Runnable listener) {
    cancellation.thenRun(listener);
  }
}
