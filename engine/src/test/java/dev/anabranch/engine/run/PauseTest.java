package dev.anabranch.engine.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.testing.TestBranch;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PauseWorkflowExecutionRequest;
import org.junit.jupiter.api.Test;

class PauseTest {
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
}
