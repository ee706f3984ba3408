package dev.anabranch.server.api.grpc;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.ApiException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2FrameListenerDecorator;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Makes round trips to a client with HTTP/2 PING frames. The acknowledgement follows every
 * cancellation that the client has sent before it. The state is confined to the connection's loop.
 */
final class ConnectionProbe extends Http2FrameListenerDecorator {
  /** Differs from the payloads of grpc-java's own pings. */
  private static final long PING_PAYLOAD = 0x70726f6265L;

  private static final long TIMEOUT_SECONDS = 5;

  private final Http2ConnectionHandler handler;
  private final ChannelHandlerContext context;
  private long pingCount;
  private volatile OptionalLong lastProbeNanos = OptionalLong.empty();
  private @Nullable CompletableFuture<Void> currentProbe;
  private @Nullable CompletableFuture<Void> nextProbe;

  private ConnectionProbe(Http2ConnectionHandler handler) {
    super(handler.decoder().frameListener());
    this.handler = handler;
    this.context = handler.encoder().flowController().channelHandlerContext();
  }

  /** Call it on the loop of an established connection. */
  static ConnectionProbe installProbe(Http2ConnectionHandler handler) {
    ConnectionProbe probe = new ConnectionProbe(handler);
    handler.decoder().frameListener(probe);
    return probe;
  }

  /** Completes after a round trip that starts later than {@code nowNanos}. Thread-safe. */
  CompletableFuture<Void> probeClient(long nowNanos) {
    return Futures.callOnLoop(context.executor(), this::joinNextProbe)
        .thenRun(() -> lastProbeNanos = OptionalLong.of(nowNanos));
  }

  /** Returns a time before which the client has sent no call that has yet to arrive. */
  OptionalLong getLastProbeNanos() {
    return lastProbeNanos;
  }

  @Override
  public void onPingAckRead(ChannelHandlerContext readContext, long payload) throws Http2Exception {
    if (payload == getPayload()) {
      finishProbe(payload, /* isAcknowledged= */ true);
    } else {
      super.onPingAckRead(readContext, payload);
    }
  }

  private long getPayload() {
    return PING_PAYLOAD + pingCount;
  }

  private CompletableFuture<Void> joinNextProbe() {
    CompletableFuture<Void> probe = nextProbe == null ? new CompletableFuture<>() : nextProbe;
    nextProbe = probe;
    if (currentProbe == null) {
      startNextProbe();
    }
    return probe;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The timeout reports a failed write.
  private void startNextProbe() {
    currentProbe = nextProbe;
    nextProbe = null;
    if (currentProbe != null) {
      pingCount++;
      long payload = getPayload();
      handler.encoder().writePing(context, /* ack= */ false, payload, context.newPromise());
      handler.flush(context);
      context
          .executor()
          .schedule(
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
