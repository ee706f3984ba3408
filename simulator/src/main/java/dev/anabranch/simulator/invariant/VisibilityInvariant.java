package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import dev.anabranch.simulator.ledger.RunEvent;
import dev.anabranch.simulator.ledger.WorkflowTree;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import java.util.HashMap;
import java.util.Map;

/** Once converged, a site lists each run of the winning branch once, as it describes that run. */
final class VisibilityInvariant implements Invariant {
  @Override
  public void checkFinalState(FinalState state) {
    for (FinalState.SiteState site : state.sites()) {
      Map<String, WorkflowExecutionInfo> listedRuns = new HashMap<>();
      for (WorkflowExecutionInfo run : site.listedRuns()) {
        WorkflowExecution execution = run.getExecution();
        DescribeWorkflowExecutionResponse description =
            site.descriptions().get(execution.getRunId());
        verify(
            listedRuns.put(execution.getRunId(), run) == null
                && description != null
                && description.getWorkflowExecutionInfo().getStatus() == run.getStatus(),
            "%s lists run %s of %s as %s twice, or describes it otherwise",
            site.name(),
            execution.getRunId(),
            execution.getWorkflowId(),
            run.getStatus());
      }
      verify(
          site.runCount() == listedRuns.size(),
          "%s counts %s runs and lists %s",
          site.name(),
          site.runCount(),
          listedRuns.size());
      for (WorkflowTree tree : state.trees()) {
        for (RunEvent run : tree.getWinningTip().getRuns().values()) {
          verify(
              !run.isScripted()
                  || !site.descriptions().containsKey(run.getRunId())
                  || listedRuns.containsKey(run.getRunId()),
              "%s does not list the run that ends with %s",
              site.name(),
              run);
        }
      }
    }
  }
}
