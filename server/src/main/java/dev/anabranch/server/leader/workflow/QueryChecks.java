package dev.anabranch.server.leader.workflow;

import com.google.rpc.Code;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.state.RunState;
import io.temporal.api.enums.v1.QueryRejectCondition;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.errordetails.v1.WorkflowNotReadyFailure;

/** Decides from a run's state whether a query can be put to a worker. */
final class QueryChecks {
  /** From this attempt on, a workflow task is not expected to complete soon. */
  private static final int FAILING_TASK_ATTEMPT = 3;

  private QueryChecks() {}

  static boolean isRejected(RunState run, QueryRejectCondition condition) {
    if (run.hasPause()) {
      return true;
    }
    return switch (condition) {
      case QUERY_REJECT_CONDITION_NOT_OPEN -> !Runs.isOpen(run);
      case QUERY_REJECT_CONDITION_NOT_COMPLETED_CLEANLY ->
          !Runs.isOpen(run)
              && run.getStatus() != WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_COMPLETED;
      case QUERY_REJECT_CONDITION_UNSPECIFIED, QUERY_REJECT_CONDITION_NONE, UNRECOGNIZED -> false;
    };
  }

  /** Returns whether the run has events that no worker has processed. */
  static boolean needsWorkflowTask(RunState run) {
    return Runs.isOpen(run) && (run.hasWorkflowTask() || run.getPreviousStartedEventId() == 0);
  }

  static boolean isTaskFailing(RunState run) {
    return Runs.isOpen(run) && run.getWorkflowTask().getAttempt() >= FAILING_TASK_ATTEMPT;
  }

  /** Throws Temporal's WorkflowNotReady if no worker can answer by {@code deadlineMillis}. */
  static void requireReady(RunState run, long deadlineMillis) {
    if (isTaskFailing(run)) {
      throw createNotReadyError("Unable to query workflow due to Workflow Task in failed state.");
    }
    if (!Runs.isOpen(run) && run.getPreviousStartedEventId() == 0) {
      throw createNotReadyError("Workflow execution closed before WorkflowTaskStarted event");
    }
    boolean hadTask = run.hasWorkflowTask() || run.getPreviousStartedEventId() > 0;
    if (!hadTask && run.getFirstTaskTimeMillis() > deadlineMillis) {
      throw createNotReadyError("Workflow task is not scheduled yet.");
    }
  }

  private static ApiException createNotReadyError(String message) {
    return new ApiException(
        Code.FAILED_PRECONDITION, message, WorkflowNotReadyFailure.getDefaultInstance());
  }
}
