package dev.anabranch.systemtest.control;

import static io.temporal.api.enums.v1.WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.workflowservice.v1.StartBatchOperationRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Nothing that was accepted before a stop opens a run after it. */
class StopMarkerTest extends PaymentFixture {
  private static final Duration TOMBSTONE_RETENTION = Duration.ofMinutes(1);

  enum Stop {
    CANCEL,
    TERMINATE,
    DELETE,
    CANCEL_BY_WORKFLOW,
    TERMINATE_BY_BATCH
  }

  StopMarkerTest() {
    super(
        OPTIONS.withConfigValue(
            "reconciliation.tombstone-retention", TOMBSTONE_RETENTION.toSeconds() + "s"));
  }

  @ParameterizedTest
  @EnumSource
  void stopOfAClosedRunMakesEarlierSignalsLate(Stop stop) {
    String runId = startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    List<String> signals = List.of(sendSignal(east, "note"), sendSignalWithStart());
    central.getClient().failOverByForce();
    completeWorkflow(central, WORKFLOW_ID);
    scenario.runFor(Duration.ofMinutes(3));

    stopWorkflow(stop);

    assertSignalsAreLate(signals);
    assertThat(central.getClient().listRuns())
        .filteredOn(run -> run.getExecution().getWorkflowId().equals(WORKFLOW_ID))
        .allMatch(run -> run.getExecution().getRunId().equals(runId));
  }

  @ParameterizedTest
  @EnumSource
  void stopOfAnOpenRunMakesEarlierSignalsLateOnceItHasClosed(Stop stop) {
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    List<String> signals = List.of(sendSignal(east, "note"), sendSignalWithStart());
    central.getClient().failOverByForce();

    stopWorkflow(stop);
    if (stop == Stop.CANCEL || stop == Stop.CANCEL_BY_WORKFLOW) {
      completeWorkflow(central, WORKFLOW_ID);
    }

    assertSignalsAreLate(signals);
  }

  @Test
  void terminationThatNamesAClosedRunKeepsItClosed() {
    String runId = startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    String signal = sendSignal(east, "note");
    central.getClient().failOverByForce();
    completeWorkflow(central, WORKFLOW_ID);
    var request =
        scenario.getRequests().createTerminate(WORKFLOW_ID).toBuilder()
            .setFirstExecutionRunId(runId)
            .build();

    CompletableFuture<Code> code =
        sendAttempt(central, WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod(), request);

    assertThat(scenario.getScheduler().awaitResult(code)).isEqualTo(Code.NOT_FOUND);
    assertSignalsAreLate(List.of(signal));
    assertThat(getCurrentRunId(central)).isEqualTo(runId);
  }

  @ParameterizedTest
  @EnumSource(names = {"TERMINATE", "DELETE", "TERMINATE_BY_BATCH"})
  void stopOfAnUnknownWorkflowRollsBackItsStart(Stop stop) {
    east.holdReplication();
    String runId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    String signal = sendSignalWithStart();
    central.getClient().failOverByForce();

    stopWorkflow(stop);

    assertSignalsAreLate(List.of(signal));
    for (SimulatedSite site : scenario.getSites()) {
      assertThat(catchApiException(() -> describeRun(site, "")).getCode())
          .isEqualTo(Code.NOT_FOUND);
      assertThat(describeRun(site, runId).getStatus())
          .isEqualTo(WORKFLOW_EXECUTION_STATUS_TERMINATED);
      assertThat(listRollbacks(site))
          .flatMap(RollbackRecord::getRunsList)
          .anyMatch(range -> range.getRunId().equals(runId) && range.getFirstEventId() == 1);
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"CANCEL", "CANCEL_BY_WORKFLOW"})
  void secondCancellationCoversTheSignalsThatFollowedTheFirst(Stop stop) {
    startReplicated(AWAIT_RELEASE);
    cancelWorkflow(east);
    east.holdReplication();
    String signal = sendSignalWithStart();
    central.getClient().failOverByForce();

    stopWorkflow(stop);
    completeWorkflow(central, WORKFLOW_ID);

    assertSignalsAreLate(List.of(signal));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 500, 1_000, 2_000})
  void cancellationOfAClosedRunCoversEarlierSignalsAlthoughAStartFollowsAtOnce(int delayMicros) {
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    String signal = sendSignal(east, "note");
    central.getClient().failOverByForce();
    completeWorkflow(central, WORKFLOW_ID);
    scenario.runFor(Duration.ofMinutes(3));
    var cancel = scenario.getRequests().createCancel(WORKFLOW_ID);
    var method = WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod();

    CompletableFuture<Code> attempt = sendAttempt(central, method, cancel);
    scenario.runFor(Duration.ofNanos(1_000L * delayMicros));
    central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    assertThat(scenario.getScheduler().awaitResult(attempt)).isEqualTo(Code.OK);
    completeWorkflow(central, WORKFLOW_ID);

    assertSignalsAreLate(List.of(signal));
  }

  @Test
  void markerWithoutARunIsReclaimedOnceTheTailHasArrived() {
    east.holdReplication();
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    central.getClient().failOverByForce();
    stopWorkflow(Stop.TERMINATE);
    scenario.runFor(TOMBSTONE_RETENTION.multipliedBy(3));
    assertThat(countRows(central, PartitionTable.TRANSITION)).isOne();
    assertThat(central.getClient().listRuns()).isEmpty();

    scenario.healFaults();
    scenario.runFor(TOMBSTONE_RETENTION.multipliedBy(3));

    for (SimulatedSite site : scenario.getSites()) {
      assertThat(
              List.of(
                  PartitionTable.WORKFLOW_HEAD,
                  PartitionTable.TRANSITION,
                  PartitionTable.RUN,
                  PartitionTable.INPUT,
                  PartitionTable.TOMBSTONE))
          .allMatch(table -> countRows(site, table) == 0);
    }
    String runId = central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    finishScenario();
    assertThat(getCurrentRunId(east)).isEqualTo(runId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retriedCancellationThatFoundNoRunIsRecognized(boolean hasLaterRun) {
    east.holdReplication();
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    central.getClient().failOverByForce();
    stopWorkflow(Stop.TERMINATE);
    var method = WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod();
    var request = scenario.getRequests().createCancel(WORKFLOW_ID);
    central.getClient().call(method, request);
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(20));
    if (hasLaterRun) {
      central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    }

    central.getClient().call(method, request);

    if (hasLaterRun) {
      assertThat(central.getClient().getHistory(WORKFLOW_ID, ""))
          .noneMatch(event -> event.hasWorkflowExecutionCancelRequestedEventAttributes());
    }
  }

  @Test
  void retryOfASecondCancellationDoesNotReachALaterRun() {
    startReplicated(AWAIT_RELEASE);
    cancelWorkflow(east);
    var method = WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod();
    var request = scenario.getRequests().createCancel(WORKFLOW_ID);
    east.getClient().call(method, request);
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);

    east.getClient().call(method, request);

    assertThat(east.getClient().getHistory(WORKFLOW_ID, ""))
        .noneMatch(event -> event.hasWorkflowExecutionCancelRequestedEventAttributes());
  }

  private void assertSignalsAreLate(List<String> requestIds) {
    finishScenario();
    for (SimulatedSite site : scenario.getSites()) {
      assertThat(listLateSignalIds(site))
          .hasSameElementsAs(requestIds.stream().map(InputIds::forSignal).toList());
    }
  }

  private void stopWorkflow(Stop stop) {
    switch (stop) {
      case CANCEL -> cancelWorkflow(central);
      case TERMINATE -> central.getClient().terminateWorkflow(WORKFLOW_ID);
      case DELETE -> deleteRun(central, "");
      case CANCEL_BY_WORKFLOW -> {
        var command =
            Command.newBuilder()
                .setCommandType(
                    CommandType.COMMAND_TYPE_REQUEST_CANCEL_EXTERNAL_WORKFLOW_EXECUTION);
        command
            .getRequestCancelExternalWorkflowExecutionCommandAttributesBuilder()
            .setWorkflowId(WORKFLOW_ID);
        central.getClient().startWorkflow("sender", AWAIT_RELEASE);
        issueCommand(central, "sender", command.build());
      }
      case TERMINATE_BY_BATCH -> {
        var batch =
            StartBatchOperationRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setJobId("job")
                .setReason("test")
                .addExecutions(RequestFactory.createExecution(WORKFLOW_ID, ""));
        batch.getTerminationOperationBuilder();
        central.getClient().call(WorkflowServiceGrpc.getStartBatchOperationMethod(), batch.build());
        scenario.runFor(Duration.ofSeconds(5));
      }
    }
  }

  /** Returns the request ID, which is also the signal's payload. */
  private String sendSignalWithStart() {
    var request =
        scenario
            .getRequests()
            .createSignalWithStart(WORKFLOW_ID, Payloads.getDefaultInstance(), "note");
    east.getClient().call(WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod(), request);
    return request.getRequestId();
  }
}
