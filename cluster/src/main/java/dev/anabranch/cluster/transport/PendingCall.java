package dev.anabranch.cluster.transport;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import java.util.concurrent.CompletableFuture;

/** A call that awaits its response. {@code deadlineNanos} is relative to the transport's start. */
record PendingCall<R extends MessageLite>(
    long id,
    NodeId target,
    PeerMethod<?, R> method,
    long deadlineNanos,
    CompletableFuture<R> response) {

  void completeWith(Envelope envelope) throws InvalidProtocolBufferException {
    response.complete(envelope.parsePayload(method.responseParser()));
  }

  /** Fails the call with {@code UNAVAILABLE}. The handler may or may not have run. */
  void fail(String cause) {
    response.completeExceptionally(new ApiException(Code.UNAVAILABLE, describeFailure(cause)));
  }

  void failAsUndelivered() {
    response.completeExceptionally(
        UndeliveredRequests.createFailure(describeFailure("the node is unreachable")));
  }

  private String describeFailure(String cause) {
    return "call " + method.name() + " to " + target + " failed: " + cause;
  }
}
