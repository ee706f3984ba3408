package dev.anabranch.systemtest.steps;

import static io.temporal.api.enums.v1.ActivityExecutionStatus.ACTIVITY_EXECUTION_STATUS_COMPLETED;
import static io.temporal.api.enums.v1.ActivityExecutionStatus.ACTIVITY_EXECUTION_STATUS_TERMINATED;
import static io.temporal.api.enums.v1.ActivityExecutionStatus.ACTIVITY_EXECUTION_STATUS_TIMED_OUT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import com.google.rpc.Code;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.activity.v1.ActivityExecutionInfo;
import io.temporal.api.activity.v1.ActivityExecutionListInfo;
import io.temporal.api.activity.v1.ActivityExecutionOutcome;
import io.temporal.api.common.v1.ActivityType;
import io.temporal.api.enums.v1.ActivityIdConflictPolicy;
import io.temporal.api.enums.v1.ActivityIdReusePolicy;
import io.temporal.api.enums.v1.PendingActivityState;
import io.temporal.api.errordetails.v1.ActivityExecutionAlreadyStartedFailure;
import io.temporal.api.workflowservice.v1.DescribeActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.DescribeActivityExecutionResponse;
import io.temporal.api.workflowservice.v1.ListActivityExecutionsRequest;
import io.temporal.api.workflowservice.v1.PollActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RequestCancelActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCanceledRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.StartActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.StartActivityExecutionResponse;
import io.temporal.api.workflowservice.v1.TerminateActivityExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The life cycle of a standalone activity, on one branch and across a rollback. */
class StandaloneActivityTest extends ThreeSiteFixture {
  private static final String ACTIVITY_ID = "filing";

  @Test
  void resultIsReturnedAndListedApartFromWorkflows() {
    String runId = startActivity(east, createStart("first")).getRunId();
    PollActivityTaskQueueResponse task = pollActivityTask(east);
    assertThat(task.getActivityRunId()).isEqualTo(runId);
    assertThat(task.hasWorkflowExecution()).isFalse();
    completeTask(east, task, "accepted");

    assertThat(TextPayloads.decodeText(awaitOutcome(east).getResult())).isEqualTo("accepted");
    DescribeActivityExecutionResponse description = describeActivity(east);
    assertThat(description.getInfo().getStatus()).isEqualTo(ACTIVITY_EXECUTION_STATUS_COMPLETED);
    assertThat(description.getInfo().hasSearchAttributes()).isTrue();
    assertThat(description.getInfo().getSearchAttributes().getIndexedFieldsMap()).isEmpty();
    assertThat(TextPayloads.decodeText(description.getInput())).isEqualTo("declaration");
    assertThat(listActivityIds("")).containsExactly(ACTIVITY_ID);
    assertThat(listActivityIds("ActivityType = 'Book' OR ActivityId = 'filing'")).hasSize(1);
    assertThat(listActivityIds("ExecutionStatus = 'Running'")).isEmpty();
    assertThat(east.getClient().listRuns()).isEmpty();
    finishScenario();
  }

  @Test
  void startFollowsItsRequestIdAndPolicies() {
    StartActivityExecutionResponse first = startActivity(east, createStart("first"));

    assertThat(startActivity(east, createStart("first"))).isEqualTo(first);
    assertThat(
            catchApiException(() -> startActivity(east, createStart("second")))
                .hasDetail(ActivityExecutionAlreadyStartedFailure.class))
        .isTrue();
    var useExisting =
        createStart("third")
            .setIdConflictPolicy(ActivityIdConflictPolicy.ACTIVITY_ID_CONFLICT_POLICY_USE_EXISTING);
    assertThat(startActivity(east, useExisting))
        .isEqualTo(first.toBuilder().setStarted(false).build());
    completeTask(east, pollActivityTask(east), "accepted");
    var rejectDuplicate =
        createStart("fourth")
            .setIdReusePolicy(ActivityIdReusePolicy.ACTIVITY_ID_REUSE_POLICY_REJECT_DUPLICATE);
    assertThat(catchApiException(() -> startActivity(east, rejectDuplicate)).getCode())
        .isEqualTo(Code.ALREADY_EXISTS);
    assertThat(startActivity(east, createStart("fifth")).getRunId()).isNotEqualTo(first.getRunId());
  }

  @Test
  void runThatAStartHasJoinedIsNotReplacedByItsStrandedAttempt() {
    String runId = startActivity(east, createStart("first")).getRunId();
    scenario.awaitReplication();
    east.holdReplication();
    completeTask(east, pollActivityTask(east), "accepted");
    var useExisting =
        createStart("second")
            .setIdConflictPolicy(ActivityIdConflictPolicy.ACTIVITY_ID_CONFLICT_POLICY_USE_EXISTING);
    startActivity(east, useExisting);
    central.getClient().failOverByForce();

    assertThat(startActivity(central, useExisting).getRunId()).isEqualTo(runId);

    finishScenario();
    assertThat(describeActivity(central).getRunId()).isEqualTo(runId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitForTheResultOfAStrandedStartIsNotRefused(boolean hasEarlierRun) {
    if (hasEarlierRun) {
      startActivity(east, createStart("earlier"));
      completeTask(east, pollActivityTask(east), "accepted");
      scenario.awaitReplication();
    }
    east.holdReplication();
    startActivity(east, createStart("first"));
    central.getClient().failOverByForce();
    var request =
        PollActivityExecutionRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setActivityId(ACTIVITY_ID)
            .build();

    var code = sendAttempt(central, WorkflowServiceGrpc.getPollActivityExecutionMethod(), request);

    assertThat(scenario.getScheduler().awaitResult(code)).isEqualTo(Code.UNAVAILABLE);
  }

  @Test
  void startDelayPrecedesTheTimeouts() {
    startActivity(
        east,
        createStart("first")
            .setStartDelay(Durations.fromSeconds(5))
            .setScheduleToCloseTimeout(Durations.fromSeconds(3)));
    PollActivityTaskQueueResponse task = pollActivityTask(east);

    assertThat(awaitOutcome(east).getFailure().hasTimeoutFailureInfo()).isTrue();
    ActivityExecutionInfo info = describeActivity(east).getInfo();
    long startMillis = Timestamps.toMillis(info.getScheduleTime());
    assertThat(Timestamps.toMillis(task.getStartedTime()) - startMillis).isBetween(5_000L, 8_000L);
    assertThat(Timestamps.toMillis(info.getCloseTime()) - startMillis)
        .isGreaterThanOrEqualTo(8_000);
    assertThat(info.getStatus()).isEqualTo(ACTIVITY_EXECUTION_STATUS_TIMED_OUT);
  }

  @Test
  void terminationRefusesTheResultOfTheRunningAttempt() {
    startActivity(east, createStart("first"));
    PollActivityTaskQueueResponse task = pollActivityTask(east);
    east.getClient()
        .call(
            WorkflowServiceGrpc.getTerminateActivityExecutionMethod(),
            TerminateActivityExecutionRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setActivityId(ACTIVITY_ID)
                .setReason("withdrawn")
                .build());

    assertThat(catchApiException(() -> completeTask(east, task, "late")).getCode())
        .isEqualTo(Code.NOT_FOUND);
    assertThat(awaitOutcome(east).getFailure().getMessage()).isEqualTo("withdrawn");
    ActivityExecutionInfo info = describeActivity(east).getInfo();
    assertThat(info.getStatus()).isEqualTo(ACTIVITY_EXECUTION_STATUS_TERMINATED);
    assertThat(info.getActivityId()).isEqualTo(ACTIVITY_ID);
  }

  @Test
  void cancellationReachesTheRunningAttemptAfterAFailover() {
    startActivity(east, createStart("first"));
    PollActivityTaskQueueResponse task = pollActivityTask(east);
    holdReplication(east, central);
    east.getClient()
        .call(
            WorkflowServiceGrpc.getRequestCancelActivityExecutionMethod(),
            RequestCancelActivityExecutionRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setActivityId(ACTIVITY_ID)
                .setReason("withdrawn")
                .build());

    east.isolate();
    central.getClient().failOverByForce();

    assertThat(describeActivity(central).getInfo().getRunState())
        .isEqualTo(PendingActivityState.PENDING_ACTIVITY_STATE_CANCEL_REQUESTED);
    central
        .getClient()
        .call(
            WorkflowServiceGrpc.getRespondActivityTaskCanceledMethod(),
            RespondActivityTaskCanceledRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskToken(task.getTaskToken())
                .build());
    assertThat(awaitOutcome(central).getFailure().hasCanceledFailureInfo()).isTrue();
    assertThat(describeActivity(central).getInfo().getCanceledReason()).isEqualTo("withdrawn");
    finishScenario();
  }

  @Test
  void runWhoseStartRolledBackIsDescribedWithItsActivityId() {
    east.holdReplication();
    String lostRunId = startActivity(east, createStart("first")).getRunId();
    central.getClient().failOverByForce();
    startActivity(central, createStart("second"));
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(10));
    var request =
        DescribeActivityExecutionRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setActivityId(ACTIVITY_ID)
            .setRunId(lostRunId);

    var description =
        central
            .getClient()
            .call(WorkflowServiceGrpc.getDescribeActivityExecutionMethod(), request.build());

    assertThat(description.getInfo().getActivityId()).isEqualTo(ACTIVITY_ID);
  }

  @Test
  void strandedResultIsSalvaged() {
    startActivity(east, createStart("first").setStartToCloseTimeout(Durations.fromSeconds(15)));
    scenario.awaitReplication();
    east.holdReplication();
    completeTask(east, pollActivityTask(east), "stranded");
    central.getClient().failOverByForce();
    assertThat(pollActivityTask(central).getActivityId()).isEqualTo(ACTIVITY_ID);
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(TextPayloads.decodeText(awaitOutcome(central).getResult())).isEqualTo("stranded");
    finishScenario();
  }

  private static StartActivityExecutionRequest.Builder createStart(String requestId) {
    return StartActivityExecutionRequest.newBuilder()
        .setNamespace(Scenario.NAMESPACE)
        .setRequestId(requestId)
        .setActivityId(ACTIVITY_ID)
        .setActivityType(ActivityType.newBuilder().setName("FileCustoms"))
        .setTaskQueue(RequestFactory.TASK_QUEUE)
        .setInput(TextPayloads.encodeText("declaration"))
        .setStartToCloseTimeout(Durations.fromDays(1));
  }

  private static StartActivityExecutionResponse startActivity(
      SimulatedSite site, StartActivityExecutionRequest.Builder request) {
    return site.getClient()
        .call(WorkflowServiceGrpc.getStartActivityExecutionMethod(), request.build());
  }

  private static void completeTask(
      SimulatedSite site, PollActivityTaskQueueResponse task, String result) {
    var request =
        RespondActivityTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(task.getTaskToken())
            .setResult(TextPayloads.encodeText(result));
    site.getClient()
        .call(WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod(), request.build());
  }

  private static ActivityExecutionOutcome awaitOutcome(SimulatedSite site) {
    var request =
        PollActivityExecutionRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setActivityId(ACTIVITY_ID);
    return site.getClient()
        .callOnce(WorkflowServiceGrpc.getPollActivityExecutionMethod(), request.build())
        .getOutcome();
  }

  private static DescribeActivityExecutionResponse describeActivity(SimulatedSite site) {
    var request =
        DescribeActivityExecutionRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setActivityId(ACTIVITY_ID)
            .setIncludeInput(true);
    return site.getClient()
        .call(WorkflowServiceGrpc.getDescribeActivityExecutionMethod(), request.build());
  }

  private List<String> listActivityIds(String query) {
    var request =
        ListActivityExecutionsRequest.newBuilder().setNamespace(Scenario.NAMESPACE).setQuery(query);
    return east
        .getClient()
        .call(WorkflowServiceGrpc.getListActivityExecutionsMethod(), request.build())
        .getExecutionsList()
        .stream()
        .map(ActivityExecutionListInfo::getActivityId)
        .toList();
  }
}
