package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import dev.anabranch.protocol.state.TaskToken;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.simulator.ledger.RunEvent;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.ledger.WorkflowTree;
import dev.anabranch.simulator.worker.RivalTasks;
import io.temporal.api.common.v1.Payloads;

/**
 * While a site awaits the tail with an attempt, that attempt's report by a generated activity ID
 * completes no step with another input. Afterwards, the attempt's timeout ends the protection.
 */
final class ReportByIdInvariant implements Invariant {
  @Override
  public void checkFinalState(FinalState state) {
    for (WorkflowTree tree : state.trees()) {
      for (StoredTransition transition : tree.getTransitions()) {
        for (int index = 0; index < transition.getRecords().size(); index++) {
          checkRecord(transition, index);
        }
      }
    }
  }

  private static void checkRecord(StoredTransition transition, int recordIndex) {
    TransitionRecord record = transition.getRecords().get(recordIndex);
    var completion =
        StoredTransition.getRecordedEvent(record).getActivityTaskCompletedEventAttributes();
    TaskToken token = RivalTasks.findToken(completion.getResult());
    if (token == null || !record.hasStep() || record.getStep().getSalvaged()) {
      return;
    }
    StoredTransition start =
        requireNonNull(transition.getTree().findTransition(token.getStartTransitionId()));
    verify(
        start.wasKnownBefore(transition)
            || !start.isStoredAt(transition.getOriginSite())
            || getInput(
                    requireNonNull(start.getRuns().get(token.getRunId())),
                    token.getScheduledEventId())
                .equals(
                    getInput(
                        requireNonNull(transition.findEventBefore(recordIndex)),
                        completion.getScheduledEventId())),
        "%s completes a step with the result of another, which the stranded %s had started",
        transition,
        start);
  }

  private static Payloads getInput(RunEvent lastEvent, long scheduledEventId) {
    return lastEvent
        .getEventById(scheduledEventId)
        .getEvent()
        .getActivityTaskScheduledEventAttributes()
        .getInput();
  }
}
