package dev.anabranch.server.leader.request;

import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.state.RunState;
import io.temporal.api.common.v1.WorkflowExecution;

/**
 * The run that a request names. If both IDs are empty, it means whichever run is current.
 *
 * @param firstRunId names a chain of runs, and takes precedence over {@code runId}
 */
public record RunSelector(String runId, String firstRunId) {
  public static final RunSelector CURRENT_RUN = new RunSelector("", "");

  public RunSelector(WorkflowExecution execution, String firstRunId) {
    this(execution.getRunId(), firstRunId);
  }

  /** Returns whether the request names {@code run} or its chain by ID. */
  boolean namesRun(RunState run) {
    return firstRunId.isEmpty()
        ? !runId.isEmpty() && runId.equals(run.getRunId())
        : firstRunId.equals(Runs.getFirstRunId(run));
  }

  public boolean selectsRun(RunState currentRun) {
    return equals(CURRENT_RUN) || namesRun(currentRun);
  }
}
