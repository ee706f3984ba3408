package dev.anabranch.engine.activity;

import com.google.protobuf.Message;
import dev.anabranch.engine.history.TransitionIds;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.engine.task.EventBuffer;
import dev.anabranch.engine.task.EventReferences;
import dev.anabranch.protocol.identifiers.TransitionId;
import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCanceledRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
import org.jspecify.annotations.Nullable;

/** Finds the record that ended the attempt of a task token, and compares it with a report. */
public final class AttemptOutcomeSearch {
  private final TaskToken token;
  private final Message report;
  private boolean hasStarted;
  private boolean isReportStored;
  private @Nullable CompletedStep reportedStep;
  private TransitionId lastId = TransitionIds.NONE;

  public AttemptOutcomeSearch(TaskToken token, Message report) {
    this.token = token;
    this.report = report;
  }

  /**
   * Takes the transitions of a branch in order, from the one that started the attempt. Returns
   * whether the search needs the next one.
   */
  public boolean visitTransition(Transition transition) {
    lastId = transition.getId();
    for (TransitionRecord record : transition.getRecordsList()) {
      if (!hasStarted) {
        hasStarted =
            transition.getId().equals(token.getStartTransitionId())
                && record.getActivityAttemptStarted().getScheduledEventId()
                    == token.getScheduledEventId();
      } else if (endsAttempt(record)) {
        isReportStored = matchesReport(record);
        if (isReportStored && (record.hasStep() || record.hasFailedStep())) {
          reportedStep = Transitions.createStep(transition.getId(), token.getRunId(), record);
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

  /** Returns null unless the report is saved as the step's outcome. */
  public @Nullable CompletedStep findReportedStep() {
    return reportedStep;
  }

  /** Returns the transition that ended the attempt, or else the last one that was visited. */
  public TransitionId getLastId() {
    return lastId;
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
