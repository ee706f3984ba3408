package dev.anabranch.server.api.grpc;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.api.frontend.CallContext;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * The calls of a listener that have not been answered. Thread-safe.
 *
 * <p>Closing a connection reports its calls as {@code CANCELLED}, which SDKs pass on to the
 * application. A node that stops therefore ends them with {@code UNAVAILABLE}, which SDKs retry.
 */
final class OpenCalls {
  private final AtomicLong callCount = new AtomicLong();
  private final Map<Long, OpenCall> callsById = new ConcurrentHashMap<>();

  /** Returns {@code result}, which {@link #failCalls} can then complete. */
  <R> CompletableFuture<R> trackCall(CompletableFuture<R> result, CallContext context) {
    if (!result.isDone()) {
      Long id = callCount.incrementAndGet();
      callsById.put(id, new OpenCall(result, context));
      Futures.handleOutcome(result, (_, _) -> callsById.remove(id));
    }
    return result;
  }

  /**
   * Completes when the waits that their SDKs would not repeat have ended. If there are any, it
   * fails the other waits, which would become as old meanwhile.
   */
  CompletableFuture<Void> drainOldWaits() {
    Map<Boolean, List<OpenCall>> waitsByAge =
        callsById.values().stream()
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
    callsById.values().forEach(OpenCall::failCall);
  }

  private record OpenCall(CompletableFuture<?> result, CallContext context) {
    void failCall() {
      result.completeExceptionally(
          new ApiException(Code.UNAVAILABLE, "This node is shutting down."));
    }
  }
}
