package dev.anabranch.systemtest.control;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ADMITTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.consensus.ConsensusOptions;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.common.v1.Header;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A run that is just within the history limit can be reset and reopened. */
class LargeResetTest extends ThreeSiteFixture {
  private static final int INPUT_COUNT = 26;

  /**
   * The invariants identify a request by its arguments, and the worker repeats them as its result.
   */
  private static final Header LARGE_HEADER =
      Header.newBuilder()
          .putFields("scan", TextPayloads.encodeText("x".repeat(2_000_000)).getPayloads(0))
          .build();

  LargeResetTest() {
    super(OPTIONS.withConsensus(new ConsensusOptions(16 << 20, 32 << 20, 64 << 20, false)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resetCopiesOrReappliesAllSignals(boolean isCopied) {
    startReplicatedWithWorker(AWAIT_RELEASE);
    sendLargeSignals();

    resetRun(
        isCopied ? getEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED).getLast().getEventId() : 4);

    assertThat(getEvents(west, EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED).size())
        .isEqualTo(INPUT_COUNT);
  }

  @Test
  void resetReappliesAllUpdates() {
    startReplicatedWithWorker(AWAIT_RELEASE);
    for (int index = 0; index < INPUT_COUNT; index++) {
      var update = scenario.getRequests().createUpdate(WORKFLOW_ID, "attach").toBuilder();
      update.getRequestBuilder().getInputBuilder().setHeader(LARGE_HEADER);
      east.getClient().call(WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), update.build());
    }

    resetRun(4);

    assertThat(getEvents(west, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ADMITTED).size())
        .isEqualTo(INPUT_COUNT);
    awaitEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 1);
  }

  @Test
  void strandedSignalReopensTheRun() {
    startReplicatedWithWorker(AWAIT_RELEASE);
    sendLargeSignals();
    east.holdReplication();
    String signalId = sendSignal(east, "stranded");
    central.getClient().failOverByForce();
    central.startWorker();
    sendSignal(central, "release");
    central.getClient().awaitResult(WORKFLOW_ID);

    finishScenario();

    assertThat(listLateSignalIds(west)).isEmpty();
    assertThat(getSignals(west).getLast()).isEqualTo(signalId);
  }

  private void sendLargeSignals() {
    for (int index = 0; index < INPUT_COUNT; index++) {
      east.getClient()
          .sendSignal(
              scenario.getRequests().createSignal(WORKFLOW_ID, "scan").toBuilder()
                  .setHeader(LARGE_HEADER)
                  .build());
      awaitEvents(east, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, index + 2);
    }
    scenario.awaitReplication();
  }

  private void resetRun(long eventId) {
    east.getClient()
        .call(
            WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
            scenario
                .getRequests()
                .createReset(RequestFactory.createExecution(WORKFLOW_ID, ""), eventId));
    scenario.awaitReplication();
  }
}
