package dev.anabranch.engine.run;

import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.RequestResult;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionResponse;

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

  public static StartResult fromStored(RequestResult stored) {
    return new StartResult(
        stored.getRunId(), stored.getFirstRunId(), stored.getStarted(), stored.getStatus());
  }

  public RequestResult toStored() {
    return RequestResult.newBuilder()
        .setRunId(runId)
        .setFirstRunId(firstRunId)
        .setStarted(started)
        .setStatus(status)
        .build();
  }

  public StartWorkflowExecutionResponse buildResponse() {
    return StartWorkflowExecutionResponse.newBuilder()
        .setRunId(runId)
        .setFirstExecutionRunId(firstRunId)
        .setStarted(started)
        .setStatus(status)
        .build();
  }
}
