package dev.anabranch.server.api.grpc;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.cluster.runtime.MemoryBudget;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.TimeRanges;
import dev.anabranch.server.api.frontend.ApiDispatcher;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.http2.RequestHeaders;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Passes one call to the {@link ApiDispatcher}, and its outcome back to the connection's loop. */
final class UnaryCall extends GrpcStream {
  /** Applies to a call without a deadline, and caps longer deadlines. */
  private static final long MAX_CALL_TIMEOUT_NANOS = Duration.ofMinutes(10).toNanos();

  /**
   * A response up to this size is always sent: it can acknowledge a write, and an error is no
   * smaller.
   */
  private static final int SMALL_RESPONSE_BYTES = 256;

  /** A request or response up to this size uses no {@link MemoryBudget}. */
  private static final int UNRESERVED_MESSAGE_BYTES = 8 << 10;

  private final Target target;
  private @Nullable CallContext context;
  private volatile @Nullable CompletableFuture<ByteString> outcome;
  private MemoryBudget.@Nullable Reservation responseReservation;

  /**
   * What the calls of one method share.
   *
   * @param storedResponse the empty response of a read, whose times an earlier release can have
   *     stored unchecked; otherwise null
   */
  record Target(
      ApiDispatcher dispatcher,
      MethodDescriptor<Message, Message> method,
      Parser<Message> parser,
      @Nullable Message storedResponse) {}

  UnaryCall(GrpcConnection connection, Target target) {
    super(connection);
    this.target = target;
  }

  /** Returns the outcome of a dispatched call, whose failure ends the call. Thread-safe. */
  @Nullable CompletableFuture<ByteString> findOutcome() {
    return outcome;
  }

  /** Thread-safe once {@link #findOutcome} has a result. */
  CallContext getContext() {
    return requireNonNull(context);
  }

  @Override
  void startCall(RequestHeaders headers, long timeoutNanos) {
    Duration timeout = Duration.ofNanos(Math.min(timeoutNanos, MAX_CALL_TIMEOUT_NANOS));
    context = connection.createContext(headers, timeout);
  }

  @Override
  void readMessage(RequestFrame frame) {
    if (outcome != null) {
      throw Errors.createInvalidArgument("The call has a second request message");
    }
    connection.getMemory().responseBuffers().requireCapacity(0);
    boolean isLarge = frame.getInflatedSize() > UNRESERVED_MESSAGE_BYTES;
    if (isLarge || frame.isCompressed()) {
      target.dispatcher().checkHeaders(target.method(), getContext());
    }
    CompletableFuture<ByteString> response =
        isLarge ? dispatchLargeRequest(frame) : dispatchRequest(frame);
    outcome = response;
    switch (response.state()) {
      // A dependent stage would record a stack trace for each refusal.
      case FAILED -> sendError(ApiException.fromFailure(response.exceptionNow()));
      // The next request of this read must find the response charged.
      case SUCCESS -> sendResponse(response.resultNow(), reserveResponse(response.resultNow()));
      case RUNNING, CANCELLED -> Futures.handleOutcome(response, this::submitOutcome);
    }
  }

  @Override
  void endRequest() {
    if (outcome == null) {
      throw Errors.createInvalidArgument("The call has no request message");
    }
  }

  @Override
  protected void handleTimeout() {
    super.handleTimeout();
    getContext().cancelCall();
  }

  @Override
  void endCall(boolean isSent) {
    if (responseReservation != null) {
      responseReservation.releaseBytes();
    }
    if (!isSent && context != null) {
      context.cancelCall();
      context.discardResponse();
    }
  }

  private CompletableFuture<ByteString> dispatchRequest(RequestFrame frame) {
    var request = frame.parseRequest(target.parser());
    return target
        .dispatcher()
        .callSerialized(target.method(), request.message(), request.bytes(), getContext());
  }

  /** While the request waits here, it keeps further large requests in their clients. */
  private CompletableFuture<ByteString> dispatchLargeRequest(RequestFrame frame) {
    ConnectionMemory memory = connection.getMemory();
    Errors.requireBelowLimit(
        "bytes of requests that wait on this node",
        memory.nodeReceiving().getReservedBytes(),
        2 * ConnectionMemory.NODE_RECEIVING_BYTES);
    MemoryBudget.Reservation received = memory.nodeReceiving().chargeBytes(frame.bytes().size());
    MemoryBudget.Reservation processing =
        memory.nodeProcessing().reserveBytes(frame.getInflatedSize());
    Futures.runOnSuccess(processing.getGrant(), received::releaseBytes);
    Supplier<CompletableFuture<ByteString>> dispatch =
        () -> {
          CompletableFuture<ByteString> response = dispatchRequest(frame);
          if (getContext().isLongPoll()) {
            // It can wait for a worker's result, which needs the same budget.
            processing.releaseBytes();
          }
          return response;
        };
    // A later grant runs on the thread that releases memory, which can be a partition's loop.
    return getContext()
        .runWithReservation(
            processing,
            processing.getGrant().isDone()
                ? dispatch
                : () -> Futures.callOnLoop(connection.getChannel().eventLoop(), dispatch));
  }

  /** Runs on any thread. It charges the response before its handler releases the estimate. */
  private void submitOutcome(ByteString response, @Nullable Throwable failure) {
    if (failure != null) {
      connection.runOnLoop(() -> sendError(ApiException.fromFailure(failure)));
      return;
    }
    MemoryBudget.Reservation reservation = reserveResponse(response);
    connection.runOnLoop(() -> sendResponse(response, reservation));
  }

  private MemoryBudget.@Nullable Reservation reserveResponse(ByteString response) {
    return response.size() > UNRESERVED_MESSAGE_BYTES
        ? connection.getMemory().responses().chargeBytes(response.size())
        : null;
  }

  private void sendResponse(ByteString response, MemoryBudget.@Nullable Reservation reservation) {
    if (hasResponseEnded() || !tryAdmitResponse(response.size())) {
      if (reservation != null) {
        reservation.releaseBytes();
      }
      getContext().discardResponse();
      return;
    }
    responseReservation = reservation;
    if (getContext().hasDiscardHandler()) {
      connection.recordTask();
    }
    Message prototype = target.storedResponse();
    appendMessage(prototype == null ? response : TimeRanges.clampStoredBytes(prototype, response));
    sendSuccess();
  }

  /** Ends the call if the connection has too many unread bytes. */
  private boolean tryAdmitResponse(int byteCount) {
    try {
      if (byteCount > SMALL_RESPONSE_BYTES) {
        connection.getMemory().responseBuffers().requireCapacity(byteCount);
      }
      return true;
    } catch (ApiException error) {
      // RESOURCE_EXHAUSTED would tell the client that the call had no effect.
      sendError(new ApiException(Code.UNAVAILABLE, error.getStatus().getMessage()));
      return false;
    }
  }
}
