package dev.anabranch.systemtest.control;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_COMPLETED;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Retention deletes the run of an update before its caller has the result. */
final class DeletedUpdateResultTest extends ThreeSiteFixture {
  private final UpdateWorkflowExecutionRequest update =
      scenario.getRequests().createUpdate(WORKFLOW_ID, "amend");

  DeletedUpdateResultTest() {
    super(OPTIONS.withSettings(SettingsUpdate.newBuilder().setRetention(Durations.fromSeconds(1))));
  }

  @Test
  void callThatHasAppliedTheUpdateIsNotRefused() {
    assertThat(sendUpdateAndDeleteItsRun()).isEqualTo(Code.DATA_LOSS);
  }

  @Test
  @ExpectedToFail(
      value = "The retry of an applied update is refused once its run is deleted",
      withExceptions = AssertionError.class)
  void retryIsNotRefused() {
    sendUpdateAndDeleteItsRun();

    var retry = sendAttempt(east, getUpdateWorkflowExecutionMethod(), update);

    assertThat(scenario.getScheduler().awaitResult(retry)).isNotEqualTo(Code.FAILED_PRECONDITION);
  }

  private Code sendUpdateAndDeleteItsRun() {
    startReplicatedWithWorker(AWAIT_RELEASE, new Step.ContinueAsNew(), AWAIT_RELEASE);
    NetworkFault hold = east.holdReplication();
    var attempt = sendAttempt(east, getUpdateWorkflowExecutionMethod(), update);
    awaitEvents(east, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_COMPLETED, 1);
    sendSignal(east, "release");
    scenario.runFor(Duration.ofSeconds(6));
    hold.heal();
    return scenario.getScheduler().awaitResult(attempt);
  }
}
