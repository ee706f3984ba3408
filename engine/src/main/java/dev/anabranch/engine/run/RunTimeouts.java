package dev.anabranch.engine.run;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_TIMED_OUT;
import static io.temporal.api.enums.v1.RetryState.RETRY_STATE_TIMEOUT;
import static io.temporal.api.enums.v1.TimeoutType.TIMEOUT_TYPE_START_TO_CLOSE;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_FORCE_CLOSE_COMMAND;

import dev.anabranch.engine.run.Successors.Succession;
import dev.anabranch.engine.state.Deadlines;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.task.WorkflowTaskFailures;
import dev.anabranch.protocol.state.RunState;
import io.temporal.api.enums.v1.ContinueAsNewInitiator;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.failure.v1.TimeoutFailureInfo;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionStartedEventAttributes;

/** The run timeout, and the execution timeout that spans a chain of runs. */
public final class RunTimeouts {
  /** Runs that time out follow each other without a worker, and pass no admission control. */
  private static final long MIN_RUN_INTERVAL_MILLIS = 1_000;

  private RunTimeouts() {}

  public static long getDeadlineMillis(RunState run) {
    return Math.min(
        getExpirationMillis(run),
        Deadlines.addTimeout(
            Runs.getExecutionTimeMillis(run), run.getStart().getWorkflowRunTimeout()));
  }

  public static void timeOutRun(Decision decision) {
    WorkflowTaskFailures.failTask(decision, WORKFLOW_TASK_FAILED_CAUSE_FORCE_CLOSE_COMMAND);
    Failure failure =
        Failure.newBuilder()
            .setMessage("workflow timeout")
            .setSource("Server")
            .setTimeoutFailureInfo(
                TimeoutFailureInfo.newBuilder().setTimeoutType(TIMEOUT_TYPE_START_TO_CLOSE))
            .build();
    Succession succession =
        getExpirationMillis(decision.getRun()) <= decision.getTimeMillis()
            ? new Succession(RETRY_STATE_TIMEOUT, null)
            : Successors.decideAfterFailure(decision, failure);
    var nextStart = succession.nextStart();
    long minBackoffMillis =
        Runs.getExecutionTimeMillis(decision.getRun())
            + MIN_RUN_INTERVAL_MILLIS
            - decision.getTimeMillis();
    if (nextStart != null
        && nextStart.getInitiator() == ContinueAsNewInitiator.CONTINUE_AS_NEW_INITIATOR_RETRY
        && Times.toMillis(nextStart.getFirstWorkflowTaskBackoff()) < minBackoffMillis) {
      nextStart.setFirstWorkflowTaskBackoff(Times.toDuration(minBackoffMillis));
    }
    HistoryEvent.Builder event = decision.createEvent(EVENT_TYPE_WORKFLOW_EXECUTION_TIMED_OUT);
    var attributes =
        event
            .getWorkflowExecutionTimedOutEventAttributesBuilder()
            .setRetryState(succession.retryState());
    RunCloser.closeOrReplaceRun(
        decision, event, succession.nextStart(), attributes::setNewExecutionRunId);
  }

  /** Returns when the execution timeout elapses, or {@link Deadlines#NONE}. */
  static long getExpirationMillis(RunState run) {
    return run.getStart().hasWorkflowExecutionExpirationTime()
        ? Times.toMillis(run.getStart().getWorkflowExecutionExpirationTime())
        : Deadlines.NONE;
  }

  /** Makes the execution timeout, if there is one, count from {@code startMillis}. */
  static void setExpirationTime(
      WorkflowExecutionStartedEventAttributes.Builder attributes, long startMillis) {
    long expirationMillis =
        Deadlines.addTimeout(startMillis, attributes.getWorkflowExecutionTimeout());
    if (expirationMillis != Deadlines.NONE) {
      attributes.setWorkflowExecutionExpirationTime(Times.toTimestamp(expirationMillis));
    }
  }
}
