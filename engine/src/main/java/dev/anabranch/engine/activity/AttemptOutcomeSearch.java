package dev.anabranch.engine.activity;

import com.google.protobuf.Message;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.engine.task.EventBuffer;
import dev.anabranch.engine.task.EventReferences;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.StepReceipt;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCanceledRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;

/** Finds the record that ended the attempt of a task token, and compares it with a report. */
public final class AttemptOutcomeSearch {
  private final TaskToken token;
  private final Message report;
  private boolean hasStarted;
  private boolean isReportStored;
  private StepReceipt receipt = StepReceipt.getDefaultInstance();
  private TransitionId originId = TransitionIds.NONE;

  public AttemptOutcomeSearch(TaskToken token, Message report) {
    this.token = token;
    this.report = report;
  }

  /**
   * Takes the transitions of a branch in order, from the one that started the attempt. Returns
   * whether the search needs the next one.
   */
  public boolean visitTransition(Transition transition) {
    for (TransitionRecord record : transition.getRecordsList()) {
      if (!hasStarted) {
        hasStarted =
            transition.getId().equals(token.getStartTransitionId())
                && record.getActivityAttemptStarted().getScheduledEventId()
                    == token.getScheduledEventId();
      } else if (endsAttempt(record)) {
        isReportStored = matchesReport(record);
        if (isReportStored && (record.hasStep() || record.hasFailedStep())) {
          receipt = record.hasStep() ? record.getStep() : record.getFailedStep();
          originId = receipt.getSalvaged() ? receipt.getResultOriginId() : transition.getId();
        }
        return false;
      }
    }
    return hasStarted;
  }

  /** Returns whether the attempt ended with the outcome and payload of the report. */
  public boolean isReportStored() {
    return isReportStored;
  }

  /** Returns the default instance unless the report is saved as the step's outcome. */
  public StepReceipt getReceipt() {
    return receipt;
  }

  /** Returns the transition that first saved the report as the step's outcome, or else no ID. */
  public TransitionId getOriginId() {
    return originId;
  }

  /** Returns whether {@code transition} salvages the outcome of {@link #getOriginId}. */
  public boolean isSalvagedBy(Transition transition) {
    return Transitions.getCompletedSteps(transition).stream()
        .map(CompletedStep::getReceipt)
        .filter(copy -> copy.getSalvaged() && copy.getResultOriginId().equals(originId))
        .anyMatch(
            copy ->
                copy.getStepKey() == receipt.getStepKey()
                    || (copy.hasInputKey() && copy.getInputKey() == receipt.getInputKey()));
  }

  private boolean endsAttempt(TransitionRecord record) {
    long eventId = token.getScheduledEventId();
    HistoryEvent event = EventBuffer.getNewEvent(record);
    return record.hasRunStarted()
        || record.getActivityAttemptReleased().getScheduledEventId() == eventId
        || record.getActivityAttemptFailed().getScheduledEventId() == eventId
        || (EventReferences.isOutcome(event)
            && EventReferences.getInitiatingEventId(event) == eventId);
  }

  private boolean matchesReport(TransitionRecord record) {
    HistoryEvent event = EventBuffer.getNewEvent(record);
    return switch (report) {
      case RespondActivityTaskCompletedRequest completion ->
          event.hasActivityTaskCompletedEventAttributes()
              && completion
                  .getResult()
                  .equals(event.getActivityTaskCompletedEventAttributes().getResult());
      case RespondActivityTaskCanceledRequest cancellation ->
          event.hasActivityTaskCanceledEventAttributes()
              && cancellation
                  .getDetails()
                  .equals(event.getActivityTaskCanceledEventAttributes().getDetails());
      case RespondActivityTaskFailedRequest failure when record.hasActivityAttemptFailed() ->
          ActivityRetries.truncateFailure(failure.getFailure())
              .equals(record.getActivityAttemptFailed().getFailure());
      case RespondActivityTaskFailedRequest failure ->
          event.hasActivityTaskFailedEventAttributes()
              && failure
                  .getFailure()
                  .equals(event.getActivityTaskFailedEventAttributes().getFailure());
      default -> false;
    };
  }
}
