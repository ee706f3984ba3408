package dev.anabranch.server.api.schedule;

import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_UNSPECIFIED;

import com.google.protobuf.Timestamp;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.failure.v1.Failure;
import org.jspecify.annotations.Nullable;

/**
 * How the chain of runs that a schedule started has ended.
 *
 * @param execution the first run of the chain
 * @param result present if the chain completed, and empty if it is too large to pass on
 * @param failure present if it failed or timed out
 * @param closeTime distinguishes equal outcomes on different branches
 */
record ClosedWorkflow(
    WorkflowExecution execution,
    WorkflowExecutionStatus status,
    @Nullable Payloads result,
    @Nullable Failure failure,
    Timestamp closeTime) {
  /** Describes a chain that was deleted. */
  static ClosedWorkflow createMissing(WorkflowExecution execution) {
    return new ClosedWorkflow(
        execution,
        WORKFLOW_EXECUTION_STATUS_UNSPECIFIED,
        null,
        null,
        Timestamp.getDefaultInstance());
  }
}
