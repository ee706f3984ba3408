package dev.anabranch.systemtest.report;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED;
import static io.temporal.api.enums.v1.WorkflowIdConflictPolicy.WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.protobuf.Message;
import dev.anabranch.protocol.FormatVersions;
import dev.anabranch.protocol.reconciliation.DroppedInput;
import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.protocol.transition.WorkflowInput;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.DeclaredLoss;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import dev.anabranch.systemtest.fixture.StrandedTailFixture;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.grpc.MethodDescriptor;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PauseActivityRequest;
import io.temporal.api.workflowservice.v1.ResetWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A control operation stands once it is acknowledged. One on a losing branch is never applied. */
class RolledBackOperationTest {

  enum Operation {
    UPDATE("update/"),
    CANCEL("cancel/"),
    TERMINATE("terminate/"),
    RESET("reset/"),
    DELETE("delete/"),
    REPLACING_START("start/"),
    REPLACING_SIGNAL_WITH_START("signal/"),
    PAUSE_ACTIVITY("activity/");

    final String inputIdPrefix;

    Operation(String inputIdPrefix) {
      this.inputIdPrefix = inputIdPrefix;
    }
  }

  @ParameterizedTest
  @EnumSource
  void acknowledgedOperationSurvivesAForcedFailover(Operation operation) {
    Deployment sites = new Deployment(operation, FormatVersions.CURRENT);
    sites.holdReplication(sites.east, sites.central);
    assertThat(sites.tryOperation(sites.east)).isTrue();
    sites.east.killNodes();

    sites.central.getClient().failOverByForce();

    assertThat(sites.hasEffect()).isTrue();
    sites.finishScenario();
    assertThat(sites.hasEffect()).isTrue();
    assertThat(sites.listOutcomes()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void unacknowledgedOperationHasNoEffectUntilItsRetry(Operation operation) {
    Deployment sites = new Deployment(operation, FormatVersions.CURRENT);
    sites.strandOperation();

    sites.rollBackParent(sites.central);

    assertThat(sites.hasEffect()).isFalse();
    assertThat(sites.listOutcomes()).containsOnly(InputOutcome.INPUT_OUTCOME_UNACKNOWLEDGED);
    assertThat(sites.listDroppedInputs()).isEmpty();
    assertThat(sites.tryOperation(sites.central)).isTrue();
    assertThat(sites.hasEffect()).isTrue();
    sites.finishScenario();
  }

  @ParameterizedTest
  @EnumSource(names = {"CANCEL", "RESET", "REPLACING_START", "REPLACING_SIGNAL_WITH_START"})
  void secondRetryOfADiscardedOperationHasNoEffect(Operation operation) {
    Deployment sites = new Deployment(operation, FormatVersions.CURRENT);
    sites.strandOperation();
    sites.rollBackParent(sites.central);
    assertThat(sites.tryOperation(sites.central)).isTrue();
    sites.west.getClient().failOverGracefully();
    List<HistoryEvent> expectedHistory = sites.readHistory();

    assertThat(sites.tryOperation(sites.west)).isTrue();

    sites.finishScenario();
    assertThat(sites.readHistory()).isEqualTo(expectedHistory);
  }

  @ParameterizedTest
  @EnumSource(names = {"UPDATE", "CANCEL", "TERMINATE", "REPLACING_SIGNAL_WITH_START"})
  void strandedAttemptSparesAResetThatFollowedItsRetry(Operation operation) {
    Deployment sites = new Deployment(operation, FormatVersions.CURRENT);
    sites.strandOperation();
    sites.central.getClient().failOverByForce();
    assertThat(sites.tryOperation(sites.central)).isTrue();
    sites.resetRun();
    List<HistoryEvent> expectedHistory = sites.readHistory();

    sites.finishScenario();

    assertThat(sites.readHistory()).isEqualTo(expectedHistory);
    assertThat(sites.listDroppedInputs()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"RESET", "DELETE", "REPLACING_START"})
  void standbyEndsItsReconciliationWhenTheRetryOfAnOperationWithoutAReceiptArrives(
      Operation operation) {
    Deployment sites = new Deployment(operation, FormatVersions.CURRENT);
    sites.cancelWorkflow(sites.east);
    sites.scenario.awaitReplication();
    sites.holdReplication(sites.east, sites.central);
    NetworkFault tailToWest = sites.holdReplication(sites.east, sites.west);
    assertThat(sites.tryOperation(sites.east)).isFalse();
    sites.central.getClient().failOverByForce();
    ThreeSiteFixture.sendSignal(sites.central, "fork");
    sites.scenario.runFor(Duration.ofSeconds(1));
    sites.holdReplication(sites.west, sites.central);
    tailToWest.heal();
    sites.scenario.runFor(Duration.ofMillis(500));
    assertThat(ThreeSiteFixture.getStatus(sites.west).getPendingInputCount()).isOne();

    assertThat(sites.tryOperation(sites.central)).isFalse();

    sites.finishScenario();
    assertThat(sites.hasEffect()).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void operationThatADeclarationLostIsListedUntilItIsRepeated(Operation operation) {
    Deployment sites = new Deployment(operation, FormatVersions.CURRENT);
    DeclaredLoss.holdReplicationTo(sites.scenario, "central");
    assertThat(sites.tryOperation(sites.east)).isTrue();

    DeclaredLoss.rollBackWorkflow(sites.scenario, "central", ThreeSiteFixture.WORKFLOW_ID);

    sites.assertOperationIsDropped();
    assertThat(sites.tryOperation(sites.central)).isTrue();
    assertThat(sites.hasEffect()).isTrue();
    sites.finishScenario();
    // Nothing identifies the repetition of a pause.
    assertThat(sites.listDroppedInputs()).hasSize(operation == Operation.PAUSE_ACTIVITY ? 1 : 0);
  }

  @ParameterizedTest
  @EnumSource
  void operationOfFormatVersion3IsListed(Operation operation) {
    Deployment sites = new Deployment(operation, FormatVersions.VERSION_3);
    sites.strandOperation();

    sites.rollBackParent(sites.central);

    sites.assertOperationIsDropped();
    sites.finishScenario();
  }

  @ParameterizedTest
  @EnumSource(names = "PAUSE_ACTIVITY", mode = EnumSource.Mode.EXCLUDE)
  void operationOfFormatVersion3IsNotListedAfterItsRetry(Operation operation) {
    Deployment sites = new Deployment(operation, FormatVersions.VERSION_3);
    sites.strandOperation();
    sites.central.getClient().failOverByForce();
    assertThat(sites.tryOperation(sites.central)).isTrue();

    sites.finishScenario();

    assertThat(sites.listDroppedInputs()).isEmpty();
    assertThat(sites.listOutcomes()).containsOnly(InputOutcome.INPUT_OUTCOME_ACCEPTED);
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatVersions.VERSION_3, FormatVersions.CURRENT})
  void terminationWhoseRetryEndedALaterRunIsNotListedAfterAnotherChainHasBegun(int formatVersion) {
    Deployment sites = new Deployment(Operation.TERMINATE, formatVersion);
    sites.strandOperation();
    sites.central.getClient().failOverByForce();
    sites.resetRun();
    assertThat(sites.tryOperation(sites.central)).isTrue();
    sites
        .central
        .getClient()
        .startWorkflow(ThreeSiteFixture.WORKFLOW_ID, ThreeSiteFixture.AWAIT_RELEASE);

    sites.finishScenario();

    assertThat(sites.listOutcomes()).hasSize(1);
    assertThat(sites.listDroppedInputs()).isEmpty();
  }

  /** A replicated workflow with a pending activity, and one request that a test can repeat. */
  private static final class Deployment extends PaymentFixture {
    private static final String PAYLOAD = "payload-of-the-request";

    private final Operation operation;
    private final String runId = startReplicated(AWAIT_RELEASE);
    private final Function<SimulatedSite, CompletableFuture<?>> sender;

    Deployment(Operation operation, int formatVersion) {
      super(OPTIONS, formatVersion);
      this.operation = operation;
      scheduleCharges(east, "x");
      scenario.awaitReplication();
      sender = createSender();
    }

    /** Returns whether one attempt is acknowledged. */
    boolean tryOperation(SimulatedSite site) {
      CompletableFuture<?> call = sender.apply(site);
      scenario.runFor(Duration.ofMillis(500));
      if (operation == Operation.UPDATE) {
        StrandedTailFixture.completeTask(site, pollWorkflowTask(site));
      }
      scenario.waitUntil("the answer", call::isDone);
      return !call.isCompletedExceptionally();
    }

    void strandOperation() {
      east.holdReplication();
      assertThat(tryOperation(east)).as("the acknowledgement").isFalse();
    }

    void assertOperationIsDropped() {
      assertThat(hasEffect()).isFalse();
      assertThat(listOutcomes()).containsOnly(InputOutcome.INPUT_OUTCOME_DROPPED);
      assertThat(getStatus(west).getDroppedInputCount()).isOne();
      assertThat(central.getCounterTotal("anabranch.reconciliation.inputs.dropped")).isOne();
      WorkflowInput input = Iterables.getOnlyElement(listDroppedInputs()).getInput();
      assertThat(input.getReceipt().getInputId()).startsWith(operation.inputIdPrefix);
      assertThat(input.toString()).contains(operation == Operation.DELETE ? runId : PAYLOAD);
    }

    boolean hasEffect() {
      return switch (operation) {
        case UPDATE -> !getEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_UPDATE_ACCEPTED).isEmpty();
        case CANCEL ->
            !getEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED).isEmpty();
        case TERMINATE -> describeRun(central, "").hasCloseTime();
        case DELETE -> central.getClient().listRuns().isEmpty();
        case RESET, REPLACING_START -> !getCurrentRunId(central).equals(runId);
        case REPLACING_SIGNAL_WITH_START -> readHistory().toString().contains(PAYLOAD);
        case PAUSE_ACTIVITY ->
            central.getClient().describeRun(WORKFLOW_ID, "").getPendingActivities(0).getPaused();
      };
    }

    List<HistoryEvent> readHistory() {
      return central.getClient().getHistory(WORKFLOW_ID, "");
    }

    List<InputOutcome> listOutcomes() {
      return listInputOutcomes(west);
    }

    List<DroppedInput> listDroppedInputs() {
      return readUndeliveredInputs(west).getDroppedInputsList();
    }

    void resetRun() {
      central
          .getClient()
          .call(WorkflowServiceGrpc.getResetWorkflowExecutionMethod(), createReset());
    }

    private ResetWorkflowExecutionRequest createReset() {
      return scenario
          .getRequests()
          .createReset(RequestFactory.createExecution(WORKFLOW_ID, runId), 5);
    }

    private Function<SimulatedSite, CompletableFuture<?>> createSender() {
      RequestFactory requests = scenario.getRequests();
      WorkflowExecution execution = RequestFactory.createExecution(WORKFLOW_ID, "");
      Payloads input = Payloads.getDefaultInstance();
      return switch (operation) {
        case UPDATE ->
            bindRequest(
                WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(),
                requests.createUpdate(WORKFLOW_ID, PAYLOAD));
        case CANCEL ->
            bindRequest(
                WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod(),
                requests.createCancel(WORKFLOW_ID).toBuilder().setReason(PAYLOAD).build());
        case TERMINATE ->
            bindRequest(
                WorkflowServiceGrpc.getTerminateWorkflowExecutionMethod(),
                requests.createTerminate(WORKFLOW_ID).toBuilder().setReason(PAYLOAD).build());
        case RESET ->
            bindRequest(
                WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
                createReset().toBuilder().setReason(PAYLOAD).build());
        case DELETE ->
            bindRequest(
                WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(),
                requests.createDelete(execution));
        case REPLACING_START ->
            bindRequest(
                WorkflowServiceGrpc.getStartWorkflowExecutionMethod(),
                requests.createStart(WORKFLOW_ID, input).toBuilder()
                    .setIdentity(PAYLOAD)
                    .setWorkflowIdConflictPolicy(WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING)
                    .build());
        case REPLACING_SIGNAL_WITH_START ->
            bindRequest(
                WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod(),
                requests.createSignalWithStart(WORKFLOW_ID, input, PAYLOAD).toBuilder()
                    .setWorkflowIdConflictPolicy(WORKFLOW_ID_CONFLICT_POLICY_TERMINATE_EXISTING)
                    .build());
        case PAUSE_ACTIVITY ->
            bindRequest(
                WorkflowServiceGrpc.getPauseActivityMethod(),
                PauseActivityRequest.newBuilder()
                    .setNamespace(Scenario.NAMESPACE)
                    .setExecution(execution)
                    .setId("1")
                    .setReason(PAYLOAD)
                    .build());
      };
    }

    private static <Q extends Message> Function<SimulatedSite, CompletableFuture<?>> bindRequest(
        MethodDescriptor<Q, ? extends Message> method, Q request) {
      return site -> sendCall(site, method, request);
    }
  }
}
