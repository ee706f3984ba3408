package dev.anabranch.server.frontend.grpc;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The calls of a listener that have not been answered. Thread-safe.
 *
 * <p>Closing a connection reports its calls as {@code CANCELLED}, which SDKs pass on to the
 * application. A node that stops therefore ends them with {@code UNAVAILABLE}, which SDKs retry.
 */
final class OpenCalls {
  private final Set<CompletableFuture<?>> results = ConcurrentHashMap.newKeySet();

  /** Returns {@code result}, which {@link #failCalls} can then complete. */
  <R> CompletableFuture<R> trackCall(CompletableFuture<R> result) {
    if (!result.isDone()) {
      results.add(result);
      result.whenComplete((_, _) -> results.remove(result));
    }
    return result;
  }

  void failCalls() {
    ApiException failure = new ApiException(Code.UNAVAILABLE, "This node is shutting down.");
    results.forEach(result -> result.completeExceptionally(failure));
  }
}
