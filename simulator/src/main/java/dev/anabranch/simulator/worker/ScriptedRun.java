package dev.anabranch.simulator.worker;

import static com.google.common.base.Preconditions.checkState;

import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.worker.ScriptRegistry.Position;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.history.v1.HistoryEvent;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The in-memory state of one run in a worker: a function of the events that it has been given.
 *
 * <p>The result of a run, and its answer to a query, is the comma-separated list of the payloads of
 * its signals. A cancellation request cancels the run.
 */
final class ScriptedRun {
  private static final Duration OVERLAP_DELAY = Duration.ofMillis(20);

  private final ScriptRegistry scripts;
  private final String workflowId;
  private final ActivityUpdates updates;
  private final List<HistoryEvent> events = new ArrayList<>();
  private final List<String> signalPayloads = new ArrayList<>();
  private final Set<String> signalNames = new HashSet<>();
  private Position position = new Position(0, 0);
  private int issuedCommandCount;
  private int outcomeCount;
  private int signalHash;
  private boolean isCancelRequested;
  private boolean needsCompensation;
  private boolean needsTask = true;

  ScriptedRun(ScriptRegistry scripts, String workflowId) {
    this.scripts = scripts;
    this.workflowId = workflowId;
    this.updates = new ActivityUpdates(scripts);
  }

  List<HistoryEvent> getEvents() {
    return events;
  }

  ActivityUpdates getUpdates() {
    return updates;
  }

  Payloads getResult() {
    return TextPayloads.encodeText(String.join(",", signalPayloads));
  }

  @Nullable String findAwaitedSignal() {
    return !isCancelRequested
            && !needsTask
            && scripts.findStep(position) instanceof Step.AwaitSignal wait
            && !signalNames.contains(wait.signalName())
        ? wait.signalName()
        : null;
  }

  void applyEvent(HistoryEvent event) {
    events.add(event);
    if (updates.applyEvent(event)) {
      return;
    }
    switch (event.getEventType()) {
      case EVENT_TYPE_WORKFLOW_EXECUTION_STARTED ->
          position =
              Position.decodeInput(event.getWorkflowExecutionStartedEventAttributes().getInput());
      case EVENT_TYPE_WORKFLOW_TASK_SCHEDULED -> needsTask = true;
      case EVENT_TYPE_WORKFLOW_TASK_COMPLETED -> needsTask = false;
      case EVENT_TYPE_WORKFLOW_TASK_STARTED -> skipFinishedSteps();
      case EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED -> {
        var signal = event.getWorkflowExecutionSignaledEventAttributes();
        signalNames.add(signal.getSignalName());
        signalPayloads.add(TextPayloads.decodeText(signal.getInput()));
      }
      case EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED -> isCancelRequested = true;
      case EVENT_TYPE_ACTIVITY_TASK_SCHEDULED -> {
        signalHash = computeSignalHash();
        needsCompensation = false;
        issuedCommandCount++;
      }
      case EVENT_TYPE_ACTIVITY_TASK_FAILED -> {
        needsCompensation = scripts.findStep(position) instanceof Step.RunCompensatedActivity;
        outcomeCount++;
      }
      case EVENT_TYPE_TIMER_STARTED,
          EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_INITIATED,
          EVENT_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION_INITIATED ->
          issuedCommandCount++;
      case EVENT_TYPE_ACTIVITY_TASK_COMPLETED,
          EVENT_TYPE_ACTIVITY_TASK_TIMED_OUT,
          EVENT_TYPE_TIMER_FIRED,
          EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_FAILED,
          EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED,
          EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_FAILED,
          EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_CANCELED,
          EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TIMED_OUT,
          EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TERMINATED,
          EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_SIGNALED,
          EVENT_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION_FAILED ->
          outcomeCount++;
      default -> {}
    }
  }

  /** Returns the commands of the workflow task whose Started event was applied last. */
  List<Command> decideCommands(boolean requestsEagerActivities) {
    Step step = scripts.findStep(position);
    if (isCancelRequested) {
      return List.of(Commands.createCancelWorkflow());
    }
    if (step == null) {
      return List.of(Commands.createCompleteWorkflow(getResult()));
    }
    if (issuedCommandCount > 0 && !needsFurtherCommand()) {
      return List.of();
    }
    String stepId = "step-" + position.stepIndex();
    return switch (step) {
      case Step.RunActivities activities ->
          IntStream.range(0, activities.count())
              .mapToObj(
                  index ->
                      Commands.createScheduleActivity(
                          createActivityId(stepId + "-" + index, activities),
                          position.formatPosition() + ":" + index + ":" + computeSignalHash(),
                          activities.duration(),
                          requestsEagerActivities))
              .toList();
      case Step.RunCompensatedActivity activity -> {
        String suffix = needsCompensation ? Commands.COMPENSATION_SUFFIX : "";
        yield List.of(
            Commands.createScheduleActivity(
                stepId + suffix,
                position.formatPosition() + ":0:" + signalHash + suffix,
                activity.duration(),
                requestsEagerActivities));
      }
      case Step.RunOverlappingActivities activities ->
          createOverlappingCommands(stepId, activities);
      case Step.RunSignaledChild child -> createSignaledChild(child);
      case Step.Sleep sleep -> List.of(Commands.createStartTimer(stepId, sleep.duration()));
      case Step.AwaitSignal _ -> List.of();
      case Step.Fail _ -> List.of(Commands.createFailWorkflow());
      case Step.ContinueAsNew _ ->
          List.of(Commands.createContinueAsNew(position.getNext().encodeInput()));
      case Step.RunChild child ->
          List.of(
              Commands.createStartChild(
                  workflowId + "/" + position.stepIndex(), scripts.registerScript(child.steps())));
      case Step.SendSignal signal ->
          List.of(Commands.createSendSignal(signal, workflowId + "/" + stepId));
    };
  }

  private static String createActivityId(String name, Step.RunActivities activities) {
    return activities.dependsOnSignals()
        ? UUID.nameUUIDFromBytes(name.getBytes(StandardCharsets.UTF_8)).toString()
        : name;
  }

  private boolean needsFurtherCommand() {
    return needsCompensation
        || (scripts.findStep(position) instanceof Step.RunOverlappingActivities
            && issuedCommandCount == 2
            && outcomeCount > 0);
  }

  private List<Command> createOverlappingCommands(
      String stepId, Step.RunOverlappingActivities activities) {
    int index = issuedCommandCount == 0 ? 0 : 1;
    Command.Builder activity =
        Commands.createScheduleActivity(
            stepId + "-" + index,
            position.formatPosition() + ":" + index + ":" + signalHash,
            activities.duration(),
            /* isEager= */ false)
            .toBuilder();
    if (index == 0) {
      return List.of(activity.build(), Commands.createStartTimer(stepId, OVERLAP_DELAY));
    }
    activity
        .getScheduleActivityTaskCommandAttributesBuilder()
        .getPriorityBuilder()
        .setFairnessKey(activities.fairnessKey());
    return List.of(activity.build());
  }

  private List<Command> createSignaledChild(Step.RunSignaledChild child) {
    String childId = workflowId + "/" + position.stepIndex();
    String script = TextPayloads.decodeText(scripts.registerScript(child.steps()));
    return List.of(
        Commands.createStartChild(
            childId, TextPayloads.encodeText(script + ":" + signalPayloads.hashCode())),
        Commands.createSendSignal(new Step.SendSignal(childId, "message"), workflowId));
  }

  /** Once a step has depended on the signals, every later activity input reflects that. */
  private int computeSignalHash() {
    return issuedCommandCount == 0
            && scripts.findStep(position) instanceof Step.RunActivities activities
            && activities.dependsOnSignals()
        ? 31 * signalHash + signalPayloads.hashCode()
        : signalHash;
  }

  private void skipFinishedSteps() {
    while (isStepFinished()) {
      position = position.getNext();
      issuedCommandCount = 0;
      outcomeCount = 0;
    }
  }

  private boolean isStepFinished() {
    checkState(
        outcomeCount <= issuedCommandCount,
        "%s has %s outcomes for %s commands at event %s",
        workflowId,
        outcomeCount,
        issuedCommandCount,
        events.size());
    return scripts.findStep(position) instanceof Step.AwaitSignal wait
        ? signalNames.contains(wait.signalName())
        : issuedCommandCount > 0 && outcomeCount == issuedCommandCount && !needsFurtherCommand();
  }
}
