package dev.anabranch.systemtest.versioning;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_OPTIONS_UPDATED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_FAILED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_TIMED_OUT;
import static io.temporal.api.enums.v1.VersioningBehavior.VERSIONING_BEHAVIOR_AUTO_UPGRADE;
import static io.temporal.api.enums.v1.VersioningBehavior.VERSIONING_BEHAVIOR_PINNED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import dev.anabranch.engine.versioning.VersionIds;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.SimulatedWorker;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.simulator.worker.WorkerOptions;
import dev.anabranch.systemtest.fixture.VersioningFixture;
import io.temporal.api.common.v1.ActivityType;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.deployment.v1.WorkerDeploymentOptions;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.WorkerVersioningMode;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.DescribeBatchOperationRequest;
import io.temporal.api.workflowservice.v1.DescribeWorkerDeploymentVersionRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each task goes to the workers of its run's version, also through a rollback. */
class VersionRoutingTest extends VersioningFixture {
  @Test
  void pinnedAndRampedWorkflowsKeepTheirVersionsThroughARollback() {
    for (SimulatedSite site : List.of(east, central)) {
      site.startWorker();
      startWorker(site, "1", VERSIONING_BEHAVIOR_PINNED);
      startWorker(site, "2", VERSIONING_BEHAVIOR_AUTO_UPGRADE);
      startWorker(site, "3", VERSIONING_BEHAVIOR_AUTO_UPGRADE);
    }
    Map<String, String> buildIdsByWorkflowId = new LinkedHashMap<>();
    setCurrentVersion("1");
    buildIdsByWorkflowId.computeIfAbsent("pinned", this::startWorkflow);
    setCurrentVersion("2");
    setRampingVersion("3", 50);
    for (int index = 0; index < 8; index++) {
      buildIdsByWorkflowId.computeIfAbsent("ramped-" + index, this::startWorkflow);
    }
    assertThat(buildIdsByWorkflowId.values()).containsOnly("1", "2", "3");
    scenario.awaitReplication();

    east.holdReplication();
    for (String workflowId : buildIdsByWorkflowId.keySet()) {
      east.getClient().signalWorkflow(workflowId, "stranded");
      east.getClient().awaitEvents(workflowId, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 2);
    }
    east.killNodes();
    central.getClient().failOverByForce();
    buildIdsByWorkflowId
        .keySet()
        .forEach(workflowId -> central.getClient().signalWorkflow(workflowId, "rival"));
    scenario.healFaults();

    buildIdsByWorkflowId.forEach(
        (workflowId, buildId) -> {
          central.getClient().awaitEvents(workflowId, EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED, 2);
          assertThat(finishWorkflow(central, workflowId)).as(workflowId).containsOnly(buildId);
        });
    finishScenario();
    assertThat(listRollbacks(east))
        .extracting(RollbackRecord::getWorkflowId)
        .containsAll(buildIdsByWorkflowId.keySet());
  }

  @Test
  void overrideAppliesToTheFirstTaskAfterAFailover() {
    for (SimulatedSite site : List.of(east, central)) {
      startWorker(site, "1", VERSIONING_BEHAVIOR_PINNED);
      startWorker(site, "2", VERSIONING_BEHAVIOR_PINNED);
    }
    setCurrentVersion("1");
    startWorkflow(WORKFLOW_ID);
    scenario.awaitReplication();
    holdReplication(east, central);
    east.getClient()
        .call(
            WorkflowServiceGrpc.getUpdateWorkflowExecutionOptionsMethod(),
            REQUESTS.createPinnedOverride(WORKFLOW_ID, "2"));
    east.killNodes();
    central.getClient().failOverByForce();
    sendSignal(central, "rival");
    awaitEvents(central, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 2);
    scenario.healFaults();
    awaitEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_OPTIONS_UPDATED, 1);

    assertThat(finishWorkflow(central, WORKFLOW_ID)).containsExactly("1", "2", "2", "2");
    finishScenario();
    assertThat(listInputOutcomes(east)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void autoUpgradeWorkflowLeavesItsStickyWorker(boolean isEager) {
    WorkerOptions options = isEager ? WorkerOptions.CORE : WorkerOptions.JAVA;
    east.startWorker(options);
    assertThat(startWorkflow(WORKFLOW_ID)).isEmpty();
    east.startWorker(
        options.withVersion(REQUESTS.getVersionId("1"), VERSIONING_BEHAVIOR_AUTO_UPGRADE));
    east.startWorker(
        options.withVersion(REQUESTS.getVersionId("2"), VERSIONING_BEHAVIOR_AUTO_UPGRADE));
    setCurrentVersion("1");
    sendSignal(east, "step");
    awaitEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 2);
    setCurrentVersion("2");

    assertThat(finishWorkflow(east, WORKFLOW_ID)).containsExactly("", "1", "2", "2");
    assertThat(getEvents(east, EVENT_TYPE_WORKFLOW_TASK_TIMED_OUT)).isEmpty();
    finishScenario();
  }

  @Test
  void activityOfAnOverrideToAVersionWithoutActivityWorkersGoesToTheCurrentVersion() {
    SimulatedWorker worker = startWorker(east, "1", VERSIONING_BEHAVIOR_PINNED);
    setCurrentVersion("1");
    startWorkflow(WORKFLOW_ID);
    worker.kill();
    var options =
        WorkerDeploymentOptions.newBuilder()
            .setDeploymentName(REQUESTS.deploymentName())
            .setBuildId("2")
            .setWorkerVersioningMode(WorkerVersioningMode.WORKER_VERSIONING_MODE_VERSIONED);
    var pollMethod = WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod();
    var poll =
        PollWorkflowTaskQueueRequest.newBuilder()
            .setNamespace(REQUESTS.namespace())
            .setTaskQueue(RequestFactory.TASK_QUEUE)
            .setDeploymentOptions(options)
            .build();
    ScenarioClient client = east.getClient();
    client.call(pollMethod, poll);
    scenario.runFor(Duration.ofSeconds(1));
    client.call(
        WorkflowServiceGrpc.getUpdateWorkflowExecutionOptionsMethod(),
        REQUESTS.createPinnedOverride(WORKFLOW_ID, "2"));
    sendSignal(east, "release");
    var completion =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(REQUESTS.namespace())
            .setTaskToken(client.call(pollMethod, poll).getTaskToken())
            .setDeploymentOptions(options)
            .setVersioningBehavior(VERSIONING_BEHAVIOR_PINNED);
    completion
        .addCommandsBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK)
        .getScheduleActivityTaskCommandAttributesBuilder()
        .setActivityId("manual")
        .setActivityType(ActivityType.newBuilder().setName("book"))
        .setTaskQueue(RequestFactory.TASK_QUEUE)
        .setStartToCloseTimeout(Durations.fromDays(1));
    client.call(WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(), completion.build());
    scenario.runFor(Duration.ofSeconds(31));
    assertThat(countQueuedTasks("1")).isZero();

    client.call(pollMethod, poll);

    assertThat(countQueuedTasks("1")).isOne();
  }

  @Test
  void rampWithoutWorkersDelaysOnlyItsOwnWorkflows() {
    startWorker(east, "1", VERSIONING_BEHAVIOR_PINNED);
    SimulatedWorker rampingWorker = startWorker(east, "2", VERSIONING_BEHAVIOR_PINNED);
    setCurrentVersion("1");
    setRampingVersion("2", 100);
    rampingWorker.kill();
    // Half of them exceed a backlog's window of 64 tasks several times.
    int workflowCount = 400;
    for (int index = 0; index < workflowCount; index++) {
      east.getClient().startWorkflow("ramped-" + index);
    }

    assertThat(countQueuedTasks("2")).isEqualTo(workflowCount);
    assertThat(countQueuedTasks("1")).isZero();
    setRampingVersion("2", 50);
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(countClosedRuns()).isBetween(170L, 230L);

    assertThat(countQueuedTasks("2")).isEqualTo(workflowCount - countClosedRuns());
    assertThat(countQueuedTasks("1")).isZero();
    setRampingVersion("", 0);
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(countClosedRuns()).isEqualTo(workflowCount);
  }

  @Test
  void pinnedWorkflowWaitsForItsVersionThroughARestart() {
    SimulatedWorker oldWorker = startWorker(east, "1", VERSIONING_BEHAVIOR_PINNED);
    startWorker(east, "2", VERSIONING_BEHAVIOR_PINNED);
    setCurrentVersion("1");
    startWorkflow(WORKFLOW_ID);
    setCurrentVersion("2");
    oldWorker.kill();

    var query = scenario.getRequests().createQuery(WORKFLOW_ID);
    assertThat(
            catchApiException(
                () ->
                    east.getClient().callOnce(WorkflowServiceGrpc.getQueryWorkflowMethod(), query)))
        .hasMessageContaining("No worker of version 'shipping:1'");
    String signal = sendSignal(east, "release");
    east.killNodes();
    east.startNodes();
    scenario.runFor(Duration.ofSeconds(20));
    assertThat(listBuildIds(east, WORKFLOW_ID)).containsExactly("1");

    scenario.getSites().forEach(site -> startWorker(site, "1", VERSIONING_BEHAVIOR_PINNED));
    assertThat(east.getClient().awaitResult(WORKFLOW_ID)).isEqualTo(signal);
    assertThat(east.getClient().queryWorkflow(WORKFLOW_ID)).isEqualTo(signal);
    assertThat(listBuildIds(east, WORKFLOW_ID)).containsOnly("1");
    finishScenario();
  }

  @Test
  void batchResetReturnsToTheFirstRunOfABuild() {
    startWorker(east, "good", VERSIONING_BEHAVIOR_AUTO_UPGRADE);
    startWorker(east, "bad", VERSIONING_BEHAVIOR_AUTO_UPGRADE);
    setCurrentVersion("good");
    String firstRunId =
        east.getClient()
            .startWorkflow(
                WORKFLOW_ID,
                AWAIT_RELEASE,
                new Step.Sleep(Duration.ofSeconds(20)),
                new Step.ContinueAsNew(),
                AWAIT_RELEASE);
    awaitEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 1);
    setCurrentVersion("bad");
    sendSignal(east, "release");
    scenario.runFor(Duration.ofSeconds(25));
    assertThat(listBuildIds(east, WORKFLOW_ID)).containsExactly("bad");
    setCurrentVersion("good");

    var batch =
        StartBatchOperationRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setJobId("reset")
            .setReason("bad build")
            .setVisibilityQuery("BuildIds = 'versioned:bad' AND ExecutionStatus = 'Running'");
    batch.getResetOperationBuilder().getOptionsBuilder().setBuildId("bad");
    east.getClient().call(WorkflowServiceGrpc.getStartBatchOperationMethod(), batch.build());

    awaitEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 2);
    HistoryEvent resetEvent = getEvents(east, EVENT_TYPE_WORKFLOW_TASK_FAILED).getFirst();
    assertThat(resetEvent.getWorkflowTaskFailedEventAttributes().getBaseRunId())
        .isEqualTo(firstRunId);
    assertThat(listBuildIds(east, WORKFLOW_ID)).containsExactly("good", "good");
  }

  @Test
  void overrideSurvivesASecondResetOfTheFirstRun() {
    startWorker(east, "1", VERSIONING_BEHAVIOR_PINNED);
    startWorker(east, "2", VERSIONING_BEHAVIOR_PINNED);
    setCurrentVersion("1");
    ScenarioClient client = east.getClient();
    String firstRunId = client.startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    awaitEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 1);
    long eventId = getEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED).getFirst().getEventId();
    var firstRun = RequestFactory.createExecution(WORKFLOW_ID, firstRunId);
    var resetMethod = WorkflowServiceGrpc.getResetWorkflowExecutionMethod();
    client.call(resetMethod, scenario.getRequests().createReset(firstRun, eventId));
    client.call(
        WorkflowServiceGrpc.getUpdateWorkflowExecutionOptionsMethod(),
        REQUESTS.createPinnedOverride(WORKFLOW_ID, "2"));
    sendSignal(east, "step");
    scenario.runFor(Duration.ofSeconds(5));

    client.call(resetMethod, scenario.getRequests().createReset(firstRun, eventId));
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(listBuildIds(east, WORKFLOW_ID).getLast()).isEqualTo("2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resetKeepsTheChangeOfAnOverrideInARetry(boolean isRemoval) {
    startWorker(east, "1", VERSIONING_BEHAVIOR_PINNED);
    startWorker(east, "2", VERSIONING_BEHAVIOR_PINNED);
    setCurrentVersion("1");
    ScenarioClient client = east.getClient();
    var script = scenario.getScripts().registerScript(List.of(AWAIT_RELEASE, new Step.Fail()));
    var start = scenario.getRequests().createStart(WORKFLOW_ID, script).toBuilder();
    start.getRetryPolicyBuilder().setMaximumAttempts(5);
    String firstRunId =
        client
            .call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start.build())
            .getRunId();
    awaitEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 1);
    long eventId = getEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED).getFirst().getEventId();
    var updateMethod = WorkflowServiceGrpc.getUpdateWorkflowExecutionOptionsMethod();
    client.call(updateMethod, REQUESTS.createPinnedOverride(WORKFLOW_ID, "1"));
    sendSignal(east, "release");
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(getCurrentRunId(east)).isNotEqualTo(firstRunId);
    var change = REQUESTS.createPinnedOverride(WORKFLOW_ID, "2").toBuilder();
    client.call(
        updateMethod, (isRemoval ? change.clearWorkflowExecutionOptions() : change).build());
    sendSignal(east, "step");
    scenario.runFor(Duration.ofSeconds(5));

    var firstRun = RequestFactory.createExecution(WORKFLOW_ID, firstRunId);
    String resetRunId =
        client
            .call(
                WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
                scenario.getRequests().createReset(firstRun, eventId))
            .getRunId();

    var override = describeRun(east, resetRunId).getVersioningInfo().getVersioningOverride();
    assertThat(override.getPinned().getVersion().getBuildId()).isEqualTo(isRemoval ? "" : "2");
  }

  @Test
  void batchResetFailsForARunThatWouldStayPinnedToTheBuild() {
    startWorker(east, "bad", VERSIONING_BEHAVIOR_PINNED);
    setCurrentVersion("bad");
    String firstRunId =
        east.getClient().startWorkflow(WORKFLOW_ID, new Step.ContinueAsNew(), AWAIT_RELEASE);
    scenario.runFor(Duration.ofSeconds(5));
    deleteRun(east, firstRunId);
    String runId = getCurrentRunId(east);
    var batch =
        StartBatchOperationRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setJobId("reset")
            .setReason("bad build")
            .setVisibilityQuery("ExecutionStatus = 'Running'");
    batch.getResetOperationBuilder().getOptionsBuilder().setBuildId("bad");

    east.getClient().call(WorkflowServiceGrpc.getStartBatchOperationMethod(), batch.build());
    scenario.runFor(Duration.ofSeconds(10));

    assertThat(getCurrentRunId(east)).isEqualTo(runId);
    var request =
        DescribeBatchOperationRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setJobId("reset");
    assertThat(
            east.getClient()
                .call(WorkflowServiceGrpc.getDescribeBatchOperationMethod(), request.build())
                .getFailureOperationCount())
        .isOne();
  }

  @Test
  void eagerStartIsDeniedToAWorkerOfAnotherVersionThanTheCurrentOne() {
    assertThat(startsEagerly("without-routing", "2")).isTrue();
    startWorker(west, "1", VERSIONING_BEHAVIOR_PINNED);
    setCurrentVersion("1");

    assertThat(startsEagerly("other-version", "2")).isFalse();
    assertThat(startsEagerly("current-version", "1")).isTrue();
  }

  private boolean startsEagerly(String workflowId, String buildId) {
    var request =
        scenario.getRequests().createStart(workflowId, Payloads.getDefaultInstance()).toBuilder()
            .setRequestEagerExecution(true)
            .setEagerWorkerDeploymentOptions(VersionIds.toOptions(REQUESTS.getVersionId(buildId)));
    return east.getClient()
        .call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), request.build())
        .hasEagerWorkflowTask();
  }

  private long countQueuedTasks(String buildId) {
    var request =
        DescribeWorkerDeploymentVersionRequest.newBuilder()
            .setNamespace(REQUESTS.namespace())
            .setDeploymentVersion(VersionIds.toVersion(REQUESTS.getVersionId(buildId)))
            .setReportTaskQueueStats(true);
    return east
        .getClient()
        .call(WorkflowServiceGrpc.getDescribeWorkerDeploymentVersionMethod(), request.build())
        .getVersionTaskQueuesList()
        .stream()
        .mapToLong(queue -> queue.getStats().getApproximateBacklogCount())
        .sum();
  }

  private long countClosedRuns() {
    return east.getClient().listRuns().stream().filter(WorkflowExecutionInfo::hasCloseTime).count();
  }
}
