package dev.anabranch.engine.run;

import dev.anabranch.engine.state.Deadlines;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.RunDeleted;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.history.v1.HistoryEvent;

/** Records the deletion of a run, after which the partition frees its history. */
public final class DeletionHandler {
  private static final String TERMINATION_REASON = "Delete workflow execution";

  /** Lets the call that has terminated a run delete it, after its waiters have read the outcome. */
  private static final long COMPLETION_DELAY_MILLIS = 2_000;

  private DeletionHandler() {}

  /**
   * Terminates the run {@code runId} if it is open. It is deleted even if the caller then fails.
   */
  public static void beginDeletion(Decision decision, String runId) {
    if (decision.hasOpenRun() && runId.equals(decision.getRun().getRunId())) {
      TerminateHandler.terminateByServer(decision, TERMINATION_REASON);
    }
  }

  /** Returns whether {@link #beginDeletion} has written {@code event}. */
  public static boolean beginsDeletion(HistoryEvent event) {
    var termination = event.getWorkflowExecutionTerminatedEventAttributes();
    return termination.getReason().equals(TERMINATION_REASON)
        && termination.getIdentity().equals(Runs.SERVER_IDENTITY);
  }

  /** Returns when the deletion that has terminated {@code run} is completed, if there is one. */
  public static long getDeadlineMillis(RunState run) {
    return beginsDeletion(run.getCloseEvent())
        ? Times.toMillis(run.getCloseEvent().getEventTime()) + COMPLETION_DELAY_MILLIS
        : Deadlines.NONE;
  }

  /**
   * Deletes a run, and terminates it first if it is open.
   *
   * @param runId empty for the current run. The caller has checked that any other run exists.
   */
  public static void deleteRun(Decision decision, String runId) {
    String deletedRunId = runId.isEmpty() ? decision.requireRun(runId).getRunId() : runId;
    beginDeletion(decision, deletedRunId);
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setRunDeleted(RunDeleted.newBuilder().setRunId(deletedRunId)));
  }
}
