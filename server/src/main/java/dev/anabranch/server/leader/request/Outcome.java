package dev.anabranch.server.leader.request;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.ApiException;
import io.temporal.api.errordetails.v1.NamespaceNotActiveFailure;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** What a handler has answered. A failure that leaves the effect unknown is no outcome. */
sealed interface Outcome<R> {
  record Response<R>(R value) implements Outcome<R> {}

  /** Tells the client that its request has had no effect. */
  record Refusal<R>(ApiException error) implements Outcome<R> {}

  /** Rethrows {@code failure} unless it is null or a refusal by this site as the active one. */
  static <R> Outcome<R> fromResult(R response, @Nullable Throwable failure) {
    if (failure == null) {
      return new Response<>(response);
    }
    ApiException error = ApiException.fromFailure(failure);
    if (!WorkflowRequest.isRefusal(error) || error.hasDetail(NamespaceNotActiveFailure.class)) {
      throw new CompletionException(Futures.unwrapFailure(failure));
    }
    return new Refusal<>(error);
  }

  default Code getCode() {
    return this instanceof Refusal<R>(ApiException error) ? error.getCode() : Code.OK;
  }

  /** Throws the error of a refusal. */
  default R getResponse() {
    return switch (this) {
      case Response<R>(R value) -> value;
      case Refusal<R>(ApiException error) -> throw error;
    };
  }
}
