package dev.anabranch.server.leader.workflow;

import com.google.protobuf.Message;
import dev.anabranch.engine.history.TransitionRange;
import dev.anabranch.engine.run.CancelHandler;
import dev.anabranch.engine.run.StartHandler;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.state.WorkflowState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.server.partition.store.WorkflowRows;
import io.temporal.api.workflowservice.v1.DeleteWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.PauseActivityRequest;
import io.temporal.api.workflowservice.v1.RequestCancelWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.ResetActivityRequest;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.SignalWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.TerminateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UnpauseActivityRequest;
import io.temporal.api.workflowservice.v1.UpdateActivityOptionsRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import java.util.List;
import java.util.function.Predicate;

/** Searches all runs and branches of one workflow ID for the effect of a request. Blocking. */
final class RequestSearch {
  private final WorkflowRows rows;
  private final WorkflowState state;

  /** The transitions that this site wrote. */
  private final List<TransitionRange> localRanges;

  RequestSearch(WorkflowRows rows, WorkflowState state, List<TransitionRange> localRanges) {
    this.rows = rows;
    this.state = state;
    this.localRanges = localRanges;
  }

  boolean mayBeStored(Message request) {
    return switch (request) {
      case SignalWorkflowExecutionRequest signal ->
          hasInput(InputIds.forSignal(signal.getRequestId()));
      case SignalWithStartWorkflowExecutionRequest signal ->
          hasInput(InputIds.forSignal(signal.getRequestId()));
      case RequestCancelWorkflowExecutionRequest cancel when !cancel.getRequestId().isEmpty() ->
          CancelHandler.listInputIds(cancel.getRequestId()).stream().anyMatch(this::hasInput);
      case TerminateWorkflowExecutionRequest termination ->
          hasRun(run -> hasTermination(run, termination));
      case StartWorkflowExecutionRequest start -> hasStart(start.getRequestId());
      case StartActivityExecutionRequest start -> hasStart(start.getRequestId());
      case ResetWorkflowExecutionRequest reset -> hasStart(reset.getRequestId());
      case UpdateWorkflowExecutionRequest update -> hasUpdate(update);
      case ExecuteMultiOperationRequest operations ->
          hasStart(operations.getOperations(0).getStartWorkflow().getRequestId())
              || hasUpdate(operations.getOperations(1).getUpdateWorkflow());
      case DeleteWorkflowExecutionRequest _ -> hasLocalRecord(RequestSearch::isPartOfDeletion);
      case PauseActivityRequest _,
          UnpauseActivityRequest _,
          ResetActivityRequest _,
          UpdateActivityOptionsRequest _ ->
          hasLocalRecord(TransitionRecord::hasActivityModified);
      // Without an index of a request's ID, any transition of this site can be its effect.
      default -> hasLocalRecord(_ -> true);
    };
  }

  private boolean hasInput(String inputId) {
    return !rows.readInputOccurrences(inputId).isEmpty();
  }

  private boolean hasStart(String requestId) {
    return hasInput(InputIds.forStart(requestId))
        || hasRun(run -> StartHandler.findEarlierResult(run, requestId) != null);
  }

  private boolean hasUpdate(UpdateWorkflowExecutionRequest request) {
    String updateId = request.getRequest().getMeta().getUpdateId();
    return hasRun(
        run -> Updates.hasUpdate(run, updateId) || hasInput(Updates.getInputId(run, updateId)));
  }

  private boolean hasTermination(RunState run, TerminateWorkflowExecutionRequest request) {
    return rows.readInputOccurrences(InputIds.forTermination(run.getRunId())).stream()
        .anyMatch(occurrence -> mayBeTerminatedBy(occurrence.getTransitionId(), request));
  }

  private boolean mayBeTerminatedBy(TransitionId id, TerminateWorkflowExecutionRequest request) {
    Transition transition = rows.findTransition(id);
    return transition == null
        || transition.getRecordsList().stream()
            .anyMatch(
                record ->
                    ExecutionHandlers.isTerminationBy(
                        record.hasEvent() ? record.getEvent() : record.getUndeliveredEvent(),
                        request));
  }

  /** A deletion terminates an open run in one transition, and deletes it in the next. */
  private static boolean isPartOfDeletion(TransitionRecord record) {
    return record.hasRunDeleted()
        || (record.getEvent().hasWorkflowExecutionTerminatedEventAttributes()
            && !record.hasInput());
  }

  private boolean hasRun(Predicate<RunState> condition) {
    return condition.test(state.getRun())
        || condition.test(state.getDeletedRun())
        || rows.hasRunRecord(record -> condition.test(record.getRun()));
  }

  private boolean hasLocalRecord(Predicate<TransitionRecord> condition) {
    boolean[] isFound = {false};
    rows.scanTransitions(
        localRanges,
        transition -> {
          isFound[0] = transition.getRecordsList().stream().anyMatch(condition);
          return !isFound[0];
        });
    return isFound[0];
  }
}
