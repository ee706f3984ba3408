package dev.anabranch.server.partition.store;

import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.engine.state.Errors;
import dev.anabranch.protocol.ApiException;
import io.temporal.api.enums.v1.ResourceExhaustedCause;
import io.temporal.api.enums.v1.ResourceExhaustedScope;
import io.temporal.api.errordetails.v1.ResourceExhaustedFailure;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The errors of partition operations. */
public final class Failures {
  private static final Logger LOG = LoggerFactory.getLogger(Failures.class);

  private Failures() {}

  /** Converts the failure of an operation on {@code subject}, and logs it if it is unexpected. */
  public static ApiException reportFailure(Object subject, Throwable failure) {
    Throwable cause = Futures.unwrapFailure(failure);
    if (!(cause instanceof ApiException)) {
      LOG.error("Unexpected failure of an operation on {}", subject, cause);
    }
    return ApiException.fromFailure(failure);
  }

  public static ApiException createNotFoundError(WorkflowKey key, String runId) {
    return runId.isEmpty()
        ? Errors.createWorkflowNotFound(key.workflowId())
        : Errors.createNotFound(
            "workflow execution not found for workflow ID \"%s\" and run ID \"%s\""
                .formatted(key.workflowId(), runId));
  }

  public static ApiException createSessionClosedError() {
    return new ApiException(Code.UNAVAILABLE, "This node no longer leads the partition.");
  }

  public static ApiException createBranchChangedError(WorkflowKey key) {
    return Errors.createInvalidArgument(
        "Current branch changed: events of workflow ID \"%s\" were rolled back after a failover. Read the history again from the first page.",
        key.workflowId());
  }

  public static ApiException createQuarantineError(WorkflowKey key, String reason) {
    return new ApiException(
        Code.FAILED_PRECONDITION,
        "Workflow ID \"%s\" is quarantined: %s".formatted(key.workflowId(), reason));
  }

  public static ApiException createOverloadError(ResourceExhaustedCause cause, String message) {
    return new ApiException(
        Code.RESOURCE_EXHAUSTED,
        message,
        ResourceExhaustedFailure.newBuilder()
            .setCause(cause)
            .setScope(ResourceExhaustedScope.RESOURCE_EXHAUSTED_SCOPE_SYSTEM)
            .build());
  }
}
