package dev.anabranch.tools.simulation.invariant;

import static com.google.common.base.Verify.verify;

import dev.anabranch.engine.state.TaskTokens;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.tools.simulation.client.CallRecord;
import dev.anabranch.tools.simulation.ledger.RunEvent;
import dev.anabranch.tools.simulation.ledger.StoredTransition;
import dev.anabranch.tools.simulation.ledger.WorkflowTree;
import io.temporal.api.command.v1.Command;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * A run gets a re-injected signal only after it has accepted or rejected the updates that were
 * re-injected before it, unless a worker has tried to close the run without that signal. That task
 * must then fail.
 */
final class UpdateOrderInvariant implements Invariant {
  private final Set<TaskId> closingTaskIds = new HashSet<>();

  private record TaskId(String workflowId, TransitionId startId) {}

  @Override
  public void observeCall(CallRecord call) {
    if (call.request() instanceof RespondWorkflowTaskCompletedRequest request
        && request.getCommandsList().stream().anyMatch(UpdateOrderInvariant::closesRun)) {
      TaskToken token = TaskTokens.parseToken(request.getTaskToken());
      closingTaskIds.add(new TaskId(token.getWorkflowId(), token.getStartTransitionId()));
    }
  }

  @Override
  public void checkFinalState(FinalState state) {
    state.trees().forEach(this::checkTree);
  }

  private static boolean closesRun(Command command) {
    return command.hasCompleteWorkflowExecutionCommandAttributes()
        || command.hasFailWorkflowExecutionCommandAttributes()
        || command.hasCancelWorkflowExecutionCommandAttributes();
  }

  /** The signals before a pending termination of the chain do not wait. */
  private static boolean precedesTermination(WorkflowTree tree, StoredTransition transition) {
    RunEvent lastEvent = transition.findEventBefore(0);
    return lastEvent != null
        && tree.getWinningTip().getBranch().stream()
            .filter(later -> !transition.outranks(later))
            .flatMap(later -> later.getEvents().stream())
            .filter(event -> event.getRunId().equals(lastEvent.getRunId()))
            .filter(event -> event.getEvent().hasWorkflowExecutionTerminatedEventAttributes())
            .flatMap(event -> event.getTransition().getRecords().stream())
            .anyMatch(
                record ->
                    record.getEvent().hasWorkflowExecutionTerminatedEventAttributes()
                        && record.getInput().hasOriginId());
  }

  private void checkTree(WorkflowTree tree) {
    Set<String> undecidedIds = new TreeSet<>();
    Set<String> idsBeforeBufferedSignal = new TreeSet<>();
    boolean isTaskClosing = false;
    for (StoredTransition transition : tree.getWinningTip().getBranch()) {
      for (TransitionRecord record : transition.getRecords()) {
        HistoryEvent event = StoredTransition.getRecordedEvent(record);
        if (record.hasRunStarted()) {
          undecidedIds.clear();
        } else if (record.getUpdateAdmitted().hasReinjection()) {
          undecidedIds.add(record.getUpdateAdmitted().getRequest().getMeta().getUpdateId());
        }
        undecidedIds.remove(record.getUpdateRejected().getUpdateId());
        undecidedIds.remove(
            event.getWorkflowExecutionUpdateAcceptedEventAttributes().getProtocolInstanceId());
        if (event.hasWorkflowTaskStartedEventAttributes()
            || record.getTransientEvent().hasWorkflowTaskStartedEventAttributes()) {
          isTaskClosing =
              closingTaskIds.contains(new TaskId(tree.getWorkflowId(), transition.getId()));
        }
        if (record.hasBufferedEvent() && isReinjectedSignal(tree, record)) {
          idsBeforeBufferedSignal.addAll(undecidedIds);
        } else if (event.hasWorkflowTaskFailedEventAttributes()
            || event.hasWorkflowTaskTimedOutEventAttributes()
            || record.getTransientTaskDiscarded().getFailed()) {
          idsBeforeBufferedSignal.clear();
        }
        idsBeforeBufferedSignal.retainAll(undecidedIds);
        verify(
            !record.hasBufferFlushed() || idsBeforeBufferedSignal.isEmpty(),
            "%s flushes a re-injected signal before the workflow has got the updates %s",
            transition,
            idsBeforeBufferedSignal);
        verify(
            undecidedIds.isEmpty()
                || (record.hasBufferedEvent() && isTaskClosing)
                || !isReinjectedSignal(tree, record)
                || precedesTermination(tree, transition),
            "%s re-injects %s before the workflow has got the updates %s",
            transition,
            record.getInput().getInputId(),
            undecidedIds);
      }
    }
  }

  /** The retry of a late signal has an origin too, but on the winning branch. */
  private static boolean isReinjectedSignal(WorkflowTree tree, TransitionRecord record) {
    StoredTransition origin = tree.findTransition(record.getInput().getOriginId());
    return origin != null
        && !record.hasUndeliveredEvent()
        && StoredTransition.getRecordedEvent(record).hasWorkflowExecutionSignaledEventAttributes()
        && !tree.getWinningTip().descendsFrom(origin);
  }
}
