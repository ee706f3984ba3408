package dev.anabranch.server.api.grpc;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.server.leader.workflow.WorkflowMethod;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import java.net.SocketAddress;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Passes the calls of one unary gRPC method to the {@link ApiDispatcher}. */
final class UnaryCallHandler<Q extends Message, R extends Message>
    implements ServerCallHandler<RequestFrame, ByteString> {
  /** Applies to a call without a deadline, and caps longer deadlines. */
  private static final Duration MAX_CALL_TIMEOUT = Duration.ofMinutes(10);

  /**
   * A response up to this size is always sent: it can acknowledge a write, and an error is no
   * smaller.
   */
  private static final int SMALL_RESPONSE_BYTES = 256;

  /** A request or response up to this size uses no {@link MemoryBudget}. */
  private static final int UNRESERVED_MESSAGE_BYTES = 8 << 10;

  /** The headers and trailers of a reply. */
  private static final long REPLY_OVERHEAD_BYTES = 64;

  private static final long CALL_CLOSED = -1;
  private static final Metadata.Key<String> CLIENT_NAME = createKey("client-name");
  private static final Metadata.Key<String> REDIRECTION = createKey("xdc-redirection");
  private static final Metadata.Key<String> AUTHORIZATION = createKey("authorization");
  private static final Metadata.Key<byte[]> STATUS_DETAILS =
      Metadata.Key.of("grpc-status-details-bin", Metadata.BINARY_BYTE_MARSHALLER);
  private static final Metadata.Key<String> FEATURES = createKey("supported-features");

  private final MethodDescriptor<Q, R> method;
  private final Parser<Q> requestParser;
  private final ApiDispatcher dispatcher;
  private final NodeClock clock;
  private final Executor socketLoops;
  private final OpenCalls openCalls;
  private final Map<SocketAddress, ConnectionProbe> probesByClient;

  UnaryCallHandler(
      MethodDescriptor<Q, R> method,
      ApiDispatcher dispatcher,
      NodeClock clock,
      Executor socketLoops,
      OpenCalls openCalls,
      Map<SocketAddress, ConnectionProbe> probesByClient) {
    this.probesByClient = probesByClient;
    this.socketLoops = socketLoops;
    this.openCalls = openCalls;
    this.method = method;
    this.dispatcher = dispatcher;
    this.clock = clock;
    this.requestParser = WorkflowMethod.getParser(method.getRequestMarshaller());
  }

  @Override
  public ServerCall.Listener<RequestFrame> startCall(
      ServerCall<RequestFrame, ByteString> call, Metadata metadata) {
    // grpc-java buffers data that nobody has requested, and no tracer sees it.
    call.request(Integer.MAX_VALUE);
    SocketAddress clientAddress = call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
    ConnectionMemory memory =
        Objects.requireNonNull(call.getAttributes().get(ConnectionMemory.KEY));
    CallContext context =
        new CallContext(
            clock, getTimeout(), parseHeaders(metadata), clientAddress, memory.responses());
    ConnectionProbe probe = clientAddress == null ? null : probesByClient.get(clientAddress);
    context.setClientProbe(
        () -> probeClient(probe), probe == null ? OptionalLong.empty() : probe.getLastProbeNanos());
    return new CallListener(call, context, memory);
  }

  private CompletableFuture<Void> probeClient(@Nullable ConnectionProbe probe) {
    return probe == null
        ? CompletableFuture.failedFuture(
            new ApiException(Code.UNAVAILABLE, "The client's connection has closed."))
        : probe.probeClient(clock.getMonotonicNanos());
  }

  private static Duration getTimeout() {
    Deadline deadline = Context.current().getDeadline();
    if (deadline == null) {
      return MAX_CALL_TIMEOUT;
    }
    long remainingNanos = deadline.timeRemaining(TimeUnit.NANOSECONDS);
    return Duration.ofNanos(Math.min(remainingNanos, MAX_CALL_TIMEOUT.toNanos()));
  }

  private static CallHeaders parseHeaders(Metadata metadata) {
    return new CallHeaders(
        Objects.requireNonNullElse(metadata.get(CLIENT_NAME), ""),
        !"false".equalsIgnoreCase(metadata.get(REDIRECTION)),
        Objects.requireNonNullElse(metadata.get(AUTHORIZATION), ""),
        Objects.requireNonNullElse(metadata.get(FEATURES), "").contains("follows-next-run-id"));
  }

  private static Metadata.Key<String> createKey(String name) {
    return Metadata.Key.of(name, Metadata.ASCII_STRING_MARSHALLER);
  }

  private final class CallListener extends ServerCall.Listener<RequestFrame> {
    private final ServerCall<RequestFrame, ByteString> call;
    private final CallContext context;
    private final ConnectionMemory memory;

    /** The size of the unread response, or {@link #CALL_CLOSED}. */
    private final AtomicLong unreadBytes = new AtomicLong();

    private volatile MemoryBudget.@Nullable Reservation responseReservation;
    private boolean hasRequest;

    CallListener(
        ServerCall<RequestFrame, ByteString> call, CallContext context, ConnectionMemory memory) {
      this.call = call;
      this.context = context;
      this.memory = memory;
    }

    @Override
    public void onMessage(RequestFrame frame) {
      if (hasRequest) {
        sendError(Errors.createInvalidArgument("The call has a second request message"));
        return;
      }
      hasRequest = true;
      try {
        memory.responseBuffers().requireCapacity(0);
        boolean isLarge = frame.getInflatedSize() > UNRESERVED_MESSAGE_BYTES;
        if (isLarge || frame.isCompressed()) {
          dispatcher.checkHeaders(method, context);
        }
        CompletableFuture<ByteString> response =
            isLarge ? dispatchLargeRequest(frame) : dispatchRequest(frame);
        if (response.isCompletedExceptionally()) {
          // A dependent stage would record a stack trace for each refusal.
          sendError(ApiException.fromFailure(response.exceptionNow()));
        } else {
          Futures.handleOutcome(openCalls.trackCall(response, context), this::endCall);
        }
      } catch (ApiException error) {
        sendError(error);
      }
    }

    private CompletableFuture<ByteString> dispatchRequest(RequestFrame wireFrame) {
      var request = wireFrame.inflateFrame().parseRequest(requestParser);
      return dispatcher.callSerialized(method, request.message(), request.bytes(), context);
    }

    /** While the request waits here, it keeps further large requests in their clients. */
    private CompletableFuture<ByteString> dispatchLargeRequest(RequestFrame frame) {
      int wireBytes = frame.getBytes().size();
      Errors.requireBelowLimit(
          "bytes of requests that wait on this node",
          memory.nodeReceiving().getReservedBytes(),
          2 * ConnectionMemory.NODE_RECEIVING_BYTES);
      MemoryBudget.Reservation received = memory.nodeReceiving().chargeBytes(wireBytes);
      MemoryBudget.Reservation processing =
          memory.nodeProcessing().reserveBytes(frame.getInflatedSize());
      Futures.runOnSuccess(processing.getGrant(), received::releaseBytes);
      Supplier<CompletableFuture<ByteString>> dispatch =
          () -> {
            CompletableFuture<ByteString> response = dispatchRequest(frame);
            if (context.isLongPoll()) {
              // It can wait for a worker's result, which needs the same budget.
              processing.releaseBytes();
            }
            return response;
          };
      // A later grant runs on the thread that releases memory, which can be a partition's loop.
      return context.runWithReservation(
          processing,
          processing.getGrant().isDone()
              ? dispatch
              : () -> Futures.callOnLoop(socketLoops, dispatch));
    }

    @Override
    public void onHalfClose() {
      if (!hasRequest) {
        sendError(Errors.createInvalidArgument("The call has no request message"));
      }
    }

    @Override
    public void onCancel() {
      context.cancelCall();
      // grpc-java reports a cancellation only if the trailers have not reached the socket.
      context.discardResponse();
      onComplete();
    }

    @Override
    public void onComplete() {
      memory.responseBuffers().addBytes(-Math.max(0, unreadBytes.getAndSet(CALL_CLOSED)));
      releaseResponseReservation();
    }

    private void releaseResponseReservation() {
      MemoryBudget.Reservation reservation = responseReservation;
      if (reservation != null) {
        reservation.releaseBytes();
      }
    }

    private void endCall(ByteString response, @Nullable Throwable failure) {
      if (failure != null) {
        sendError(ApiException.fromFailure(failure));
        return;
      }
      try {
        sendResponse(response);
      } catch (ApiException error) {
        context.discardResponse();
        // RESOURCE_EXHAUSTED would tell the client that the call had no effect.
        sendError(new ApiException(Code.UNAVAILABLE, error.getStatus().getMessage()));
      }
    }

    private void sendResponse(ByteString response) {
      int size = response.size();
      if (size > SMALL_RESPONSE_BYTES) {
        memory.responseBuffers().requireCapacity(size);
      }
      if (size > UNRESERVED_MESSAGE_BYTES) {
        responseReservation = memory.responses().chargeBytes(size);
      }
      if (claimReply(size)) {
        call.sendHeaders(new Metadata());
        call.sendMessage(response);
        call.close(Status.OK, new Metadata());
      } else {
        releaseResponseReservation();
        context.discardResponse();
      }
    }

    private void sendError(ApiException error) {

      var status = ErrorTrailers.limitStatus(error.getStatus());
      if (claimReply(status.getSerializedSize())) {
        // StatusProto would record a stack trace, and refusals must be cheap under overload.
        Metadata trailers = new Metadata();
        trailers.put(STATUS_DETAILS, status.toByteArray());
        call.close(
            Status.fromCodeValue(status.getCode()).withDescription(status.getMessage()), trailers);
      }
    }

    /** Charges the call's one reply. Returns false if the call has a reply or has ended. */
    private boolean claimReply(int size) {
      long byteCount = REPLY_OVERHEAD_BYTES + size;
      boolean isFirst = unreadBytes.compareAndSet(0, byteCount);
      if (isFirst) {
        memory.responseBuffers().addBytes(byteCount);
      }
      return isFirst;
    }
  }
}
