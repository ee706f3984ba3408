package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.Any;
import com.google.rpc.Code;
import dev.anabranch.cluster.runtime.Futures;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.enums.v1.WorkflowIdConflictPolicy;
import io.temporal.api.errordetails.v1.WorkflowExecutionAlreadyStartedFailure;
import io.temporal.api.protocol.v1.Message;
import io.temporal.api.update.v1.Acceptance;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Updates and starts that meet a later run, another chain of runs or another site. */
class RepeatedUpdateTest {
  private static final String WORKFLOW_ID = "shipment";
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(30);

  private final Scenario scenario = Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(1));
  private final RequestFactory requests = scenario.getRequests();
  private final ScenarioClient east = scenario.getSite("east").getClient();
  private final ScenarioClient west = scenario.getSite("west").getClient();
  private final UpdateWorkflowExecutionRequest update = requests.createUpdate(WORKFLOW_ID, "hold");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newSiteDeliversAnAdmittedUpdateOnlyIfItsClientRepeatsIt(boolean isRepeated) {
    new ManualWorker(scenario, "east", "worker").scheduleActivities(WORKFLOW_ID, List.of());
    startUpdate(east);
    scenario.awaitReplication();
    west.failOverByForce();
    if (isRepeated) {
      startUpdate(west);
    }

    PollWorkflowTaskQueueResponse task =
        new ManualWorker(scenario, "west", "worker").pollWorkflowTask(RequestFactory.TASK_QUEUE);

    assertThat(task.getTaskToken()).isNotEmpty();
    assertThat(task.getMessagesCount()).isEqualTo(isRepeated ? 1 : 0);
  }

  @Test
  void updateWithStartDuringTheLastWorkflowTaskStartsANewRun() {
    ManualWorker worker = new ManualWorker(scenario, "east", "worker");
    String firstRunId = east.startWorkflow(WORKFLOW_ID);
    PollWorkflowTaskQueueResponse lastTask = worker.pollWorkflowTask(RequestFactory.TASK_QUEUE);
    var request = ExecuteMultiOperationRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    request.addOperationsBuilder().setStartWorkflow(createStartOfExistingRun());
    request.addOperationsBuilder().setUpdateWorkflow(update);
    Futures.logUnexpectedFailure(
        east.getChannel()
            .call(
                WorkflowServiceGrpc.getExecuteMultiOperationMethod(),
                request.build(),
                CALL_TIMEOUT));
    scenario.runFor(Duration.ofMillis(100));

    Command.Builder completion =
        Command.newBuilder().setCommandType(CommandType.COMMAND_TYPE_COMPLETE_WORKFLOW_EXECUTION);
    completion.getCompleteWorkflowExecutionCommandAttributesBuilder();
    worker.completeTask(worker.createCompletion(lastTask).addCommands(completion));

    PollWorkflowTaskQueueResponse task = worker.pollWorkflowTask(RequestFactory.TASK_QUEUE);
    assertThat(task.getWorkflowExecution().getRunId()).isNotIn("", firstRunId);
    assertThat(task.getMessagesCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void updateWithStartWhoseOwnRunIsTerminatedStartsNoSecondRun(boolean terminatesExistingRun) {
    var terminatingStart =
        requests.createStart(WORKFLOW_ID, Payloads.getDefaultInstance()).toBuilder()
            .setWorkflowIdConflictPolicy(
                WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING);
    var request = ExecuteMultiOperationRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    request
        .addOperationsBuilder()
        .setStartWorkflow(
            terminatesExistingRun ? terminatingStart.build() : createStartOfExistingRun());
    request.addOperationsBuilder().setUpdateWorkflow(update);
    var response =
        east.getChannel()
            .call(
                WorkflowServiceGrpc.getExecuteMultiOperationMethod(),
                request.build(),
                CALL_TIMEOUT);
    scenario.runFor(Duration.ofMillis(100));

    east.call(
        WorkflowServiceGrpc.getStartWorkflowExecutionMethod(),
        terminatingStart.setRequestId("later-caller").build());

    assertFailsWith(Code.NOT_FOUND, () -> scenario.getScheduler().awaitResult(response));
    scenario.runFor(Duration.ofSeconds(1));
    assertThat(east.listRuns()).hasSize(2);
  }

  @Test
  void terminatingUpdateWithStartReturnsTheResultOfACompletedUpdate() {
    startChain();
    var outcome = sendUpdate(update).getOutcome();
    var request = ExecuteMultiOperationRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    request
        .addOperationsBuilder()
        .setStartWorkflow(
            createStartOfExistingRun().toBuilder()
                .setWorkflowIdConflictPolicy(
                    WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING));
    request.addOperationsBuilder().setUpdateWorkflow(update);

    var response = east.call(WorkflowServiceGrpc.getExecuteMultiOperationMethod(), request.build());

    assertThat(east.listRuns()).hasSize(1);
    assertThat(response.getResponses(1).getUpdateWorkflow().getOutcome()).isEqualTo(outcome);
  }

  @Test
  void updateWithStartThatAClosedRunAcceptedStartsARunOnlyUnderANewRequestId() {
    ManualWorker worker = new ManualWorker(scenario, "east", "worker");
    east.startWorkflow(WORKFLOW_ID);
    var method = WorkflowServiceGrpc.getExecuteMultiOperationMethod();
    var request = ExecuteMultiOperationRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    request.addOperationsBuilder().setStartWorkflow(createStartOfExistingRun());
    request.addOperationsBuilder().setUpdateWorkflow(update);
    var firstAttempt = east.getChannel().call(method, request.build(), CALL_TIMEOUT);
    scenario.runFor(Duration.ofMillis(100));
    acceptUpdate(worker);
    east.terminateWorkflow(WORKFLOW_ID);
    var expected =
        scenario.getScheduler().awaitResult(firstAttempt).getResponses(1).getUpdateWorkflow();

    var response = east.call(method, request.build());

    assertThat(east.listRuns().size()).isOne();
    assertThat(response.getResponses(1).getUpdateWorkflow()).isEqualTo(expected);

    request.getOperationsBuilder(0).getStartWorkflowBuilder().setRequestId("next-call");
    Futures.logUnexpectedFailure(east.getChannel().call(method, request.build(), CALL_TIMEOUT));
    scenario.runFor(Duration.ofMillis(100));
    assertThat(east.listRuns().size()).isEqualTo(2);
    assertThat(worker.pollWorkflowTask(RequestFactory.TASK_QUEUE).getMessagesList())
        .map(Message::getProtocolInstanceId)
        .containsExactly(update.getRequest().getMeta().getUpdateId());
  }

  @Test
  void retryOfAnUpdateWithStartThatJoinedAnAcceptedUpdateStartsNoRun() {
    ManualWorker worker = new ManualWorker(scenario, "east", "worker");
    east.startWorkflow(WORKFLOW_ID);
    startUpdate(east);
    acceptUpdate(worker);
    var method = WorkflowServiceGrpc.getExecuteMultiOperationMethod();
    var request = ExecuteMultiOperationRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    request.addOperationsBuilder().setStartWorkflow(createStartOfExistingRun());
    request.addOperationsBuilder().setUpdateWorkflow(update);
    Futures.logUnexpectedFailure(east.getChannel().call(method, request.build(), CALL_TIMEOUT));
    scenario.runFor(Duration.ofMillis(100));
    east.terminateWorkflow(WORKFLOW_ID);

    Futures.logUnexpectedFailure(east.getChannel().call(method, request.build(), CALL_TIMEOUT));
    scenario.runFor(Duration.ofMillis(100));

    assertThat(east.listRuns().size()).isOne();
  }

  private void acceptUpdate(ManualWorker worker) {
    PollWorkflowTaskQueueResponse task = worker.pollWorkflowTask(RequestFactory.TASK_QUEUE);
    Message message = task.getMessages(0);
    Acceptance acceptance =
        Acceptance.newBuilder()
            .setAcceptedRequestMessageId(message.getId())
            .setAcceptedRequestSequencingEventId(message.getEventId())
            .setAcceptedRequest(update.getRequest())
            .build();
    worker.completeTask(
        worker
            .createCompletion(task)
            .addMessages(
                Message.newBuilder()
                    .setId("acceptance")
                    .setProtocolInstanceId(message.getProtocolInstanceId())
                    .setBody(Any.pack(acceptance))));
  }

  @Test
  void updateOfAnEarlierChainIsNotAnsweredByTheCurrentChain() {
    String earlierRunId = startChain();
    sendUpdate(update);
    east.terminateWorkflow(WORKFLOW_ID);
    String laterRunId = startChain();
    sendUpdate(update);
    continueAsNew(east, laterRunId);

    var byRunId =
        update.toBuilder()
            .setWorkflowExecution(RequestFactory.createExecution(WORKFLOW_ID, earlierRunId));
    assertThat(sendUpdate(byRunId.build()).getUpdateRef().getWorkflowExecution().getRunId())
        .isEqualTo(earlierRunId);
    var byFirstRunId = update.toBuilder().setFirstExecutionRunId(earlierRunId);
    assertThat(sendUpdate(byFirstRunId.build()).getUpdateRef().getWorkflowExecution().getRunId())
        .isEqualTo(earlierRunId);
    var laterUpdate = requests.createUpdate(WORKFLOW_ID, "hold");
    sendUpdate(laterUpdate);
    assertFailsWith(
        Code.NOT_FOUND,
        () -> sendUpdate(laterUpdate.toBuilder().setFirstExecutionRunId(earlierRunId).build()));
  }

  @Test
  void updateOfADeletedRunDoesNotDenyTheOpenWorkflow() {
    String runId = startChain();
    sendUpdate(update);
    continueAsNew(east, runId);
    east.call(
        WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(),
        requests.createDelete(RequestFactory.createExecution(WORKFLOW_ID, runId)));
    scenario.runFor(Duration.ofSeconds(30));

    assertFailsWith(Code.DATA_LOSS, () -> sendUpdate(update));
  }

  @Test
  void retryOfASignalWithStartNamesTheRunThatReceivedTheSignal() {
    var method = WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod();
    var request =
        requests.createSignalWithStart(WORKFLOW_ID, Payloads.getDefaultInstance(), "quote");
    east.startWorkflow(WORKFLOW_ID);
    east.terminateWorkflow(WORKFLOW_ID);
    var response = east.call(method, request);
    assertThat(east.call(method, request)).isEqualTo(response);
    east.terminateWorkflow(WORKFLOW_ID);
    east.startWorkflow(WORKFLOW_ID);

    assertThat(east.call(method, request)).isEqualTo(response);
  }

  @Test
  void retryOfASignalWithStartNamesItsDeletedRun() {
    var method = WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod();
    var request =
        requests.createSignalWithStart(WORKFLOW_ID, Payloads.getDefaultInstance(), "quote");
    String runId = east.startWorkflow(WORKFLOW_ID);
    east.call(method, request);
    east.call(
        WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(),
        requests.createDelete(RequestFactory.createExecution(WORKFLOW_ID, runId)));
    east.startWorkflow(WORKFLOW_ID);
    scenario.runFor(Duration.ofMinutes(1));

    assertThat(east.call(method, request).getRunId()).isEqualTo(runId);
  }

  @Test
  void retryOfAStartAfterAResetStartsNoRun() {
    var method = WorkflowServiceGrpc.getStartWorkflowExecutionMethod();
    var start = requests.createStart(WORKFLOW_ID, Payloads.getDefaultInstance());
    String runId = east.call(method, start).getRunId();
    ManualWorker worker = new ManualWorker(scenario, "east", "worker");
    worker.completeTask(
        worker.createCompletion(worker.pollWorkflowTask(RequestFactory.TASK_QUEUE)));
    for (int index = 0; index < 2; index++) {
      east.call(
          WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
          requests.createReset(RequestFactory.createExecution(WORKFLOW_ID, runId), 4));
    }
    east.terminateWorkflow(WORKFLOW_ID);

    assertThat(east.call(method, start).getRunId()).isEqualTo(runId);
  }

  @Test
  void concurrentAttemptsOfAResetApplyOnceAlthoughAnotherResetIsBetweenThem() {
    String runId = east.startWorkflow(WORKFLOW_ID);
    ManualWorker worker = new ManualWorker(scenario, "east", "worker");
    worker.completeTask(
        worker.createCompletion(worker.pollWorkflowTask(RequestFactory.TASK_QUEUE)));
    east.terminateWorkflow(WORKFLOW_ID);
    var method = WorkflowServiceGrpc.getResetWorkflowExecutionMethod();
    var reset = requests.createReset(RequestFactory.createExecution(WORKFLOW_ID, runId), 4);
    int resetCount = 4;

    var responses =
        IntStream.range(0, 3 * resetCount)
            .mapToObj(
                index -> reset.toBuilder().setRequestId("reset-" + index % resetCount).build())
            .map(attempt -> east.getChannel().call(method, attempt, CALL_TIMEOUT))
            .toList();
    responses.forEach(scenario.getScheduler()::awaitResult);

    assertThat(east.listRuns()).hasSize(1 + resetCount);
  }

  @Test
  void startOfAContinuedChainNamesItsFirstRun() throws IOException {
    String firstRunId = startChain();
    continueAsNew(east, firstRunId);
    var method = WorkflowServiceGrpc.getStartWorkflowExecutionMethod();

    assertThat(east.call(method, createStartOfExistingRun()).getFirstExecutionRunId())
        .isEqualTo(firstRunId);
    assertThat(
            east.call(
                    WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod(),
                    requests.createSignalWithStart(
                        WORKFLOW_ID, Payloads.getDefaultInstance(), "quote"))
                .getFirstExecutionRunId())
        .isEqualTo(firstRunId);
    ApiException error =
        catchThrowableOfType(
            ApiException.class,
            () ->
                east.call(
                    method, requests.createStart(WORKFLOW_ID, Payloads.getDefaultInstance())));
    assertThat(
            error
                .getStatus()
                .getDetails(0)
                .unpack(WorkflowExecutionAlreadyStartedFailure.class)
                .getFirstExecutionRunId())
        .isEqualTo(firstRunId);
  }

  private StartWorkflowExecutionRequest createStartOfExistingRun() {
    return requests.createStart(WORKFLOW_ID, Payloads.getDefaultInstance()).toBuilder()
        .setWorkflowIdConflictPolicy(
            WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_USE_EXISTING)
        .build();
  }

  private String startChain() {
    scenario.getSite("east").startWorker();
    String runId =
        east.startWorkflow(
            WORKFLOW_ID,
            new Step.AwaitSignal("departed"),
            new Step.ContinueAsNew(),
            new Step.AwaitSignal("arrived"));
    east.awaitEvents(WORKFLOW_ID, EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 1);
    return runId;
  }

  private static void continueAsNew(ScenarioClient client, String runId) {
    client.signalWorkflow(WORKFLOW_ID, "departed");
    client.pollUntil(
        "continue-as-new",
        () -> client.getHistory(WORKFLOW_ID, runId).getLast(),
        event -> event.hasWorkflowExecutionContinuedAsNewEventAttributes());
  }

  private void startUpdate(ScenarioClient client) {
    Futures.logUnexpectedFailure(
        client
            .getChannel()
            .call(WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), update, CALL_TIMEOUT));
    scenario.runFor(Duration.ofMillis(100));
  }

  private UpdateWorkflowExecutionResponse sendUpdate(UpdateWorkflowExecutionRequest request) {
    return east.call(WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), request);
  }

  private static void assertFailsWith(Code expectedCode, Runnable call) {
    assertThatThrownBy(call::run)
        .isInstanceOfSatisfying(
            ApiException.class, error -> assertThat(error.getCode()).isEqualTo(expectedCode));
  }
}
