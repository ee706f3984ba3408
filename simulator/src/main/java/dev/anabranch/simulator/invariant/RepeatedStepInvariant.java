package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import dev.anabranch.protocol.reconciliation.ExecutionStatus;
import dev.anabranch.protocol.reconciliation.RepeatedStep;
import dev.anabranch.protocol.reconciliation.StepExecution;
import dev.anabranch.protocol.reconciliation.StepOutcome;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.protocol.transition.ActivityAttemptFailed;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.protocol.transition.WorkflowMessage;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.TransitionLedger;
import dev.anabranch.simulator.ledger.WorkflowTree;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * If workers received one step twice without reporting a failure, every site's report of repeated
 * steps has both executions. It also has a step that two children ran, if no branch of their common
 * ancestor started both. A workflow with a deleted run is exempt. A step that it calls repeated has
 * one input and two completions.
 */
final class RepeatedStepInvariant implements Invariant {
  private final TransitionLedger ledger;
  private final Map<ByteString, DispatchedTask> unfailedTasksByToken = new LinkedHashMap<>();
  private final ListMultimap<String, StoredTransition> initiationsByStartId =
      ArrayListMultimap.create();

  RepeatedStepInvariant(TransitionLedger ledger) {
    this.ledger = ledger;
  }

  @Override
  public void observeCall(CallRecord call) {
    for (DispatchedTask dispatch : DispatchedTask.extractTasks(call, ledger)) {
      if (dispatch.task() instanceof PollActivityTaskQueueResponse task) {
        unfailedTasksByToken.put(task.getTaskToken(), dispatch);
      }
    }
    if (call.request() instanceof RespondActivityTaskFailedRequest failure) {
      unfailedTasksByToken.remove(failure.getTaskToken());
    }
  }

  @Override
  public void observeTransition(StoredTransition transition) {
    transition.getRecords().stream()
        .map(TransitionRecord::getMessageEnqueued)
        .filter(WorkflowMessage::hasChildStart)
        .forEach(start -> initiationsByStartId.put(start.getId(), transition));
    for (TransitionRecord record : transition.getRecords()) {
      ActivityAttemptFailed failed = record.getActivityAttemptFailed();
      if (failed.getFailure().hasApplicationFailureInfo()) {
        removeFailedTask(transition, failed.getScheduledEventId());
      }
    }
  }

  /** A worker's report can be stored although its call never ends, and so is never observed. */
  private void removeFailedTask(StoredTransition failure, long scheduledEventId) {
    for (StoredTransition ancestor : failure.getBranch().reversed()) {
      if (ancestor.getRecords().stream()
          .anyMatch(
              record ->
                  record.getActivityAttemptStarted().getScheduledEventId() == scheduledEventId)) {
        unfailedTasksByToken
            .values()
            .removeIf(
                task ->
                    task.startTransition().equals(ancestor)
                        && task.token().getScheduledEventId() == scheduledEventId);
        return;
      }
    }
  }

  @Override
  public void checkFinalState(FinalState state) {
    ListMultimap<Long, DispatchedTask> tasksByStep =
        Multimaps.index(unfailedTasksByToken.values(), RepeatedStepInvariant::getStepHash);
    for (List<DispatchedTask> tasks : Multimaps.asMap(tasksByStep).values()) {
      WorkflowTree tree = tasks.getFirst().startTransition().getTree();
      if (tasks.size() > 1 && state.trees().contains(tree) && !hasDeletedRun(tree)) {
        state.sites().forEach(site -> tasks.forEach(task -> checkReported(site, task)));
      }
    }
    checkRestartedChildren(state);
    state.sites().forEach(site -> site.repeatedSteps().forEach(step -> checkOutcome(site, step)));
  }

  /** Equal steps are matched one to one, so one task of a pair can lack a counterpart. */
  private void checkRestartedChildren(FinalState state) {
    List<DispatchedTask> tasks =
        unfailedTasksByToken.values().stream()
            .filter(task -> state.trees().contains(task.startTransition().getTree()))
            .filter(task -> isWinning(task.startTransition()))
            .toList();
    for (Collection<DispatchedTask> equalTasks :
        Multimaps.index(tasks, RepeatedStepInvariant::getWorkflowIdAndInput).asMap().values()) {
      List<DispatchedTask> candidates = List.copyOf(equalTasks);
      for (int index = 1; index < candidates.size(); index++) {
        DispatchedTask later = candidates.get(index);
        candidates.subList(0, index).stream()
            .filter(earlier -> haveRivalAncestors(earlier, later))
            .forEach(earlier -> checkEitherReported(state, earlier, later));
      }
    }
  }

  private boolean haveRivalAncestors(DispatchedTask first, DispatchedTask second) {
    List<StoredTransition> firstStarts = List.of(first.startTransition());
    List<StoredTransition> secondStarts = List.of(second.startTransition());
    while (!firstStarts.isEmpty() && !secondStarts.isEmpty()) {
      WorkflowTree tree = firstStarts.getFirst().getTree();
      if (!tree.equals(secondStarts.getFirst().getTree()) || hasDeletedRun(tree)) {
        return false;
      }
      if (Lists.cartesianProduct(firstStarts, secondStarts).stream()
          .noneMatch(pair -> shareBranch(pair.getFirst(), pair.getLast()))) {
        return true;
      }
      firstStarts = listInitiations(firstStarts.getFirst());
      secondStarts = listInitiations(secondStarts.getFirst());
    }
    return false;
  }

  /** Returns the parent's transitions that start or adopt the chain of {@code transition}. */
  private List<StoredTransition> listInitiations(StoredTransition transition) {
    String startId =
        transition.getBranch().stream()
            .flatMap(ancestor -> ancestor.getRecords().stream())
            .filter(TransitionRecord::hasRunStarted)
            .map(record -> record.getRunStarted().getParentMessageId())
            .reduce("", (_, later) -> later);
    return initiationsByStartId.get(startId);
  }

  private static boolean shareBranch(StoredTransition first, StoredTransition second) {
    return first.descendsFrom(second) || second.descendsFrom(first);
  }

  private static boolean isWinning(StoredTransition transition) {
    return transition.getTree().getWinningTip().descendsFrom(transition);
  }

  private static void checkEitherReported(
      FinalState state, DispatchedTask first, DispatchedTask second) {
    for (FinalState.SiteState site : state.sites()) {
      verify(
          isReported(site, first) || isReported(site, second),
          "%s does not report the step of a restarted child that %s and %s started",
          site.name(),
          first.startTransition(),
          second.startTransition());
    }
  }

  private static void checkOutcome(FinalState.SiteState site, RepeatedStep step) {
    List<StepExecution> executions = step.getExecutionsList();
    long inputCount = executions.stream().map(StepExecution::getInput).distinct().count();
    long completionCount =
        executions.stream()
            .filter(each -> each.getStatus() == ExecutionStatus.EXECUTION_STATUS_COMPLETED)
            .count();
    verify(
        step.getOutcome() != StepOutcome.STEP_OUTCOME_REPEATED
            || (inputCount == 1 && completionCount > 1),
        "%s reports a repeated step of %s with %s inputs and %s completions",
        site.name(),
        step.getWorkflowId(),
        inputCount,
        completionCount);
  }

  private static void checkReported(FinalState.SiteState site, DispatchedTask task) {
    verify(
        isReported(site, task),
        "%s does not report the repeated step with the scheduled event %s that %s started",
        site.name(),
        task.token().getScheduledEventId(),
        task.startTransition());
  }

  private static boolean isReported(FinalState.SiteState site, DispatchedTask task) {
    TaskToken token = task.token();
    return site.repeatedSteps().stream()
        .flatMap(step -> step.getExecutionsList().stream())
        .filter(execution -> execution.getWorkflowId().equals(token.getWorkflowId()))
        .filter(execution -> execution.getStartId().equals(token.getStartTransitionId()))
        .anyMatch(execution -> execution.getScheduledEventId() == token.getScheduledEventId());
  }

  private static Map.Entry<String, Payloads> getWorkflowIdAndInput(DispatchedTask task) {
    return Map.entry(
        task.token().getWorkflowId(), ((PollActivityTaskQueueResponse) task.task()).getInput());
  }

  private static long getStepHash(DispatchedTask task) {
    return task.getLastEvent()
        .getEventById(task.token().getScheduledEventId())
        .getScheduledStepsHash();
  }

  private static boolean hasDeletedRun(WorkflowTree tree) {
    return tree.getTransitions().stream()
        .flatMap(transition -> transition.getRecords().stream())
        .anyMatch(TransitionRecord::hasRunDeleted);
  }
}
