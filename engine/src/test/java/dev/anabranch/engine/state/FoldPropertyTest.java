package dev.anabranch.engine.state;

import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_DELIVERED;
import static dev.anabranch.protocol.transition.InputDisposition.INPUT_DISPOSITION_LATE;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_FAILED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_TIMED_OUT;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.task.EventReferences;
import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.engine.update.Updates;
import dev.anabranch.protocol.state.RunState;
import dev.anabranch.protocol.transition.InputDisposition;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.WorkflowInput;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/** {@link TestBranch} compares the live state with a fresh fold after every step. */
class FoldPropertyTest {
  private static final int STEP_COUNT = 150;
  private static final List<EventType> TASK_OUTCOMES =
      List.of(
          EVENT_TYPE_WORKFLOW_TASK_COMPLETED,
          EVENT_TYPE_WORKFLOW_TASK_FAILED,
          EVENT_TYPE_WORKFLOW_TASK_TIMED_OUT);

  @Property(tries = 500, shrinking = ShrinkingMode.OFF)
  void keepsTheInvariantsAfterEveryRandomStep(@ForAll long seed) {
    RandomSteps steps = new RandomSteps(seed);
    for (int index = 0; index < STEP_COUNT; index++) {
      steps.performStep();
      checkHistory(steps.getBranch());
      checkProgress(steps.getBranch());
    }
    TestBranch branch = steps.getBranch();
    assertThat(branch.getTransitions().stream().map(Transition::getTimestampMillis).toList())
        .isSorted();
    checkSignalReceipts(branch);
  }

  /** The only second receipt of a signal is the delivery of a late one. */
  private static void checkSignalReceipts(TestBranch branch) {
    Map<String, List<InputDisposition>> dispositionsById =
        branch.getInputs().stream()
            .map(WorkflowInput::getReceipt)
            .filter(receipt -> receipt.getInputId().startsWith("signal/"))
            .collect(
                groupingBy(
                    InputReceipt::getInputId, mapping(InputReceipt::getDisposition, toList())));
    assertThat(dispositionsById.values())
        .isSubsetOf(
            List.of(
                List.of(INPUT_DISPOSITION_DELIVERED),
                List.of(INPUT_DISPOSITION_LATE),
                List.of(INPUT_DISPOSITION_LATE, INPUT_DISPOSITION_DELIVERED)));
  }

  private static void checkHistory(TestBranch branch) {
    List<HistoryEvent> history = branch.getHistory();
    for (int index = 1; index < history.size(); index++) {
      HistoryEvent event = history.get(index);
      assertThat(event.getEventId()).isEqualTo(index + 1);
      assertThat(event.getVersion()).isGreaterThanOrEqualTo(history.get(index - 1).getVersion());
      if (history.get(index - 1).hasWorkflowTaskStartedEventAttributes()) {
        assertThat(event.getEventType()).isIn(TASK_OUTCOMES);
      }
      if (event.hasWorkflowTaskCompletedEventAttributes()
          || event.hasWorkflowTaskFailedEventAttributes()) {
        assertThat(history.get(index - 1).hasWorkflowTaskStartedEventAttributes()).isTrue();
      }
      if (event.hasActivityTaskCompletedEventAttributes()) {
        var completed = event.getActivityTaskCompletedEventAttributes();
        HistoryEvent started = history.get((int) completed.getStartedEventId() - 1);
        assertThat(started.getActivityTaskStartedEventAttributes().getScheduledEventId())
            .isEqualTo(completed.getScheduledEventId());
      }
    }
  }

  /** Whatever the workflow has not seen has a task on its way, and nothing is buffered for ever. */
  private static void checkProgress(TestBranch branch) {
    RunState run = branch.getRun();
    assertThat(run.getBufferedEventsCount() == 0 || Runs.hasStartedTask(run)).isTrue();
    if (!Runs.isOpen(run) || run.hasWorkflowTask()) {
      return;
    }
    assertThat(Updates.hasUnacceptedUpdate(run)).isFalse();
    if (run.getFirstTaskTimeMillis() != 0) {
      return;
    }
    assertThat(branch.getHistory().stream().skip(run.getPreviousStartedEventId()))
        .noneMatch(
            event ->
                event.hasWorkflowExecutionSignaledEventAttributes()
                    || event.hasTimerFiredEventAttributes()
                    || EventReferences.isOutcome(event));
  }
}
