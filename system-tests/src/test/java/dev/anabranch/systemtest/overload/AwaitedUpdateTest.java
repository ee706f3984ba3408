package dev.anabranch.systemtest.overload;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.systemtest.fixture.ManualTasks;
import dev.anabranch.systemtest.fixture.MemoryFixture;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** The first tasks of 200 workflows wait for a worker. */
final class AwaitedUpdateTest extends MemoryFixture {
  AwaitedUpdateTest() {
    super(ONE_NODE);
    for (int index = 0; index < 200; index++) {
      ManualTasks.startWorkflow(scenario, "waiting-" + index, "backlogged");
    }
    assertThat(pollWorkflowId()).isEqualTo("waiting-0");
    scenario.runFor(Duration.ofSeconds(2));
  }

  @Test
  void taskOfAnAwaitedUpdateOvertakesAnOverdueQueueOnce() {
    var update =
        sendCall(
            WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(),
            requests.createUpdate("waiting-199", "amend"));
    scenario.runFor(Duration.ofMillis(200));

    assertThat(update).isNotDone();
    assertThat(pollWorkflowId()).isEqualTo("waiting-199");
    for (int index = 1; index < 199; index++) {
      assertThat(pollWorkflowId()).isNotEqualTo("waiting-199");
    }
  }

  private String pollWorkflowId() {
    var poll = PollWorkflowTaskQueueRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    poll.getTaskQueueBuilder().setName("backlogged");
    return east.getClient()
        .call(WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod(), poll.build())
        .getWorkflowExecution()
        .getWorkflowId();
  }
}
