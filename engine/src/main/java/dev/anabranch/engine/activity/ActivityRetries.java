package dev.anabranch.engine.activity;

import static io.temporal.api.enums.v1.RetryState.RETRY_STATE_CANCEL_REQUESTED;
import static io.temporal.api.enums.v1.RetryState.RETRY_STATE_IN_PROGRESS;
import static io.temporal.api.enums.v1.RetryState.RETRY_STATE_TIMEOUT;
import static io.temporal.api.enums.v1.TimeoutType.TIMEOUT_TYPE_SCHEDULE_TO_CLOSE;
import static io.temporal.api.enums.v1.TimeoutType.TIMEOUT_TYPE_SCHEDULE_TO_START;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.engine.state.RetryPolicies;
import dev.anabranch.engine.state.RetryPolicies.RetryOutcome;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.transition.ActivityAttemptFailed;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.common.v1.RetryPolicy;
import io.temporal.api.enums.v1.RetryState;
import io.temporal.api.enums.v1.TimeoutType;
import io.temporal.api.failure.v1.Failure;

/** Decides whether a failed attempt of an activity is retried. */
final class ActivityRetries {
  /** The state keeps the last failure, so a large one loses its details. */
  private static final int MAX_RETAINED_FAILURE_BYTES = 4_096;

  private static final int MAX_RETAINED_MESSAGE_LENGTH = 1_000;

  private ActivityRetries() {}

  /** Schedules the next attempt and returns {@code RETRY_STATE_IN_PROGRESS}, or says why not. */
  static RetryState retryAttempt(Decision decision, PendingActivity activity, Failure failure) {
    RetryOutcome outcome = evaluateRetry(activity, failure, decision.getTimeMillis());
    if (outcome.isRetry()) {
      var failed =
          ActivityAttemptFailed.newBuilder()
              .setScheduledEventId(activity.getScheduledEventId())
              .setFailure(truncateFailure(failure))
              .setRetryTimeMillis(decision.getTimeMillis() + outcome.delayMillis());
      if (activity.getResetAttempts()) {
        // The first record only performs the pending reset. The second counts the failure.
        decision.appendRecord(TransitionRecord.newBuilder().setActivityAttemptFailed(failed));
      }
      decision.appendRecord(TransitionRecord.newBuilder().setActivityAttemptFailed(failed));
    }
    return outcome.state();
  }

  private static RetryOutcome evaluateRetry(
      PendingActivity activity, Failure failure, long nowMillis) {
    if (activity.getCancelRequestedEventId() != 0) {
      return RetryOutcome.stop(RETRY_STATE_CANCEL_REQUESTED);
    }
    TimeoutType timeoutType = failure.getTimeoutFailureInfo().getTimeoutType();
    if (timeoutType == TIMEOUT_TYPE_SCHEDULE_TO_START
        || timeoutType == TIMEOUT_TYPE_SCHEDULE_TO_CLOSE) {
      return RetryOutcome.stop(RETRY_STATE_TIMEOUT);
    }
    RetryPolicy policy = activity.getAttributes().getRetryPolicy();
    if (activity.hasPause() && RetryPolicies.isRetryable(policy, failure)) {
      // The operator interrupted the attempt, so its failure does not count against the policy.
      return new RetryOutcome(RETRY_STATE_IN_PROGRESS, 0);
    }
    return RetryPolicies.evaluatePolicy(
        policy,
        Activities.getCountedAttempt(activity),
        failure,
        nowMillis,
        ActivityTimeouts.getExpirationMillis(activity));
  }

  static Failure truncateFailure(Failure failure) {
    if (failure.getSerializedSize() <= MAX_RETAINED_FAILURE_BYTES) {
      return failure;
    }
    Failure.Builder cause =
        Failure.newBuilder()
            .setSource(truncateText(failure.getSource()))
            .setMessage(truncateText(failure.getMessage()))
            .setStackTrace(truncateText(failure.getStackTrace()));
    if (failure.hasApplicationFailureInfo()) {
      cause
          .getApplicationFailureInfoBuilder()
          .setType(truncateText(failure.getApplicationFailureInfo().getType()));
    }
    return Errors.createServerFailure("Failure exceeds size limit.", /* nonRetryable= */ false)
        .toBuilder()
        .setCause(cause)
        .build();
  }

  private static String truncateText(String text) {
    return text.codePointCount(0, text.length()) <= MAX_RETAINED_MESSAGE_LENGTH
        ? text
        : text.substring(0, text.offsetByCodePoints(0, MAX_RETAINED_MESSAGE_LENGTH));
  }
}
