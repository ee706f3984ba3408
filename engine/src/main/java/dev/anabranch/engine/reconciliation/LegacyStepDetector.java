package dev.anabranch.engine.reconciliation;

import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.engine.task.EventBuffer;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.HashSet;
import java.util.Set;

/**
 * Tells whether transitions can hold {@link LegacySteps}, without the rest of their branch. It has
 * no false negatives.
 */
public final class LegacyStepDetector {
  /** The task queues of the activities whose keys lack them. */
  private final Set<RunQueue> omittedQueues = new HashSet<>();

  private boolean hasFailureWithoutReceipt;

  private record RunQueue(String runId, String queueName) {}

  public LegacyStepDetector(Transition... transitions) {
    for (Transition transition : transitions) {
      addTransition(transition);
    }
  }

  public void addTransition(Transition transition) {
    boolean flushesBuffer =
        transition.getRecordsList().stream().anyMatch(TransitionRecord::hasBufferFlushed);
    Transitions.visitRecords(
        transition,
        (runId, record) -> {
          HistoryEvent event = EventBuffer.getNewEvent(record);
          if (event.hasActivityTaskScheduledEventAttributes() && !record.getStepKeyHasTaskQueue()) {
            var activity = event.getActivityTaskScheduledEventAttributes();
            omittedQueues.add(new RunQueue(runId, activity.getTaskQueue().getName()));
          }
          // A flushed event has the time, and lacks the receipt, of the record that buffered it.
          hasFailureWithoutReceipt |=
              LegacySteps.isFailure(event)
                  && !record.hasFailedStep()
                  && (!flushesBuffer
                      || Times.toMillis(event.getEventTime()) == transition.getTimestampMillis());
        });
  }

  /** An activity of another run than {@code knownRun} counts, as that run's queue is unknown. */
  public boolean mayHaveLegacySteps(RunState knownRun) {
    var runQueue = new RunQueue(knownRun.getRunId(), knownRun.getStart().getTaskQueue().getName());
    return hasFailureWithoutReceipt || !omittedQueues.stream().allMatch(runQueue::equals);
  }

  /** Ignores the task queues of other runs. */
  public boolean mayHaveLegacyStepsOf(RunState run) {
    String queueName = run.getStart().getTaskQueue().getName();
    return hasFailureWithoutReceipt
        || omittedQueues.stream()
            .anyMatch(
                queue ->
                    queue.runId().equals(run.getRunId()) && !queue.queueName().equals(queueName));
  }
}
