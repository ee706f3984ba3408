package dev.anabranch.server.archive;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.protocol.identifiers.TransitionId;
import io.temporal.api.common.v1.WorkflowType;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.util.List;
import java.util.Set;

/**
 * The contents of one batch. Its JSON form is public: docs/archive.md describes it.
 *
 * @param failoverVersion with {@code originSequence}, the last transition that the batch reflects
 * @param writerVersion the failover version that wrote the batch, or 0 if it is not recorded
 */
public record Manifest(
    int formatVersion,
    long failoverVersion,
    long originSequence,
    @JsonInclude(Include.NON_DEFAULT) long writerVersion,
    List<Run> runs,
    List<Supersession> supersessions,
    List<String> removedRunIds) {
  static final int FORMAT_VERSION = 1;

  /**
   * A closed run. {@code offset} counts from the end of the manifest.
   *
   * @param closeVersion with {@code closeSequence}, the last transition of the run. Both are 0
   *     before release 0.5.0, and are then omitted so that a removal never lengthens a manifest
   */
  public record Run(
      String workflowId,
      String runId,
      String workflowType,
      String taskQueue,
      WorkflowExecutionStatus status,
      long startTimeMillis,
      long closeTimeMillis,
      long historyLength,
      long offset,
      long length,
      int checksum,
      @JsonInclude(Include.NON_DEFAULT) long closeVersion,
      @JsonInclude(Include.NON_DEFAULT) long closeSequence) {

    public WorkflowExecutionInfo buildExecutionInfo() {
      return WorkflowExecutionInfo.newBuilder()
          .setExecution(Runs.toExecution(workflowId, runId))
          .setType(WorkflowType.newBuilder().setName(workflowType))
          .setTaskQueue(taskQueue)
          .setStatus(status)
          .setStartTime(Timestamps.fromMillis(startTimeMillis))
          .setCloseTime(Timestamps.fromMillis(closeTimeMillis))
          .setHistoryLength(historyLength)
          .build();
    }
  }

  /** A reopening or a reset has continued the run {@code runId} as {@code newRunId}. */
  public record Supersession(String workflowId, String runId, String newRunId, long timeMillis) {}

  /** Returns the last transition of {@code run}, or that of the batch if the run names none. */
  public TransitionId getCloseId(Run run) {
    return run.closeSequence() == 0
        ? TransitionIds.createId(failoverVersion, originSequence)
        : TransitionIds.createId(run.closeVersion(), run.closeSequence());
  }

  /** Returns this manifest without the entries of the runs {@code runIds}. */
  Manifest removeRuns(Set<String> runIds) {
    return new Manifest(
        formatVersion,
        failoverVersion,
        originSequence,
        writerVersion,
        runs.stream().filter(run -> !runIds.contains(run.runId())).toList(),
        supersessions.stream().filter(entry -> !runIds.contains(entry.newRunId())).toList(),
        removedRunIds);
  }
}
