package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verifyNotNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.ledger.RunEvent;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.TransitionLedger;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedResponse;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionResponse;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A workflow or activity task that a worker received, and the transition that started it. */
record DispatchedTask(Message task, TaskToken token, StoredTransition startTransition) {
  /**
   * Returns the tasks in a response, eager ones included. Query and eviction tasks have no
   * transition.
   */
  static List<DispatchedTask> extractTasks(CallRecord call, TransitionLedger ledger) {
    Message response = call.response();
    Stream<? extends Message> tasks =
        switch (response) {
          case null -> Stream.empty();
          case RespondWorkflowTaskCompletedResponse completion ->
              Stream.concat(
                  completion.getActivityTasksList().stream(),
                  Stream.of(completion.getWorkflowTask()));
          case StartWorkflowExecutionResponse start -> Stream.of(start.getEagerWorkflowTask());
          default -> Stream.of(response);
        };
    return tasks.map(task -> findTask(task, ledger)).filter(Objects::nonNull).toList();
  }

  static List<DispatchedTask> extractActivities(CallRecord call, TransitionLedger ledger) {
    return extractTasks(call, ledger).stream()
        .filter(dispatch -> dispatch.task() instanceof PollActivityTaskQueueResponse)
        .toList();
  }

  static @Nullable DispatchedTask findTask(Message task, TransitionLedger ledger) {
    ByteString tokenBytes =
        switch (task) {
          case PollActivityTaskQueueResponse activity -> activity.getTaskToken();
          case PollWorkflowTaskQueueResponse workflow when workflow.getStartedEventId() > 0 ->
              workflow.getTaskToken();
          default -> ByteString.EMPTY;
        };
    if (tokenBytes.isEmpty()) {
      return null;
    }
    TaskToken token = PartitionRows.parseRow(TaskToken.parser(), tokenBytes);
    StoredTransition startTransition =
        verifyNotNull(
            ledger.getTree(token.getWorkflowId()).findTransition(token.getStartTransitionId()),
            "a task of %s left before its transition %s had committed",
            token.getWorkflowId(),
            TransitionIds.formatId(token.getStartTransitionId()));
    return new DispatchedTask(task, token, startTransition);
  }

  /** Returns the last stored event of the task's run when the task started. */
  RunEvent getLastEvent() {
    RunEvent lastEvent = startTransition.findLastEvent();
    return lastEvent != null && lastEvent.getRunId().equals(token.getRunId())
        ? lastEvent
        : verifyNotNull(
            startTransition.getRuns().get(token.getRunId()),
            "the run of a task is not on the branch of %s",
            startTransition);
  }
}
