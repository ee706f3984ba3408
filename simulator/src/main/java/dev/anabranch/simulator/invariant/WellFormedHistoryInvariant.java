package dev.anabranch.simulator.invariant;

import static com.google.common.base.Verify.verify;

import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.simulator.ledger.RunEvent;
import dev.anabranch.simulator.ledger.StoredTransition;
import io.temporal.api.history.v1.HistoryEvent;

/** Every branch is a history that an SDK can replay, and no timer fires early in workflow time. */
final class WellFormedHistoryInvariant implements Invariant {
  @Override
  public void observeTransition(StoredTransition transition) {
    for (RunEvent current : transition.getEvents()) {
      RunEvent previous = current.findPrevious();
      HistoryEvent event = current.getEvent();
      if (previous == null) {
        verify(
            event.getEventId() == 1 && event.hasWorkflowExecutionStartedEventAttributes(),
            "a run begins with %s",
            current);
      } else {
        verify(canFollow(previous, event), "%s cannot follow %s", current, previous);
      }
      if (event.hasTimerFiredEventAttributes()) {
        checkTimer(current);
      }
    }
    StoredTransition parent = transition.findParent();
    verify(
        parent == null
            || parent.getTransition().getTimestampMillis()
                <= transition.getTransition().getTimestampMillis(),
        "workflow time runs backwards in %s",
        transition);
  }

  private static boolean canFollow(RunEvent previous, HistoryEvent event) {
    boolean endsTask =
        event.hasWorkflowTaskCompletedEventAttributes()
            || event.hasWorkflowTaskFailedEventAttributes()
            || event.hasWorkflowTaskTimedOutEventAttributes();
    return !previous.closesRun()
        && event.getEventId() == previous.getEvent().getEventId() + 1
        && (endsTask || !previous.getEvent().hasWorkflowTaskStartedEventAttributes());
  }

  private static void checkTimer(RunEvent fired) {
    long startedEventId = fired.getEvent().getTimerFiredEventAttributes().getStartedEventId();
    HistoryEvent started = fired.getEventById(startedEventId).getEvent();
    long dueMillis =
        Timestamps.toMillis(started.getEventTime())
            + Durations.toMillis(started.getTimerStartedEventAttributes().getStartToFireTimeout());
    verify(Timestamps.toMillis(fired.getEvent().getEventTime()) >= dueMillis, "%s is early", fired);
  }
}
