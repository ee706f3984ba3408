package dev.anabranch.server.frontend;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.anabranch.cluster.runtime.NodeClock;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The deadline, cancellation state and headers of one client call. Thread-safe. */
public final class CallContext {
  private static final Duration MAX_REPLY_MARGIN = Duration.ofMillis(500);

  private final NodeClock clock;
  private final long deadlineNanos;
  private final long replyMarginNanos;
  private final CallHeaders headers;
  private final @Nullable SocketAddress clientAddress;
  private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();
  private volatile @Nullable WireRequest wireRequest;

  private record WireRequest(Message request, ByteString bytes) {}

  /** Creates the context of a call that ends {@code timeout} from now on the serving node. */
  public CallContext(NodeClock clock, Duration timeout, CallHeaders headers) {
    this(clock, timeout, headers, null);
  }

  /** Creates the context of a call that arrived on a connection from {@code clientAddress}. */
  public CallContext(
      NodeClock clock,
      Duration timeout,
      CallHeaders headers,
      @Nullable SocketAddress clientAddress) {
    this.clientAddress = clientAddress;
    this.clock = clock;
    this.deadlineNanos = clock.getMonotonicNanos() + timeout.toNanos();
    this.replyMarginNanos = Math.min(timeout.toNanos() / 16, MAX_REPLY_MARGIN.toNanos());
    this.headers = headers;
  }

  /**
   * Runs {@code handler}, which can forward {@code request} as the {@code bytes} that the client
   * sent. Both are released afterwards, so that a parked poll does not retain them.
   */
  <T> T runWithWireRequest(Message request, ByteString bytes, Supplier<T> handler) {
    wireRequest = new WireRequest(request, bytes);
    try {
      return handler.get();
    } finally {
      wireRequest = null;
    }
  }

  /** Returns the client's own bytes if {@code request} is the message that was parsed from them. */
  @SuppressWarnings("ReferenceEquality") // Comparing by value would cost more than serializing.
  ByteString serializeRequest(Message request) {
    WireRequest received = wireRequest;
    return received != null && received.request() == request
        ? received.bytes()
        : request.toByteString();
  }

  public CallHeaders getHeaders() {
    return headers;
  }

  public @Nullable SocketAddress getClientAddress() {
    return clientAddress;
  }

  /** Returns the time until the deadline, or zero after it. */
  public Duration getRemainingTime() {
    return getTimeUntil(deadlineNanos);
  }

  /** Returns the time until a reply must leave in order to reach the client before its deadline. */
  public Duration getReplyTime() {
    return getTimeUntil(deadlineNanos - replyMarginNanos);
  }

  /** Returns how long a long poll can wait: {@code maxWait}, or less if the deadline is near. */
  public Duration limitWaitTime(Duration maxWait) {
    return Comparators.min(maxWait, getTimeUntil(deadlineNanos - 3 * replyMarginNanos));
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

  private Duration getTimeUntil(long timeNanos) {
    return Duration.ofNanos(Math.max(0, timeNanos - clock.getMonotonicNanos()));
  }
}
