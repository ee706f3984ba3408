package dev.anabranch.systemtest.control;

import static dev.anabranch.simulator.client.RequestFactory.createExecution;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ADMITTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getPollWorkflowExecutionUpdateMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getResetWorkflowExecutionMethod;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.grpc.MethodDescriptor;
import io.temporal.api.workflowservice.v1.PollWorkflowExecutionUpdateRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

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
  void retryIsNotRefused() {
    sendUpdateAndDeleteItsRun();

    var retry = sendAttempt(east, getUpdateWorkflowExecutionMethod(), update);

    assertThat(scenario.getScheduler().awaitResult(retry)).isEqualTo(Code.DATA_LOSS);
  }

  @ParameterizedTest
  @CsvSource({
    "false, false, false", "false, true, false", "false, false, true",
    "true, false, false", "true, true, false", "true, false, true"
  })
  void retryAndPollAreNotRefused(boolean hasNextRun, boolean namesRun, boolean namesChain) {
    String runId =
        hasNextRun
            ? startReplicatedWithWorker(AWAIT_RELEASE, new Step.ContinueAsNew(), AWAIT_RELEASE)
            : startReplicatedWithWorker(AWAIT_RELEASE);
    UpdateWorkflowExecutionRequest request =
        createRequest(namesRun ? runId : "")
            .setFirstExecutionRunId(namesChain ? runId : "")
            .build();
    east.getClient().call(getUpdateWorkflowExecutionMethod(), request);
    sendSignal(east, "release");
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(sendOnce(getUpdateWorkflowExecutionMethod(), request)).isEqualTo(Code.DATA_LOSS);
    assertThat(pollUpdate(request, request.getRequest().getMeta().getUpdateId()))
        .isEqualTo(Code.DATA_LOSS);
    assertThat(pollUpdate(request, "never-sent")).isEqualTo(Code.NOT_FOUND);
  }

  @Test
  void retryAndPollThatNameADeletedLaterRunAreNotRefused() {
    Step continuation = new Step.ContinueAsNew();
    startReplicatedWithWorker(continuation, AWAIT_RELEASE, continuation, AWAIT_RELEASE);
    scenario.runFor(Duration.ofSeconds(5));
    UpdateWorkflowExecutionRequest request = createRequest(getCurrentRunId(east)).build();
    east.getClient().call(getUpdateWorkflowExecutionMethod(), request);
    sendSignal(east, "release");
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(sendOnce(getUpdateWorkflowExecutionMethod(), request)).isEqualTo(Code.DATA_LOSS);
    assertThat(pollUpdate(request, request.getRequest().getMeta().getUpdateId()))
        .isEqualTo(Code.DATA_LOSS);
    var otherUpdate =
        scenario.getRequests().createUpdate(WORKFLOW_ID, "amend").toBuilder()
            .setWorkflowExecution(request.getWorkflowExecution());
    assertThat(sendOnce(getUpdateWorkflowExecutionMethod(), otherUpdate.build()))
        .isEqualTo(Code.NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pollThatNamesADeletedLaterRunOfAReplacedChainIsNotRefused(boolean isIdReused) {
    Step continuation = new Step.ContinueAsNew();
    startReplicatedWithWorker(continuation, AWAIT_RELEASE, continuation);
    scenario.runFor(Duration.ofSeconds(5));
    UpdateWorkflowExecutionRequest request = createRequest(getCurrentRunId(east)).build();
    east.getClient().call(getUpdateWorkflowExecutionMethod(), request);
    sendSignal(east, "release");
    scenario.runFor(Duration.ofSeconds(30));
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    if (isIdReused) {
      east.getClient().call(getUpdateWorkflowExecutionMethod(), update);
    }

    assertThat(pollUpdate(request, request.getRequest().getMeta().getUpdateId()))
        .isEqualTo(Code.DATA_LOSS);
    assertThat(sendOnce(getUpdateWorkflowExecutionMethod(), request)).isEqualTo(Code.DATA_LOSS);
    assertThat(pollUpdate(request, "never-sent")).isEqualTo(Code.NOT_FOUND);
  }

  @Test
  void retryIsNotRefusedAfterTwoResetsOfItsDeletedRun() {
    String firstRunId =
        startReplicatedWithWorker(AWAIT_RELEASE, new Step.ContinueAsNew(), AWAIT_RELEASE);
    sendSignal(east, "release");
    scenario.runFor(Duration.ofSeconds(5));
    String runId = getCurrentRunId(east);
    assertThat(runId).isNotEqualTo(firstRunId);
    UpdateWorkflowExecutionRequest request = createRequest(runId).build();
    east.getClient().call(getUpdateWorkflowExecutionMethod(), request);
    resetToFirstTask();
    resetToFirstTask();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(sendOnce(getUpdateWorkflowExecutionMethod(), request)).isEqualTo(Code.DATA_LOSS);
  }

  private void resetToFirstTask() {
    long eventId = getEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED).getFirst().getEventId();
    east.getClient()
        .call(
            getResetWorkflowExecutionMethod(),
            scenario.getRequests().createReset(createExecution(WORKFLOW_ID, ""), eventId));
    awaitEvents(east, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ADMITTED, 1);
  }

  private UpdateWorkflowExecutionRequest.Builder createRequest(String runId) {
    return update.toBuilder().setWorkflowExecution(createExecution(WORKFLOW_ID, runId));
  }

  private Code pollUpdate(UpdateWorkflowExecutionRequest request, String updateId) {
    var poll =
        PollWorkflowExecutionUpdateRequest.newBuilder()
            .setNamespace(request.getNamespace())
            .setWaitPolicy(request.getWaitPolicy());
    poll.getUpdateRefBuilder()
        .setWorkflowExecution(request.getWorkflowExecution())
        .setUpdateId(updateId);
    return sendOnce(getPollWorkflowExecutionUpdateMethod(), poll.build());
  }

  private <Q extends Message, R extends Message> Code sendOnce(
      MethodDescriptor<Q, R> method, Q request) {
    return scenario.getScheduler().awaitResult(sendAttempt(east, method, request));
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
