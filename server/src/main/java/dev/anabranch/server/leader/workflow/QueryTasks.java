package dev.anabranch.server.leader.workflow;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.DispatchableTasks;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.TaskTokens;
import dev.anabranch.engine.state.TokenCodec;
import dev.anabranch.engine.task.StartedWorkflowTask;
import dev.anabranch.protocol.frontend.QueryToken;
import dev.anabranch.protocol.matching.Poller;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.server.partition.HistoryReader;
import dev.anabranch.server.partition.WorkflowTransaction;
import dev.anabranch.server.partition.entry.WorkflowSnapshot;
import dev.anabranch.server.partition.history.HistoryPage;
import dev.anabranch.server.partition.store.WorkflowKey;
import io.temporal.api.query.v1.WorkflowQuery;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Builds the tasks that only answer a query, and decides whether their history is still current.
 *
 * <p>A worker caches the run that it replayed for a query. If it does so after a later workflow
 * task, its cache moves backwards, and a task without events would be answered from that older
 * state. Three rules prevent this:
 *
 * <ul>
 *   <li>A task's history ends where the run had no pending workflow task.
 *   <li>The reply to a task with history is refused once that history is outdated. The Java SDK
 *       then evicts the run before it starts the run's next task. Go does not cache such a replay.
 *   <li>Other SDKs ignore the refusal, so their tasks always have the history.
 * </ul>
 *
 * <p>A task can also arrive after a failover. Those other SDKs therefore get only confirmed history
 * (R9).
 */
final class QueryTasks {
  private static final HistoryPage NO_HISTORY = new HistoryPage(ByteString.EMPTY, ByteString.EMPTY);

  private QueryTasks() {}

  /** Returns whether {@code run}, as read earlier, is what the update's branch has for it. */
  static boolean isRunUnchanged(WorkflowTransaction update, RunState run) {
    RunState currentRun = update.getDecision().getRun();
    if (!update.isOnWinningBranch(run.getLastEventTransitionId())) {
      return false;
    }
    return currentRun.getRunId().equals(run.getRunId())
        ? currentRun.getNextEventId() == run.getNextEventId()
            && !QueryChecks.needsWorkflowTask(currentRun)
        : !Runs.isOpen(run);
  }

  /** Returns whether the poller ran the last workflow task, under the current failover version. */
  static boolean isStickyWorker(Decision decision, RunState run, Poller poller) {
    String stickyQueue =
        DispatchableTasks.getStickyQueue(decision.getState(), decision.getFailoverVersion());
    return Runs.isOpen(run) && stickyQueue.equals(poller.getQueue().getName());
  }

  /** Returns whether the poller's SDK keeps a run that it has replayed although its reply fails. */
  static boolean ignoresRefusals(Poller poller) {
    return !poller.getCacheKey().isEmpty();
  }

  /** Returns whether a branch switch has removed the events that the token's task had. */
  static boolean isRolledBack(QueryToken token, WorkflowSnapshot snapshot) {
    return !snapshot.getBranch().contains(token.getLastEventTransitionId());
  }

  /** Returns whether a worker can have run a workflow task that the token's history lacks. */
  static boolean hasLaterWorkflowTask(QueryToken token, WorkflowSnapshot snapshot) {
    RunState run = snapshot.state().getRun();
    if (!run.getRunId().equals(token.getRunId())) {
      return token.getIsRunOpen();
    }
    return Runs.hasStartedTask(run)
        || run.getPreviousStartedEventId() != token.getPreviousStartedEventId();
  }

  /** Builds the task of {@code token} from a committed snapshot that has {@code run}. */
  static CompletableFuture<PollWorkflowTaskQueueResponse> buildTask(
      HistoryReader reader,
      WorkflowSnapshot snapshot,
      RunState run,
      QueryToken token,
      WorkflowQuery query) {
    PollWorkflowTaskQueueResponse.Builder task =
        PollWorkflowTaskQueueResponse.newBuilder()
            .setTaskToken(TokenCodec.encodeToken(token))
            .setWorkflowExecution(Runs.toExecution(token.getWorkflowId(), run.getRunId()))
            .setWorkflowType(run.getStart().getWorkflowType())
            .setWorkflowExecutionTaskQueue(run.getStart().getTaskQueue())
            .setPreviousStartedEventId(run.getPreviousStartedEventId())
            .setAttempt(1)
            .setQuery(query);
    CompletableFuture<HistoryPage> firstPage =
        token.getHasHistory() ? readHistory(reader, snapshot, run) : completedFuture(NO_HISTORY);
    return firstPage.thenApply(page -> page.buildTask(task));
  }

  /**
   * Returns whether {@code task} is speculative, has no update, and directly follows a Completed
   * event.
   */
  static boolean resemblesHeartbeat(StartedWorkflowTask task) {
    PollWorkflowTaskQueueResponse response = task.response();
    return !task.transientEvents().isEmpty()
        && response.getAttempt() == 1
        && response.getMessagesCount() == 0
        && response.getPreviousStartedEventId() > 0
        && response.getPreviousStartedEventId() + 1 == task.lastStoredEventId();
  }

  private static CompletableFuture<HistoryPage> readHistory(
      HistoryReader reader, WorkflowSnapshot snapshot, RunState run) {
    if (snapshot.state().getRun().getRunId().equals(run.getRunId())) {
      return reader.readTaskHistory(snapshot, 1, run.getNextEventId() - 1, List.of());
    }
    WorkflowKey key = snapshot.key();
    var request =
        GetWorkflowExecutionHistoryRequest.newBuilder()
            .setExecution(Runs.toExecution(key.workflowId(), run.getRunId()));
    return reader.readHistory(key.namespaceId(), request.build(), Duration.ZERO);
  }

  /** Returns the workflow task {@code task} with {@code queries}, which its token then declares. */
  static PollWorkflowTaskQueueResponse addQueries(
      PollWorkflowTaskQueueResponse task, Map<String, WorkflowQuery> queries) {
    TaskToken token = TaskTokens.parseToken(task.getTaskToken());
    return task.toBuilder()
        .putAllQueries(queries)
        .setTaskToken(TokenCodec.encodeToken(token.toBuilder().setCarriesQueries(true).build()))
        .build();
  }
}
