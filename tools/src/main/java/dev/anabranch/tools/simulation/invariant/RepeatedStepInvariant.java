package dev.anabranch.tools.simulation.invariant;

import static com.google.common.base.Verify.verify;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.protobuf.ByteString;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.tools.simulation.client.CallRecord;
import dev.anabranch.tools.simulation.ledger.TransitionLedger;
import dev.anabranch.tools.simulation.ledger.WorkflowTree;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * If workers received one step twice without reporting a failure, every site's report of repeated
 * steps has both executions. A workflow with a deleted run is exempt.
 */
final class RepeatedStepInvariant implements Invariant {
  private final TransitionLedger ledger;
  private final Map<ByteString, DispatchedTask> unfailedTasksByToken = new LinkedHashMap<>();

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
  public void checkFinalState(FinalState state) {
    ListMultimap<Long, DispatchedTask> tasksByStep =
        Multimaps.index(unfailedTasksByToken.values(), RepeatedStepInvariant::getStepHash);
    for (List<DispatchedTask> tasks : Multimaps.asMap(tasksByStep).values()) {
      WorkflowTree tree = tasks.getFirst().startTransition().getTree();
      if (tasks.size() > 1 && state.trees().contains(tree) && !hasDeletedRun(tree)) {
        state.sites().forEach(site -> tasks.forEach(task -> checkReported(site, task)));
      }
    }
  }

  private static void checkReported(FinalState.SiteState site, DispatchedTask task) {
    TaskToken token = task.token();
    verify(
        site.repeatedSteps().stream()
            .filter(step -> step.getWorkflowId().equals(token.getWorkflowId()))
            .flatMap(step -> step.getExecutionsList().stream())
            .filter(execution -> execution.getStartId().equals(token.getStartTransitionId()))
            .anyMatch(execution -> execution.getScheduledEventId() == token.getScheduledEventId()),
        "%s does not report the repeated step with the scheduled event %s that %s started",
        site.name(),
        token.getScheduledEventId(),
        task.startTransition());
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
