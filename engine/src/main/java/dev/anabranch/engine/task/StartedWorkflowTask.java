package dev.anabranch.engine.task;

import static com.google.common.base.Preconditions.checkArgument;

import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.TaskTokens;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.state.TokenCodec;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.state.PendingWorkflowTask;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.protocol.state.WorkflowState;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import java.util.List;

/**
 * A workflow task to hand to a worker.
 *
 * @param response the poll response, to which the caller adds the history and the queries
 * @param firstEventId the first event that the worker needs
 * @param lastStoredEventId the last event to read from the history
 * @param transientEvents the events that follow the stored ones
 */
public record StartedWorkflowTask(
    PollWorkflowTaskQueueResponse response,
    String runId,
    long firstEventId,
    long lastStoredEventId,
    List<HistoryEvent> transientEvents) {

  /** Describes the started task of {@code state}. A sticky task gets a partial history. */
  public static StartedWorkflowTask fromState(String namespaceId, WorkflowState state) {
    return fromState(namespaceId, state, state.getRun().getWorkflowTask().getSticky());
  }

  /**
   * Describes the task that answers a heartbeat. Its worker holds the run even without a sticky
   * queue, and a full history would make it replay the run and repeat its local activities.
   */
  public static StartedWorkflowTask forHeartbeat(String namespaceId, WorkflowState state) {
    return fromState(namespaceId, state, /* hasPartialHistory= */ true);
  }

  private static StartedWorkflowTask fromState(
      String namespaceId, WorkflowState state, boolean hasPartialHistory) {
    RunState run = state.getRun();
    checkArgument(Runs.hasStartedTask(run), "Run %s has no started task", run.getRunId());
    PendingWorkflowTask task = run.getWorkflowTask();
    TaskToken token =
        TaskTokens.createToken(namespaceId, state.getWorkflowId(), run)
            .setScheduledEventId(task.getScheduledEventId())
            .setAttempt(task.getAttempt())
            .setStartTransitionId(task.getStartTransitionId())
            .setHasPartialHistory(hasPartialHistory)
            .setWorkflowTaskTimeoutMillis(task.getStartToCloseTimeoutMillis())
            .setWorkflowTaskQueue(run.getStart().getTaskQueue().getName())
            .build();
    PollWorkflowTaskQueueResponse response =
        PollWorkflowTaskQueueResponse.newBuilder()
            .setTaskToken(TokenCodec.encodeToken(token))
            .setWorkflowExecution(Runs.toExecution(state.getWorkflowId(), run.getRunId()))
            .setWorkflowType(run.getStart().getWorkflowType())
            .setWorkflowExecutionTaskQueue(run.getStart().getTaskQueue())
            .setPreviousStartedEventId(run.getPreviousStartedEventId())
            .setStartedEventId(task.getStartedEventId())
            .setAttempt(task.getAttempt())
            .setScheduledTime(Times.toTimestamp(task.getScheduledTimeMillis()))
            .setStartedTime(Times.toTimestamp(task.getStartedTimeMillis()))
            .addAllMessages(Updates.createRequestMessages(run))
            .build();
    return new StartedWorkflowTask(
        response,
        run.getRunId(),
        hasPartialHistory ? run.getPreviousStartedEventId() + 1 : 1,
        run.getNextEventId() - 1,
        task.getTransientEventsList());
  }
}
