package dev.anabranch.engine.run;

import dev.anabranch.engine.child.Orphans;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.protocol.transition.RunDeleted;
import dev.anabranch.protocol.transition.TransitionRecord;

/** Records the deletion of a run, after which the partition frees its history. */
public final class DeletionHandler {
  private DeletionHandler() {}

  /**
   * Deletes a run, and terminates it first if it is open.
   *
   * @param runId empty for the current run. The caller has checked that any other run exists.
   */
  public static void deleteRun(Decision decision, String runId) {
    String deletedRunId = runId.isEmpty() ? decision.requireRun(runId).getRunId() : runId;
    if (decision.hasOpenRun() && deletedRunId.equals(decision.getRun().getRunId())) {
      TerminateHandler.terminateByServer(decision, "Delete workflow execution");
    }
    decision.appendRecord(
        TransitionRecord.newBuilder()
            .setRunDeleted(RunDeleted.newBuilder().setRunId(deletedRunId)));
    Orphans.terminateUnadoptableOrphans(decision);
  }
}
