package dev.anabranch.server.api.http;

import dev.anabranch.protocol.ApiException;
import java.util.concurrent.CompletableFuture;

/** Serves the authenticated requests of one route. It must not block. */
@FunctionalInterface
public interface HttpRoute {
  /** Can throw an {@link ApiException}, which is audited if it denies access, or fail with one. */
  CompletableFuture<HttpReply> handleCall(HttpCall call);

  /** Words a failure of {@link #handleCall}, or a refusal that has preceded it. */
  default HttpReply createErrorReply(ApiException error) {
    int status =
        switch (error.getCode()) {
          case INVALID_ARGUMENT, OUT_OF_RANGE -> 400;
          case UNAUTHENTICATED -> 401;
          case PERMISSION_DENIED -> 403;
          case NOT_FOUND -> 404;
          case ALREADY_EXISTS, ABORTED, FAILED_PRECONDITION -> 409;
          case RESOURCE_EXHAUSTED -> 429;
          case CANCELLED -> 499;
          case UNAVAILABLE, DEADLINE_EXCEEDED -> 503;
          default -> 500;
        };
    return HttpReply.createText(status, error.getStatus().getMessage());
  }
}
