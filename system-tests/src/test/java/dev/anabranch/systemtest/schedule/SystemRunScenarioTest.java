package dev.anabranch.systemtest.schedule;

import static dev.anabranch.systemtest.fixture.FailoverFixture.SMALL;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.protobuf.Message;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.ListBatchFailuresRequest;
import dev.anabranch.protocol.frontend.WorkflowCall;
import dev.anabranch.protocol.job.BatchFailure;
import dev.anabranch.protocol.job.JobDefinition;
import dev.anabranch.protocol.job.JobProgress;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.server.leader.workflow.CallKind;
import dev.anabranch.server.leader.workflow.WorkflowMethod;
import dev.anabranch.server.namespace.attribute.SearchAttributeTypes;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.worker.Step;
import io.grpc.MethodDescriptor;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Memo;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.SearchAttributes;
import io.temporal.api.enums.v1.BatchOperationState;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.IndexedValueType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.DescribeBatchOperationRequest;
import io.temporal.api.workflowservice.v1.DescribeBatchOperationResponse;
import io.temporal.api.workflowservice.v1.ExecuteMultiOperationRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.SignalWithStartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients cannot write the runs that store schedules, batches and standalone activities. */
final class SystemRunScenarioTest {
  private final Scenario scenario = Scenario.start(SMALL.withSites(List.of("east")));
  private final ScenarioClient client = scenario.getSite("east").getClient();
  private final RequestFactory requests = scenario.getRequests();

  @Test
  void startWhoseMemoHoldsABatchOfAnotherNamespaceIsRefusedWithoutEffect() {
    var batch = createBatchForAnotherNamespace();
    var start =
        requests.createStart("temporal-sys-batch:1", Payloads.getDefaultInstance()).toBuilder()
            .setMemo(createJobMemo(batch))
            .build();

    Throwable refusal =
        catchThrowable(
            () -> client.call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start));

    assertOtherNamespaceIsUnaffected();
    assertThat(refusal).hasMessageContaining("is reserved");
  }

  @Test
  void batchInTheUpsertedMemoOfAWorkflowHasNoEffect() {
    Command.Builder upsert =
        Command.newBuilder().setCommandType(CommandType.COMMAND_TYPE_MODIFY_WORKFLOW_PROPERTIES);
    upsert
        .getModifyWorkflowPropertiesCommandAttributesBuilder()
        .setUpsertedMemo(createJobMemo(createBatchForAnotherNamespace()));

    client.call(
        WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(),
        prepareFirstCompletion(upsert.build()));

    assertOtherNamespaceIsUnaffected();
  }

  @Test
  void scheduleStartsNoWorkflowWithAReservedId() {
    for (String workflowId : List.of("temporal-sys-batch:1", "shipment")) {
      client.call(
          WorkflowServiceGrpc.getCreateScheduleMethod(),
          requests.createSchedule(
              workflowId, Payloads.getDefaultInstance(), Duration.ofSeconds(1), 1));
    }
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(client.listRuns())
        .map(run -> run.getExecution().getWorkflowId())
        .singleElement()
        .asString()
        .startsWith("shipment");
  }

  @Test
  void batchCannotSignalTheRunOfAJob() {
    var batch =
        StartBatchOperationRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setJobId("1")
            .setReason("test")
            .setVisibilityQuery(SearchAttributeTypes.DIVISION + " = 'TemporalBatcher'");
    batch.getSignalOperationBuilder().setSignal("wake");
    // A batch selects only the runs that began before it, so the target is an earlier batch.
    var earlierBatch =
        batch.clone().setJobId("0").clearVisibilityQuery().setMaxOperationsPerSecond(0.1f);
    earlierBatch.addTargetExecutionsBuilder().setBusinessId("first");
    earlierBatch.addTargetExecutionsBuilder().setBusinessId("second");
    client.call(WorkflowServiceGrpc.getStartBatchOperationMethod(), earlierBatch.build());

    client.call(WorkflowServiceGrpc.getStartBatchOperationMethod(), batch.build());
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(client.getHistory("temporal-sys-batch:0", ""))
        .noneMatch(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes);
    assertThat(describeBatch().getFailureOperationCount()).isOne();
    var failures =
        ListBatchFailuresRequest.newBuilder().setNamespace(Scenario.NAMESPACE).setJobId("1");
    BatchFailure failure =
        client.call(AdminServiceGrpc.getListBatchFailuresMethod(), failures.build()).getFailures(0);
    assertThat(failure.getExecution().getWorkflowId()).isEqualTo("temporal-sys-batch:0");
    assertThat(failure.getReason()).contains("is reserved");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"temporal-sys-batch:1", "temporal-sys-scheduler:1", "temporal-sys-activity:1"})
  void workflowCallsRefuseAReservedId(String workflowId) {
    StartWorkflowExecutionRequest start =
        requests.createStart(workflowId, Payloads.getDefaultInstance());
    var update = requests.createUpdate(workflowId, "change");
    var multiOperation = ExecuteMultiOperationRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    multiOperation.addOperationsBuilder().setStartWorkflow(start);
    multiOperation.addOperationsBuilder().setUpdateWorkflow(update);

    assertRefused(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start);
    assertRefused(WorkflowServiceGrpc.getExecuteMultiOperationMethod(), multiOperation.build());
    assertRefused(
        WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod(),
        SignalWithStartWorkflowExecutionRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setWorkflowId(workflowId)
            .setWorkflowType(start.getWorkflowType())
            .setTaskQueue(start.getTaskQueue())
            .setSignalName("wake")
            .build());
    assertRefused(
        WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(),
        requests.createSignal(workflowId, "wake"));
    assertRefused(WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), update);
    assertRefused(
        WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
        requests.createReset(RequestFactory.createExecution(workflowId, ""), 3));
  }

  @ParameterizedTest
  @ValueSource(strings = {"temporal-sys-batch:1", "temporal-sys-scheduler:1"})
  void cancellationRefusesTheIdOfAJob(String workflowId) {
    assertRefused(
        WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod(),
        requests.createCancel(workflowId));
  }

  @Test
  void batchWhoseRunIsTerminatedReadsAsFailed() {
    var batch =
        StartBatchOperationRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setJobId("1")
            .setReason("test")
            .setMaxOperationsPerSecond(0.01f)
            .setVisibilityQuery("ExecutionStatus = 'Running'");
    batch.getSignalOperationBuilder().setSignal("recalled");
    client.startWorkflow("first", new Step.AwaitSignal("arrived"));
    client.startWorkflow("second", new Step.AwaitSignal("arrived"));
    client.call(WorkflowServiceGrpc.getStartBatchOperationMethod(), batch.build());

    client.terminateWorkflow("temporal-sys-batch:1");

    assertBatchFailed();
  }

  static List<Command> listCommandsWithAReservedTarget() {
    String workflowId = "temporal-sys-batch:1";
    Command.Builder child =
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_START_CHILD_WORKFLOW_EXECUTION);
    child
        .getStartChildWorkflowExecutionCommandAttributesBuilder()
        .setWorkflowId(workflowId)
        .getWorkflowTypeBuilder()
        .setName("child");
    Command.Builder signal =
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION);
    signal
        .getSignalExternalWorkflowExecutionCommandAttributesBuilder()
        .setSignalName("wake")
        .setExecution(RequestFactory.createExecution(workflowId, ""));
    Command.Builder cancel =
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_REQUEST_CANCEL_EXTERNAL_WORKFLOW_EXECUTION);
    cancel
        .getRequestCancelExternalWorkflowExecutionCommandAttributesBuilder()
        .setWorkflowId(workflowId);
    return List.of(child.build(), signal.build(), cancel.build());
  }

  @ParameterizedTest
  @MethodSource("listCommandsWithAReservedTarget")
  void commandsRefuseAReservedId(Command command) {
    assertRefused(
        WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(),
        prepareFirstCompletion(command));
  }

  static List<Command> listCommandsWithAReservedDivision() {
    SearchAttributes attributes = createDivisionAttribute("TemporalBatcher");
    Command.Builder upsert =
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_UPSERT_WORKFLOW_SEARCH_ATTRIBUTES);
    upsert
        .getUpsertWorkflowSearchAttributesCommandAttributesBuilder()
        .setSearchAttributes(attributes);
    Command.Builder continuation =
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_CONTINUE_AS_NEW_WORKFLOW_EXECUTION);
    continuation
        .getContinueAsNewWorkflowExecutionCommandAttributesBuilder()
        .setSearchAttributes(attributes);
    Command.Builder child =
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_START_CHILD_WORKFLOW_EXECUTION);
    child
        .getStartChildWorkflowExecutionCommandAttributesBuilder()
        .setWorkflowId("child")
        .setWorkflowType(RequestFactory.WORKFLOW_TYPE)
        .setSearchAttributes(attributes);
    return List.of(upsert.build(), continuation.build(), child.build());
  }

  @ParameterizedTest
  @MethodSource("listCommandsWithAReservedDivision")
  void commandsRefuseADivisionOfTheServer(Command command) {
    assertRefused(
        WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(),
        prepareFirstCompletion(command));
  }

  @ParameterizedTest
  @ValueSource(strings = {"TemporalBatcher", "TemporalScheduler", "TemporalActivity"})
  void workflowCannotJoinADivisionOfTheServer(String division) {
    var start = requests.createStart("shipment", Payloads.getDefaultInstance()).toBuilder();
    start.setSearchAttributes(createDivisionAttribute(division));

    assertRefused(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start.build());
  }

  @Test
  void storedBatchThatNamesAnotherNamespaceFailsWithoutEffect() {
    storeBatchInDefaultNamespace(createBatchForAnotherNamespace());

    assertOtherNamespaceIsUnaffected();
    assertBatchFailed();
  }

  /** Starts a workflow in a new namespace, and returns a batch that would terminate it. */
  private StartBatchOperationRequest createBatchForAnotherNamespace() {
    scenario.createNamespace("billing", "east", SettingsUpdate.getDefaultInstance());
    ScenarioClient billing = scenario.createClient("east", "billing");
    billing.startWorkflow("invoice", new Step.AwaitSignal("paid"));
    var batch =
        StartBatchOperationRequest.newBuilder()
            .setNamespace("billing")
            .setJobId("1")
            .setVisibilityQuery("ExecutionStatus = 'Running'");
    batch.getTerminationOperationBuilder();
    return batch.build();
  }

  private void assertOtherNamespaceIsUnaffected() {
    scenario.runFor(Duration.ofSeconds(5));

    ScenarioClient billing = scenario.createClient("east", "billing");
    assertThat(billing.describeRun("invoice", "").getWorkflowExecutionInfo().hasCloseTime())
        .as("whether the workflow of the other namespace has closed")
        .isFalse();
  }

  /** Returns the memo in which the server stores {@code batch} while its next step is due. */
  private static Memo createJobMemo(StartBatchOperationRequest batch) {
    JobDefinition definition = JobDefinition.newBuilder().setBatch(batch).build();
    JobProgress.Builder progress = JobProgress.newBuilder().setWakeTimeMillis(1);
    // A batch selects only the runs that started before it.
    progress
        .getBatchBuilder()
        .setState(BatchOperationState.BATCH_OPERATION_STATE_RUNNING)
        .setStartTimeMillis(Instant.parse("2100-01-01T00:00:00Z").toEpochMilli());
    return Memo.newBuilder()
        .putFields("AnabranchJobDefinition", createPayload(definition))
        .putFields("AnabranchJobProgress", createPayload(progress.build()))
        .build();
  }

  private static Payload createPayload(Message message) {
    return Payload.newBuilder().setData(message.toByteString()).build();
  }

  private static SearchAttributes createDivisionAttribute(String division) {
    Payload value =
        SearchAttributeTypes.createPayload(IndexedValueType.INDEXED_VALUE_TYPE_KEYWORD, division);
    return SearchAttributes.newBuilder()
        .putIndexedFields(SearchAttributeTypes.DIVISION, value)
        .build();
  }

  /** Starts a workflow, polls its first task, and returns a completion with {@code command}. */
  private RespondWorkflowTaskCompletedRequest prepareFirstCompletion(Command command) {
    client.startWorkflow("parent", new Step.AwaitSignal("arrived"));
    var task =
        client.call(
            WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod(),
            PollWorkflowTaskQueueRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskQueue(RequestFactory.TASK_QUEUE)
                .build());
    return RespondWorkflowTaskCompletedRequest.newBuilder()
        .setNamespace(Scenario.NAMESPACE)
        .setTaskToken(task.getTaskToken())
        .addCommands(command)
        .build();
  }

  private void assertBatchFailed() {
    assertThat(describeBatch().getState())
        .isEqualTo(BatchOperationState.BATCH_OPERATION_STATE_FAILED);
  }

  private DescribeBatchOperationResponse describeBatch() {
    var describe =
        DescribeBatchOperationRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setJobId("1")
            .build();
    return client.call(WorkflowServiceGrpc.getDescribeBatchOperationMethod(), describe);
  }

  /** Calls the partition directly, to store a run that release 0.1.0 accepted from a client. */
  private void storeBatchInDefaultNamespace(StartBatchOperationRequest batch) {
    var membership = requireNonNull(scenario.getNodes().getFirst().findNode()).getMembership();
    var key =
        new WorkflowKey(
            client.describeNamespace().getNamespace().getId(),
            "temporal-sys-batch:" + batch.getJobId());
    var method =
        WorkflowMethod.forGrpcMethod(
            WorkflowServiceGrpc.getStartBatchOperationMethod(), CallKind.CLIENT_WRITE);
    WorkflowCall call =
        WorkflowCall.newBuilder()
            .setNamespaceId(key.namespaceId())
            .setWorkflowId(key.workflowId())
            .setRequest(batch.toByteString())
            .build();
    var reply =
        membership
            .getRouter()
            .callLeader(
                "east",
                key.getGroupId(membership.getTopology().getPartitionCount()),
                method.peerMethod(),
                call,
                Duration.ofSeconds(5));
    scenario.waitUntil("the commit of the batch", reply::isDone);
    assertThat(reply).isCompleted();
  }

  private <Q extends Message, R extends Message> void assertRefused(
      MethodDescriptor<Q, R> method, Q request) {
    assertThatThrownBy(() -> client.call(method, request)).hasMessageContaining("is reserved");
  }
}
