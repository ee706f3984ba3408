package dev.anabranch.server.schedule;

import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.failure.v1.Failure;
import org.jspecify.annotations.Nullable;

/**
 * How the chain of runs that a schedule started has ended.
 *
 * @param execution the first run of the chain
 * @param result present if the chain completed
 * @param failure present if it failed or timed out
 */
record ClosedWorkflow(
    WorkflowExecution execution,
    WorkflowExecutionStatus status,
    @Nullable Payloads result,
    @Nullable Failure failure) {}
