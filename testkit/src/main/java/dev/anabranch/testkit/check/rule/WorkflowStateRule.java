package dev.anabranch.testkit.check.rule;

import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import dev.anabranch.testkit.check.record.CheckRecord;
import dev.anabranch.testkit.check.record.FinalRun;
import dev.anabranch.testkit.check.record.SdkPayloads;
import dev.anabranch.testkit.check.record.StepText;
import io.temporal.api.enums.v1.WorkflowTaskFailedCause;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Each final history is one that the checked workflow can produce. Event IDs have no gaps, and
 * neither workflow time nor failover version decreases. Each step's input matches the results and
 * signals before it, which a worker with another branch in its cache would get wrong. Each result
 * comes from an execution with that input. Each step, timer, child and update ends at most once, no
 * timer fires early, and each update returns its own ID.
 */
final class WorkflowStateRule implements Rule {
  @Override
  public List<String> findViolations(CheckRecord record) {
    List<String> violations = new ArrayList<>();
    for (FinalRun run : record.getFinalRuns()) {
      RunState state = new RunState();
      for (HistoryEvent event : run.events()) {
        if (!state.applyEvent(event)) {
          violations.add(
              "event %d of %s, %s, cannot follow the events before it"
                  .formatted(
                      event.getEventId(), ConvergenceRule.describeRun(run), event.getEventType()));
          break;
        }
      }
    }
    return violations;
  }

  private static final class RunState {
    private final Map<Long, Long> dueMillisByTimerEventId = new HashMap<>();
    private final Map<Long, String> inputsByPendingEventId = new HashMap<>();
    private final Set<Long> pendingChildEventIds = new HashSet<>();
    private final Set<String> pendingUpdateIds = new HashSet<>();
    private HistoryEvent previous = HistoryEvent.getDefaultInstance();
    private String previousResult = "";
    private long workflowTimeMillis;
    private int stepCount;
    private int signalCount;

    /** Returns false if the event is impossible in this state. */
    boolean applyEvent(HistoryEvent event) {
      boolean isInOrder =
          event.getEventId() == previous.getEventId() + 1
              && event.getVersion() >= previous.getVersion();
      previous = event;
      return isInOrder && applyAttributes(event);
    }

    private boolean applyAttributes(HistoryEvent event) {
      long timeMillis = Timestamps.toMillis(event.getEventTime());
      return switch (event.getEventType()) {
        case EVENT_TYPE_WORKFLOW_TASK_STARTED -> {
          long previousTimeMillis = workflowTimeMillis;
          workflowTimeMillis = timeMillis;
          yield timeMillis >= previousTimeMillis;
        }
        case EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED -> {
          signalCount++;
          yield true;
        }
        case EVENT_TYPE_ACTIVITY_TASK_SCHEDULED -> {
          String input =
              SdkPayloads.decodeText(event.getActivityTaskScheduledEventAttributes().getInput());
          inputsByPendingEventId.put(event.getEventId(), input);
          yield input.equals(StepText.formatInput(stepCount++, previousResult, signalCount));
        }
        case EVENT_TYPE_ACTIVITY_TASK_COMPLETED -> {
          var completed = event.getActivityTaskCompletedEventAttributes();
          previousResult = SdkPayloads.decodeText(completed.getResult());
          String input = inputsByPendingEventId.remove(completed.getScheduledEventId());
          yield input != null && StepText.isResultOf(input, previousResult);
        }
        case EVENT_TYPE_TIMER_STARTED -> {
          var delay = event.getTimerStartedEventAttributes().getStartToFireTimeout();
          dueMillisByTimerEventId.put(event.getEventId(), timeMillis + Durations.toMillis(delay));
          yield true;
        }
        case EVENT_TYPE_TIMER_FIRED -> {
          Long dueMillis =
              dueMillisByTimerEventId.remove(
                  event.getTimerFiredEventAttributes().getStartedEventId());
          yield dueMillis != null && timeMillis >= dueMillis;
        }
        case EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_INITIATED ->
            pendingChildEventIds.add(event.getEventId());
        case EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED ->
            pendingChildEventIds.remove(
                event.getChildWorkflowExecutionCompletedEventAttributes().getInitiatedEventId());
        case EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED ->
            pendingUpdateIds.add(
                event.getWorkflowExecutionUpdateAcceptedEventAttributes().getProtocolInstanceId());
        case EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_COMPLETED -> {
          var completed = event.getWorkflowExecutionUpdateCompletedEventAttributes();
          String updateId = completed.getMeta().getUpdateId();
          yield pendingUpdateIds.remove(updateId)
              && SdkPayloads.decodeText(completed.getOutcome().getSuccess()).equals(updateId);
        }
        case EVENT_TYPE_WORKFLOW_TASK_FAILED ->
            event.getWorkflowTaskFailedEventAttributes().getCause()
                != WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_NON_DETERMINISTIC_ERROR;
        default -> true;
      };
    }
  }
}
