package dev.anabranch.engine.run;

import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.state.RunState;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;

/**
 * The run that a start request resolved to.
 *
 * @param started false if the request found a run that another request had started
 */
public record StartResult(
    String runId, String firstRunId, boolean started, WorkflowExecutionStatus status) {

  public static StartResult fromRun(RunState run, boolean started) {
    return new StartResult(run.getRunId(), Runs.getFirstRunId(run), started, run.getStatus());
  }
}
