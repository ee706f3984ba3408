package dev.anabranch.server.leader.workflow;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.base.CharMatcher;
import com.google.rpc.Code;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.frontend.RetryAtClient;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.server.partition.LagWindows;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Qualifies the {@code NOT_FOUND} of a read or a worker's report while a lag window is open. */
final class LagWindowErrors {
  /** Twice as long as an SDK retries one call by default. */
  private static final Duration SDK_RETRY_PERIOD = Duration.ofMinutes(2);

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

  /**
   * Fails with {@code failure}, or with {@code UNAVAILABLE} if a tail that wins can hold the start
   * of the attempt {@code token}. The worker must then repeat its report.
   */
  static <R> CompletableFuture<R> checkActivityReport(
      LeaderCall call, TaskToken token, Throwable failure) {
    ApiException error = ApiException.fromFailure(failure);
    TransitionId refusedTipId = call.findUnreconciledTipId();
    LagWindows lagWindows = call.getPartition().getLagWindows();
    String namespaceId = call.getKey().namespaceId();
    if (error.getCode() != Code.NOT_FOUND
        || refusedTipId == null
        || !lagWindows.hasFailedOverWithin(namespaceId, SDK_RETRY_PERIOD)) {
      return failedFuture(failure);
    }
    return call.getPartition()
        .readWorkflow(call.getKey())
        .thenCompose(
            snapshot -> {
              TransitionId startId = token.getStartTransitionId();
              boolean wasStartKnown =
                  token.hasStartTransitionId()
                      && snapshot.getBranch().contains(startId)
                      && !TransitionIds.isAfter(startId, refusedTipId);
              boolean canTailFollow =
                  lagWindows.canTailWin(namespaceId, refusedTipId)
                      || !snapshot.state().getTipId().equals(refusedTipId);
              return failedFuture(
                  wasStartKnown || !canTailFollow
                      ? failure
                      : new ApiException(
                          Code.UNAVAILABLE,
                          describeWindow(call, error),
                          RetryAtClient.getDefaultInstance()));
            });
  }

  private static String describeWindow(LeaderCall call, ApiException error) {
    return "%s. The replication-lag window of %s is open, so this site does not know all that the earlier site accepted. A start of this workflow ID can still arrive."
        .formatted(
            CharMatcher.is('.').trimTrailingFrom(error.getStatus().getMessage()),
            call.getPartition().getLagWindows().describeLastFailover(call.getKey().namespaceId()));
  }
}
