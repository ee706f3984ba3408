package dev.anabranch.systemtest.retention;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DeclareSitesLostRequest;
import dev.anabranch.protocol.admin.RetireSiteRequest;
import dev.anabranch.protocol.reconciliation.InputOutcome;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.environment.VirtualClock;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.RetentionFixture;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.operatorservice.v1.DeleteNamespaceRequest;
import io.temporal.api.operatorservice.v1.OperatorServiceGrpc;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Deleted runs free their rows at every site, and never return. */
class RetentionCasesTest extends RetentionFixture {

  RetentionCasesTest() {
    super(OPTIONS);
  }

  @Test
  void expiredRunIsFreedAtEverySiteWithItsLosingBranch() {
    String runId = startReplicated(Step.runActivity(), AWAIT_RELEASE);
    east.holdReplication();
    sendSignal(east, "release");
    central.getClient().failOverByForce();
    central.startWorker();
    awaitEvents(central, EVENT_TYPE_ACTIVITY_TASK_COMPLETED, 1);
    scenario.healFaults();
    central.getClient().awaitResult(WORKFLOW_ID);
    scenario.runFor(RETENTION.minusSeconds(2));
    assertThat(describeRun(west, runId).hasCloseTime()).isTrue();

    scenario.getSites().forEach(this::awaitTombstone);
    for (SimulatedSite site : scenario.getSites()) {
      assertThat(catchApiException(() -> describeRun(site, runId)).getCode())
          .isEqualTo(Code.NOT_FOUND);
      for (PartitionTable table :
          List.of(
              PartitionTable.RUN,
              PartitionTable.RETENTION,
              PartitionTable.TIMER,
              PartitionTable.SALVAGEABLE_STEP)) {
        assertThat(countRows(site, table)).as("%s at %s", table, site.getName()).isZero();
      }
    }
    assertThat(listInputOutcomes(east)).containsExactly(InputOutcome.INPUT_OUTCOME_REINJECTED);
    central.getClient().startWorkflow(WORKFLOW_ID, Step.runActivity());
    assertThat(central.getClient().awaitResult(WORKFLOW_ID)).isEmpty();
    finishScenario();
  }

  @Test
  void earlierRunsOfAChainAreFreedAndTheOpenRunStillRebuilds() {
    String firstRunId =
        startReplicatedWithWorker(Step.runActivity(), new Step.ContinueAsNew(), AWAIT_RELEASE);
    scenario.waitUntil(
        "a purge at east", () -> east.getCounterTotal("anabranch.retention.purges") > 0);
    scenario.runFor(Duration.ofSeconds(1));
    assertThat(countRows(east, PartitionTable.TRANSITION))
        .isLessThan(scenario.getLedger().getTransitionCount());
    assertThat(catchApiException(() -> describeRun(east, firstRunId)).getCode())
        .isEqualTo(Code.NOT_FOUND);

    east.holdReplication();
    String stranded = sendSignal(east, "stranded");
    central.getClient().failOverByForce();
    String rival = sendSignal(central, "rival");
    finishScenario();
    assertThat(getSignals(east)).containsExactly(rival, stranded);
  }

  @Test
  void strandedDeletionThatLosesLeavesTheRunReadable() {
    String runId = startReplicated(AWAIT_RELEASE);
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    scenario.awaitReplication();
    east.holdReplication();
    sendUnacknowledged(
        east,
        WorkflowServiceGrpc.getDeleteWorkflowExecutionMethod(),
        scenario.getRequests().createDelete(RequestFactory.createExecution(WORKFLOW_ID, runId)));
    scenario.runFor(Duration.ofSeconds(6));
    central.getClient().failOverByForce();
    central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    finishScenario();

    assertThat(east.getClient().getHistory(WORKFLOW_ID, runId)).hasSize(3);
  }

  @Test
  void restartedIdGetsNoSignalThatItsDeletedRunHadReceived() {
    String runId = startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    var retried = east.getClient().signalWorkflow(WORKFLOW_ID, "retried");
    east.killNodes();
    central.getClient().failOverByForce();
    central.getClient().sendSignal(retried);
    deleteRun(central, runId);
    fallBehindTheLog();
    awaitTombstone(central);
    central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    scenario.healFaults();
    awaitSameCurrentRun();
    finishScenario();

    scenario.getSites().forEach(site -> assertThat(getSignals(site)).isEmpty());
  }

  @Test
  void signalRetriedAfterItsRunIsFreedReachesNoLaterRun() {
    String runId = startReplicated(AWAIT_RELEASE);
    var retried = east.getClient().signalWorkflow(WORKFLOW_ID, "retried");
    deleteRun(east, runId);
    scenario.getSites().forEach(this::awaitTombstone);
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);

    east.getClient().sendSignal(retried);
    scenario.awaitReplication();
    central.getClient().failOverByForce();
    central.getClient().sendSignal(retried);
    finishScenario();

    scenario.getSites().forEach(site -> assertThat(getSignals(site)).isEmpty());
  }

  @Test
  void startRetriedAfterItsRunIsDeletedStartsNoRun() {
    var request = scenario.getRequests().createStart(WORKFLOW_ID, Payloads.getDefaultInstance());
    var method = WorkflowServiceGrpc.getStartWorkflowExecutionMethod();
    String runId = east.getClient().call(method, request).getRunId();
    deleteRun(east, runId);
    awaitTombstone(east);

    assertThat(east.getClient().call(method, request).getRunId()).isEqualTo(runId);
    assertThat(catchApiException(() -> describeRun(east, "")).getCode()).isEqualTo(Code.NOT_FOUND);
    finishScenario();
  }

  @Test
  void siteThatOutlastsRetentionAndTheLogHandsOverItsTailAndNoDeletedRunReturns() {
    String deletedRunId = startReplicated(new Step.ContinueAsNew(), AWAIT_RELEASE);
    east.holdReplication();
    String stranded = sendSignal(east, "stranded");
    east.killNodes();
    central.getClient().failOverByForce();
    central.startWorker();
    fallBehindTheLog();
    scenario.waitUntil(
        "a purge while east is down",
        () -> central.getCounterTotal("anabranch.retention.purges") > 0);
    scenario.healFaults();
    awaitSameCurrentRun();
    finishScenario();

    assertThat(getSignals(east)).containsExactly(stranded);
    assertThat(catchApiException(() -> describeRun(east, deletedRunId)).getCode())
        .isEqualTo(Code.NOT_FOUND);
    var listed =
        east.getClient()
            .call(
                WorkflowServiceGrpc.getListWorkflowExecutionsMethod(),
                scenario.getRequests().createList());
    assertThat(listed.getExecutionsList())
        .extracting(info -> info.getExecution().getRunId())
        .doesNotContain(deletedRunId);
  }

  @Test
  void siteThatGetsASnapshotAcceptsTheRestOfALosingTailWhoseStartWasFreed() {
    String runId = startReplicated(AWAIT_RELEASE);
    AtomicBoolean isEastCut = new AtomicBoolean();
    scenario
        .getNetwork()
        .cutRoutes(Route.matchReplication().and(Route.matchSite("east")).and(_ -> isEastCut.get()));
    holdReplication(east, west);
    NetworkFault firstSignalHold = holdReplication(east, central);
    sendSignal(east, "reaches central late");
    scenario.runFor(Duration.ofSeconds(1));
    isEastCut.set(true);
    sendSignal(east, "stranded");
    central.getClient().failOverByForce();
    deleteRun(central, runId);
    scenario.runFor(Duration.ofSeconds(1));
    copyToWestAfterAPurge(firstSignalHold);
    finishScenario();

    assertThat(central.getCounterTotal("anabranch.replication.snapshot.transfers")).isPositive();
    assertThat(scenario.getLedger().getTree(WORKFLOW_ID).getLosingTransitions()).hasSize(2);
  }

  @Test
  void siteThatGetsASnapshotNoLongerListsOrCountsARunThatWasFreed() {
    startReplicated(AWAIT_RELEASE);
    NetworkFault hold = east.holdReplication();
    sendSignal(east, "stranded");
    central.getClient().failOverByForce();
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    scenario.runFor(Duration.ofSeconds(1));
    copyToWestAfterAPurge(hold);
    finishScenario();

    assertThat(west.getClient().listRuns())
        .filteredOn(run -> run.getExecution().getWorkflowId().equals(WORKFLOW_ID))
        .hasSize(1);
  }

  @Test
  void unmatchedSignalOfATailThatForksInsideDeletedDataIsLate() {
    String runId = startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    sendSignal(east, "stranded");
    east.killNodes();
    central.getClient().failOverByForce();
    deleteRun(central, runId);
    fallBehindTheLog();
    awaitTombstone(central);
    scenario.healFaults();

    east.getClient()
        .pollUntil(
            "a late signal", () -> getStatus(east), status -> status.getLateSignalCount() == 1);
    finishScenario();
  }

  @Test
  void siteBehindTheTrimmedLogActivatesOnlyWithAConfirmedDeletion() {
    String runId = startReplicated(AWAIT_RELEASE);
    central.getClient().failOverGracefully();
    scenario.getNetwork().cutRoutes(Route.matchSite("west").and(Route.matchReplication()));
    deleteRun(central, runId);
    fallBehindTheLog();
    List.of(east, central).forEach(this::awaitTombstone);

    west.getClient()
        .callOnce(
            AdminServiceGrpc.getFailoverNamespaceMethod(),
            scenario.getRequests().createFailover("west", true));
    assertThat(catchApiException(() -> sendSignal(west, "revived")).getCode())
        .isEqualTo(Code.UNAVAILABLE);
    scenario.healFaults();
    west.getClient().awaitActive();

    assertThat(catchApiException(() -> sendSignal(west, "revived")).getCode())
        .isEqualTo(Code.NOT_FOUND);
    finishScenario();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false"})
  void branchRepairWaitsForTheOnlySiteThatHasAKeptInput(boolean restartsEast, boolean isRetired) {
    scenario.expectLossOfConfirmedHistory();
    String runId = startReplicated(AWAIT_RELEASE);
    central.getClient().failOverGracefully();
    scenario.runFor(Duration.ofSeconds(10));
    NetworkFault isolation = west.isolate();
    String purged = sendSignal(central, "purged");
    deleteRun(central, runId);
    fallBehindTheLog();
    List.of(east, central).forEach(this::awaitTombstone);
    east.killNodes();
    east.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    NetworkFault cut =
        scenario.getNetwork().cutRoutes(Route.matchSite("west").and(Route.matchReplication()));
    isolation.heal();
    east.startNodes();
    scenario.runFor(Duration.ofSeconds(30));
    if (restartsEast) {
      east.killNodes();
    } else {
      east.getNodes().forEach(node -> node.getMachine().pauseProcess());
    }
    central.killNodes();
    scenario.runFor(Duration.ofSeconds(10));
    west.getClient()
        .call(
            AdminServiceGrpc.getDeclareSitesLostMethod(),
            DeclareSitesLostRequest.newBuilder()
                .addLostSites("east")
                .addLostSites("central")
                .setConfirmed(true)
                .build());
    String revived = sendSignal(west, "revived");

    cut.heal();
    east.startNodes();
    scenario.runFor(Duration.ofMinutes(1));
    // After a restart of east, the global group waits for central, and no repair starts.
    assertThat(getStatus(east).getQuarantinedCount()).isEqualTo(restartsEast ? 0 : 1);
    if (restartsEast) {
      assertThat(east.getClient().describeNamespace().getNodeWaitsList())
          .anySatisfy(wait -> assertThat(wait).contains("global metadata group", "central-1"));
    }
    if (isRetired) {
      west.getClient()
          .call(
              AdminServiceGrpc.getRetireSiteMethod(),
              RetireSiteRequest.newBuilder().setSite("central").build());
    } else {
      central.startNodes();
    }
    scenario.runFor(Duration.ofMinutes(2));

    List<String> expectedSignals = isRetired ? List.of(revived) : List.of(revived, purged);
    assertThat(getSignals(west)).isEqualTo(expectedSignals);
    assertThat(getSignals(east)).isEqualTo(expectedSignals);
  }

  @Test
  void rollbackRecordsExpireAfterThirtyDays() {
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    sendSignal(east, "stranded");
    central.getClient().failOverByForce();
    sendSignal(central, "rival");
    finishScenario();
    List<VirtualClock> clocks =
        scenario.getNodes().stream().map(node -> node.getMachine().getClock()).toList();

    clocks.forEach(clock -> clock.shiftWallClock(Duration.ofDays(29)));
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(listRollbacks(east)).hasSize(1);
    clocks.forEach(clock -> clock.shiftWallClock(Duration.ofDays(2)));
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(listRollbacks(east)).isEmpty();
  }

  @Test
  void deletedNamespaceLeavesNoWorkflowRows() {
    startReplicatedWithWorker(new Step.Sleep(Duration.ofHours(1)));
    sendSignal(east, "indexed");
    scenario.awaitReplication();
    east.getClient()
        .call(
            OperatorServiceGrpc.getDeleteNamespaceMethod(),
            DeleteNamespaceRequest.newBuilder().setNamespace(Scenario.NAMESPACE).build());
    scenario.runFor(Duration.ofSeconds(30));

    for (PartitionTable table :
        List.of(
            PartitionTable.WORKFLOW_HEAD,
            PartitionTable.TRANSITION,
            PartitionTable.INPUT,
            PartitionTable.TIMER)) {
      scenario
          .getSites()
          .forEach(site -> assertThat(countRows(site, table)).as("%s", table).isZero());
    }
  }

  /** Central receives a losing tail that west lacks, and frees it. West then gets a copy. */
  private void copyToWestAfterAPurge(NetworkFault tailHold) {
    NetworkFault westCut =
        scenario.getNetwork().cutRoutes(Route.matchReplication().and(Route.matchSite("west")));
    tailHold.heal();
    fallBehindTheLog();
    scenario.waitUntil(
        "a purge at central", () -> central.getCounterTotal("anabranch.retention.purges") > 0);
    westCut.heal();
    scenario.waitUntil(
        "the copy at west", () -> scenario.getLedger().getTree("filler").findTip("west") != null);
  }

  /** Writes more than the log limit at central, and waits until the log has been trimmed. */
  private void awaitSameCurrentRun() {
    String runId = getCurrentRunId(central);
    east.getClient().pollUntil("the copy at east", () -> getCurrentRunId(east), runId::equals);
  }
}
