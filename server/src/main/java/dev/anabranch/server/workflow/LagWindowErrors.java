package dev.anabranch.server.workflow;

import com.google.common.base.CharMatcher;
import com.google.protobuf.util.Timestamps;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.NodeClock;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.frontend.RetryAtClient;
import dev.anabranch.protocol.namespace.FailoverKind;
import dev.anabranch.protocol.namespace.FailoverRecord;
import dev.anabranch.protocol.namespace.FailoverState;
import dev.anabranch.protocol.namespace.NamespaceRecord;
import dev.anabranch.server.namespace.NamespaceDirectory;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Tells a client that a workflow which is not found can still arrive from another site. */
final class LagWindowErrors {
  /** Twice as long as an SDK retries one call by default. */
  static final Duration SDK_RETRY_PERIOD = Duration.ofMinutes(2);

  /** Also covers an application that repeats the call with the same request ID. */
  static final Duration APPLICATION_RETRY_PERIOD = Duration.ofMinutes(15);

  private final NamespaceDirectory directory;
  private final NodeClock clock;

  LagWindowErrors(NamespaceDirectory directory, NodeClock clock) {
    this.clock = clock;
    this.directory = directory;
  }

  /**
   * Returns {@code failure}, with the open lag window in its message if it is {@code NOT_FOUND}.
   */
  Throwable addLagWindow(LeaderCall call, Throwable failure) {
    ApiException error = ApiException.fromFailure(failure);
    String namespaceId = call.getKey().namespaceId();
    if (error.getCode() != Code.NOT_FOUND
        || !call.getPartition().getLagWindows().hasOpenLagWindow(namespaceId)) {
      return failure;
    }
    return new ApiException(
        error.getStatus().toBuilder().setMessage(describeWindow(namespaceId, error)).build());
  }

  /**
   * Returns the error for a request that this site would refuse, and the earlier site can have
   * stored.
   */
  ApiException createUnknownOutcomeError(String namespaceId, ApiException refusal) {
    return new ApiException(
        Code.UNAVAILABLE, describeWindow(namespaceId, refusal), RetryAtClient.getDefaultInstance());
  }

  ApiException createAmbiguousActivityError(String namespaceId, String activityId) {
    return new ApiException(
        Code.UNAVAILABLE,
        "The replication-lag window of %s is open, so the earlier site can have given activity ID %s to another step. Report the outcome by task token, or again once that site has returned or is retired, or once the activity's start-to-close timeout has passed since the failover."
            .formatted(describeFailover(namespaceId), activityId),
        RetryAtClient.getDefaultInstance());
  }

  /** Returns whether a client can still be retrying a call that it began at the earlier site. */
  boolean isInRetryPeriod(String namespaceId, Duration retryPeriod) {
    return findLossyFailover(namespaceId)
        .map(failover -> Timestamps.toMillis(failover.getEndTime()) + retryPeriod.toMillis())
        .map(endMillis -> clock.getWallClockMillis() < endMillis)
        .orElse(true);
  }

  private String describeWindow(String namespaceId, ApiException error) {
    return "%s. The replication-lag window of %s is open, so this site does not know all that the earlier site accepted. A start of this workflow ID can still arrive. This attempt had no effect, but one that the earlier site stored can still take effect: reuse the request ID if you send the request again."
        .formatted(
            CharMatcher.is('.').trimTrailingFrom(error.getStatus().getMessage()),
            describeFailover(namespaceId));
  }

  private Optional<FailoverRecord> findLossyFailover(String namespaceId) {
    NamespaceRecord namespace = directory.findById(namespaceId);
    List<FailoverRecord> failovers = namespace == null ? List.of() : namespace.getFailoversList();
    return failovers.reversed().stream()
        .filter(failover -> failover.getState() == FailoverState.FAILOVER_STATE_COMPLETED)
        .filter(failover -> failover.getKind() != FailoverKind.FAILOVER_KIND_GRACEFUL)
        .findFirst();
  }

  private String describeFailover(String namespaceId) {
    return findLossyFailover(namespaceId)
        .map(
            failover ->
                "the failover from %s (version %d) to %s (version %d)"
                    .formatted(
                        failover.getSourceSite(),
                        failover.getSourceVersion(),
                        failover.getTargetSite(),
                        failover.getTargetVersion()))
        .orElse("an earlier failover");
  }
}
