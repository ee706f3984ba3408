package dev.anabranch.engine.run;

import static io.temporal.api.enums.v1.ContinueAsNewInitiator.CONTINUE_AS_NEW_INITIATOR_CRON_SCHEDULE;
import static io.temporal.api.enums.v1.ContinueAsNewInitiator.CONTINUE_AS_NEW_INITIATOR_RETRY;
import static io.temporal.api.enums.v1.RetryState.RETRY_STATE_RETRY_POLICY_NOT_SET;

import dev.anabranch.engine.state.Decision;
import dev.anabranch.engine.state.RetryPolicies;
import dev.anabranch.engine.state.RetryPolicies.RetryOutcome;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.protocol.state.RunState;
import io.temporal.api.enums.v1.RetryState;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.history.v1.WorkflowExecutionStartedEventAttributes;
import org.jspecify.annotations.Nullable;

/** Decides whether a retry policy or a cron schedule starts another run when one closes. */
final class Successors {
  /**
   * What follows a run that failed or timed out.
   *
   * @param nextStart the first event of the next run, or null if the chain ends
   */
  record Succession(
      RetryState retryState, WorkflowExecutionStartedEventAttributes.@Nullable Builder nextStart) {}

  private Successors() {}

  static Succession decideAfterFailure(Decision decision, Failure failure) {
    RunState run = decision.getRun();
    RetryOutcome outcome = evaluateRetry(decision, failure);
    var nextStart =
        outcome.isRetry()
            ? run.getStart().toBuilder()
                .setInitiator(CONTINUE_AS_NEW_INITIATOR_RETRY)
                .setAttempt(run.getStart().getAttempt() + 1)
                .setFirstWorkflowTaskBackoff(Times.toDuration(outcome.delayMillis()))
            : createCronStart(decision);
    return new Succession(
        outcome.state(), nextStart == null ? null : nextStart.setContinuedFailure(failure));
  }

  /**
   * Returns the first event of the next run on the cron schedule, or null if there is none. A
   * cancellation request ends the chain only if the run closes as canceled.
   */
  static WorkflowExecutionStartedEventAttributes.@Nullable Builder createCronStart(
      Decision decision) {
    RunState run = decision.getRun();
    String schedule = run.getStart().getCronSchedule();
    if (schedule.isEmpty() || RunTimeouts.getExpirationMillis(run) <= decision.getTimeMillis()) {
      return null;
    }
    long backoffMillis =
        CronSchedules.getBackoffMillis(
            schedule, Runs.getExecutionTimeMillis(run), decision.getTimeMillis());
    return run.getStart().toBuilder()
        .setInitiator(CONTINUE_AS_NEW_INITIATOR_CRON_SCHEDULE)
        .setAttempt(1)
        .clearContinuedFailure()
        .setFirstWorkflowTaskBackoff(Times.toDuration(backoffMillis));
  }

  private static RetryOutcome evaluateRetry(Decision decision, Failure failure) {
    RunState run = decision.getRun();
    if (!run.getStart().hasRetryPolicy()) {
      return RetryOutcome.stop(RETRY_STATE_RETRY_POLICY_NOT_SET);
    }
    return RetryPolicies.evaluatePolicy(
        run.getStart().getRetryPolicy(),
        run.getStart().getAttempt(),
        failure,
        decision.getTimeMillis(),
        RunTimeouts.getExpirationMillis(run));
  }
}
