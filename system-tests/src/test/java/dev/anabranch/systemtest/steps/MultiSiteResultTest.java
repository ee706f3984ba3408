package dev.anabranch.systemtest.steps;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import dev.anabranch.protocol.namespace.Durability;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.temporal.api.common.v1.ActivityType;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.HistoryEventFilterType;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.PollActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.StartActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A client gets a result with multi-site durability only once that cannot roll back. */
class MultiSiteResultTest extends PaymentFixture {
  private static final Duration OUTAGE = Duration.ofSeconds(3);
  private static final String ACTIVITY_ID = "payment";

  @Test
  void resultOfAStandaloneStepWaitsForASecondSite() {
    markSteps(ACTIVITY_TYPE);

    assertCallWaits(completeStandaloneStepAndPoll());
  }

  @Test
  void resultOfAnUnmarkedStandaloneStepDoesNotWait() {
    markSteps("refund");

    CompletableFuture<?> result = completeStandaloneStepAndPoll();
    scenario.runFor(OUTAGE);

    assertThat(result).isCompleted();
  }

  @Test
  void resultOfAWorkflowInAMultiSiteNamespaceWaitsForASecondSite() {
    updateSettings(
        scenario,
        SettingsUpdate.newBuilder().setDurability(Durability.DURABILITY_MULTI_SITE).build());
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    var _ =
        sendCall(
            east,
            WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod(),
            scenario.getRequests().createTerminate(WORKFLOW_ID));
    scenario.runFor(Duration.ofMillis(100));

    assertCallWaits(
        sendCall(
            east,
            WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(),
            GetWorkflowExecutionHistoryRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setExecution(RequestFactory.createExecution(WORKFLOW_ID, ""))
                .setHistoryEventFilterType(
                    HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT)
                .build()));
  }

  @Test
  void startIsNotRefusedForAnUnconfirmedRunFromBeforeARestart() {
    updateSettings(
        scenario,
        SettingsUpdate.newBuilder().setDurability(Durability.DURABILITY_MULTI_SITE).build());
    var method = WorkflowServiceGrpc.getStartWorkflowExecutionMethod();
    var firstStart = scenario.getRequests().createStart(WORKFLOW_ID, Payloads.getDefaultInstance());
    var secondStart =
        scenario.getRequests().createStart(WORKFLOW_ID, Payloads.getDefaultInstance());
    east.holdReplication();
    scenario.getScheduler().awaitResult(sendAttempt(east, method, firstStart));
    east.killNodes();
    east.startNodes();
    east.getClient().awaitActive();

    Code code = scenario.getScheduler().awaitResult(sendAttempt(east, method, secondStart));

    assertThat(code).isEqualTo(Code.UNAVAILABLE);
    west.getClient().failOverByForce();
    assertThat(west.getClient().call(method, secondStart).getStarted()).isTrue();
  }

  private CompletableFuture<?> completeStandaloneStepAndPoll() {
    east.getClient()
        .call(
            WorkflowServiceGrpc.getStartActivityExecutionMethod(),
            StartActivityExecutionRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setRequestId("start")
                .setActivityId(ACTIVITY_ID)
                .setActivityType(ActivityType.newBuilder().setName(ACTIVITY_TYPE))
                .setTaskQueue(RequestFactory.TASK_QUEUE)
                .setStartToCloseTimeout(Durations.fromDays(1))
                .build());
    var task = startCharge(east);
    east.holdReplication();
    var _ =
        sendCall(
            east,
            WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod(),
            RespondActivityTaskCompletedRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskToken(task.getTaskToken())
                .build());
    return sendCall(
        east,
        WorkflowServiceGrpc.getPollActivityExecutionMethod(),
        PollActivityExecutionRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setActivityId(ACTIVITY_ID)
            .build());
  }

  private void assertCallWaits(CompletableFuture<?> call) {
    scenario.runFor(OUTAGE);
    assertThat(call).isNotDone();

    scenario.getNetwork().healAll();
    scenario.runFor(OUTAGE);

    assertThat(call).isCompleted();
  }
}
