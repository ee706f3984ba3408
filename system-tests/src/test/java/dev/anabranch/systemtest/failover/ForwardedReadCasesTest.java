package dev.anabranch.systemtest.failover;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED;
import static io.temporal.api.enums.v1.HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.server.api.frontend.CallHeaders;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.schedule.v1.Schedule;
import io.temporal.api.schedule.v1.SchedulePatch;
import io.temporal.api.workflowservice.v1.DescribeBatchOperationRequest;
import io.temporal.api.workflowservice.v1.DescribeBatchOperationResponse;
import io.temporal.api.workflowservice.v1.DescribeScheduleRequest;
import io.temporal.api.workflowservice.v1.DescribeScheduleResponse;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.api.workflowservice.v1.PatchScheduleRequest;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.UpdateScheduleRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client of a site that forwards writes is not told that its own write is missing. */
class ForwardedReadCasesTest extends ThreeSiteFixture {
  ForwardedReadCasesTest() {
    super(OPTIONS.withSettings(SettingsUpdate.newBuilder().setForwardWrites(true)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"west", "east"})
  void lastSiteDescribesAScheduleAndABatch(String lastSiteName) {
    SimulatedSite lastSite = scenario.getSite(lastSiteName);
    createSchedule();
    var batch =
        StartBatchOperationRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setJobId("recall")
            .setReason("test")
            .setVisibilityQuery("ExecutionStatus = 'Running'");
    batch.getSignalOperationBuilder().setSignal("recalled");
    east.getClient().call(WorkflowServiceGrpc.getStartBatchOperationMethod(), batch.build());
    scenario.awaitReplication();

    scenario.getSites().stream()
        .filter(site -> !site.equals(lastSite))
        .forEach(SimulatedSite::killNodes);
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(catchApiException(() -> describeSchedule(lastSite)).getCode())
        .isEqualTo(Code.UNAVAILABLE);
    var localDescription =
        lastSite
            .getBalancer()
            .openChannel(CallHeaders.JAVA_SDK.withoutRedirection())
            .callWithRetries(
                WorkflowServiceGrpc.getDescribeScheduleMethod(),
                DescribeScheduleRequest.newBuilder()
                    .setNamespace(Scenario.NAMESPACE)
                    .setScheduleId("nightly")
                    .build());
    assertThat(scenario.getScheduler().awaitResult(localDescription).hasSchedule()).isTrue();
    assertThat(describeBatch(lastSite, "recall").getReason()).isEqualTo("test");
    assertThat(catchApiException(() -> describeBatch(lastSite, "not-replicated")).getCode())
        .isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  @ExpectedToFail(
      value = "The last site cannot tell that no other site has edited the schedule",
      withExceptions = ApiException.class)
  void lastSiteDescribesAScheduleForACallWithDefaultHeaders() {
    createSchedule();
    scenario.awaitReplication();
    east.killNodes();
    central.killNodes();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(describeSchedule(west).hasSchedule()).isTrue();
  }

  /** An SDK's update of a schedule writes back the description, including its paused state. */
  @ParameterizedTest
  @ValueSource(strings = {"west", "east"})
  void isolatedSiteDescribesNoOutdatedSchedule(String isolatedSiteName) {
    SimulatedSite isolatedSite = scenario.getSite(isolatedSiteName);
    createSchedule();
    scenario.awaitReplication();
    NetworkFault isolation = isolatedSite.isolate();
    scenario.runFor(Duration.ofSeconds(30));
    if (isolatedSite.equals(east)) {
      west.getClient().failOverByForce();
    }
    Schedule.Builder paused = describeSchedule(central).getSchedule().toBuilder();
    paused.getStateBuilder().setPaused(true);
    updateSchedule(central, paused.build());

    assertThat(catchApiException(() -> describeSchedule(isolatedSite)).getCode())
        .isEqualTo(Code.UNAVAILABLE);

    isolation.heal();
    scenario.runFor(Duration.ofSeconds(10));
    updateSchedule(central, describeSchedule(isolatedSite).getSchedule());
    assertThat(describeSchedule(central).getSchedule().getState().getPaused()).isTrue();
  }

  @Test
  void descriptionOfAScheduleShowsAnAcknowledgedPause() {
    ScenarioClient client = west.getClient();
    client.call(
        WorkflowServiceGrpc.getCreateScheduleMethod(),
        scenario
            .getRequests()
            .createSchedule("nightly", Payloads.getDefaultInstance(), Duration.ofDays(1), 1));
    scenario.awaitReplication();
    holdReplicationToWest();
    client.call(
        WorkflowServiceGrpc.getPatchScheduleMethod(),
        PatchScheduleRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setScheduleId("nightly")
            .setPatch(SchedulePatch.newBuilder().setPause("audit"))
            .build());

    DescribeScheduleResponse description =
        client.call(
            WorkflowServiceGrpc.getDescribeScheduleMethod(),
            DescribeScheduleRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setScheduleId("nightly")
                .build());

    assertThat(description.getSchedule().getState().getPaused()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "west, true, false",
    "west, false, true",
    "central, true, true",
    "central, false, false"
  })
  void resultOfAnAcknowledgedStartIsFoundThroughoutAForcedFailover(
      String targetSite, boolean hasRunId, boolean killsEast) {
    scenario.runFor(Duration.ofSeconds(1));
    east.startWorker();
    NetworkFault hold = holdReplicationToWest();
    String runId = west.getClient().startWorkflow(WORKFLOW_ID);
    east.getClient().awaitResult(WORKFLOW_ID);
    scenario.awaitReplication(List.of("east", "central"));
    RequestFactory requests = scenario.getRequests();
    var request =
        requests
            .createHistoryRequest(
                RequestFactory.createExecution(WORKFLOW_ID, hasRunId ? runId : ""))
            .toBuilder()
            .setHistoryEventFilterType(HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT)
            .setWaitNewEvent(true)
            .build();
    ApiChannel channel = west.getClient().getChannel();
    if (killsEast) {
      east.killNodes();
    }

    var failover =
        channel.callWithRetries(
            AdminServiceGrpc.getFailoverNamespaceMethod(),
            requests.createFailover(targetSite, /* isForced= */ true));
    List<CompletableFuture<GetWorkflowExecutionHistoryResponse>> results = new ArrayList<>();
    for (int readIndex = 0; readIndex < 100; readIndex++) {
      results.add(readLastPage(channel, request));
      scenario.runFor(Duration.ofMillis(100));
    }
    hold.heal();
    scenario.getScheduler().awaitResult(failover);
    if (killsEast && !hasRunId) {
      // Only east knows whether it has started a later run.
      scenario.runFor(Duration.ofSeconds(5));
      assertThat(results).noneMatch(CompletableFuture::isDone);
      east.startNodes();
    }

    for (var result : results) {
      assertThat(scenario.getScheduler().awaitResult(result).getHistory().getEventsList())
          .extracting(HistoryEvent::getEventType)
          .containsExactly(EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED);
    }
  }

  /** The Go SDK resolves the run by a description before it waits for its result. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void descriptionWithoutARunIdNamesTheRunOfAnAcknowledgedStart(boolean isCloseReplicated) {
    startReplicated(AWAIT_RELEASE);
    if (isCloseReplicated) {
      east.getClient().terminateWorkflow(WORKFLOW_ID);
      scenario.awaitReplication();
    }
    NetworkFault hold = holdReplicationToWest();
    if (!isCloseReplicated) {
      west.getClient().terminateWorkflow(WORKFLOW_ID);
    }
    String runId = west.getClient().startWorkflow(WORKFLOW_ID);
    var request =
        DescribeWorkflowExecutionRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setExecution(RequestFactory.createExecution(WORKFLOW_ID, ""));

    var description =
        west.getClient()
            .getChannel()
            .callWithRetries(
                WorkflowServiceGrpc.getDescribeWorkflowExecutionMethod(), request.build());
    scenario.runFor(Duration.ofSeconds(2));
    hold.heal();

    var run = scenario.getScheduler().awaitResult(description).getWorkflowExecutionInfo();
    assertThat(run.getExecution().getRunId()).isEqualTo(runId);
  }

  @Test
  void descriptionDoesNotNameARunThatAResetHasReplacedByAChain() {
    String runId =
        startReplicatedWithWorker(AWAIT_RELEASE, new Step.ContinueAsNew(), AWAIT_RELEASE);
    NetworkFault hold = holdReplicationToWest();
    var execution = RequestFactory.createExecution(WORKFLOW_ID, "");
    west.getClient()
        .call(
            WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
            scenario.getRequests().createReset(execution, 4));
    sendSignal(west, "release");
    scenario.runFor(Duration.ofSeconds(1));
    var request =
        DescribeWorkflowExecutionRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setExecution(execution);

    var description =
        west.getClient()
            .getChannel()
            .callWithRetries(
                WorkflowServiceGrpc.getDescribeWorkflowExecutionMethod(), request.build());
    scenario.runFor(Duration.ofSeconds(2));
    hold.heal();

    var run = scenario.getScheduler().awaitResult(description).getWorkflowExecutionInfo();
    assertThat(run.getExecution().getRunId()).isNotEqualTo(runId).isEqualTo(getCurrentRunId(east));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedRunIsNotDescribedWhileTheActiveSiteIsUnreachable(boolean isIsolated) {
    startReplicated(AWAIT_RELEASE);
    holdReplicationToWest();
    west.getClient().terminateWorkflow(WORKFLOW_ID);
    west.getClient().startWorkflow(WORKFLOW_ID);
    if (isIsolated) {
      west.isolate();
      scenario.runFor(Duration.ofSeconds(30));
    } else {
      east.killNodes();
    }

    assertThat(catchApiException(() -> getCurrentRunId(west)).getCode())
        .isEqualTo(Code.UNAVAILABLE);
  }

  /** Central still confirms control operations. */
  @CanIgnoreReturnValue
  private NetworkFault holdReplicationToWest() {
    return scenario.getNetwork().holdFrames(Route.matchReplication().and(Route.matchSite("west")));
  }

  @Test
  void replicaDescribesAChainThatHasContinuedAndANamedRunWhoseActiveSiteIsDown() {
    String runId =
        startReplicatedWithWorker(AWAIT_RELEASE, new Step.ContinueAsNew(), AWAIT_RELEASE);
    east.holdReplication();
    sendSignal(west, "release");
    scenario.runFor(Duration.ofSeconds(1));
    assertThat(getCurrentRunId(east)).isNotEqualTo(runId);
    assertThat(getCurrentRunId(west)).isEqualTo(runId);

    east.killNodes();
    assertThat(describeRun(west, runId).getExecution().getRunId()).isEqualTo(runId);
  }

  @Test
  void relayedRetryOfAStrandedSignalIsNotRefused() {
    east.holdReplication();
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    var signal = east.getClient().signalWorkflow(WORKFLOW_ID, "tracking");
    west.getClient().failOverByForce();

    scenario.runFor(Duration.ofSeconds(121));

    ApiException retryError =
        catchApiException(
            () ->
                east.getClient()
                    .callOnce(WorkflowServiceGrpc.getSignalWorkflowExecutionMethod(), signal));

    assertThat(retryError.getCode()).isEqualTo(Code.UNAVAILABLE);
    assertThat(catchApiException(() -> sendSignal(east, "tracking")).getCode())
        .isEqualTo(Code.UNAVAILABLE);
  }

  /** A Core client retries an error for only 10 s, and follows page tokens without a limit. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitForAResultOutlastsTheLagWithoutAnError(boolean hasRunId) {
    scenario.runFor(Duration.ofSeconds(1));
    east.startWorker();
    NetworkFault hold = holdReplicationToWest();
    String runId = west.getClient().startWorkflow(WORKFLOW_ID);
    var request =
        scenario
            .getRequests()
            .createHistoryRequest(
                RequestFactory.createExecution(WORKFLOW_ID, hasRunId ? runId : ""))
            .toBuilder()
            .setHistoryEventFilterType(HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT)
            .setWaitNewEvent(true);
    var method = WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod();
    for (int pageIndex = 0; pageIndex < 2; pageIndex++) {
      var page = west.getClient().callOnce(method, request.build());
      assertThat(page.getHistory().getEventsList()).isEmpty();
      assertThat(page.getNextPageToken()).isNotEmpty();
      request.setNextPageToken(page.getNextPageToken());
    }

    hold.heal();

    assertThat(west.getClient().callOnce(method, request.build()).getHistory().getEventsList())
        .singleElement()
        .matches(HistoryEvent::hasWorkflowExecutionCompletedEventAttributes);
  }

  /** Follows page tokens, as an SDK's wait for a result does. */
  private static CompletableFuture<GetWorkflowExecutionHistoryResponse> readLastPage(
      ApiChannel channel, GetWorkflowExecutionHistoryRequest request) {
    return channel
        .callWithRetries(WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(), request)
        .thenCompose(
            page ->
                page.getNextPageToken().isEmpty()
                    ? CompletableFuture.completedFuture(page)
                    : readLastPage(
                        channel,
                        request.toBuilder().setNextPageToken(page.getNextPageToken()).build()));
  }

  private void createSchedule() {
    east.getClient()
        .call(
            WorkflowServiceGrpc.getCreateScheduleMethod(),
            scenario
                .getRequests()
                .createSchedule("nightly", Payloads.getDefaultInstance(), Duration.ofDays(1), 1));
  }

  private static DescribeScheduleResponse describeSchedule(SimulatedSite site) {
    var request =
        DescribeScheduleRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setScheduleId("nightly");
    return site.getClient()
        .callOnce(WorkflowServiceGrpc.getDescribeScheduleMethod(), request.build());
  }

  private static void updateSchedule(SimulatedSite site, Schedule schedule) {
    var request =
        UpdateScheduleRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setScheduleId("nightly")
            .setSchedule(schedule);
    site.getClient().call(WorkflowServiceGrpc.getUpdateScheduleMethod(), request.build());
  }

  private static DescribeBatchOperationResponse describeBatch(SimulatedSite site, String jobId) {
    var request =
        DescribeBatchOperationRequest.newBuilder().setNamespace(Scenario.NAMESPACE).setJobId(jobId);
    return site.getClient()
        .callOnce(WorkflowServiceGrpc.getDescribeBatchOperationMethod(), request.build());
  }
}
