package dev.anabranch.engine.task;

import static dev.anabranch.engine.testing.Commands.cancelTimer;
import static dev.anabranch.engine.testing.Commands.completeRun;
import static dev.anabranch.engine.testing.Commands.recordMarker;
import static dev.anabranch.engine.testing.Commands.scheduleActivity;
import static dev.anabranch.engine.testing.Commands.startTimer;
import static dev.anabranch.engine.testing.TestBranch.assertFailsWith;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
import static io.temporal.api.enums.v1.WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_FORCE_CLOSE_COMMAND;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.engine.state.Deadlines;
import dev.anabranch.engine.state.WorkflowLimits;
import dev.anabranch.engine.testing.TestBranch;
import dev.anabranch.protocol.state.TaskToken;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WorkflowTaskTest {
  private final TestBranch branch = TestBranch.createStarted();

  @Test
  void buffersEventsUntilAfterTheCommands() {
    branch.completeTask(scheduleActivity("book"));
    TaskToken activity = branch.startActivity(5);
    branch.signal("first");
    branch.startTask();
    branch.completeActivity(activity, "booked");
    branch.signal("second");
    branch.completeTask(recordMarker("note"));

    assertThat(branch.getEventTypes(8))
        .containsExactly(
            "WorkflowTaskStarted",
            "WorkflowTaskCompleted",
            "MarkerRecorded",
            "ActivityTaskStarted",
            "WorkflowExecutionSignaled",
            "ActivityTaskCompleted",
            "WorkflowTaskScheduled");
    assertThat(branch.getEvent(13).getActivityTaskCompletedEventAttributes().getStartedEventId())
        .isEqualTo(11);
  }

  @Test
  void refusesToCloseOverABufferedSignal() {
    branch.startTask();
    branch.signal("hold");

    assertThat(branch.completeTask(recordMarker("note"), completeRun("done")).rejection())
        .hasMessage("UnhandledCommand");
    assertThat(branch.getEventTypes(4))
        .containsExactly(
            "WorkflowTaskFailed", "WorkflowExecutionSignaled", "WorkflowTaskScheduled");
    branch.startTask();
    assertFailsWith(Code.RESOURCE_EXHAUSTED, () -> branch.signal("release"));
    assertThat(branch.completeTask(completeRun("done")).rejection()).isNull();
  }

  @Test
  void failsTheTaskWhenTheBufferIsFull() {
    branch.startTask();
    IntStream.rangeClosed(0, 100).forEach(index -> branch.signal("scan-" + index));

    assertThat(branch.getEvent(4).getWorkflowTaskFailedEventAttributes().getCause())
        .isEqualTo(WORKFLOW_TASK_FAILED_CAUSE_FORCE_CLOSE_COMMAND);
    assertThat(branch.getSignalNames()).hasSize(101);
  }

  @Test
  void storesOnlyTheFirstFailureAndTheAttemptThatSucceeds() {
    branch.failTask();
    branch.failTask();
    StartedWorkflowTask task = branch.startTask();

    assertThat(task.response().getAttempt()).isEqualTo(3);
    assertThat(task.lastStoredEventId()).isEqualTo(4);
    assertThat(task.transientEvents()).extracting(HistoryEvent::getEventId).containsExactly(5L, 6L);
    branch.completeTask();
    assertThat(branch.getHistory().subList(4, 6)).isEqualTo(task.transientEvents());
  }

  @Test
  void restartsTheAttemptCountAfterANewEvent() {
    branch.failTask();
    branch.signal("hold");

    assertThat(branch.startTask().response().getAttempt()).isEqualTo(1);
    assertThat(branch.getEventTypes(5))
        .containsExactly(
            "WorkflowExecutionSignaled", "WorkflowTaskScheduled", "WorkflowTaskStarted");
  }

  @Test
  void refusesTheTokenOfAnAttemptThatTimedOut() {
    branch.failTask();
    branch.startTask();
    TaskToken staleToken = branch.getTaskToken();
    branch.advanceTime(10_000);
    branch.startTask();

    assertFailsWith(
        Code.NOT_FOUND,
        () ->
            branch.execute(
                decision -> WorkflowTaskHandler.requireStartedTask(decision, staleToken)));
  }

  @Test
  @SuppressWarnings("deprecation") // SDKs still use both fields.
  void recordsAnUnversionedBuildIdWhereAReplayReadsIt() {
    branch.completeTask(request -> request.setBinaryChecksum("1.0"));

    var completed = branch.getEvent(4).getWorkflowTaskCompletedEventAttributes();
    assertThat(completed.getWorkerVersion().getBuildId()).isEqualTo("1.0");
    assertThat(completed.getWorkerVersion().getUseVersioning()).isFalse();
  }

  @Test
  void sendsAPartialHistoryToTheStickyQueue() {
    completeTaskWithStickyQueue();
    branch.signal("hold");

    assertThat(branch.getTasks().getFirst().stickyQueue()).isEqualTo("sticky");
    assertThat(branch.startTask().firstEventId()).isEqualTo(4);
  }

  @Test
  void fallsBackToTheNormalQueueAfterTheStickyTimeout() {
    completeTaskWithStickyQueue();
    branch.signal("hold");
    branch.advanceTime(5_000);

    assertThat(branch.getEventTypes(7))
        .containsExactly("WorkflowTaskTimedOut", "WorkflowTaskScheduled");
    assertThat(branch.getTasks().getFirst().stickyQueue()).isEmpty();
    assertThat(branch.startTask().response().getAttempt()).isEqualTo(1);
  }

  @Test
  void endsStickinessWithTheFailoverVersion() {
    completeTaskWithStickyQueue();
    branch.signal("hold");
    TestBranch successor = branch.fork();

    assertThat(successor.getTasks().getFirst().stickyQueue()).isEmpty();
    assertThat(successor.startTask().firstEventId()).isEqualTo(1);
  }

  @Test
  void acceptsACompletionAcrossAGracefulFailover() {
    branch.startTask();
    TestBranch successor = branch.fork();
    successor.signal("hold");

    assertThat(successor.completeTask(scheduleActivity("book")).rejection()).isNull();
    assertThat(successor.getEventTypes(4)).startsWith("WorkflowTaskCompleted");
  }

  @Test
  void discardsAllCommandsIfOneIsInvalid() {
    WorkflowTaskCompletion completion =
        branch.completeTask(scheduleActivity("book"), startTimer("", 1));

    assertThat(completion.rejection()).hasMessage("BadStartTimerAttributes: TimerId is not set.");
    assertThat(branch.getEventTypes(4)).containsExactly("WorkflowTaskFailed");
    assertThat(branch.getRun().getActivitiesList()).isEmpty();
  }

  @Test
  void cancelsATimerWhoseFiringIsBuffered() {
    branch.completeTask(startTimer("deadline", 1_000));
    branch.signal("release");
    branch.startTask();
    branch.advanceTime(1_000);

    assertThat(branch.completeTask(cancelTimer("deadline"), completeRun("done")).rejection())
        .isNull();
    assertThat(branch.getEventTypes(1)).doesNotContain("TimerFired");
  }

  @Test
  void keepsWorkflowTimeWhenTheClockJumpsBack() {
    branch.advanceTime(-60_000);
    branch.completeTask(startTimer("deadline", 1_000));

    assertThat(Deadlines.getNextDeadlineMillis(branch.getState()))
        .isEqualTo(TestBranch.START_MILLIS + 1_000);
  }

  @Test
  void terminatesARunThatExceedsTheHistoryLimit() {
    branch.setLimits(new WorkflowLimits(100, 100, 100, 100, 4, 10_000));

    assertThat(branch.completeTask(recordMarker("note")).rejection())
        .hasMessageContaining("5 events, limit 4");
    assertThat(branch.getRun().getStatus()).isEqualTo(WORKFLOW_EXECUTION_STATUS_TERMINATED);
  }

  private void completeTaskWithStickyQueue() {
    branch.completeTask(
        request ->
            request.getStickyAttributesBuilder().getWorkerTaskQueueBuilder().setName("sticky"));
  }
}
