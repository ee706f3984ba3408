package dev.anabranch.engine.activity;

import com.google.protobuf.Message;
import dev.anabranch.engine.task.EventReferences;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.StepReceipt;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;

/** Compares workers' reports on activities with the outcomes that branches have saved. */
public final class ReportedOutcomes {
  private ReportedOutcomes() {}

  /** Returns false for a heartbeat or a cancellation, which no other branch takes over. */
  public static boolean canBeSalvaged(Message report) {
    return report instanceof RespondActivityTaskCompletedRequest
        || report instanceof RespondActivityTaskFailedRequest;
  }

  /** Returns whether {@code step} has the outcome and the payload of {@code report}. */
  public static boolean matchesStep(Message report, CompletedStep step) {
    return switch (report) {
      case RespondActivityTaskCompletedRequest completion ->
          !step.hasFailureEvent()
              && completion.getResult().equals(step.getCompletion().getResult());
      case RespondActivityTaskFailedRequest failure ->
          step.getFailureEvent().hasActivityTaskFailedEventAttributes()
              && failure
                  .getFailure()
                  .equals(
                      step.getFailureEvent().getActivityTaskFailedEventAttributes().getFailure());
      default -> false;
    };
  }

  /** Returns whether {@code step} is a salvaged copy of the outcome that {@code lostStep} has. */
  public static boolean isSalvageOf(CompletedStep step, CompletedStep lostStep) {
    StepReceipt copy = step.getReceipt();
    StepReceipt lost = lostStep.getReceipt();
    return copy.getSalvaged()
        && copy.getResultOriginId().equals(CompletedInputs.getResultOriginId(lostStep))
        && (copy.getStepKey() == lost.getStepKey()
            || (copy.hasInputKey() && copy.getInputKey() == lost.getInputKey()));
  }

  /** Returns the ID of the step's Scheduled event on the branch that has saved {@code step}. */
  public static long getScheduledEventId(CompletedStep step) {
    return step.hasFailureEvent()
        ? EventReferences.getInitiatingEventId(step.getFailureEvent())
        : step.getCompletion().getScheduledEventId();
  }
}
