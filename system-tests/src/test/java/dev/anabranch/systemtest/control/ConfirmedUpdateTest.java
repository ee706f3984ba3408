package dev.anabranch.systemtest.control;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED;
import static io.temporal.api.enums.v1.UpdateWorkflowExecutionLifecycleStage.UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_ACCEPTED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import com.google.rpc.Code;
import dev.anabranch.cluster.storage.StoredRows;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.transition.Transition;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.client.ApiChannel;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.systemtest.fixture.ManualUpdateFixture;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.update.v1.Outcome;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client learns only confirmed verdicts and outcomes of an update, and each of them is final. */
class ConfirmedUpdateTest extends ManualUpdateFixture {
  enum Verdict {
    ACCEPTED,
    COMPLETED,
    REJECTED
  }

  @ParameterizedTest
  @EnumSource
  void updateAndPollAreAnsweredOnlyOnceASecondSiteHasTheVerdict(Verdict verdict) {
    var request = update.toBuilder();
    request
        .getWaitPolicyBuilder()
        .setLifecycleStage(UPDATE_WORKFLOW_EXECUTION_LIFECYCLE_STAGE_ACCEPTED);
    ApiChannel channel = east.getClient().getChannel();
    var response =
        channel.callWithRetries(
            WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), request.build());
    scenario.runFor(Duration.ofMillis(100));
    NetworkFault hold = east.holdReplication();
    switch (verdict) {
      case ACCEPTED -> completeTask(east, ACCEPTANCE);
      case COMPLETED -> completeTask(east, ACCEPTANCE, result);
      case REJECTED -> completeTask(east, REJECTION);
    }
    var poll =
        channel.callWithRetries(
            WorkflowServiceGrpc.getPollWorkflowExecutionUpdateMethod(), createPoll());
    scenario.runFor(Duration.ofSeconds(3));
    assertThat(response).isNotDone();
    assertThat(poll).isNotDone();

    hold.heal();

    Outcome expected =
        switch (verdict) {
          case ACCEPTED -> Outcome.getDefaultInstance();
          case COMPLETED -> success;
          case REJECTED -> Outcome.newBuilder().setFailure(REJECTION.getFailure()).build();
        };
    assertThat(awaitOutcome(response)).isEqualTo(expected);
    assertThat(scenario.getScheduler().awaitResult(poll).getOutcome()).isEqualTo(expected);
  }

  @Test
  void acknowledgedOutcomeSurvivesAFailoverToTheSiteThatLackedIt() {
    holdReplication(east, west);
    assertThat(runUpdate(east, ACCEPTANCE, result)).isEqualTo(success);
    east.killNodes();
    west.getClient().failOverByForce();
    continueAsNew(west);

    assertThat(awaitOutcome(startUpdate(west))).isEqualTo(success);

    finishScenario();
    assertThat(listInputOutcomes(west)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void strandedAcceptanceNeverRunsAfterTheRejectionOfItsRetry(boolean continuesAsNew) {
    strandAcceptance();
    central.getClient().failOverByForce();
    assertThat(runUpdate(central, REJECTION).getFailure()).isEqualTo(REJECTION.getFailure());
    if (continuesAsNew) {
      continueAsNew(central);
    }
    central.startWorker();

    assertUpdateNeverRuns();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectedOrRefusedUpdateNeverRunsIfAStrandedSignalReopensTheRun(boolean isRejected) {
    strandAcceptance();
    String signalId = sendSignal(east, "reopens the run");
    central.getClient().failOverByForce();
    if (isRejected) {
      assertThat(runUpdate(central, REJECTION).hasFailure()).isTrue();
    }
    central.startWorker();
    sendSignal(central, "release");
    central.getClient().awaitResult(WORKFLOW_ID);
    if (!isRejected) {
      assertThat(catchApiException(() -> awaitOutcome(startUpdate(central))).getCode())
          .isEqualTo(Code.NOT_FOUND);
    }

    assertUpdateNeverRuns();
    assertThat(getSignals(central)).contains(signalId);
  }

  @Test
  void updateThatTheCloseInterruptedKeepsItsFailure() {
    var _ = startUpdate(east);
    completeTask(east, ACCEPTANCE);
    scenario.awaitReplication();
    east.holdReplication();
    String signalId = sendSignal(east, "cannot reopen the run");
    central.getClient().failOverByForce();
    sendSignal(central, "release");
    var completion = startTask(central);
    completion
        .addCommandsBuilder()
        .setCommandType(CommandType.COMMAND_TYPE_COMPLETE_WORKFLOW_EXECUTION)
        .getCompleteWorkflowExecutionCommandAttributesBuilder();
    central
        .getClient()
        .call(WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(), completion.build());
    Outcome outcome = awaitOutcome(startUpdate(central));
    assertThat(outcome.hasFailure()).isTrue();

    finishScenario();

    assertThat(listLateSignalIds(west)).containsExactly(InputIds.forSignal(signalId));
    assertThat(awaitOutcome(startUpdate(central))).isEqualTo(outcome);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryOfAStrandedAcceptanceRunsOnce(boolean followsTheTail) {
    NetworkFault hold = strandAcceptance();
    central.getClient().failOverByForce();
    continueAsNew(central);
    if (followsTheTail) {
      hold.heal();
      scenario.runFor(Duration.ofSeconds(10));
    }

    assertThat(runUpdate(central, ACCEPTANCE, result)).isEqualTo(success);

    finishScenario();
    assertThat(getEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED)).hasSize(1);
    continueAsNew(central);
    assertThat(awaitOutcome(startUpdate(central))).isEqualTo(success);
    assertThat(getStatus(west).getDroppedInputCount()).isZero();
  }

  @Test
  void updateWithStartOpensTheRunAndAdmitsTheUpdateInOneTransition() {
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    east.startWorker();

    var response =
        east.getClient()
            .call(
                WorkflowServiceGrpc.getExecuteMultiOperationMethod(),
                createUpdateWithStart().build());

    assertThat(response.getResponses(0).getStartWorkflow().getStarted()).isTrue();
    assertThat(readRows(east, PartitionTable.TRANSITION))
        .map(row -> StoredRows.parseRow(Transition.parser(), row.toByteArray()).getRecordsList())
        .filteredOn(records -> records.stream().anyMatch(TransitionRecord::hasUpdateAdmitted))
        .singleElement()
        .matches(records -> records.getFirst().hasRunStarted());
  }

  /** East accepts and completes the update, but its client gets no answer. */
  @CanIgnoreReturnValue
  private NetworkFault strandAcceptance() {
    NetworkFault hold = east.holdReplication();
    var response =
        east.getClient()
            .getChannel()
            .call(
                WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(),
                update,
                Duration.ofSeconds(2));
    completeTask(east, ACCEPTANCE, result);
    scenario.runFor(Duration.ofSeconds(3));
    assertThat(response).isCompletedExceptionally();
    return hold;
  }

  private void assertUpdateNeverRuns() {
    finishScenario();
    assertThat(getEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED)).isEmpty();
    assertThat(getStatus(west).getDroppedInputCount()).isZero();
  }
}
