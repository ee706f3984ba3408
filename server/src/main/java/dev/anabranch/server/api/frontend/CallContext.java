package dev.anabranch.server.api.frontend;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.ApiException;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The deadline, cancellation state and headers of one client call. Thread-safe. */
public final class CallContext {
  private static final Duration MAX_REPLY_MARGIN = Duration.ofMillis(500);

  /**
   * Temporal's Core library retries for 10 s from the start of a call. A shutdown takes 2 s of
   * that.
   */
  private static final Duration MAX_RETRIED_CALL_AGE = Duration.ofSeconds(6);

  private final NodeClock clock;
  private final long startNanos;
  private final long deadlineNanos;
  private final long replyMarginNanos;
  private final CallHeaders headers;
  private volatile Predicate<String> namespaceFilter = _ -> true;
  private final @Nullable SocketAddress clientAddress;
  private final CompletableFuture<Boolean> cancellation = new CompletableFuture<>();
  private final @Nullable MemoryBudget responseBudget;
  private volatile @Nullable WireRequest wireRequest;
  private final AtomicReference<@Nullable Runnable> discardHandler = new AtomicReference<>();
  private volatile boolean isLongPoll;
  private volatile boolean isServerCall;
  private volatile boolean mustBeCheap;
  private volatile ServerCallOptions serverOptions = ServerCallOptions.NONE;
  private volatile Supplier<CompletableFuture<Void>> clientProbe =
      () -> CompletableFuture.completedFuture(null);
  private volatile OptionalLong minSendNanos;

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
    this(clock, timeout, headers, clientAddress, null);
  }

  /** {@code responseBudget} bounds the large responses of the client's connection. */
  public CallContext(
      NodeClock clock,
      Duration timeout,
      CallHeaders headers,
      @Nullable SocketAddress clientAddress,
      @Nullable MemoryBudget responseBudget) {
    this.responseBudget = responseBudget;
    this.clientAddress = clientAddress;
    this.clock = clock;
    this.startNanos = clock.getMonotonicNanos();
    this.deadlineNanos = startNanos + timeout.toNanos();
    this.replyMarginNanos = Math.min(timeout.toNanos() / 16, MAX_REPLY_MARGIN.toNanos());
    this.headers = headers;
    this.minSendNanos = OptionalLong.of(startNanos);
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

  /** For a method that needs no role: returns whether the caller may read the namespace. */
  public boolean canReadNamespace(String name) {
    return namespaceFilter.test(name);
  }

  public void setNamespaceFilter(Predicate<String> namespaceFilter) {
    this.namespaceFilter = namespaceFilter;
  }

  public @Nullable SocketAddress getClientAddress() {
    return clientAddress;
  }

  long getElapsedNanos() {
    return clock.getMonotonicNanos() - startNanos;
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

  /**
   * Lets the call probe its client. A call without a probe counts as sent on its arrival.
   *
   * @param probe makes one round trip to the client, on the connection of this call
   * @param lastProbeNanos the monotonic start time of the last round trip that the connection had
   *     completed when this call arrived
   */
  public void setClientProbe(Supplier<CompletableFuture<Void>> probe, OptionalLong lastProbeNanos) {
    clientProbe = probe;
    minSendNanos = lastProbeNanos;
  }

  /** Makes this context probe the client of {@code source}. */
  public void copyClientProbe(CallContext source) {
    setClientProbe(source.clientProbe, source.minSendNanos);
  }

  /** Returns a monotonic time before which the client had not sent the call, if one is known. */
  public OptionalLong getMinSendNanos() {
    return minSendNanos;
  }

  /** Completes once {@link #isCancelled} reflects all that the client has done until now. */
  public CompletableFuture<Void> probeClient() {
    return clientProbe.get();
  }

  /** Records that a schedule or a batch operation makes the call. */
  public void markServerCall(ServerCallOptions options) {
    isServerCall = true;
    serverOptions = options;
  }

  /** Sets the ID under which the leader starts the tasks of this call's response. */
  void setCallId(String callId) {
    serverOptions = new ServerCallOptions(callId, "");
  }

  ServerCallOptions getServerOptions() {
    return serverOptions;
  }

  public boolean isServerCall() {
    return isServerCall;
  }

  /** Returns whether this attempt of a query must fail as soon as it proves to be expensive. */
  public boolean mustBeCheap() {
    return mustBeCheap;
  }

  void setMustBeCheap(boolean mustBeCheap) {
    this.mustBeCheap = mustBeCheap;
  }

  /** Runs {@code listener} on the cancelling thread, or at once if the call is cancelled. */
  public void addCancellationListener(Runnable listener) {
    Futures.runOnSuccess(cancellation, listener);
  }

  /** Records that the call waits for other calls, such as a worker's result. */
  void markLongPoll() {
    isLongPoll = true;
  }

  public boolean isLongPoll() {
    return isLongPoll;
  }

  /** Returns whether this is a wait that its SDK would soon no longer repeat after a failure. */
  public boolean isPastRetryTime() {
    return isLongPoll
        && headers.hasCoreClient()
        && clock.getMonotonicNanos() - startNanos > MAX_RETRIED_CALL_AGE.toNanos();
  }

  /** Runs {@code handler} if the response is never sent: at once if the call is cancelled. */
  public void setDiscardHandler(Runnable handler) {
    discardHandler.set(handler);
    if (isCancelled()) {
      discardResponse();
    }
  }

  /** Returns whether the response can have a started task, which no retry of the call gets. */
  public boolean hasDiscardHandler() {
    return discardHandler.get() != null;
  }

  /** Reports that the client cannot receive the call's response with the status OK. */
  public void discardResponse() {
    Runnable handler = discardHandler.getAndSet(null);
    if (handler != null) {
      handler.run();
    }
  }

  /**
   * Starts {@code operation} once {@code reservation} is granted, unless the call has ended by
   * then. The reservation is released when the operation completes.
   */
  public <T> CompletableFuture<T> runWithReservation(
      MemoryBudget.Reservation reservation, Supplier<CompletableFuture<T>> operation) {
    CompletableFuture<Boolean> grant = reservation.getGrant();
    if (!grant.isDone()) {
      grant = grant.applyToEither(cancellation, Function.identity());
    }
    CompletableFuture<T> outcome =
        grant.thenCompose(
            _ -> {
              if (isCancelled() || getReplyTime().isZero()) {
                throw new ApiException(
                    Code.RESOURCE_EXHAUSTED,
                    "The call's deadline passed while it waited for memory on this node.");
              }
              return operation.get();
            });
    Futures.handleOutcome(outcome, (_, _) -> reservation.releaseBytes());
    return outcome;
  }

  /** Returns whether the client is behind in reading the large responses of its connection. */
  boolean hasResponseBacklog() {
    return responseBudget != null && responseBudget.isExhausted();
  }

  /**
   * Starts {@code operation} once the connection can buffer a response of {@code byteCount} bytes.
   */
  <T> CompletableFuture<T> runWithResponseMemory(
      long byteCount, Supplier<CompletableFuture<T>> operation) {
    return responseBudget == null
        ? operation.get()
        : runWithReservation(responseBudget.reserveBytes(byteCount), operation);
  }

  private Duration getTimeUntil(long timeNanos) {
    return Duration.ofNanos(Math.max(0, timeNanos - clock.getMonotonicNanos()));
  }
}
