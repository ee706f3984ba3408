package dev.anabranch.systemtest.children;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.systemtest.fixture.ManualTasks;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A reset parent gets the result of the last run of its child. */
class ResetChildResultTest extends PaymentFixture {
  private static final String CHILD_ID = "child";

  @ParameterizedTest
  @CsvSource({"false, true", "true, false", "true, true"})
  void childThatWasResetIsCompleted(boolean isLastRunDeleted, boolean isIdReused) {
    startReplicated(AWAIT_RELEASE);
    issueCommand(
        east,
        WORKFLOW_ID,
        ManualTasks.createChildStart(CHILD_ID, RequestFactory.TASK_QUEUE.getName()));
    completeWorkflow(east, WORKFLOW_ID);
    issueCommand(east, CHILD_ID);
    resetToLastTask(CHILD_ID);
    completeWorkflow(east, CHILD_ID);
    scenario.runFor(Duration.ofSeconds(2));
    if (isLastRunDeleted) {
      deleteRun(east, CHILD_ID, "");
    }
    if (isIdReused) {
      east.getClient().startWorkflow(CHILD_ID, AWAIT_RELEASE);
    }

    resetToLastTask(WORKFLOW_ID);
    scenario.runFor(Duration.ofSeconds(2));

    assertThat(getEvents(east, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED)).hasSize(1);
  }

  private void resetToLastTask(String workflowId) {
    HistoryEvent completion =
        east.getClient().getHistory(workflowId, "").reversed().stream()
            .filter(HistoryEvent::hasWorkflowTaskCompletedEventAttributes)
            .findFirst()
            .orElseThrow();
    east.getClient()
        .call(
            WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
            scenario
                .getRequests()
                .createReset(
                    RequestFactory.createExecution(workflowId, ""), completion.getEventId()));
  }
}
