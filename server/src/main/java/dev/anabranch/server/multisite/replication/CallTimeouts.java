package dev.anabranch.server.multisite.replication;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.ScheduledTask;
import dev.anabranch.protocol.ApiException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * The timeouts of a partition's replication calls to one site. They grow with the round trip of the
 * last watermark exchange, so that a slow link causes lag and no failure. A late response counts
 * too, and a site that sends none is still suspected early. Confined to the partition's loop.
 */
final class CallTimeouts {
  private static final Duration MIN_EXCHANGE_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration MIN_SEGMENT_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration MAX_ROUND_TRIP = Duration.ofMinutes(1);

  private final ReplicationSession session;
  private final Runnable lateResponseListener;
  private Duration roundTrip = Duration.ZERO;

  CallTimeouts(ReplicationSession session, Runnable lateResponseListener) {
    this.lateResponseListener = lateResponseListener;
    this.session = session;
  }

  Duration getExchangeTimeout() {
    return MIN_EXCHANGE_TIMEOUT.plus(roundTrip.multipliedBy(2));
  }

  Duration getSegmentTimeout() {
    return MIN_SEGMENT_TIMEOUT.plus(roundTrip.multipliedBy(2));
  }

  /**
   * Starts {@code call} with a long timeout, and measures its round trip. The result fails after
   * {@link #getExchangeTimeout}.
   */
  <R> CompletableFuture<R> measureExchange(Function<Duration, CompletableFuture<R>> call) {
    long startNanos = session.getMonotonicNanos();
    CompletableFuture<R> result = new CompletableFuture<>();
    ScheduledTask timeoutTask =
        session.schedule(
            getExchangeTimeout(),
            () ->
                result.completeExceptionally(
                    new ApiException(Code.UNAVAILABLE, "The watermark exchange timed out.")));
    session.continueWith(
        call.apply(MAX_ROUND_TRIP),
        response -> {
          roundTrip = Duration.ofNanos(session.getMonotonicNanos() - startNanos);
          if (!result.complete(response)) {
            lateResponseListener.run();
          }
        },
        result::completeExceptionally);
    Futures.handleOutcome(result, (_, _) -> timeoutTask.cancel());
    return result;
  }
}
