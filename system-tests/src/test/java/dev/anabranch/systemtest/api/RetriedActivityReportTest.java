package dev.anabranch.systemtest.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.grpc.MethodDescriptor;
import io.temporal.api.failure.v1.Failure;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PauseActivityRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedByIdRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskFailedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An SDK repeats a report on an activity whose reply it has not received. */
class RetriedActivityReportTest {
  private static final String WORKFLOW_ID = "shipment";

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(1).withPartitionCount(1));
  private final ManualWorker worker = new ManualWorker(scenario, "east", "east-worker");
  private final ScenarioClient east = worker.getClient();
  private final ScenarioClient west = scenario.getSite("west").getClient();

  @Test
  void storedResultIsAcknowledgedWithoutAnotherEvent() {
    ByteString token = startActivity();
    assertThat(completeActivity(east, token, "receipt")).isEqualTo(Code.OK);
    List<HistoryEvent> history = east.getHistory(WORKFLOW_ID, "");

    assertThat(completeActivity(east, token, "receipt")).isEqualTo(Code.OK);
    assertThat(completeActivity(east, token, "other receipt")).isEqualTo(Code.NOT_FOUND);
    assertThat(failActivity(token, "declined")).isEqualTo(Code.NOT_FOUND);
    assertThat(east.getHistory(WORKFLOW_ID, "")).isEqualTo(history);
  }

  @Test
  void bufferedResultIsAcknowledgedAlsoAfterALaterRunHasStarted() {
    ByteString token = startActivity();
    east.signalWorkflow(WORKFLOW_ID, "tracking");
    worker.pollWorkflowTask(RequestFactory.TASK_QUEUE);
    completeActivity(east, token, "receipt");

    assertThat(completeActivity(east, token, "receipt")).isEqualTo(Code.OK);
    east.terminateWorkflow(WORKFLOW_ID);
    east.startWorkflow(WORKFLOW_ID);
    assertThat(completeActivity(east, token, "receipt")).isEqualTo(Code.OK);
  }

  @Test
  void earlierAttemptIsAcknowledgedOnlyForItsOwnOutcome() {
    ByteString firstToken = startActivity();
    failActivity(firstToken, "declined");
    completeActivity(east, worker.pollActivity().getTaskToken(), "receipt");

    assertThat(failActivity(firstToken, "declined")).isEqualTo(Code.OK);
    assertThat(completeActivity(east, firstToken, "receipt")).isEqualTo(Code.NOT_FOUND);
  }

  @Test
  void resultOfATerminatedRunIsRefusedAlthoughTheNextRunHasAnEqualOne() {
    ByteString token = startActivity();
    east.terminateWorkflow(WORKFLOW_ID);
    completeActivity(east, startActivity(), "receipt");

    assertThat(completeActivity(east, token, "receipt")).isEqualTo(Code.NOT_FOUND);
  }

  @Test
  void replicatedResultIsAcknowledgedAtTheNewSite() {
    ByteString token = startActivity();
    completeActivity(east, token, "receipt");
    scenario.awaitReplication();
    west.failOverByForce();

    assertThat(completeActivity(west, token, "receipt")).isEqualTo(Code.OK);
  }

  @Test
  void resultOfALosingBranchIsRefused() {
    east.startWorkflow(WORKFLOW_ID);
    scenario.awaitReplication();
    NetworkFault hold = scenario.getSite("east").holdReplication();
    ByteString token = startActivity(worker);
    completeActivity(east, token, "receipt");
    west.failOverByForce();
    completeActivity(west, startActivity(new ManualWorker(scenario, "west", "other")), "receipt");
    hold.heal();
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(completeActivity(west, token, "receipt")).isEqualTo(Code.NOT_FOUND);
  }

  /** A limit of the design: a report by activity ID has no request ID, and names no attempt. */
  @Test
  void repeatedResultByIdIsNotFoundAndStaysSaved() {
    startActivity();
    assertThat(completeActivityById()).isEqualTo(Code.OK);

    assertThat(completeActivityById()).isEqualTo(Code.NOT_FOUND);
    assertThat(countResults()).isOne();
  }

  @Test
  void repeatedResultByIdIsAcknowledgedIfItNamesAClosedRun() {
    startActivity();
    String runId =
        east.describeRun(WORKFLOW_ID, "").getWorkflowExecutionInfo().getExecution().getRunId();
    assertThat(completeActivityById(runId, "receipt")).isEqualTo(Code.OK);
    east.terminateWorkflow(WORKFLOW_ID);

    assertThat(completeActivityById(runId, "receipt")).isEqualTo(Code.OK);
    assertThat(completeActivityById(runId, "other receipt")).isEqualTo(Code.NOT_FOUND);
  }

  @Test
  void repeatedResultByTokenCompletesNoOtherActivity() {
    ByteString token = startActivity();
    completeActivity(east, token, "receipt");
    startActivity(worker);

    assertThat(completeActivity(east, token, "receipt")).isEqualTo(Code.OK);
    assertThat(countResults()).isOne();
  }

  @Test
  @ExpectedToFail(
      value = "The retry of a report by ID completes the next activity with that ID",
      withExceptions = AssertionError.class)
  void repeatedResultByIdCompletesNoOtherActivity() {
    ByteString token = startActivity();
    completeActivity(east, token, "receipt");
    startActivity(worker);

    assertThat(completeActivityById()).isEqualTo(Code.OK);
    assertThat(countResults()).isOne();
  }

  @Test
  void resultByIdIsRefusedIfTheClosedRunHasUsedTheIdAgain() {
    startActivity();
    String runId =
        east.describeRun(WORKFLOW_ID, "").getWorkflowExecutionInfo().getExecution().getRunId();
    assertThat(completeActivityById(runId, "receipt")).isEqualTo(Code.OK);
    startActivity(worker);
    east.terminateWorkflow(WORKFLOW_ID);

    assertThat(completeActivityById(runId, "receipt")).isEqualTo(Code.NOT_FOUND);
  }

  @Test
  void repeatedPauseWithARequestIdSucceedsAndSparesTheNextActivity() {
    ByteString token = startActivity();
    var method = WorkflowServiceGrpc.getPauseActivityMethod();
    var pause =
        PauseActivityRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setExecution(RequestFactory.createExecution(WORKFLOW_ID, ""))
            .setId("1")
            .setRequestId("pause-1")
            .build();
    east.call(method, pause);
    completeActivity(east, token, "receipt");

    assertThat(getCode(east, method, pause)).isEqualTo(Code.OK);
    startActivity(worker);
    assertThat(getCode(east, method, pause)).isEqualTo(Code.OK);

    assertThat(east.describeRun(WORKFLOW_ID, "").getPendingActivities(0).getPaused()).isFalse();
    east.call(method, pause.toBuilder().setRequestId("pause-2").build());
    assertThat(east.describeRun(WORKFLOW_ID, "").getPendingActivities(0).getPaused()).isTrue();
  }

  private Code completeActivityById() {
    return completeActivityById("", "receipt");
  }

  private Code completeActivityById(String runId, String result) {
    return getCode(
        east,
        WorkflowServiceGrpc.getRespondActivityTaskCompletedByIdMethod(),
        RespondActivityTaskCompletedByIdRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setWorkflowId(WORKFLOW_ID)
            .setRunId(runId)
            .setActivityId("1")
            .setResult(TextPayloads.encodeText(result))
            .build());
  }

  private long countResults() {
    return east.getHistory(WORKFLOW_ID, "").stream()
        .filter(HistoryEvent::hasActivityTaskCompletedEventAttributes)
        .count();
  }

  private ByteString startActivity() {
    east.startWorkflow(WORKFLOW_ID);
    return startActivity(worker);
  }

  private static ByteString startActivity(ManualWorker worker) {
    var task = worker.pollWorkflowTask(RequestFactory.TASK_QUEUE);
    worker.completeTask(
        worker.createCompletion(task).addCommands(ManualWorker.createActivity("1", 0)));
    return worker.pollActivity().getTaskToken();
  }

  private static Code completeActivity(ScenarioClient client, ByteString token, String result) {
    return getCode(
        client,
        WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod(),
        RespondActivityTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(token)
            .setResult(TextPayloads.encodeText(result))
            .build());
  }

  private Code failActivity(ByteString token, String message) {
    return getCode(
        east,
        WorkflowServiceGrpc.getRespondActivityTaskFailedMethod(),
        RespondActivityTaskFailedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(token)
            .setFailure(Failure.newBuilder().setMessage(message))
            .build());
  }

  private static <Q extends Message, R extends Message> Code getCode(
      ScenarioClient client, MethodDescriptor<Q, R> method, Q request) {
    try {
      client.callOnce(method, request);
      return Code.OK;
    } catch (ApiException error) {
      return error.getCode();
    }
  }
}
