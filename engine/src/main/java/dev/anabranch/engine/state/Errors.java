package dev.anabranch.engine.state;

import static io.temporal.api.enums.v1.ResourceExhaustedScope.RESOURCE_EXHAUSTED_SCOPE_NAMESPACE;

import com.google.errorprone.annotations.FormatMethod;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import io.temporal.api.enums.v1.ResourceExhaustedCause;
import io.temporal.api.errordetails.v1.NotFoundFailure;
import io.temporal.api.errordetails.v1.ResourceExhaustedFailure;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.failure.v1.ServerFailureInfo;
import org.jspecify.annotations.Nullable;

/** The errors of Temporal's API, with the details from which SDKs choose an exception type. */
public final class Errors {
  private Errors() {}

  @FormatMethod
  public static ApiException createInvalidArgument(String format, @Nullable Object... arguments) {
    return new ApiException(Code.INVALID_ARGUMENT, String.format(format, arguments));
  }

  @FormatMethod
  public static ApiException createFailedPrecondition(
      String format, @Nullable Object... arguments) {
    return new ApiException(Code.FAILED_PRECONDITION, String.format(format, arguments));
  }

  public static ApiException createNotFound(String message) {
    return new ApiException(Code.NOT_FOUND, message, NotFoundFailure.getDefaultInstance());
  }

  public static ApiException createWorkflowNotFound(String workflowId) {
    return createNotFound("workflow not found for ID: " + workflowId);
  }

  public static ApiException createRunClosed() {
    return createNotFound("workflow execution already completed");
  }

  public static ApiException createResourceExhausted(ResourceExhaustedCause cause, String message) {
    return new ApiException(
        Code.RESOURCE_EXHAUSTED,
        message,
        ResourceExhaustedFailure.newBuilder()
            .setCause(cause)
            .setScope(RESOURCE_EXHAUSTED_SCOPE_NAMESPACE)
            .build());
  }

  /**
   * Throws {@code RESOURCE_EXHAUSTED}, which SDKs retry with backoff, unless one more of {@code
   * subject}, a plural noun phrase, is within {@code limit}.
   */
  public static void requireBelowLimit(String subject, long count, long limit) {
    if (count >= limit) {
      throw createResourceExhausted(
          ResourceExhaustedCause.RESOURCE_EXHAUSTED_CAUSE_CONCURRENT_LIMIT,
          "There are %d %s; the limit is %d".formatted(count, subject, limit));
    }
  }

  /** Returns the failure that a history event carries when the server refuses a worker's reply. */
  public static Failure createServerFailure(String message, boolean nonRetryable) {
    return Failure.newBuilder()
        .setMessage(message)
        .setServerFailureInfo(ServerFailureInfo.newBuilder().setNonRetryable(nonRetryable))
        .build();
  }
}
