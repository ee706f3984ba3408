package dev.anabranch.engine.reconciliation;

import dev.anabranch.engine.activity.Activities;
import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.task.WorkflowTaskFailures;
import dev.anabranch.protocol.state.PendingActivity;
import dev.anabranch.protocol.transition.CompletedStep;

/** Completes a pending activity with the result that a losing branch saved for the same step. */
public final class SalvageHandler {
  private SalvageHandler() {}

  /**
   * Returns false, and records nothing, unless the current run has the step pending.
   *
   * <p>Equal step keys mean the same run and the same sequence of activity types and inputs up to
   * this step. A key occurs once per run, so a result is salvaged at most once on a branch.
   */
  public static boolean salvageStep(Decision decision, CompletedStep step) {
    long stepKey = step.getReceipt().getStepKey();
    PendingActivity activity =
        Runs.findFirst(
            decision.getRun().getActivitiesList(), pending -> pending.getStepKey() == stepKey);
    if (activity == null || !step.getRunId().equals(decision.getRun().getRunId())) {
      return false;
    }
    WorkflowTaskFailures.replaceTaskOfEarlierVersion(decision);
    PendingActivity salvaged =
        activity.toBuilder()
            .clearStartTransitionId()
            .setAttempt(step.getReceipt().getAttempt())
            .setWorkerIdentity(step.getCompletion().getIdentity())
            .build();
    Activities.completeActivity(decision, salvaged, step.getCompletion(), /* salvaged= */ true);
    return true;
  }
}
