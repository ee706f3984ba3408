package dev.anabranch.server.leader.workflow;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.CharMatcher;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import java.util.concurrent.CompletableFuture;

/** Qualifies the {@code NOT_FOUND} of a read while a lag window is open. */
final class LagWindowErrors {
  private LagWindowErrors() {}

  /**
   * Fails with {@code failure}, whose message names the open lag window if it is {@code NOT_FOUND}.
   */
  static <R> CompletableFuture<R> explainReadFailure(LeaderCall call, Throwable failure) {
    ApiException error = ApiException.fromFailure(failure);
    if (error.getCode() != Code.NOT_FOUND
        || !call.getPartition().getLagWindows().hasOpenLagWindow(call.getKey().namespaceId())) {
      return failedFuture(failure);
    }
    return failedFuture(
        new ApiException(
            error.getStatus().toBuilder().setMessage(describeWindow(call, error)).build()));
  }

  private static String describeWindow(LeaderCall call, ApiException error) {
    return "%s. The replication-lag window of %s is open, so this site does not know all that the earlier site accepted. A start of this workflow ID can still arrive."
        .formatted(
            CharMatcher.is('.').trimTrailingFrom(error.getStatus().getMessage()),
            call.getPartition().getLagWindows().describeLastFailover(call.getKey().namespaceId()));
  }
}
