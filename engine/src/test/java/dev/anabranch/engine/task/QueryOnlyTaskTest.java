package dev.anabranch.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.testing.Commands;
import dev.anabranch.engine.testing.TestBranch;
import io.temporal.api.command.v1.Command;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A speculative task that only carries a query never enters the history. */
class QueryOnlyTaskTest {
  private final TestBranch branch = TestBranch.createStarted();

  @BeforeEach
  void startQueryTask() {
    branch.completeTask();
    branch.execute(WorkflowTaskScheduler::scheduleSpeculativeTask);
    branch.startTask();
  }

  @Test
  void isDiscardedBeforeABufferedSignal() {
    branch.signal("scan");

    assertThat(branch.completeTask().resetHistoryEventId()).isEqualTo(3);
    assertThat(branch.getEventTypes(5))
        .containsExactly("WorkflowExecutionSignaled", "WorkflowTaskScheduled");
  }

  @Test
  void isDiscardedAfterATaskWithManyCommands() {
    branch.signal("scan");
    branch.completeTask();
    branch.completeTask(
        IntStream.range(0, 11)
            .mapToObj(index -> Commands.startTimer("timer-" + index, 60_000))
            .toArray(Command[]::new));
    var eventTypes = branch.getEventTypes(5);
    branch.execute(WorkflowTaskScheduler::scheduleSpeculativeTask);

    branch.completeTask(
        request ->
            request.getCapabilitiesBuilder().setDiscardSpeculativeWorkflowTaskWithEvents(true));

    assertThat(branch.getEventTypes(5)).isEqualTo(eventTypes);
  }

  /** Core runs the previous task again as part of this one, where {@code patched} adds a marker. */
  @Test
  void isDiscardedAndRefusedIfItHasCommands() {
    branch.signal("scan");

    assertThat(branch.completeTask(Commands.startTimer("timer", 60_000)).rejection()).isNotNull();

    assertThat(branch.getEventTypes(5))
        .containsExactly("WorkflowExecutionSignaled", "WorkflowTaskScheduled");
  }

  @Test
  void isDiscardedWhenItTimesOut() {
    branch.advanceTime(10_000);

    assertThat(branch.getEventTypes(5)).isEmpty();
    assertThat(branch.getTasks()).isEmpty();
  }

  @Test
  void isDiscardedWhenItFailsWithABufferedSignal() {
    branch.signal("scan");
    branch.failTask();

    assertThat(branch.getEventTypes(5))
        .containsExactly("WorkflowExecutionSignaled", "WorkflowTaskScheduled");
  }

  @Test
  void isDiscardedBeforeAReinjectedSignal() {
    TestBranch winner = branch.fork();
    branch.signal("scan");

    winner.reinjectFrom(branch);

    assertThat(winner.getEventTypes(5))
        .containsExactly("WorkflowExecutionSignaled", "WorkflowTaskScheduled");
  }
}
