package dev.anabranch.cluster.membership;

import com.google.protobuf.MessageLite;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.cluster.transport.PeerMethod;
import dev.anabranch.cluster.transport.PeerTransport;
import dev.anabranch.protocol.ApiException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** One call to a group's leader, over all its attempts. */
final class RoutedCall<Q extends MessageLite, R extends MessageLite> {
  private final PeerMethod<Q, R> method;
  private final Q request;
  private final long deadlineNanos;
  private final CompletableFuture<R> result = new CompletableFuture<>();

  RoutedCall(PeerMethod<Q, R> method, Q request, long deadlineNanos) {
    this.method = method;
    this.request = request;
    this.deadlineNanos = deadlineNanos;
  }

  CompletableFuture<R> getResult() {
    return result;
  }

  Duration getRemainingTime(NodeClock clock) {
    return Duration.ofNanos(Math.max(0, deadlineNanos - clock.getMonotonicNanos()));
  }

  CompletableFuture<R> sendAttempt(
      PeerTransport transport, NodeId target, GroupId group, NodeClock clock) {
    return transport.callWithKey(
        target, method, WireNames.encodeGroup(group), request, getRemainingTime(clock));
  }

  void fail(String message) {
    result.completeExceptionally(new ApiException(Code.UNAVAILABLE, message));
  }
}
