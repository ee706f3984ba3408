package dev.anabranch.simulator.worker;

import dev.anabranch.simulator.client.TextPayloads;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.update.v1.Meta;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The updates of one run that each execute an activity. The result of such an update is its ID and
 * the activity's result, so it differs between executions.
 */
final class ActivityUpdates {
  private static final String ACTIVITY_ID_PREFIX = "update-";
  private static final Duration ACTIVITY_DURATION = Duration.ofMillis(200);

  private final ScriptRegistry scripts;
  private final Map<Long, String> updateIdsByScheduledEventId = new HashMap<>();
  private final Map<String, String> resultsByUpdateId = new LinkedHashMap<>();

  ActivityUpdates(ScriptRegistry scripts) {
    this.scripts = scripts;
  }

  boolean hasRunningActivity() {
    return !updateIdsByScheduledEventId.isEmpty();
  }

  /** Returns whether {@code event} belongs to an update, and not to the script. */
  boolean applyEvent(HistoryEvent event) {
    return switch (event.getEventType()) {
      case EVENT_TYPE_ACTIVITY_TASK_SCHEDULED -> recordActivity(event);
      case EVENT_TYPE_ACTIVITY_TASK_COMPLETED -> {
        var completion = event.getActivityTaskCompletedEventAttributes();
        yield recordResult(
            completion.getScheduledEventId(), TextPayloads.decodeText(completion.getResult()));
      }
      case EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_COMPLETED -> {
        var completion = event.getWorkflowExecutionUpdateCompletedEventAttributes();
        yield resultsByUpdateId.remove(completion.getMeta().getUpdateId()) != null;
      }
      default -> false;
    };
  }

  Command createActivity(String updateId, boolean isEager) {
    Payloads script = scripts.registerScript(List.of(Step.runActivity(ACTIVITY_DURATION)));
    return Commands.createScheduleActivity(
        ACTIVITY_ID_PREFIX + updateId,
        TextPayloads.decodeText(script) + ":" + updateId,
        ACTIVITY_DURATION,
        isEager);
  }

  /** Completes the updates whose activities have completed. */
  void addCompletions(RespondWorkflowTaskCompletedRequest.Builder reply) {
    resultsByUpdateId.forEach(
        (updateId, result) ->
            Commands.addUpdateCompletion(
                Meta.newBuilder().setUpdateId(updateId).build(),
                TextPayloads.encodeText(updateId + Commands.UPDATE_RESULT_SEPARATOR + result),
                reply));
  }

  private boolean recordActivity(HistoryEvent event) {
    String activityId = event.getActivityTaskScheduledEventAttributes().getActivityId();
    if (!activityId.startsWith(ACTIVITY_ID_PREFIX)) {
      return false;
    }
    updateIdsByScheduledEventId.put(
        event.getEventId(), activityId.substring(ACTIVITY_ID_PREFIX.length()));
    return true;
  }

  private boolean recordResult(long scheduledEventId, String result) {
    String updateId = updateIdsByScheduledEventId.remove(scheduledEventId);
    if (updateId != null) {
      resultsByUpdateId.put(updateId, result);
    }
    return updateId != null;
  }
}
