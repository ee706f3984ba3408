package dev.anabranch.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.state.WorkflowState;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class TaskChangesTest {
  private final WorkflowState state = createState();

  @Property(tries = 200, shrinking = ShrinkingMode.OFF)
  void equalsTheDifferenceOfAllTasks(@ForAll long seed) {
    RandomSteps steps = new RandomSteps(seed);
    Random random = new Random(seed);
    List<WorkflowState> states = new ArrayList<>(List.of(WorkflowState.getDefaultInstance()));
    for (int index = 0; index < 150; index++) {
      steps.performStep();
      WorkflowState after = steps.getBranch().getState();
      assertEqualsPlainDifference(states.getLast(), after);
      // A rebuild can replace a state with any other.
      assertEqualsPlainDifference(after, states.get(random.nextInt(states.size())));
      states.add(after);
    }
  }

  @Test
  void secondActivityLeavesTheTaskOfTheFirst() {
    WorkflowState.Builder single = state.toBuilder();
    single.getRunBuilder().clearActivities().addActivities(state.getRun().getActivities(0));

    assertEqualsPlainDifference(single.build(), state);
    assertEqualsPlainDifference(state, single.build());
  }

  @Test
  void changedTasksOmitTheActivitiesThatBothStatesHave() {
    WorkflowState.Builder changed = state.toBuilder();
    changed.getRunBuilder().removeActivities(0).getActivitiesBuilder(1).setAttempt(2);
    changed.getRunBuilder().addActivitiesBuilder().setScheduledEventId(6);

    assertThat(listChangedEventIds(state, changed.build())).containsExactly(1L, 3L);
    assertThat(listChangedEventIds(changed.build(), state)).containsExactly(3L, 6L);
  }

  @Test
  void priorityOfTheRunChangesEveryTask() {
    WorkflowState.Builder changed = state.toBuilder();
    changed.getRunBuilder().getStartBuilder().getPriorityBuilder().setPriorityKey(1);

    assertThat(listChangedEventIds(changed.build(), state)).hasSize(5);
  }

  private static void assertEqualsPlainDifference(WorkflowState before, WorkflowState after) {
    assertThat(TaskChanges.compareStates(before, after))
        .isEqualTo(new TaskChanges(subtractTasks(before, after), subtractTasks(after, before)));
  }

  private static List<DispatchableTask> subtractTasks(WorkflowState first, WorkflowState second) {
    List<DispatchableTask> tasks =
        new ArrayList<>(DispatchableTasks.getTasks(first, first.getTipId().getFailoverVersion()));
    tasks.removeAll(DispatchableTasks.getTasks(second, second.getTipId().getFailoverVersion()));
    return tasks;
  }

  private static List<Long> listChangedEventIds(WorkflowState first, WorkflowState second) {
    return TaskChanges.compareStates(first, second).removedTasks().stream()
        .map(DispatchableTask::scheduledEventId)
        .toList();
  }

  private static WorkflowState createState() {
    WorkflowState.Builder state = WorkflowState.newBuilder();
    state
        .getRunBuilder()
        .setRunId("run")
        .setStatus(WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING);
    for (long eventId = 1; eventId <= 5; eventId++) {
      state.getRunBuilder().addActivitiesBuilder().setScheduledEventId(eventId);
    }
    return state.build();
  }
}
