package dev.anabranch.engine.reconciliation;

import dev.anabranch.engine.state.Fingerprints;
import dev.anabranch.engine.state.Transitions;
import dev.anabranch.engine.task.EventBuffer;
import dev.anabranch.engine.task.EventReferences;
import dev.anabranch.protocol.transition.CompletedStep;
import dev.anabranch.protocol.transition.StepReceipt;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Derives the salvageable steps of one run from its events. A <em>legacy</em> step was written
 * before format version 3: its key lacks the task queue, and its failure has no receipt.
 *
 * <p>Two steps are the same if their <em>full keys</em> are equal: the keys that they would have if
 * no step of the run were a legacy step. Each lost outcome gets the key that the winning branch has
 * given to the same step, or will give to it.
 */
public final class LegacySteps {
  private final String runId;
  private final Map<Long, Long> winningKeysByFullKey = new HashMap<>();
  private final Set<Long> winningKeys = new HashSet<>();
  private final Set<Long> endedWinningKeys = new HashSet<>();

  public LegacySteps(String runId) {
    this.runId = runId;
  }

  /** The visitor takes the winning branch from the run's start, before any losing branch. */
  public Consumer<Transition> createWinnerVisitor() {
    return new BranchVisitor(
        /* isWinner= */ true, step -> endedWinningKeys.add(step.getReceipt().getStepKey()));
  }

  /**
   * The visitor takes one losing branch from the run's start. {@code stepConsumer} receives the
   * outcomes of the steps that have not ended on the winning branch.
   */
  public Consumer<Transition> createLoserVisitor(Consumer<CompletedStep> stepConsumer) {
    return new BranchVisitor(
        /* isWinner= */ false,
        step -> {
          if (!endedWinningKeys.contains(step.getReceipt().getStepKey())) {
            stepConsumer.accept(step);
          }
        });
  }

  static boolean isFailure(HistoryEvent event) {
    return event.hasActivityTaskFailedEventAttributes()
        || event.hasActivityTaskTimedOutEventAttributes();
  }

  private final class BranchVisitor implements Consumer<Transition> {
    private final boolean isWinner;
    private final Consumer<CompletedStep> stepConsumer;
    private final Map<Long, StepReceipt.Builder> receiptsByScheduledEventId = new HashMap<>();
    private String runQueueName = "";
    private long lastFullKey = Fingerprints.getInitialStepKey(runId);
    private long lastKey = lastFullKey;

    BranchVisitor(boolean isWinner, Consumer<CompletedStep> stepConsumer) {
      this.isWinner = isWinner;
      this.stepConsumer = stepConsumer;
    }

    @Override
    public void accept(Transition transition) {
      Transitions.visitRecords(
          transition,
          (recordRunId, record) -> {
            if (recordRunId.equals(runId)) {
              addRecord(transition, record);
            }
          });
    }

    private void addRecord(Transition transition, TransitionRecord record) {
      HistoryEvent event =
          record.hasInheritedEvent() ? record.getInheritedEvent() : EventBuffer.getNewEvent(record);
      switch (event.getEventType()) {
        case EVENT_TYPE_WORKFLOW_EXECUTION_STARTED ->
            runQueueName =
                event.getWorkflowExecutionStartedEventAttributes().getTaskQueue().getName();
        case EVENT_TYPE_ACTIVITY_TASK_SCHEDULED -> addStep(event, record.getStepKeyHasTaskQueue());
        case EVENT_TYPE_ACTIVITY_TASK_STARTED -> {
          var started = event.getActivityTaskStartedEventAttributes();
          receiptsByScheduledEventId.computeIfPresent(
              started.getScheduledEventId(),
              (_, receipt) -> receipt.setAttempt(started.getAttempt()));
        }
        default -> {
          if (record.hasStep() || isFailure(event)) {
            addOutcome(transition, record, EventReferences.getInitiatingEventId(event));
          }
        }
      }
    }

    private void addStep(HistoryEvent event, boolean keyHasTaskQueue) {
      var activity = event.getActivityTaskScheduledEventAttributes();
      String queueName = activity.getTaskQueue().getName();
      boolean isOnOtherQueue = !queueName.equals(runQueueName);
      lastFullKey = Fingerprints.getStepKey(lastFullKey, activity);
      if (isOnOtherQueue) {
        lastFullKey = Fingerprints.addTaskQueue(lastFullKey, queueName);
      }
      lastKey = Fingerprints.getStepKey(lastKey, activity);
      // A winning key can equal that of another step, if it lacks its task queue.
      if (isWinner ? keyHasTaskQueue : (isOnOtherQueue || winningKeys.contains(lastKey))) {
        lastKey = Fingerprints.addTaskQueue(lastKey, queueName);
      }
      if (isWinner) {
        winningKeysByFullKey.put(lastFullKey, lastKey);
        winningKeys.add(lastKey);
      } else {
        lastKey = winningKeysByFullKey.getOrDefault(lastFullKey, lastKey);
      }
      receiptsByScheduledEventId.put(
          event.getEventId(),
          StepReceipt.newBuilder()
              .setStepKey(lastKey)
              .setActivityId(activity.getActivityId())
              .setActivityType(activity.getActivityType().getName())
              .setAttempt(1));
    }

    private void addOutcome(Transition transition, TransitionRecord record, long scheduledEventId) {
      StepReceipt.Builder receipt = receiptsByScheduledEventId.remove(scheduledEventId);
      // A buffered outcome occurs again when the buffer is flushed.
      if (receipt == null) {
        return;
      }
      TransitionRecord.Builder keyed = record.toBuilder();
      if (record.hasStep()) {
        keyed.getStepBuilder().setStepKey(receipt.getStepKey());
      } else if (record.hasFailedStep()) {
        keyed.getFailedStepBuilder().setStepKey(receipt.getStepKey());
      } else {
        keyed.setFailedStep(receipt);
      }
      stepConsumer.accept(Transitions.createStep(transition.getId(), runId, keyed.build()));
    }
  }
}
