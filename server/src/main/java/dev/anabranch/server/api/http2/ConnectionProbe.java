package dev.anabranch.server.api.http2;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes round trips to a client with HTTP/2 PING frames. The acknowledgement follows every
 * cancellation that the client has sent before it. Confined to the connection's loop.
 */
final class ConnectionProbe {
  /** Differs from the payload of a keepalive ping. */
  private static final long PING_PAYLOAD = 0x70726f6265L;

  private static final long TIMEOUT_SECONDS = 5;

  private final FrameOutput output;
  private final EventExecutor loop;
  private long pingCount;
  private @Nullable CompletableFuture<Void> currentProbe;
  private @Nullable CompletableFuture<Void> nextProbe;

  ConnectionProbe(FrameOutput output, EventExecutor loop) {
    this.output = output;
    this.loop = loop;
  }

  /** Completes after a round trip that starts later than this call. */
  CompletableFuture<Void> joinNextProbe() {
    CompletableFuture<Void> probe = nextProbe == null ? new CompletableFuture<>() : nextProbe;
    nextProbe = probe;
    if (currentProbe == null) {
      startNextProbe();
    }
    return probe;
  }

  void readAcknowledgement(long payload) {
    finishProbe(payload, /* isAcknowledged= */ true);
  }

  private long getPayload() {
    return PING_PAYLOAD + pingCount;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A late timeout finds another payload.
  private void startNextProbe() {
    currentProbe = nextProbe;
    nextProbe = null;
    if (currentProbe != null) {
      pingCount++;
      long payload = getPayload();
      output.writePing(/* isAcknowledgement= */ false, payload);
      loop.schedule(
          () -> finishProbe(payload, /* isAcknowledged= */ false),
          TIMEOUT_SECONDS,
          TimeUnit.SECONDS);
    }
  }

  private void finishProbe(long payload, boolean isAcknowledged) {
    CompletableFuture<Void> probe = currentProbe;
    if (probe == null || payload != getPayload()) {
      return;
    }
    startNextProbe();
    if (isAcknowledged) {
      probe.complete(null);
    } else {
      probe.completeExceptionally(
          new ApiException(
              Code.UNAVAILABLE,
              "The client did not acknowledge a ping within %d s.".formatted(TIMEOUT_SECONDS)));
    }
  }
}
