package dev.anabranch.testkit.check.record;

import com.google.common.primitives.ImmutableIntArray;
import java.util.List;

/** One fact that a client or worker learned from one call. Times are on the checker's clock. */
public sealed interface Observation {
  Call call();

  String workflowId();

  /** The kinds of client write. */
  enum WriteKind {
    START,
    SIGNAL,
    UPDATE,
    RESET
  }

  /**
   * An acknowledged client write.
   *
   * @param runId empty if the response names no run
   * @param inputId the payload of a signal or the ID of an update, otherwise empty
   */
  record Write(Call call, String workflowId, String runId, WriteKind kind, String inputId)
      implements Observation {}

  /** A workflow task that a worker received. The server reports {@code startedMillis}. */
  record WorkflowTask(Call call, String workflowId, String runId, long startedMillis)
      implements Observation {}

  /** An activity task that a worker received. The server reports both times. */
  record StepDispatch(
      Call call,
      String workflowId,
      String runId,
      String activityId,
      String input,
      int attempt,
      long scheduledMillis,
      long startedMillis)
      implements Observation {}

  /** An acknowledged completion. Each execution of a step has a unique {@code result}. */
  record SavedStep(Call call, StepDispatch dispatch, String result) implements Observation {
    @Override
    public String workflowId() {
      return dispatch.workflowId();
    }
  }

  /** A completion whose call failed, and which the site can have stored. */
  record FailedCompletion(Call call, String workflowId, String result) implements Observation {}

  /**
   * Consecutive events of a run.
   *
   * @param reachesEnd whether the site said that the run has no further event
   */
  record HistoryView(
      Call call,
      String workflowId,
      String runId,
      long firstEventId,
      ImmutableIntArray eventHashes,
      boolean reachesEnd)
      implements Observation {}

  /** The site reported that the partition's log is confirmed up to {@code sequence} (R9). */
  record Confirmation(Call call, int partitionIndex, long failoverVersion, long sequence)
      implements Observation {
    @Override
    public String workflowId() {
      return "";
    }
  }

  /** A run that the site described as open. */
  record OpenRun(Call call, String workflowId, String runId) implements Observation {}

  /** The open runs of one workflow ID in one list response. */
  record OpenRunList(Call call, String workflowId, List<String> runIds) implements Observation {}
}
