package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedByIdRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Both branches dispatch an activity with one ID, and a result is reported by that ID. */
class ActivityIdConflictTest {
  private static final String WORKFLOW_ID = "shipment";
  private static final long LOST_TIMEOUT_SECONDS = 60;

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(1).withPartitionCount(1));
  private final ManualWorker eastWorker = new ManualWorker(scenario, "east", "east-worker");
  private final ManualWorker westWorker = new ManualWorker(scenario, "west", "west-worker");
  private final ScenarioClient west = westWorker.getClient();
  private NetworkFault hold;
  private ByteString lostToken;
  private String activityId;
  private String inputEncoding = "json/plain";

  @Test
  void resultIsRefusedBeforeTheTailHasArrived() {
    strandActivity("1");
    forkAtWest("order-B");

    assertThatThrownBy(this::completeById).isInstanceOf(ApiException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resultWithoutARunIdIsRefusedInALaterRunOfTheChain(boolean isReset) {
    strandActivity("1");
    west.failOverByForce();
    if (isReset) {
      resetAtWest();
    } else {
      continueAsNewAtWest();
    }
    startActivity(westWorker, "order-B", LOST_TIMEOUT_SECONDS);

    assertThatThrownBy(this::completeById).hasMessageContaining("replication-lag window");
    assertThat(countResults()).isZero();
  }

  @Test
  void resultWithTheIdOfAContinuedRunIsAcceptedWithoutTheTail() {
    strandActivity("1");
    west.failOverByForce();
    continueAsNewAtWest();
    startActivity(westWorker, "order-B", LOST_TIMEOUT_SECONDS);

    completeInCurrentRun();

    assertThat(countResults()).isOne();
  }

  @Test
  void resultIsRefusedAfterAFailback() {
    strandActivity("1");
    scenario.getSite("west").holdReplication();
    forkAtWest("order-B");
    ScenarioClient east = eastWorker.getClient();
    east.failOverByForce();
    String runId =
        east.describeRun(WORKFLOW_ID, "").getWorkflowExecutionInfo().getExecution().getRunId();

    assertThatThrownBy(() -> completeInRun(east, runId))
        .hasMessageContaining("replication-lag window");
  }

  @Test
  void resultOfAReplicatedActivityIsAcceptedAfterTwoFailovers() {
    activityId = "1";
    eastWorker.getClient().startWorkflow(WORKFLOW_ID);
    startActivity(eastWorker, "order-A", LOST_TIMEOUT_SECONDS);
    scenario.getSite("central").getClient().failOverGracefully();
    scenario.runFor(Duration.ofSeconds(5));
    scenario.getSite("central").holdReplication();
    west.failOverByForce();

    completeById();

    assertThat(countResults()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resultIsRefusedAlthoughTheWallClockIsAhead(boolean hasTailArrived) {
    setUnknownWorkflowTimeout(1);
    strandActivity("1");
    west.failOverByForce();
    scenario
        .getSite("west")
        .getNodes()
        .forEach(node -> node.getMachine().getClock().shiftWallClock(Duration.ofMinutes(3)));
    startActivity(westWorker, "order-B", LOST_TIMEOUT_SECONDS);
    if (hasTailArrived) {
      deliverTail();
    }

    assertThatThrownBy(this::completeById).hasMessageContaining("ctivity ID 1");
    assertThat(countResults()).isZero();
  }

  @Test
  void resultIsRefusedUntilTheLagWindowCloses() {
    strandActivity("1");
    west.failOverByForce();
    scenario.runFor(Duration.ofSeconds(20));
    startActivity(westWorker, "order-B", 10);

    assertThatThrownBy(this::completeInCurrentRun).hasMessageContaining("replication-lag window");
  }

  @Test
  void resultIsAcceptedByTokenBeforeTheTailHasArrived() {
    strandActivity("1");

    westWorker.completeActivity(forkAtWest("order-B"));

    assertThat(countResults()).isOne();
  }

  @Test
  void resultIsAcceptedWithoutTheTailAfterItsTimeoutAndTheUnknownWorkflowTimeout() {
    setUnknownWorkflowTimeout(1);
    strandActivity("1");
    west.failOverByForce();
    scenario.runFor(Duration.ofSeconds(LOST_TIMEOUT_SECONDS / 2));
    startActivity(westWorker, "order-B", LOST_TIMEOUT_SECONDS);
    assertThatThrownBy(this::completeById).hasMessageContaining("replication-lag window");
    scenario.runFor(Duration.ofSeconds(LOST_TIMEOUT_SECONDS / 2));

    completeById();

    assertThat(countResults()).isOne();
  }

  @Test
  void resultOfAReplicatedActivityIsAcceptedWithoutTheTail() {
    activityId = "1";
    eastWorker.getClient().startWorkflow(WORKFLOW_ID);
    startActivity(eastWorker, "order-A", LOST_TIMEOUT_SECONDS);
    scenario.awaitReplication();
    scenario.getSite("east").holdReplication();
    west.failOverByForce();

    completeById();

    assertThat(countResults()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resultOfALaterChainNeedsItsRunIdWithoutTheTail(boolean hasContinued) {
    activityId = "1";
    scenario.getSite("east").holdReplication();
    eastWorker.getClient().startWorkflow(WORKFLOW_ID);
    startActivity(eastWorker, "order-A", LOST_TIMEOUT_SECONDS);
    west.failOverByForce();
    west.startWorkflow(WORKFLOW_ID);
    if (hasContinued) {
      continueAsNewAtWest();
    }
    startActivity(westWorker, "order-B", LOST_TIMEOUT_SECONDS);

    assertThatThrownBy(this::completeById).hasMessageContaining("with the run ID");
    completeInCurrentRun();

    assertThat(countResults()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"step-3", "step_0", "Approval #02", "shipment/leg/1"})
  void resultCompletesNoOtherStepIfTheApplicationCountsItsSteps(String countedId) {
    strandActivity(countedId);
    forkAtWest("order-B");

    assertThatThrownBy(this::completeById).hasMessageContaining("replication-lag window");
    assertThat(countResults()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"customs-filing-4711", "report-2027-01-03", "upload-to-s3", "approval"})
  void resultIsAcceptedByABusinessIdWithoutTheTail(String businessId) {
    strandActivity(businessId);
    forkAtWest("order-A");

    completeById();

    assertThat(countResults()).isOne();
  }

  /** The new site receives the same as in the previous test, apart from an opaque input. */
  @Test
  @ExpectedToFail(
      value = "A report by an ID that is equal for different steps completes the winner's step",
      withExceptions = AssertionError.class)
  void resultCompletesNoOtherStepIfItsIdIsAConstant() {
    strandActivity("approval");
    forkAtWest("order-B");

    completeById();

    assertThat(countResults()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostAttemptCompletesNoOtherStepByTokenOrBusinessId(boolean hasTailArrived) {
    strandActivity("filing-A");
    activityId = "filing-B";
    forkAtWest("order-B");
    activityId = "filing-A";
    if (hasTailArrived) {
      deliverTail();
    }

    assertThatThrownBy(this::completeById).isInstanceOf(ApiException.class);
    assertThatThrownBy(() -> westWorker.completeActivity(lostToken))
        .isInstanceOf(ApiException.class);
    assertThat(countResults()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1",
        "5",
        "step-3",
        "3d79a8aa-8f1d-360f-accc-a17a4b399325",
        "c5b96f24-d480-4f47-84f5-3cffcca46f7d"
      })
  void resultIsRefusedByIdAndAcceptedByToken(String generatedId) {
    strandActivity(generatedId);
    ByteString token = forkAtWest("order-B");
    deliverTail();

    assertThatThrownBy(this::completeById).hasMessageContaining("a step with another input");
    assertThat(countResults()).isZero();
    westWorker.completeActivity(token);
    assertThat(countResults()).isOne();
  }

  @Test
  void resultIsAcceptedOnceTheLostAttemptHasTimedOut() {
    strandActivity("1");
    forkAtWest("order-B");
    deliverTail();
    scenario.runFor(Duration.ofSeconds(LOST_TIMEOUT_SECONDS));

    completeById();

    assertThat(countResults()).isOne();
  }

  @Test
  void resultIsAcceptedIfTheLostAttemptHasReported() {
    strandActivity("1");
    eastWorker.completeActivity(lostToken);
    forkAtWest("order-B");
    deliverTail();

    completeById();

    assertThat(countResults()).isOne();
  }

  @Test
  void repeatOfALostResultDoesNotCompleteAnotherStep() {
    strandActivity("1");
    completeInRun(eastWorker.getClient(), "");
    forkAtWest("order-B");
    deliverTail();

    assertThatThrownBy(this::completeById).hasMessageContaining("a step with another input");
    assertThat(countResults()).isZero();
  }

  @Test
  void nextStepWithTheIdOfASalvagedStepIsCompletedByAnEqualResult() {
    strandActivity("approval");
    completeInRun(eastWorker.getClient(), "");
    forkAtWest("order-A");
    deliverTail();
    startActivity(westWorker, "order-B", LOST_TIMEOUT_SECONDS);

    completeById();

    assertThat(countResults()).isEqualTo(2);
  }

  @Test
  void resultIsAcceptedIfBothStepsHaveOneInput() {
    strandActivity("1");
    forkAtWest("order-A");
    deliverTail();

    completeById();

    assertThat(countResults()).isOne();
  }

  @ParameterizedTest
  @ValueSource(strings = {"customs-filing-4711", "4711"})
  void resultIsAcceptedIfTheApplicationChoseTheIdAndEncryptsTheInput(String businessId) {
    inputEncoding = "binary/encrypted";
    strandActivity(businessId);
    forkAtWest("order-A, encrypted with another nonce");
    deliverTail();

    completeById();

    assertThat(countResults()).isOne();
  }

  private void strandActivity(String newActivityId) {
    activityId = newActivityId;
    eastWorker.getClient().startWorkflow(WORKFLOW_ID);
    scenario.awaitReplication();
    hold = scenario.getSite("east").holdReplication();
    lostToken = startActivity(eastWorker, "order-A", LOST_TIMEOUT_SECONDS);
  }

  private ByteString forkAtWest(String input) {
    west.failOverByForce();
    return startActivity(westWorker, input, 3600);
  }

  private void deliverTail() {
    hold.heal();
    scenario.runFor(Duration.ofSeconds(5));
  }

  private void continueAsNewAtWest() {
    var command =
        Command.newBuilder()
            .setCommandType(CommandType.COMMAND_TYPE_CONTINUE_AS_NEW_WORKFLOW_EXECUTION);
    command.getContinueAsNewWorkflowExecutionCommandAttributesBuilder();
    var task = westWorker.pollWorkflowTask(RequestFactory.TASK_QUEUE);
    westWorker.completeTask(westWorker.createCompletion(task).addCommands(command));
  }

  private void resetAtWest() {
    var task = westWorker.pollWorkflowTask(RequestFactory.TASK_QUEUE);
    westWorker.completeTask(westWorker.createCompletion(task));
    west.call(
        WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
        scenario
            .getRequests()
            .createReset(task.getWorkflowExecution(), task.getStartedEventId() + 1));
  }

  private void completeById() {
    completeInRun(west, "");
  }

  private void completeInCurrentRun() {
    completeInRun(
        west,
        west.describeRun(WORKFLOW_ID, "").getWorkflowExecutionInfo().getExecution().getRunId());
  }

  private void setUnknownWorkflowTimeout(long seconds) {
    west.call(
        AdminServiceGrpc.getUpdateNamespaceMethod(),
        UpdateNamespaceRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setSettings(
                SettingsUpdate.newBuilder()
                    .setUnknownWorkflowTimeout(Durations.fromSeconds(seconds)))
            .build());
  }

  private void completeInRun(ScenarioClient client, String runId) {
    client.callOnce(
        WorkflowServiceGrpc.getRespondActivityTaskCompletedByIdMethod(),
        RespondActivityTaskCompletedByIdRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setWorkflowId(WORKFLOW_ID)
            .setRunId(runId)
            .setActivityId(activityId)
            .setResult(TextPayloads.encodeText("receipt"))
            .build());
  }

  private long countResults() {
    return west.getHistory(WORKFLOW_ID, "").stream()
        .filter(HistoryEvent::hasActivityTaskCompletedEventAttributes)
        .count();
  }

  private ByteString startActivity(ManualWorker worker, String input, long timeoutSeconds) {
    Payloads.Builder payloads = TextPayloads.encodeText(input).toBuilder();
    payloads.getPayloadsBuilder(0).putMetadata("encoding", ByteString.copyFromUtf8(inputEncoding));
    var command = ManualWorker.createActivity(activityId, 0).toBuilder();
    command
        .getScheduleActivityTaskCommandAttributesBuilder()
        .setInput(payloads)
        .setStartToCloseTimeout(Durations.fromSeconds(timeoutSeconds));
    var task = worker.pollWorkflowTask(RequestFactory.TASK_QUEUE);
    worker.completeTask(worker.createCompletion(task).addCommands(command));
    return worker.pollActivity().getTaskToken();
  }
}
