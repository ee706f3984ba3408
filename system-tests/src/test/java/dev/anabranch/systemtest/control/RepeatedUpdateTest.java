package dev.anabranch.systemtest.control;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED;
import static io.temporal.api.enums.v1.ResetReapplyExcludeType.RESET_REAPPLY_EXCLUDE_TYPE_SIGNAL;
import static io.temporal.api.enums.v1.ResetReapplyExcludeType.RESET_REAPPLY_EXCLUDE_TYPE_UPDATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A chain of runs applies an update ID once, although resets and repeated starts change its input
 * ID.
 */
class RepeatedUpdateTest extends ThreeSiteFixture {
  private static final Step[] STEPS = {
    AWAIT_RELEASE, new Step.ContinueAsNew(), new Step.AwaitSignal("end")
  };

  private final UpdateWorkflowExecutionRequest update =
      scenario.getRequests().createUpdate(WORKFLOW_ID, "reroute");

  @Test
  void updateThatAResetInheritedIsRecognizedInTheNextRun() {
    startReplicatedWithWorker(STEPS);
    sendUpdate(east);
    sendSignal(east, "adds a workflow task");
    awaitEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 3);
    resetToLastTask(east);
    continueAsNew(east);

    assertThat(sendUpdate(east).getOutcome().hasSuccess()).isTrue();

    assertThat(getEvents(east, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED)).isEmpty();
  }

  @Test
  void resetThatExcludesUpdatesRemembersOneBeforeItsResetPoint() {
    startReplicatedWithWorker(STEPS);
    sendUpdate(east);
    continueAsNew(east);
    awaitEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 1);
    resetWithoutUpdates(getCurrentRunId(east));

    assertThat(sendUpdate(east).getOutcome().hasSuccess()).isTrue();

    assertThat(getEvents(east, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void updateThatAResetExcludedRunsAgainOnce(boolean isInLaterRun) {
    startReplicatedWithWorker(STEPS);
    String firstRunId = getCurrentRunId(east);
    if (isInLaterRun) {
      continueAsNew(east);
    }
    sendUpdate(east);
    resetWithoutUpdates(firstRunId);

    sendUpdate(east);
    assertThat(getEvents(east, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED)).hasSize(1);

    continueAsNew(east);
    sendUpdate(east);
    assertThat(getEvents(east, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED)).isEmpty();
  }

  /** Resets {@code runId} to its first workflow task, and reapplies no signal either. */
  private void resetWithoutUpdates(String runId) {
    east.getClient()
        .call(
            WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
            scenario
                .getRequests()
                .createReset(RequestFactory.createExecution(WORKFLOW_ID, runId), 4)
                .toBuilder()
                .addResetReapplyExcludeTypes(RESET_REAPPLY_EXCLUDE_TYPE_UPDATE)
                .addResetReapplyExcludeTypes(RESET_REAPPLY_EXCLUDE_TYPE_SIGNAL)
                .build());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void repeatThatNamesItsRunFollowsTheUpdateToTheNextRun(boolean isCompletedBeforeRepeat) {
    String runId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    var completion =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(pollWorkflowTask(east).getTaskToken());
    completion
        .addCommandsBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_CONTINUE_AS_NEW_WORKFLOW_EXECUTION)
        .getContinueAsNewWorkflowExecutionCommandAttributesBuilder()
        .setInput(scenario.getScripts().registerScript(List.of(AWAIT_RELEASE)));
    var execution = RequestFactory.createExecution(WORKFLOW_ID, runId);
    var request = update.toBuilder().setWorkflowExecution(execution).build();
    var method = WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod();
    var firstAttempt = east.getClient().getChannel().call(method, request, Duration.ofMinutes(1));
    scenario.runFor(Duration.ofMillis(100));
    east.getClient()
        .call(WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(), completion.build());
    if (isCompletedBeforeRepeat) {
      east.startWorker();
      assertThat(scenario.getScheduler().awaitResult(firstAttempt).hasOutcome()).isTrue();
    }

    var repeat = east.getClient().getChannel().call(method, request, Duration.ofMinutes(1));
    scenario.runFor(Duration.ofMillis(100));
    east.startWorker();

    assertThat(scenario.getScheduler().awaitResult(repeat).getOutcome().hasSuccess()).isTrue();
    assertThat(getEvents(east, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED)).hasSize(1);
    var otherUpdate =
        scenario.getRequests().createUpdate(WORKFLOW_ID, "hold").toBuilder()
            .setWorkflowExecution(execution);
    assertThat(catchApiException(() -> east.getClient().call(method, otherUpdate.build())))
        .hasMessageContaining("is not the current run");
    deleteRun(east, runId);
    assertThat(east.getClient().call(method, request).getOutcome().hasSuccess()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"0, NOT_FOUND", "1, DATA_LOSS"})
  void updateThatNamesADeletedChainDoesNotGetTheResultOfTheCurrentOne(
      int continuationCount, Code expectedCode) {
    String deletedRunId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    deleteRun(east, deletedRunId);
    east.startWorker();
    east.getClient().startWorkflow(WORKFLOW_ID, STEPS);
    IntStream.range(0, continuationCount).forEach(_ -> continueAsNew(east));
    sendUpdate(east);
    var method = WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod();
    var request =
        update.toBuilder()
            .setWorkflowExecution(RequestFactory.createExecution(WORKFLOW_ID, deletedRunId))
            .build();

    assertThat(catchApiException(() -> east.getClient().call(method, request)).getCode())
        .isEqualTo(expectedCode);
  }

  private UpdateWorkflowExecutionResponse sendUpdate(SimulatedSite site) {
    return site.getClient().call(WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), update);
  }

  private void resetToLastTask(SimulatedSite site) {
    long eventId = getEvents(site, EVENT_TYPE_WORKFLOW_TASK_COMPLETED).getLast().getEventId();
    site.getClient()
        .call(
            WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
            scenario
                .getRequests()
                .createReset(RequestFactory.createExecution(WORKFLOW_ID, ""), eventId));
  }

  private static void continueAsNew(SimulatedSite site) {
    String runId = getCurrentRunId(site);
    sendSignal(site, "release");
    site.getClient()
        .pollUntil("the next run", () -> getCurrentRunId(site), id -> !id.equals(runId));
  }
}
