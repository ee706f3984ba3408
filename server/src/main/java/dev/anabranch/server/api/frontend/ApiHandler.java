package dev.anabranch.server.api.frontend;

import java.util.concurrent.CompletableFuture;

/** Serves one unary method of the client API. */
@FunctionalInterface
public interface ApiHandler<Q, R> {
  /**
   * Runs on a network thread and must not block. It reports an expected failure by throwing an
   * {@link dev.anabranch.protocol.ApiException} or by failing the future with one.
   */
  CompletableFuture<R> handleCall(Q request, CallContext context);
}
