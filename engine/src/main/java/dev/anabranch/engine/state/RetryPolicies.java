package dev.anabranch.engine.state;

import static io.temporal.api.enums.v1.RetryState.RETRY_STATE_IN_PROGRESS;
import static io.temporal.api.enums.v1.RetryState.RETRY_STATE_MAXIMUM_ATTEMPTS_REACHED;
import static io.temporal.api.enums.v1.RetryState.RETRY_STATE_NON_RETRYABLE_FAILURE;
import static io.temporal.api.enums.v1.RetryState.RETRY_STATE_TIMEOUT;
import static io.temporal.api.enums.v1.TimeoutType.TIMEOUT_TYPE_HEARTBEAT;
import static io.temporal.api.enums.v1.TimeoutType.TIMEOUT_TYPE_START_TO_CLOSE;

import io.temporal.api.common.v1.RetryPolicy;
import io.temporal.api.common.v1.RetryPolicyOrBuilder;
import io.temporal.api.enums.v1.RetryState;
import io.temporal.api.enums.v1.TimeoutType;
import io.temporal.api.failure.v1.Failure;
import java.util.List;

/** Validates retry policies and evaluates them, for activities and for runs. */
public final class RetryPolicies {
  private static final long DEFAULT_INITIAL_INTERVAL_MILLIS = 1_000;
  private static final double DEFAULT_BACKOFF_COEFFICIENT = 2;
  private static final int DEFAULT_MAXIMUM_INTERVAL_FACTOR = 100;
  private static final String TIMEOUT_ERROR_TYPE_PREFIX = "TemporalTimeout:";

  /**
   * Whether a failed attempt is retried.
   *
   * @param delayMillis the backoff, if {@code state} is {@code RETRY_STATE_IN_PROGRESS}
   */
  public record RetryOutcome(RetryState state, long delayMillis) {
    public static RetryOutcome stop(RetryState state) {
      return new RetryOutcome(state, 0);
    }

    public boolean isRetry() {
      return state == RETRY_STATE_IN_PROGRESS;
    }
  }

  private RetryPolicies() {}

  /** Returns {@code policy} with defaults for unset fields. Throws {@code INVALID_ARGUMENT}. */
  public static RetryPolicy normalizePolicy(RetryPolicy policy) {
    Times.checkNotNegative("InitialInterval", policy.getInitialInterval());
    Times.checkNotNegative("MaximumInterval", policy.getMaximumInterval());
    RetryPolicy.Builder result = policy.toBuilder();
    if (Times.toMillis(policy.getInitialInterval()) == 0) {
      result.setInitialInterval(Times.toDuration(DEFAULT_INITIAL_INTERVAL_MILLIS));
    }
    if (Times.toMillis(policy.getMaximumInterval()) == 0) {
      result.setMaximumInterval(
          Times.multiplyDuration(result.getInitialInterval(), DEFAULT_MAXIMUM_INTERVAL_FACTOR));
    }
    if (policy.getBackoffCoefficient() == 0) {
      result.setBackoffCoefficient(DEFAULT_BACKOFF_COEFFICIENT);
    }
    if (policy.getMaximumAttempts() != 1) {
      checkPolicy(result);
    }
    return result.build();
  }

  /**
   * Decides whether another attempt follows the failure of attempt number {@code attempt}.
   *
   * @param expirationMillis the time after which no attempt starts, or {@link Deadlines#NONE}
   */
  public static RetryOutcome evaluatePolicy(
      RetryPolicy policy, int attempt, Failure failure, long nowMillis, long expirationMillis) {
    if (!isRetryable(policy, failure)) {
      return RetryOutcome.stop(RETRY_STATE_NON_RETRYABLE_FAILURE);
    }
    if (policy.getMaximumAttempts() > 0 && attempt >= policy.getMaximumAttempts()) {
      return RetryOutcome.stop(RETRY_STATE_MAXIMUM_ATTEMPTS_REACHED);
    }
    long requestedMillis = Times.toMillis(failure.getApplicationFailureInfo().getNextRetryDelay());
    long delayMillis = requestedMillis > 0 ? requestedMillis : getBackoffMillis(policy, attempt);
    return nowMillis + delayMillis > expirationMillis
        ? RetryOutcome.stop(RETRY_STATE_TIMEOUT)
        : new RetryOutcome(RETRY_STATE_IN_PROGRESS, delayMillis);
  }

  /** Returns the delay after the failure of attempt number {@code attempt}. */
  public static long getBackoffMillis(RetryPolicy policy, int attempt) {
    double backoffMillis =
        Times.toMillis(policy.getInitialInterval())
            * StrictMath.pow(policy.getBackoffCoefficient(), attempt - 1);
    return Math.min((long) backoffMillis, Times.toMillis(policy.getMaximumInterval()));
  }

  /** Returns the name of a timeout as it appears in failure messages and retry policies. */
  public static String getTimeoutName(TimeoutType type) {
    return switch (type) {
      case TIMEOUT_TYPE_START_TO_CLOSE -> "StartToClose";
      case TIMEOUT_TYPE_SCHEDULE_TO_START -> "ScheduleToStart";
      case TIMEOUT_TYPE_SCHEDULE_TO_CLOSE -> "ScheduleToClose";
      case TIMEOUT_TYPE_HEARTBEAT -> "Heartbeat";
      case TIMEOUT_TYPE_UNSPECIFIED, UNRECOGNIZED -> "Unspecified";
    };
  }

  private static void checkPolicy(RetryPolicyOrBuilder policy) {
    if (!(policy.getBackoffCoefficient() >= 1)) {
      throw Errors.createInvalidArgument(
          "BackoffCoefficient cannot be less than 1 on retry policy: %s.",
          policy.getBackoffCoefficient());
    }
    long initialMillis = Times.toMillis(policy.getInitialInterval());
    long maximumMillis = Times.toMillis(policy.getMaximumInterval());
    if (maximumMillis < initialMillis) {
      throw Errors.createInvalidArgument(
          "MaximumInterval cannot be less than InitialInterval on retry policy: %d ms, %d ms.",
          maximumMillis, initialMillis);
    }
    if (policy.getMaximumAttempts() < 0) {
      throw Errors.createInvalidArgument(
          "MaximumAttempts cannot be negative on retry policy: %d.", policy.getMaximumAttempts());
    }
  }

  /** Returns whether the type of {@code failure} allows another attempt. */
  public static boolean isRetryable(RetryPolicy policy, Failure failure) {
    List<String> excludedTypes = policy.getNonRetryableErrorTypesList();
    return switch (failure.getFailureInfoCase()) {
      case TERMINATED_FAILURE_INFO, CANCELED_FAILURE_INFO -> false;
      case SERVER_FAILURE_INFO -> !failure.getServerFailureInfo().getNonRetryable();
      case APPLICATION_FAILURE_INFO ->
          !failure.getApplicationFailureInfo().getNonRetryable()
              && !excludedTypes.contains(failure.getApplicationFailureInfo().getType());
      case TIMEOUT_FAILURE_INFO -> {
        TimeoutType type = failure.getTimeoutFailureInfo().getTimeoutType();
        yield (type == TIMEOUT_TYPE_START_TO_CLOSE || type == TIMEOUT_TYPE_HEARTBEAT)
            && !excludedTypes.contains(TIMEOUT_ERROR_TYPE_PREFIX + getTimeoutName(type));
      }
      default -> true;
    };
  }
}
