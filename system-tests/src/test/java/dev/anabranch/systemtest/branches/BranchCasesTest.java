package dev.anabranch.systemtest.branches;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DescribeBranchesRequest;
import dev.anabranch.protocol.admin.ReadBranchRequest;
import dev.anabranch.protocol.reconciliation.BranchSection;
import dev.anabranch.protocol.reconciliation.RollbackKind;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.protocol.reconciliation.RunEventRange;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.enums.v1.HistoryEventFilterType;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryResponse;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which branch and which run win after a failover, and what each site reports. */
class BranchCasesTest extends ThreeSiteFixture {

  @Test
  void tailIsAppendedWithoutRollbackIfTheNewSiteHasNotWritten() {
    startReplicated(AWAIT_RELEASE);
    NetworkFault hold = east.holdReplication();
    String stranded = sendSignal(east, "stranded");
    central.getClient().failOverByForce();
    hold.heal();
    finishScenario();

    assertThat(getSignals(central)).containsExactly(stranded);
    scenario.getSites().forEach(site -> assertThat(listRollbacks(site)).isEmpty());
  }

  @Test
  void switchIsRecordedWithBothTipsAndTheLosingBranchStaysReadable() {
    String runId = startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    sendSignal(east, "stranded");
    long version = central.getClient().failOverByForce().getTargetVersion();
    sendSignal(central, "rival");
    awaitEvents(west, EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED, 1);
    finishScenario();

    RollbackRecord rollback = listRollbacks(east).getFirst();
    assertThat(rollback.getKind()).isEqualTo(RollbackKind.ROLLBACK_KIND_BRANCH_SWITCH);
    assertThat(rollback.getFailoverVersion()).isEqualTo(version);
    assertThat(rollback.getRunsList())
        .containsExactly(
            RunEventRange.newBuilder()
                .setRunId(runId)
                .setFirstEventId(3)
                .setLastEventId(3)
                .build());
    assertThat(listRollbacks(west))
        .extracting(RollbackRecord::getKind)
        .containsExactly(RollbackKind.ROLLBACK_KIND_STRANDED_TAIL);
    var tree =
        west.getClient()
            .call(
                AdminServiceGrpc.getDescribeBranchesMethod(),
                DescribeBranchesRequest.newBuilder()
                    .setNamespace(Scenario.NAMESPACE)
                    .setWorkflowId(WORKFLOW_ID)
                    .build());
    assertThat(tree.getSectionsList())
        .extracting(BranchSection::getWinning)
        .containsExactly(true, false, true);
    assertThat(tree.getSections(0).getLastId()).isEqualTo(rollback.getForkId());
    var losingBranch =
        west.getClient()
            .call(
                AdminServiceGrpc.getReadBranchMethod(),
                ReadBranchRequest.newBuilder()
                    .setNamespace(Scenario.NAMESPACE)
                    .setWorkflowId(WORKFLOW_ID)
                    .setTipId(rollback.getLosingTipId())
                    .build());
    assertThat(
            losingBranch
                .getEventsList()
                .getLast()
                .getEvent()
                .getWorkflowExecutionSignaledEventAttributes()
                .getSignalName())
        .isEqualTo("stranded");
  }

  @ParameterizedTest
  @ValueSource(strings = {"east", "west"})
  void sitesConvergeAfterTwoForcedFailoversUnderLoad(String lastSite) {
    scenario.getSites().forEach(SimulatedSite::startWorker);
    Step[] steps = new Step[40];
    Arrays.fill(steps, Step.runActivity(Duration.ofMillis(500)));
    List<String> workflowIds =
        IntStream.range(0, 5).mapToObj(index -> "shipment-" + index).toList();
    workflowIds.forEach(workflowId -> east.getClient().startWorkflow(workflowId, steps));
    scenario.awaitReplication(List.of("east"));
    scenario.runFor(Duration.ofSeconds(1));

    east.holdReplication();
    workflowIds.forEach(workflowId -> east.getClient().signalWorkflow(workflowId, "first"));
    central.holdReplication();
    central.getClient().failOverByForce();
    workflowIds.forEach(workflowId -> central.getClient().signalWorkflow(workflowId, "second"));
    ScenarioClient last = scenario.getSite(lastSite).getClient();
    last.failOverByForce();
    workflowIds.forEach(workflowId -> last.signalWorkflow(workflowId, "third"));
    scenario.healFaults();

    workflowIds.forEach(
        workflowId -> assertThat(last.awaitResult(workflowId).split(",")).hasSize(3));
    finishScenario();
    assertThat(listRollbacks(central)).isNotEmpty();
  }

  @Test
  void newSiteGetsTheDeadSitesTailFromTheThirdSite() {
    startReplicated(AWAIT_RELEASE);
    holdReplication(east, central);
    NetworkFault relayHold = holdReplication(west, central);
    NetworkFault westHold = holdReplication(east, west);
    String stranded = sendSignal(east, "stranded");
    central.getClient().failOverByForce();
    westHold.heal();
    awaitEvents(west, EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED, 1);
    east.killNodes();
    String rival = sendSignal(central, "rival");
    relayHold.heal();
    scenario.checkConvergence(List.of("central", "west"));

    assertThat(getSignals(west)).containsExactly(rival, stranded);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void lateBranchLosesOnlyIfTheActiveSiteHasWritten(boolean hasActiveSiteWritten) {
    startReplicated(AWAIT_RELEASE);
    holdReplication(east, central);
    holdReplication(west, central);
    central.holdReplication();
    NetworkFault westHold = holdReplication(east, west);
    String first = sendSignal(east, "first");
    central.getClient().failOverByForce();
    westHold.heal();
    awaitEvents(west, EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED, 1);
    String second = sendSignal(central, "second");
    west.getClient().failOverByForce();
    String third = hasActiveSiteWritten ? sendSignal(west, "third") : "";
    finishScenario();

    assertThat(getSignals(west))
        .isEqualTo(hasActiveSiteWritten ? List.of(first, third, second) : List.of(second, first));
    assertThat(listRollbacks(west))
        .extracting(RollbackRecord::getKind)
        .containsExactly(
            hasActiveSiteWritten
                ? RollbackKind.ROLLBACK_KIND_STRANDED_TAIL
                : RollbackKind.ROLLBACK_KIND_BRANCH_SWITCH);
  }

  @Test
  void clientThatWaitsAcrossASwitchGetsTheResultOfTheWinner() {
    String runId = startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    String stranded = sendSignal(east, "stranded");
    var waiter = awaitCloseEvent(east, runId);
    central.getClient().failOverByForce();
    String rival = sendSignal(central, "rival");
    finishScenario();
    central.startWorker();
    String release = sendSignal(central, "release");

    HistoryEvent closeEvent = scenario.getScheduler().awaitResult(waiter).getHistory().getEvents(0);
    assertThat(
            TextPayloads.decodeText(
                closeEvent.getWorkflowExecutionCompletedEventAttributes().getResult()))
        .isEqualTo(String.join(",", rival, stranded, release));
  }

  @Test
  void laterRunStaysInvisibleUntilTheEarlierRunHasArrived() {
    String firstRunId = startReplicated(AWAIT_RELEASE);
    holdReplication(east, west);
    NetworkFault relayHold = holdReplication(central, west);
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    awaitEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED, 1);
    central.getClient().failOverGracefully();
    String secondRunId = central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    assertThat(getCurrentRunId(west)).isEqualTo(firstRunId);
    east.killNodes();
    relayHold.heal();
    scenario.checkConvergence(List.of("central", "west"));

    var listed =
        west.getClient()
            .call(
                WorkflowServiceGrpc.getListWorkflowExecutionsMethod(),
                scenario.getRequests().createList());
    assertThat(listed.getExecutionsList())
        .extracting(WorkflowExecutionInfo::getStatus)
        .containsExactlyInAnyOrder(
            WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING,
            WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED);
    assertThat(getCurrentRunId(west)).isEqualTo(secondRunId);
    assertThat(west.getCounterTotal("anabranch.reconciliation.runs.early")).isPositive();
  }

  @Test
  void strandedStartLosesToARivalAndReadsAsTerminated() {
    east.holdReplication();
    String lostRunId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    String stranded = sendSignal(east, "stranded");
    HistoryEvent startEvent = east.getClient().getHistory(WORKFLOW_ID, lostRunId).getFirst();
    var waiter = awaitCloseEvent(east, lostRunId);
    central.getClient().failOverByForce();
    String winningRunId = central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    scenario.healFaults();

    HistoryEvent closeEvent = scenario.getScheduler().awaitResult(waiter).getHistory().getEvents(0);
    assertThat(closeEvent.getWorkflowExecutionTerminatedEventAttributes().getReason())
        .startsWith("Rolled back");
    finishScenario();
    for (SimulatedSite site : scenario.getSites()) {
      assertThat(getCurrentRunId(site)).isEqualTo(winningRunId);
      assertThat(getSignals(site)).containsExactly(stranded);
      assertThat(describeRun(site, lostRunId).getStatus())
          .isEqualTo(WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED);
      assertThat(site.getClient().getHistory(WORKFLOW_ID, lostRunId))
          .containsExactly(startEvent, closeEvent);
    }
  }

  @Test
  void strandedStartWithoutARivalProceedsAtTheNewSite() {
    east.holdReplication();
    String runId = east.getClient().startWorkflow(WORKFLOW_ID, Step.runActivity());
    central.getClient().failOverByForce();
    central.startWorker();
    scenario.healFaults();

    central.getClient().awaitResult(WORKFLOW_ID);
    assertThat(getCurrentRunId(central)).isEqualTo(runId);
    finishScenario();
  }

  @Test
  void bothBranchesContinueAsNewAndOneChainRemains() {
    String firstRunId = startReplicated(new Step.ContinueAsNew(), AWAIT_RELEASE);
    east.holdReplication();
    east.startWorker();
    String lostRunId = awaitRunAfter(east, firstRunId);
    central.getClient().failOverByForce();
    central.startWorker();
    String winningRunId = awaitRunAfter(central, firstRunId);
    finishScenario();

    for (SimulatedSite site : scenario.getSites()) {
      HistoryEvent lastEvent = site.getClient().getHistory(WORKFLOW_ID, firstRunId).getLast();
      assertThat(
              lastEvent.getWorkflowExecutionContinuedAsNewEventAttributes().getNewExecutionRunId())
          .isEqualTo(winningRunId);
      assertThat(describeRun(site, lostRunId).getStatus())
          .isEqualTo(WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED);
      var listed =
          site.getClient()
              .call(
                  WorkflowServiceGrpc.getListWorkflowExecutionsMethod(),
                  scenario.getRequests().createList());
      assertThat(listed.getExecutionsList())
          .extracting(info -> info.getExecution().getRunId())
          .containsExactlyInAnyOrder(firstRunId, winningRunId);
    }
  }

  @Test
  void pageTokenFailsAfterASwitchOnlyIfItsEventsRolledBack() {
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    sendSignal(east, "stranded");
    sendSignal(east, "stranded");
    ByteString beforeFork = readPage(east, ByteString.EMPTY, 2).getNextPageToken();
    ByteString afterFork = readPage(east, ByteString.EMPTY, 3).getNextPageToken();
    central.getClient().failOverByForce();
    sendSignal(central, "rival");
    finishScenario();

    assertThat(
            readPage(east, beforeFork, 1)
                .getHistory()
                .getEvents(0)
                .getWorkflowExecutionSignaledEventAttributes()
                .getSignalName())
        .isEqualTo("rival");
    ApiException error = catchApiException(() -> readPage(east, afterFork, 1));
    assertThat(error.getCode()).isEqualTo(Code.INVALID_ARGUMENT);
    assertThat(error).hasMessageContaining("Current branch changed");
  }

  @Test
  void pageTokenOfEventsThatHaveNotReplicatedYetIsRetryable() {
    startReplicated(AWAIT_RELEASE);
    central.getClient().failOverByForce();
    central.holdReplication();
    sendSignal(central, "delayed");
    sendSignal(central, "delayed");
    ByteString token = readPage(central, ByteString.EMPTY, 3).getNextPageToken();

    assertThat(catchApiException(() -> readPage(east, token, 1)).getCode())
        .isEqualTo(Code.UNAVAILABLE);

    finishScenario();
    assertThat(readPage(east, token, 1).getHistory().getEvents(0).getEventId()).isEqualTo(4);
  }

  private GetWorkflowExecutionHistoryResponse readPage(
      SimulatedSite site, ByteString token, int pageSize) {
    var request =
        scenario
            .getRequests()
            .createHistoryRequest(RequestFactory.createExecution(WORKFLOW_ID, ""))
            .toBuilder()
            .setMaximumPageSize(pageSize)
            .setNextPageToken(token);
    return site.getClient()
        .callOnce(WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(), request.build());
  }

  private CompletableFuture<GetWorkflowExecutionHistoryResponse> awaitCloseEvent(
      SimulatedSite site, String runId) {
    var request =
        scenario
            .getRequests()
            .createHistoryRequest(RequestFactory.createExecution(WORKFLOW_ID, runId))
            .toBuilder()
            .setWaitNewEvent(true)
            .setHistoryEventFilterType(
                HistoryEventFilterType.HISTORY_EVENT_FILTER_TYPE_CLOSE_EVENT);
    return site.getClient()
        .getChannel()
        .call(
            WorkflowServiceGrpc.getGetWorkflowExecutionHistoryMethod(),
            request.build(),
            Duration.ofMinutes(1));
  }

  private static String awaitRunAfter(SimulatedSite site, String runId) {
    return site.getClient()
        .pollUntil("a new run", () -> getCurrentRunId(site), id -> !id.equals(runId));
  }
}
