package dev.anabranch.engine.run;

import static dev.anabranch.engine.testing.Commands.completeRun;
import static dev.anabranch.engine.testing.Commands.continueAsNew;
import static dev.anabranch.engine.testing.Commands.failRun;
import static dev.anabranch.engine.testing.Commands.scheduleActivity;
import static dev.anabranch.engine.testing.Commands.startTimer;
import static dev.anabranch.engine.testing.Commands.toPayloads;
import static dev.anabranch.engine.testing.Commands.toText;
import static dev.anabranch.engine.testing.Commands.upsertMemo;
import static dev.anabranch.engine.testing.TestBranch.assertFailsWith;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED;
import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TIMED_OUT;
import static io.temporal.api.enums.v1.WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING;
import static io.temporal.api.enums.v1.WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_USE_EXISTING;
import static io.temporal.api.enums.v1.WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_ALLOW_DUPLICATE_FAILED_ONLY;
import static io.temporal.api.enums.v1.WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.engine.state.Times;
import dev.anabranch.engine.testing.TestBranch;
import io.temporal.api.common.v1.RetryPolicy;
import io.temporal.api.errordetails.v1.WorkflowExecutionAlreadyStartedFailure;
import io.temporal.api.workflowservice.v1.StartWorkflowExecutionRequest;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class RunLifecycleTest {
  private final TestBranch branch = new TestBranch("shipment");

  @Test
  void resolvesARepeatedStartToTheSameRun() {
    String runId = branch.start(request -> request.setRequestId("once")).runId();
    branch.completeTask(continueAsNew());
    StartResult repeated = branch.start(request -> request.setRequestId("once"));

    assertThat(repeated.runId()).isEqualTo(runId);
    assertThat(repeated.started()).isTrue();
  }

  @Test
  void appliesTheConflictPolicyToAnOpenRun() {
    String runId = branch.start(_ -> {}).runId();

    assertThat(
            assertFailsWith(Code.ALREADY_EXISTS, () -> branch.start(_ -> {}))
                .hasDetail(WorkflowExecutionAlreadyStartedFailure.class))
        .isTrue();
    assertThat(
            branch
                .start(
                    request ->
                        request.setWorkflowIdConflictPolicy(
                            WORKFLOW_ID_CONFLICT_POLICY_USE_EXISTING))
                .started())
        .isFalse();
    branch.start(
        request ->
            request.setWorkflowIdConflictPolicy(WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING));
    assertThat(branch.getHistory(runId).getLast().getEventType())
        .isEqualTo(EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED);
  }

  @Test
  void appliesTheReusePolicyToAClosedRun() {
    Consumer<StartWorkflowExecutionRequest.Builder> failedOnly =
        request ->
            request.setWorkflowIdReusePolicy(WORKFLOW_ID_REUSE_POLICY_ALLOW_DUPLICATE_FAILED_ONLY);
    branch.start(_ -> {});
    branch.completeTask(failRun("Lost"));

    assertFailsWith(
        Code.ALREADY_EXISTS,
        () ->
            branch.start(
                request ->
                    request.setWorkflowIdReusePolicy(WORKFLOW_ID_REUSE_POLICY_REJECT_DUPLICATE)));
    branch.start(failedOnly);
    branch.completeTask(completeRun("done"));
    assertFailsWith(Code.ALREADY_EXISTS, () -> branch.start(failedOnly));
  }

  @Test
  void namesTheInvalidFieldOfAStart() {
    assertThat(
            assertFailsWith(
                Code.INVALID_ARGUMENT, () -> branch.start(request -> request.clearTaskQueue())))
        .hasMessage("TaskQueue is not set.");
    assertThat(
            assertFailsWith(
                Code.INVALID_ARGUMENT,
                () -> branch.start(request -> request.setCronSchedule("61 * * * *"))))
        .hasMessageContaining("61 * * * *");
  }

  @Test
  void putsTheSignalOfASignalWithStartBeforeTheFirstTask() {
    assertThat(branch.signalWithStart("scan").started()).isTrue();
    assertThat(branch.signalWithStart("scan").started()).isTrue();

    assertThat(branch.getEventTypes(1))
        .containsExactly(
            "WorkflowExecutionStarted", "WorkflowExecutionSignaled", "WorkflowTaskScheduled");
  }

  @Test
  void acceptsOnlyRepeatedRequestsAfterTheClose() {
    branch.start(_ -> {});
    branch.startTask();
    branch.signal("scan");
    branch.terminate();

    assertThat(branch.getEventTypes(4))
        .containsExactly(
            "WorkflowTaskFailed", "WorkflowExecutionSignaled", "WorkflowExecutionTerminated");
    branch.signal("scan");
    branch.requestCancel();
    assertFailsWith(Code.NOT_FOUND, () -> branch.signal("other"));
    assertFailsWith(Code.NOT_FOUND, branch::terminate);
  }

  @Test
  void holdsTheFirstTaskForTheStartDelay() {
    branch.start(request -> request.setWorkflowStartDelay(Times.toDuration(5_000)));
    branch.signal("scan");
    assertThat(branch.getTasks()).isEmpty();
    branch.advanceTime(5_000);

    assertThat(branch.getTasks()).hasSize(1);
  }

  @Test
  void retriesARunThatTimesOutUntilTheExecutionTimeout() {
    branch.start(
        request ->
            request
                .setInput(toPayloads("cargo"))
                .setRetryPolicy(RetryPolicy.getDefaultInstance())
                .setWorkflowRunTimeout(Times.toDuration(3_000))
                .setWorkflowExecutionTimeout(Times.toDuration(5_000)));
    branch.advanceTime(3_000);

    var start = branch.getEvent(1).getWorkflowExecutionStartedEventAttributes();
    assertThat(start.getAttempt()).isEqualTo(2);
    assertThat(toText(start.getInput())).isEqualTo("cargo");
    branch.advanceTime(2_000);
    assertThat(branch.getRun().getStatus()).isEqualTo(WORKFLOW_EXECUTION_STATUS_TIMED_OUT);
  }

  @Test
  void passesTheResultToTheNextCronRun() {
    branch.start(request -> request.setCronSchedule("CRON_TZ=UTC */10 * * * *"));
    branch.advanceTime(600_000);
    branch.advanceTime(1_000);
    branch.completeTask(completeRun("first"));

    var start = branch.getEvent(1).getWorkflowExecutionStartedEventAttributes();
    assertThat(toText(start.getLastCompletionResult())).isEqualTo("first");
    assertThat(start.getFirstWorkflowTaskBackoff().getSeconds()).isEqualTo(599);
    assertThat(CronSchedules.getBackoffMillis("@every 1m30s", 0, 100_000)).isEqualTo(80_000);
  }

  @Test
  void continuesACronChainWhoseRunCatchesItsCancellation() {
    branch.start(request -> request.setCronSchedule("@daily"));
    branch.requestCancel();
    branch.completeTask(completeRun("caught"));

    assertThat(Runs.isOpen(branch.getRun())).isTrue();
    assertThat(branch.getRun().getCancelRequested()).isFalse();
  }

  @Test
  void removesAMemoFieldThatIsSetToNull() {
    branch.start(_ -> {});
    branch.completeTask(
        upsertMemo("port", "Oslo"), upsertMemo("hold", "yes"), upsertMemo("hold", "null"));

    assertThat(
            RunDescriptions.describeRun("shipment", branch.getRun())
                .getWorkflowExecutionInfo()
                .getMemo()
                .getFieldsMap())
        .containsOnlyKeys("port");
  }

  @Test
  void resetsToAnEarlierTaskAndReappliesSignals() {
    String baseRunId = branch.start(_ -> {}).runId();
    branch.completeTask(scheduleActivity("book"));
    branch.signal("stored");
    branch.completeTask(scheduleActivity("pay"), startTimer("deadline", 1));
    branch.advanceTime(1);
    branch.startTask();
    branch.signal("buffered");
    branch.reset(9);

    assertThat(branch.getHistory().subList(0, 8))
        .isEqualTo(branch.getHistory(baseRunId).subList(0, 8));
    assertThat(branch.getEventTypes(9))
        .containsExactly(
            "WorkflowTaskFailed", "WorkflowExecutionSignaled", "WorkflowTaskScheduled");
    assertThat(branch.getSignalNames()).containsExactly("stored", "buffered");
    assertThat(branch.getRun().getActivitiesList()).hasSize(1);
    assertThat(branch.getInputIds()).doesNotHaveDuplicates();
  }

  @Test
  void refusesAResetPointWithoutAWorkflowTask() {
    branch.start(_ -> {});
    branch.completeTask(scheduleActivity("book"));

    assertFailsWith(Code.INVALID_ARGUMENT, () -> branch.reset(5));
  }

  @Test
  void leavesATombstoneThatTheNextStartExtends() {
    String runId = branch.start(_ -> {}).runId();
    branch.execute(decision -> DeletionHandler.deleteRun(decision, ""));

    assertThat(branch.getState().getDeletedRunId()).isEqualTo(runId);
    assertFailsWith(Code.NOT_FOUND, () -> branch.signal("scan"));
    branch.start(_ -> {});
    assertThat(branch.getTransitions().getLast().hasParentId()).isTrue();
  }

  @Test
  void describesButDoesNotDispatchTheActivitiesOfAClosedRun() {
    branch.start(_ -> {});
    branch.completeTask(scheduleActivity("book"), completeRun("done"));

    assertThat(branch.getTasks()).isEmpty();
    assertThat(RunDescriptions.describeRun("shipment", branch.getRun()).getPendingActivitiesList())
        .hasSize(1);
  }

  @Test
  void retriesARunThatFailsAfterACancellationRequest() {
    branch.start(request -> request.getRetryPolicyBuilder().setMaximumAttempts(2));
    branch.requestCancel();
    branch.completeTask(failRun("CleanupFailed"));

    assertThat(Runs.isOpen(branch.getRun())).isTrue();
    assertThat(branch.getRun().getStart().getAttempt()).isEqualTo(2);
  }
}
