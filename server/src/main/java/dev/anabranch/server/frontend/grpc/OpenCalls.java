package dev.anabranch.server.frontend.grpc;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.ApiException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The calls of a listener that have not been answered. Thread-safe.
 *
 * <p>Closing a connection reports its calls as {@code CANCELLED}, which SDKs pass on to the
 * application. A node that stops therefore ends them with {@code UNAVAILABLE}, which SDKs retry.
 */
final class OpenCalls {
  private final AtomicLong callCount = new AtomicLong();
  private final Map<Long, CompletableFuture<?>> resultsById = new ConcurrentHashMap<>();

  /** Returns {@code result}, which {@link #failCalls} can then complete. */
  <R> CompletableFuture<R> trackCall(CompletableFuture<R> result) {
    if (!result.isDone()) {
      Long id = callCount.incrementAndGet();
      resultsById.put(id, result);
      Futures.handleOutcome(result, (_, _) -> resultsById.remove(id));
    }
    return result;
  }

  void failCalls() {
    ApiException failure = new ApiException(Code.UNAVAILABLE, "This node is shutting down.");
    resultsById.values().forEach(result -> result.completeExceptionally(failure));
  }
}
