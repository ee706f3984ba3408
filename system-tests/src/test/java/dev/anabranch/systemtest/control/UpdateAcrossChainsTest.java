package dev.anabranch.systemtest.control;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.rpc.Code;
import dev.anabranch.cluster.storage.KeyBuilder;
import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.protocol.transition.InputReceipt;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.DeclaredLoss;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.workflowservice.v1.UpdateWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An update that names no run is sent again after another chain of runs has begun. */
class UpdateAcrossChainsTest extends ThreeSiteFixture {
  private static final String RANDOM_ID = "7c9e6679-7425-40de-944b-e07fc1f90ae7";
  private static final String CHOSEN_ID = "approval";

  private final String firstRunId = startReplicatedWithWorker(AWAIT_RELEASE);

  @ParameterizedTest
  @ValueSource(strings = {CHOSEN_ID, RANDOM_ID})
  void reusedUpdateIdRunsInTheNextChain(String updateId) {
    sendUpdate(east, createUpdate(updateId));
    String runId = replaceChain(east);

    assertThat(sendUpdate(east, createUpdate(updateId))).isEqualTo(runId);
  }

  @Test
  @ExpectedToFail(
      value = "The server receives the same bytes as in reusedUpdateIdRunsInTheNextChain",
      withExceptions = AssertionError.class)
  void retryAfterALostResponseSparesTheNextChain() {
    sendUpdate(east, createUpdate(RANDOM_ID));
    replaceChain(east);

    assertThat(sendUpdate(east, createUpdate(RANDOM_ID))).isEqualTo(firstRunId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void retryGetsItsOutcomeIfTheReplacingChainHasClosed(boolean isReplacedByReset) {
    String runId = replaceChain(east);
    sendUpdate(east, createUpdate(RANDOM_ID));
    sendUpdate(east, createUpdate(CHOSEN_ID));
    if (isReplacedByReset) {
      resetFirstRun(east);
    } else {
      replaceChain(east);
    }
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    west.getClient().failOverGracefully();

    assertThat(sendUpdate(west, createUpdate(RANDOM_ID))).isEqualTo(runId);
    for (var newUpdate :
        List.of(changeArguments(createUpdate(RANDOM_ID)), createUpdate(CHOSEN_ID))) {
      assertThat(catchApiException(() -> sendUpdate(west, newUpdate)).getCode())
          .isEqualTo(Code.NOT_FOUND);
    }
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void lostUpdateIsListedUntilItIsRepeated(boolean isReset, boolean isTailFirst) {
    loseWrites(() -> sendUpdate(east, createUpdate(CHOSEN_ID)));
    if (isReset) {
      resetFirstRun(central);
    } else {
      replaceChain(central);
    }
    if (isTailFirst) {
      DeclaredLoss.returnLostSites(scenario);
      assertThat(listDroppedChains()).containsExactly(firstRunId);
    }

    sendUpdate(central, createUpdate(CHOSEN_ID));

    finishScenario();
    assertThat(listDroppedChains()).isEmpty();
    assertThat(listInputOutcomes(west)).containsOnly(InputOutcome.INPUT_OUTCOME_ACCEPTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void otherUpdateWithTheSameIdLeavesTheLostOneListed(boolean namesChain) {
    loseWrites(
        () ->
            sendUpdate(
                east,
                namesChain
                    ? createUpdate(CHOSEN_ID).setFirstExecutionRunId(firstRunId)
                    : changeArguments(createUpdate(CHOSEN_ID))));
    replaceChain(central);

    sendUpdate(central, createUpdate(CHOSEN_ID));

    finishScenario();
    assertThat(listDroppedChains()).containsExactly(firstRunId);
  }

  @Test
  void equalUpdateBeforeTheForkLeavesTheLostOneListed() {
    sendUpdate(east, createUpdate(CHOSEN_ID));
    String runId = replaceChain(east);
    loseWrites(() -> sendUpdate(east, createUpdate(CHOSEN_ID)));
    sendSignal(central, "rival");

    finishScenario();

    assertThat(listDroppedChains()).containsExactly(runId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oneRepetitionReplacesOneOfTwoLostUpdates(boolean isInAnotherChain) {
    loseWrites(
        () -> {
          sendUpdate(east, createUpdate(CHOSEN_ID));
          replaceChain(east);
          sendUpdate(east, createUpdate(CHOSEN_ID));
        });
    if (isInAnotherChain) {
      replaceChain(central);
    }

    sendUpdate(central, createUpdate(CHOSEN_ID));

    finishScenario();
    assertThat(listDroppedChains()).hasSize(1);
  }

  @Test
  void retryGetsItsOutcomeAfterTheSuccessorOfItsRunWasDeleted() {
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    String runId =
        east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE, new Step.ContinueAsNew());
    sendUpdate(east, createUpdate(CHOSEN_ID));
    sendSignal(east, "release");
    scenario.runFor(Duration.ofSeconds(1));
    String successorRunId = getCurrentRunId(east);
    assertThat(successorRunId).isNotEqualTo(runId);
    deleteRun(east, successorRunId);

    assertThat(sendUpdate(east, createUpdate(CHOSEN_ID))).isEqualTo(runId);
    assertThat(catchApiException(() -> sendUpdate(east, createUpdate("new"))).getCode())
        .isEqualTo(Code.NOT_FOUND);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void upgradedSiteMatchesAnEarlierRepetition(boolean hasEqualArguments) {
    loseWrites(() -> sendUpdate(east, createUpdate(RANDOM_ID)));
    String runId = replaceChain(central);
    var request = createUpdate(RANDOM_ID);
    sendUpdate(central, hasEqualArguments ? request : changeArguments(request));
    finishScenario();

    deleteEqualUpdateRows(west.getNodes().getFirst());

    assertThat(listDroppedChains()).isEqualTo(hasEqualArguments ? List.of() : List.of(firstRunId));
    west.getClient().failOverGracefully();
    replaceChain(west);
    west.getClient().terminateWorkflow(WORKFLOW_ID);
    assertThat(sendUpdate(west, request)).isEqualTo(runId);
  }

  /** Leaves the request table as release 0.3.0 wrote it. */
  private void deleteEqualUpdateRows(SimulatedNode node) {
    // These writes flush the store, so that the restart does not replay the deleted rows.
    central.getClient().startWorkflow("padding", AWAIT_RELEASE);
    for (int index = 0; index < 500; index++) {
      central.getClient().signalWorkflow("padding", "x".repeat(1_000));
    }
    scenario.awaitReplication();
    AtomicBoolean hasStopped = new AtomicBoolean();
    node.stopGracefully(() -> hasStopped.set(true));
    scenario.waitUntil("the stop", hasStopped::get);
    assertThat(node.getMachine().getDisk().deleteRows(UpdateAcrossChainsTest::isEqualUpdateRow))
        .isEqualTo(2);
    node.start();
    scenario.runFor(Duration.ofSeconds(30));
  }

  private static boolean isEqualUpdateRow(byte[] storeKey) {
    byte[] prefix = new KeyBuilder().addString("equal/").build();
    return PartitionRows.isInTable(storeKey, PartitionTable.INPUT)
        && Bytes.indexOf(storeKey, Arrays.copyOf(prefix, prefix.length - 1)) >= 0;
  }

  private void loseWrites(Runnable writer) {
    scenario.awaitReplication();
    DeclaredLoss.holdReplicationTo(scenario, central.getName());
    writer.run();
    DeclaredLoss.declareOtherSitesLost(scenario, central.getName());
    central.startWorker();
  }

  /** Returns the first run ID of the chain of each dropped update. */
  private List<String> listDroppedChains() {
    return readUndeliveredInputs(west).getDroppedInputsList().stream()
        .map(dropped -> dropped.getInput().getReceipt())
        .filter(receipt -> receipt.getInputId().startsWith(InputIds.UPDATE_PREFIX))
        .map(InputReceipt::getFirstRunId)
        .toList();
  }

  private UpdateWorkflowExecutionRequest.Builder createUpdate(String updateId) {
    var request = scenario.getRequests().createUpdate(WORKFLOW_ID, "approve").toBuilder();
    request.getRequestBuilder().getMetaBuilder().setUpdateId(updateId);
    request.getRequestBuilder().getInputBuilder().setArgs(TextPayloads.encodeText(updateId));
    return request;
  }

  private static UpdateWorkflowExecutionRequest.Builder changeArguments(
      UpdateWorkflowExecutionRequest.Builder request) {
    request.getRequestBuilder().getInputBuilder().mergeArgs(TextPayloads.encodeText("second"));
    return request;
  }

  /** Returns the ID of the run whose outcome the response has. */
  private static String sendUpdate(
      SimulatedSite site, UpdateWorkflowExecutionRequest.Builder request) {
    var response =
        site.getClient()
            .call(WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), request.build());
    assertThat(response.getOutcome().hasSuccess()).isTrue();
    return response.getUpdateRef().getWorkflowExecution().getRunId();
  }

  private static String replaceChain(SimulatedSite site) {
    site.getClient().terminateWorkflow(WORKFLOW_ID);
    return site.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
  }

  private void resetFirstRun(SimulatedSite site) {
    site.getClient()
        .call(
            WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
            scenario
                .getRequests()
                .createReset(RequestFactory.createExecution(WORKFLOW_ID, firstRunId), 4));
  }
}
