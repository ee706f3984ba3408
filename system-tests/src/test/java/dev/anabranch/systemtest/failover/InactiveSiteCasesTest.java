package dev.anabranch.systemtest.failover;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED;
import static io.temporal.api.enums.v1.HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import com.google.protobuf.util.Durations;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.SimulatedWorker;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.grpc.MethodDescriptor;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.errordetails.v1.NamespaceNotActiveFailure;
import io.temporal.api.update.v1.UpdateRef;
import io.temporal.api.workflowservice.v1.DescribeActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryReverseRequest;
import io.temporal.api.workflowservice.v1.PauseActivityRequest;
import io.temporal.api.workflowservice.v1.PollActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowExecutionUpdateRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.StartActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** What a site without the lease answers about the requests and results that it has stored. */
class InactiveSiteCasesTest extends ThreeSiteFixture {
  private final RequestFactory requests = scenario.getRequests();

  @Test
  void retryOfAStrandedSignalIsNotRefused() {
    checkRetry(
        WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(),
        Code.OK,
        () -> requests.createSignal(WORKFLOW_ID, "tracking"));
  }

  @Test
  void retryOfAStrandedSignalWithStartIsNotRefused() {
    checkRetry(
        WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod(),
        Code.OK,
        () -> requests.createSignalWithStart(WORKFLOW_ID, createInput(), "tracking"));
  }

  @Test
  void retryOfAStrandedCancellationIsNotRefused() {
    checkRetry(
        WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod(),
        Code.UNAVAILABLE,
        () -> requests.createCancel(WORKFLOW_ID));
  }

  @Test
  void retryOfAStrandedUpdateIsNotRefused() {
    checkRetry(
        WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(),
        Code.UNAVAILABLE,
        () -> requests.createUpdate(WORKFLOW_ID, "amend"));
  }

  @Test
  void retryOfAStrandedStartIsNotRefused() {
    checkRetry(
        WorkflowServiceGrpc.getStartWorkflowExecutionMethod(),
        Code.OK,
        () -> requests.createStart("rival", createInput()));
  }

  @Test
  void retryOfAStrandedTerminationIsNotRefused() {
    Iterator<String> workflowIds = List.of(WORKFLOW_ID, "rival").iterator();
    checkRetry(
        WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod(),
        Code.UNAVAILABLE,
        () -> requests.createTerminate(workflowIds.next()));
  }

  @Test
  void retryOfAStrandedScheduleCreationIsNotRefused() {
    Iterator<String> scheduleIds = List.of("nightly", "weekly").iterator();
    checkRetry(
        WorkflowServiceGrpc.getCreateScheduleMethod(),
        Code.UNAVAILABLE,
        () -> requests.createSchedule(scheduleIds.next(), createInput(), Duration.ofDays(1), 1));
  }

  @Test
  void retriesAreNotRefusedAfterAnotherRunHasBecomeCurrent() {
    east.startWorker();
    var start = requests.createStart(WORKFLOW_ID, createInput());
    var update = requests.createUpdate(WORKFLOW_ID, "amend");
    var termination = requests.createTerminate(WORKFLOW_ID);
    List<Runnable> calls =
        List.of(
            createCall(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start),
            createCall(WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), update),
            createCall(WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod(), termination));
    calls.forEach(Runnable::run);
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    west.getClient().failOverByForce();
    scenario.runFor(Duration.ofSeconds(1));

    assertThat(calls).allSatisfy(InactiveSiteCasesTest::assertUnavailable);
    assertRefused(
        createCall(
            WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod(),
            termination.toBuilder().setReason("another request").build()));
  }

  @Test
  void retriesWithoutAnIndexAreNotRefusedMinutesLater() {
    east.getClient().startWorkflow("rival", AWAIT_RELEASE);
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    var schedule = requests.createSchedule("yearly", createInput(), Duration.ofDays(365), 1);
    var _ = sendAttempt(east, WorkflowServiceGrpc.getCreateScheduleMethod(), schedule);
    sendUnacknowledged(
        east,
        WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(),
        requests.createDelete(RequestFactory.createExecution(WORKFLOW_ID, "")));
    List<Runnable> calls =
        List.of(
            createDeletion(WORKFLOW_ID),
            createCall(WorkflowServiceGrpc.getCreateScheduleMethod(), schedule));
    west.getClient().failOverByForce();
    scenario.runFor(Duration.ofMinutes(3));

    assertThat(calls).allSatisfy(InactiveSiteCasesTest::assertUnavailable);
    assertRefused(createDeletion("rival"));
  }

  @Test
  void retryOfAnActivityPauseIsNotRefusedMinutesLater() {
    startReplicatedWithWorker(Step.runActivity(Duration.ofSeconds(5)));
    east.holdReplication();
    Runnable pause =
        createCall(
            WorkflowServiceGrpc.getPauseActivityMethod(),
            PauseActivityRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setExecution(RequestFactory.createExecution(WORKFLOW_ID, ""))
                .setType(Step.ACTIVITY_TYPE)
                .build());
    assertUnavailable(pause);
    west.getClient().failOverByForce();
    scenario.runFor(Duration.ofMinutes(3));

    assertUnavailable(pause);
  }

  @Test
  void isolatedSiteWithholdsTheResultOfAStrandedStandaloneActivity() {
    var start =
        StartActivityExecutionRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setActivityId("charge")
            .setRequestId("start")
            .setTaskQueue(RequestFactory.TASK_QUEUE)
            .setStartToCloseTimeout(Durations.fromMinutes(1));
    start.getActivityTypeBuilder().setName("Charge");
    east.getClient().call(WorkflowServiceGrpc.getStartActivityExecutionMethod(), start.build());
    var completion =
        RespondActivityTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(pollActivityTask(east).getTaskToken())
            .setResult(createInput())
            .build();
    scenario.awaitReplication();
    NetworkFault isolation = east.isolate();
    east.getClient().call(WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod(), completion);
    west.getClient().failOverByForce();
    var poll =
        PollActivityExecutionRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setActivityId("charge")
            .build();
    var describe =
        DescribeActivityExecutionRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setActivityId("charge")
            .setIncludeOutcome(true)
            .build();

    assertUnavailable(createCall(WorkflowServiceGrpc.getPollActivityExecutionMethod(), poll));
    assertUnavailable(
        createCall(WorkflowServiceGrpc.getDescribeActivityExecutionMethod(), describe));

    isolation.heal();
    scenario.awaitReplication();
    assertThat(
            east.getClient()
                .call(WorkflowServiceGrpc.getPollActivityExecutionMethod(), poll)
                .getOutcome()
                .getResult())
        .isEqualTo(completion.getResult());
  }

  @Test
  void isolatedSiteWithholdsLosingEventsFromEveryReadByRunId() {
    var execution = RequestFactory.createExecution(WORKFLOW_ID, startReplicated(AWAIT_RELEASE));
    east.holdReplication();
    sendSignal(east, "stranded");
    east.isolate();
    central.getClient().failOverByForce();
    sendSignal(central, "fork");
    var wait = scenario.getRequests().createHistoryRequest(execution).toBuilder();
    var reverse =
        GetWorkflowExecutionHistoryReverseRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setExecution(execution);

    assertUnavailable(
        () ->
            east.getClient()
                .callOnce(
                    WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(),
                    wait.setWaitNewEvent(true).build()));
    assertUnavailable(
        () ->
            east.getClient()
                .callOnce(
                    WorkflowServiceGrpc.getGetWorkflowExecutionHistoryReverseMethod(),
                    reverse.build()));
  }

  @Test
  void isolatedSiteWithholdsAResultThatHasLost() {
    String runId = startReplicatedWithWorker(AWAIT_RELEASE);
    NetworkFault isolation = east.isolate();
    sendSignal(east, "release");
    east.getClient().awaitResult(WORKFLOW_ID);
    west.getClient().failOverByForce();
    west.getClient().terminateWorkflow(WORKFLOW_ID);

    assertUnavailable(() -> readCloseEventType(east, runId));
    assertUnavailable(() -> readCloseEventType(east, ""));
    var execution = RequestFactory.createExecution(WORKFLOW_ID, "");
    var reverse =
        GetWorkflowExecutionHistoryReverseRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setExecution(execution)
            .build();
    List<Runnable> reads =
        List.of(
            createCall(
                WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(),
                requests.createHistoryRequest(execution)),
            createCall(WorkflowServiceGrpc.getGetWorkflowExecutionHistoryReverseMethod(), reverse));
    assertThat(reads).allSatisfy(InactiveSiteCasesTest::assertUnavailable);

    isolation.heal();
    scenario.awaitReplication();
    assertThat(readCloseEventType(east, runId)).isEqualTo(EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED);
    finishScenario();
  }

  @Test
  void isolatedSiteWithholdsTheOutcomeOfAStrandedUpdate() {
    startReplicatedWithWorker(AWAIT_RELEASE);
    east.isolate();
    var update = requests.createUpdate(WORKFLOW_ID, "amend");
    sendUnacknowledged(east, WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), update);
    west.getClient().failOverByForce();
    west.getClient().terminateWorkflow(WORKFLOW_ID);
    var poll =
        PollWorkflowExecutionUpdateRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setUpdateRef(
                UpdateRef.newBuilder()
                    .setWorkflowExecution(update.getWorkflowExecution())
                    .setUpdateId(update.getRequest().getMeta().getUpdateId()))
            .build();

    assertUnavailable(
        () ->
            east.getClient()
                .callOnce(WorkflowServiceGrpc.getPollWorkflowExecutionUpdateMethod(), poll));
  }

  @Test
  void isolatedSitesReturnAConfirmedResult() {
    String runId = startReplicatedWithWorker();
    scenario.runFor(Duration.ofSeconds(1));
    east.isolate();
    west.isolate();
    scenario.runFor(Duration.ofSeconds(20));

    for (SimulatedSite site : scenario.getSites()) {
      assertThat(readCloseEventType(site, runId))
          .isEqualTo(EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED);
    }
  }

  @Test
  void standbyReturnsAnUnconfirmedResultThatTheActiveSiteHas() {
    String runId = startReplicatedWithWorker(AWAIT_RELEASE);
    NetworkFault isolation = east.isolate();
    sendSignal(east, "release");
    east.getClient().awaitResult(WORKFLOW_ID);
    west.getClient().failOverByForce();
    isolation.heal();
    scenario.awaitReplication();

    assertThat(readCloseEventType(central, runId))
        .isEqualTo(EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED);
  }

  @Test
  void standbyWithoutALeaseNamesNoActiveSite() {
    startReplicated(AWAIT_RELEASE);
    var signal = scenario.getRequests().createSignal(WORKFLOW_ID, "departed");
    Runnable call =
        () ->
            west.getClient()
                .callOnce(WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(), signal);

    NetworkFault isolation = west.isolate();
    scenario.runFor(Duration.ofSeconds(10));
    central.getClient().failOverByForce();

    ApiException error = catchApiException(call);
    assertThat(error.getCode()).isEqualTo(Code.UNAVAILABLE);
    assertThat(error).hasMessageNotContaining("east");
    isolation.heal();
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(catchApiException(call)).hasMessageContaining("is active at site central");
  }

  @Test
  void waitingQueryFollowsAGracefulFailover() {
    SimulatedWorker worker = east.startWorker();
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    east.getClient().queryWorkflow(WORKFLOW_ID);
    worker.moveToSite(west.getBalancer());
    var answer =
        east.getClient()
            .getChannel()
            .call(
                WorkflowServiceGrpc.getQueryWorkflowMethod(),
                requests.createQuery(WORKFLOW_ID),
                ApiChannel.CALL_TIMEOUT);
    scenario.runFor(Duration.ofMillis(100));

    west.getClient().failOverGracefully();
    scenario.runFor(Duration.ofSeconds(1));

    assertThat(answer).isCompleted();
  }

  /** Repeats a stranded request before and after its branch loses, and then sends a new one. */
  private <Q extends Message> void checkRetry(
      MethodDescriptor<Q, ? extends Message> method, Code firstCode, Supplier<Q> requestFactory) {
    startReplicatedWithWorker(AWAIT_RELEASE);
    east.holdReplication();
    Q request = requestFactory.get();
    // A control operation is stored, but not acknowledged.
    assertThat(scenario.getScheduler().awaitResult(sendAttempt(east, method, request)))
        .isEqualTo(firstCode);
    west.getClient().failOverByForce();
    scenario.runFor(Duration.ofSeconds(1));
    assertUnavailable(() -> east.getClient().callOnce(method, request));

    sendSignal(west, "tracking");
    west.getClient().startWorkflow("rival", AWAIT_RELEASE);
    scenario.runFor(Duration.ofSeconds(3));
    assertUnavailable(() -> east.getClient().callOnce(method, request));

    assertRefused(createCall(method, requestFactory.get()));
  }

  /** Returns one attempt of {@code request} at east. */
  private <Q extends Message> Runnable createCall(
      MethodDescriptor<Q, ? extends Message> method, Q request) {
    return () -> east.getClient().callOnce(method, request);
  }

  private Runnable createDeletion(String workflowId) {
    return createCall(
        WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(),
        requests.createDelete(RequestFactory.createExecution(workflowId, "")));
  }

  private static void assertRefused(Runnable call) {
    assertThat(catchApiException(call).hasDetail(NamespaceNotActiveFailure.class)).isTrue();
  }

  private Payloads createInput() {
    return scenario.getScripts().registerScript(List.of(AWAIT_RELEASE));
  }

  private EventType readCloseEventType(SimulatedSite site, String runId) {
    var request =
        requests
            .createHistoryRequest(RequestFactory.createExecution(WORKFLOW_ID, runId))
            .toBuilder()
            .setHistoryEventFilterType(HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT)
            .setWaitNewEvent(true);
    return site.getClient()
        .callOnce(WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(), request.build())
        .getHistory()
        .getEvents(0)
        .getEventType();
  }

  private static void assertUnavailable(Runnable call) {
    assertThat(catchApiException(call).getCode()).isEqualTo(Code.UNAVAILABLE);
  }
}
