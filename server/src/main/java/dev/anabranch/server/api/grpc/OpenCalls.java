package dev.anabranch.server.api.grpc;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.frontend.CallContext;
import dev.anabranch.server.api.http2.ServerStream;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The calls of a listener that have not been answered. Thread-safe.
 *
 * <p>Closing a connection reports its calls as {@code CANCELLED}, which SDKs pass on to the
 * application. A node that stops therefore ends them with {@code UNAVAILABLE}, which SDKs retry.
 */
record OpenCalls(Collection<GrpcConnection> connections) {
  /**
   * Completes when the waits that their SDKs would not repeat have ended. If there are any, it
   * fails the other waits, which would become as old meanwhile.
   */
  CompletableFuture<Void> drainOldWaits() {
    Map<Boolean, List<OpenCall>> waitsByAge =
        listCalls().stream()
            .filter(call -> call.context().isLongPoll() && !call.context().isCancelled())
            .collect(Collectors.partitioningBy(call -> call.context().isPastRetryTime()));
    List<OpenCall> oldWaits = waitsByAge.getOrDefault(true, List.of());
    if (!oldWaits.isEmpty()) {
      waitsByAge.getOrDefault(false, List.of()).forEach(OpenCall::failCall);
    }
    return CompletableFuture.allOf(
        oldWaits.stream()
            .map(call -> call.result().handle((_, _) -> true))
            .toArray(CompletableFuture<?>[]::new));
  }

  void failCalls() {
    listCalls().forEach(OpenCall::failCall);
  }

  private List<OpenCall> listCalls() {
    List<OpenCall> calls = new ArrayList<>();
    for (GrpcConnection connection : connections) {
      for (ServerStream stream : connection.listStreams()) {
        if (stream instanceof UnaryCall call) {
          CompletableFuture<?> result = call.findOutcome();
          if (result != null && !result.isDone()) {
            calls.add(new OpenCall(result, call.getContext()));
          }
        }
      }
    }
    return calls;
  }

  private record OpenCall(CompletableFuture<?> result, CallContext context) {
    void failCall() {
      result.completeExceptionally(
          new ApiException(Code.UNAVAILABLE, "This node is shutting down."));
    }
  }
}
