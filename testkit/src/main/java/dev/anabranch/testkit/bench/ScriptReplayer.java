package dev.anabranch.testkit.bench;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import io.temporal.api.command.v1.Command;
import io.temporal.api.command.v1.CompleteWorkflowExecutionCommandAttributes;
import io.temporal.api.command.v1.ScheduleActivityTaskCommandAttributes;
import io.temporal.api.command.v1.StartTimerCommandAttributes;
import io.temporal.api.common.v1.ActivityType;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.taskqueue.v1.TaskQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** Drives a {@link Script} from history events and turns its actions into commands. */
final class ScriptReplayer {
  private static final ByteString BINARY_ENCODING = ByteString.copyFromUtf8("binary/plain");

  /** The most that the Java SDK requests in one workflow task. */
  private static final int MAX_EAGER_ACTIVITY_COUNT = 3;

  private final Script script;
  private final String taskQueue;
  private long lastEventId;
  private boolean completed;

  ScriptReplayer(HistoryEvent firstEvent, String taskQueue) {
    Payloads input = firstEvent.getWorkflowExecutionStartedEventAttributes().getInput();
    this.script = new Script(Plan.decodeFrom(decodePayloads(input)));
    this.taskQueue = taskQueue;
  }

  static byte[] decodePayloads(Payloads payloads) {
    return payloads.getPayloads(0).getData().toByteArray();
  }

  static Payloads encodePayloads(byte[] bytes) {
    return Payloads.newBuilder()
        .addPayloads(
            Payload.newBuilder()
                .putMetadata("encoding", BINARY_ENCODING)
                .setData(ByteString.copyFrom(bytes)))
        .build();
  }

  long getLastEventId() {
    return lastEventId;
  }

  boolean hasPendingActions() {
    return script.hasPendingActions();
  }

  boolean isCompleted() {
    return completed;
  }

  /** Applies the events that follow the last one applied, and returns the last task's commands. */
  List<Command> runWorkflowTask(List<HistoryEvent> events) {
    for (int index = 0; index < events.size() - 1; index++) {
      HistoryEvent event = events.get(index);
      if (events.get(index + 1).hasWorkflowTaskCompletedEventAttributes()) {
        script.takeActions(Timestamps.toMillis(event.getEventTime()));
      } else {
        applyEvent(event);
      }
    }
    lastEventId = events.getLast().getEventId();
    List<Command> commands = new ArrayList<>();
    int stepCount = 0;
    for (Script.Action action :
        script.takeActions(Timestamps.toMillis(events.getLast().getEventTime()))) {
      switch (action) {
        case Script.RunStep step ->
            commands.add(createActivity(step, stepCount++ < MAX_EAGER_ACTIVITY_COUNT));
        case Script.StartTimer timer -> commands.add(createTimer(timer));
        case Script.Complete complete -> {
          commands.add(createCompletion(complete));
          completed = true;
        }
      }
    }
    return commands;
  }

  private void applyEvent(HistoryEvent event) {
    if (event.hasActivityTaskCompletedEventAttributes()) {
      script.applyStepResult(
          decodePayloads(event.getActivityTaskCompletedEventAttributes().getResult()));
    } else if (event.hasWorkflowExecutionSignaledEventAttributes()) {
      script.applySignal(
          decodePayloads(event.getWorkflowExecutionSignaledEventAttributes().getInput()));
    } else if (event.hasTimerFiredEventAttributes()) {
      script.applyTimerFired();
    }
  }

  private Command createActivity(Script.RunStep step, boolean requestsEagerExecution) {
    return Command.newBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK)
        .setScheduleActivityTaskCommandAttributes(
            ScheduleActivityTaskCommandAttributes.newBuilder()
                .setActivityId(UUID.nameUUIDFromBytes(step.input()).toString())
                .setActivityType(ActivityType.newBuilder().setName(Script.ACTIVITY_TYPE))
                .setTaskQueue(TaskQueue.newBuilder().setName(taskQueue))
                .setInput(encodePayloads(step.input()))
                .setStartToCloseTimeout(Durations.fromMillis(Script.STEP_TIMEOUT.toMillis()))
                .setRequestEagerExecution(requestsEagerExecution))
        .build();
  }

  private static Command createTimer(Script.StartTimer timer) {
    return Command.newBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_START_TIMER)
        .setStartTimerCommandAttributes(
            StartTimerCommandAttributes.newBuilder()
                .setTimerId("due-time")
                .setStartToFireTimeout(Durations.fromMillis(timer.delay().toMillis())))
        .build();
  }

  private static Command createCompletion(Script.Complete complete) {
    return Command.newBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_COMPLETE_WORKFLOW_EXECUTION)
        .setCompleteWorkflowExecutionCommandAttributes(
            CompleteWorkflowExecutionCommandAttributes.newBuilder()
                .setResult(encodePayloads(complete.result())))
        .build();
  }
}
