package dev.anabranch.server.api.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.frontend.CallContext;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import java.net.SocketAddress;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Makes round trips to an HTTP/1.1 client, whose protocol has no ping. A probe sends the next byte
 * of the prefix that all responses have, and waits for its TCP acknowledgement. A socket that the
 * client has closed answers with a reset instead.
 *
 * <p>Confined to the connection's loop, except for {@link #attachProbe}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Each outcome completes the probe's own future.
final class TcpProbe {
  static final String RESPONSE_PREFIX = "HTTP/1.1 ";

  private static final int TCP_ESTABLISHED = 1;
  private static final long MAX_CHECK_DELAY_MILLIS = 2_048;

  private final Channel channel;
  private final NodeClock clock;
  private final SocketAddress clientAddress;
  private int sentByteCount;
  private OptionalLong lastProbeNanos = OptionalLong.empty();
  private volatile OptionalLong minSendNanos = OptionalLong.empty();
  private volatile long responseCount;

  TcpProbe(Channel channel, NodeClock clock) {
    this.channel = channel;
    this.clock = clock;
    this.clientAddress = channel.remoteAddress();
  }

  SocketAddress getClientAddress() {
    return clientAddress;
  }

  /** Call it when the first byte of a request can arrive. */
  void startRequest() {
    minSendNanos = lastProbeNanos;
  }

  /**
   * Lets {@code context}, which belongs to the current request, probe until its response starts.
   */
  void attachProbe(CallContext context) {
    long responseIndex = responseCount;
    context.setClientProbe(
        () -> Futures.callOnLoop(channel.eventLoop(), () -> probeClient(responseIndex)),
        minSendNanos);
  }

  /** Returns how many bytes of {@link #RESPONSE_PREFIX} the response must omit. */
  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop writes it.
  int startResponse() {
    int byteCount = sentByteCount;
    sentByteCount = 0;
    responseCount++;
    return byteCount;
  }

  private CompletableFuture<Void> probeClient(long responseIndex) {
    if (responseIndex != responseCount || sentByteCount == RESPONSE_PREFIX.length()) {
      return CompletableFuture.failedFuture(createFailure());
    }
    long startNanos = clock.getMonotonicNanos();
    CompletableFuture<Void> outcome = new CompletableFuture<>();
    channel
        .writeAndFlush(
            Unpooled.wrappedBuffer(RESPONSE_PREFIX.getBytes(US_ASCII), sentByteCount++, 1))
        .addListener(_ -> scheduleCheck(outcome, 1));
    return outcome.thenRun(() -> lastProbeNanos = OptionalLong.of(startNanos));
  }

  private void scheduleCheck(CompletableFuture<Void> outcome, long delayMillis) {
    channel
        .eventLoop()
        .schedule(() -> checkSocket(outcome, delayMillis), delayMillis, MILLISECONDS);
  }

  /** Without epoll, only an end of the input that has already arrived cancels the call. */
  private void checkSocket(CompletableFuture<Void> outcome, long delayMillis) {
    EpollTcpInfo socket =
        channel.isActive() && channel instanceof EpollSocketChannel epoll ? epoll.tcpInfo() : null;
    if (!channel.isActive() || (socket != null && socket.state() != TCP_ESTABLISHED)) {
      outcome.completeExceptionally(createFailure());
    } else if (socket == null || socket.unacked() == 0) {
      outcome.complete(null);
    } else if (delayMillis < MAX_CHECK_DELAY_MILLIS) {
      scheduleCheck(outcome, 2 * delayMillis);
    } else {
      outcome.completeExceptionally(createFailure());
    }
  }

  private static ApiException createFailure() {
    return new ApiException(Code.UNAVAILABLE, "The client did not acknowledge a probe.");
  }
}
