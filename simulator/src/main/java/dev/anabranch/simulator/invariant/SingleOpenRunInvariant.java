package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import dev.anabranch.simulator.client.CallRecord;
import dev.anabranch.simulator.ledger.RunEvent;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.WorkflowTree;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsResponse;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;

/** At any site, each workflow ID has at most one open run: on each branch, and in each answer. */
final class SingleOpenRunInvariant implements Invariant {
  @Override
  public void observeTransition(StoredTransition transition) {
    for (int index = 0; index < transition.getRecords().size(); index++) {
      RunEvent previous = transition.findEventBefore(index);
      verify(
          !transition.getRecords().get(index).hasRunStarted()
              || previous == null
              || previous.closesRun(),
          "%s starts a run while the previous one ends with %s",
          transition,
          previous);
    }
  }

  @Override
  public void observeCall(CallRecord call) {
    if (call.response() instanceof ListWorkflowExecutionsResponse page) {
      Set<String> openWorkflowIds = new HashSet<>();
      for (WorkflowExecutionInfo run : page.getExecutionsList()) {
        String workflowId = run.getExecution().getWorkflowId();
        verify(
            !isRunning(run) || openWorkflowIds.add(workflowId),
            "%s lists two open runs of %s",
            call.site(),
            workflowId);
      }
    }
  }

  @Override
  public void checkFinalState(FinalState state) {
    Set<String> expectedRunIds = new TreeSet<>();
    for (WorkflowTree tree : state.trees()) {
      if (tree.getWinningTip().isOpen()) {
        expectedRunIds.add(requireNonNull(tree.getWinningTip().findLastEvent()).getRunId());
      }
    }
    for (FinalState.SiteState site : state.sites()) {
      Set<String> openRunIds =
          Maps.filterValues(site.descriptions(), run -> isRunning(run.getWorkflowExecutionInfo()))
              .keySet();
      verify(
          openRunIds.equals(expectedRunIds),
          "%s describes the runs %s as open, expected %s",
          site.name(),
          openRunIds,
          expectedRunIds);
    }
  }

  private static boolean isRunning(WorkflowExecutionInfo run) {
    return run.getStatus() == WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING
        || run.getStatus() == WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_PAUSED;
  }
}
