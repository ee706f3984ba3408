package dev.anabranch.engine.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.state.WorkflowState;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class DispatchableTasksTest {
  private final WorkflowState state = createState();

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

  private static List<Long> listChangedEventIds(WorkflowState first, WorkflowState second) {
    return DispatchableTasks.getChangedTasks(first, second).stream()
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
