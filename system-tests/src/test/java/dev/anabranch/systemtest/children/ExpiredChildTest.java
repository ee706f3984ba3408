package dev.anabranch.systemtest.children;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TERMINATED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A parent that outlives the retention of its child. */
class ExpiredChildTest extends ThreeSiteFixture {
  private static final String CHILD_ID = WORKFLOW_ID + "/0";

  ExpiredChildTest() {
    super(
        OPTIONS.withSettings(SettingsUpdate.newBuilder().setRetention(Durations.fromSeconds(20))));
  }

  @Test
  void resetParentGetsTheResultOfAChildThatRetentionDeleted() {
    ScenarioClient client = east.getClient();
    startReplicatedWithWorker(new Step.RunChild(List.of(AWAIT_RELEASE)), AWAIT_RELEASE);
    long resetEventId =
        awaitEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 2).getLast().getEventId();
    client.signalWorkflow(CHILD_ID, "release");
    Payloads result = awaitChildResult();
    scenario.runFor(Duration.ofMinutes(3));
    assertThat(catchApiException(() -> client.describeRun(CHILD_ID, "")).getCode())
        .isEqualTo(Code.NOT_FOUND);

    client.call(
        WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
        scenario
            .getRequests()
            .createReset(RequestFactory.createExecution(WORKFLOW_ID, ""), resetEventId));
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(getEvents(east, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TERMINATED)).isEmpty();
    assertThat(awaitChildResult()).isEqualTo(result);
  }

  private Payloads awaitChildResult() {
    awaitEvents(east, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED, 1);
    return getEvents(east, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED)
        .getFirst()
        .getChildWorkflowExecutionCompletedEventAttributes()
        .getResult();
  }
}
