package dev.anabranch.engine.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.engine.task.WorkflowTaskFailures;
import dev.anabranch.engine.testing.TestBranch;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.enums.v1.WorkflowTaskFailedCause;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PauseWorkflowExecutionRequest;
import org.junit.jupiter.api.Test;

class PauseTest {
  @Test
  void resetToATaskOfAPauseCreatesAnUnpausedRunWithAStartedTask() {
    TestBranch branch = TestBranch.createStarted();
    branch.completeTask();
    pauseRun(branch);
    branch.signal("arrived");
    branch.terminate();

    branch.reset(branch.getHistory().size());

    assertThat(branch.getRun().hasPause()).isFalse();
    assertThat(branch.getHistory())
        .extracting(HistoryEvent::getEventType)
        .endsWith(
            EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UNPAUSED,
            EventType.EVENT_TYPE_WORKFLOW_TASK_STARTED,
            EventType.EVENT_TYPE_WORKFLOW_TASK_FAILED,
            EventType.EVENT_TYPE_WORKFLOW_TASK_SCHEDULED);
  }

  @Test
  void reopeningOfARunThatClosedDuringAPauseStartsItsTask() {
    TestBranch branch = TestBranch.createStarted();
    pauseRun(branch);
    branch.terminate();
    ResetBase base = ResetBase.forCurrentRun(branch.getRun(), branch.getHistory());

    branch.execute(decision -> ResetHandler.reopenRun(decision, base, "late signal"));

    assertThat(branch.getRun().hasPause()).isFalse();
    assertThat(branch.getHistory())
        .extracting(HistoryEvent::getEventType)
        .endsWith(
            EventType.EVENT_TYPE_WORKFLOW_TASK_STARTED, EventType.EVENT_TYPE_WORKFLOW_TASK_FAILED);
  }

  @Test
  void resetBehindAFailureWithoutAStartNamesTheUsableResetPoint() {
    TestBranch branch = TestBranch.createStarted();
    pauseRun(branch);
    // Release 0.4.0 wrote this event in a reset.
    branch.execute(
        decision ->
            decision.appendEvent(
                WorkflowTaskFailures.createFailedEvent(
                    decision,
                    WorkflowTaskFailures.createServerAttributes(
                        WorkflowTaskFailedCause.WORKFLOW_TASK_FAILED_CAUSE_RESET_WORKFLOW))));
    branch.signal("arrived");
    branch.terminate();

    assertThatThrownBy(() -> branch.reset(branch.getHistory().size()))
        .hasMessageContaining("Reset to event 4");
    branch.reset(4);

    assertThat(branch.getHistory().get(4).hasWorkflowTaskStartedEventAttributes()).isTrue();
  }

  @Test
  void descriptionOfAPauseEqualsItsEvent() {
    TestBranch branch = TestBranch.createStarted();
    var request =
        PauseWorkflowExecutionRequest.newBuilder().setIdentity("operator").setReason("bad build");
    branch.execute(decision -> PauseHandler.pauseRun(decision, request.build()));

    HistoryEvent description = PauseHandler.describePause(branch.getRun());

    HistoryEvent event = branch.getHistory().getLast();
    assertThat(description.getEventType()).isEqualTo(event.getEventType());
    assertThat(description.getEventTime()).isEqualTo(event.getEventTime());
    assertThat(description.getWorkflowExecutionPausedEventAttributes())
        .isEqualTo(event.getWorkflowExecutionPausedEventAttributes());
  }

  private static void pauseRun(TestBranch branch) {
    branch.execute(
        decision ->
            PauseHandler.pauseRun(decision, PauseWorkflowExecutionRequest.getDefaultInstance()));
  }
}
