package dev.anabranch.systemtest.retention;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.protocol.reconciliation.RollbackKind;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.simulator.environment.BackgroundTaskHold;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.ledger.WorkflowTree;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.PaymentFixture;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.enums.v1.EventType;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A purged run stays deleted, whatever arrives later from a site that was behind the log. */
class PurgeCasesTest extends ThreeSiteFixture {
  private static final String CHILD_ID = WORKFLOW_ID + "/1";

  PurgeCasesTest() {
    super(
        OPTIONS
            .withConfigValue("replication.log-limit", "1KiB")
            .withConfigValue("reconciliation.tombstone-retention", "1m"));
  }

  @Test
  void earlierPurgedChildIsNotFoundAlthoughALaterVersionStartedItAndLost() {
    startParent();
    Supplier<NetworkFault> eastHold = strandNextTransition(east, CHILD_ID);
    String childRunId = runChild(east);
    east.getClient().startWorkflow(CHILD_ID, AWAIT_RELEASE);
    east.getClient().awaitEvents(CHILD_ID, EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 1);
    strandNextTransition(central, CHILD_ID);
    central.getClient().failOverByForce();
    assertThat(awaitChild(central)).isEqualTo(childRunId);
    central.killNodes();
    eastHold.get().heal();
    east.getClient().failOverByForce();
    east.getClient().signalWorkflow(CHILD_ID, "wins");
    deleteRun(east, CHILD_ID, childRunId);
    trimLogAndAwaitPurge(east);

    finishScenario();
    assertNotFound(childRunId);
    scenario.runFor(Duration.ofMinutes(2));
    assertNotFound(childRunId);
  }

  @Test
  void snapshotTransferHidesTheLostRunsBeforeItsPurgeBoundary() {
    startParent();
    strandNextTransition(east, CHILD_ID);
    String childRunId = runChild(east);
    String lostRunId = east.getClient().startWorkflow(CHILD_ID, AWAIT_RELEASE);
    central.getClient().failOverByForce();
    awaitChild(central);
    finishScenario();
    west.killNodes();
    deleteRun(central, CHILD_ID, childRunId);
    trimLogAndAwaitPurge(central);

    finishScenario();

    assertNotFound(childRunId);
    assertNotFound(lostRunId);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2_100})
  void snapshotTransferDoesNotSwitchToABranchThatForksBeforeItsPurgeBoundary(int signalCount) {
    String firstRunId = startReplicated(AWAIT_RELEASE);
    NetworkFault westCut =
        scenario.getNetwork().cutRoutes(Route.matchReplication().and(Route.matchSite("west")));
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    scenario.awaitReplication(List.of("east", "central"));
    NetworkFault hold = scenario.getNetwork().holdFrames(Route.matchReplication());
    String purgedRunId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    sendSignal(east, "purged");
    PaymentFixture.completeWorkflowTask(east, PaymentFixture.createCompletion().toBuilder());
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    scenario.runFor(Duration.ofSeconds(5));
    central.getClient().failOverByForce();
    central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    east.getClient().failOverByForce();
    IntStream.range(0, signalCount).forEach(_ -> sendSignal(east, "winning"));
    hold.heal();
    scenario.awaitReplication(List.of("east", "central"));
    deleteRun(east, firstRunId);
    deleteRun(east, purgedRunId);
    trimLogAndAwaitPurge(east);
    awaitPurge(central);

    westCut.heal();
    scenario.runFor(Duration.ofSeconds(20));
    finishScenario();

    assertThat(listRollbacks(west))
        .extracting(RollbackRecord::getKind)
        .containsOnly(RollbackKind.ROLLBACK_KIND_STRANDED_TAIL);
  }

  @Test
  void purgeBoundaryThatArrivesDuringASnapshotTransferDoesNotHideTheSendersTail() {
    String runId = startReplicated(AWAIT_RELEASE);
    NetworkFault eastCut =
        scenario.getNetwork().cutRoutes(Route.matchReplication().and(Route.matchSite("east")));
    sendSignal(east, "stranded");
    fillLog(east);
    central.getClient().failOverByForce();
    deleteRun(central, runId);
    trimLogAndAwaitPurge(central);
    west.killNodes();
    BackgroundTaskHold page =
        east.getNodes().getFirst().getMachine().holdBackgroundTask("NamespaceSnapshotReader");
    BackgroundTaskHold centralPage =
        central.getNodes().getFirst().getMachine().holdBackgroundTask("NamespaceSnapshotReader");

    eastCut.heal();
    scenario.waitUntil("both transfers", () -> page.hasTask() && centralPage.hasTask());
    centralPage.releaseTask();
    WorkflowTree tree = scenario.getLedger().getTree(WORKFLOW_ID);
    scenario.waitUntil(
        "the boundary at east", () -> tree.getWinningTip().equals(tree.findTip("east")));
    page.releaseTask();

    central
        .getClient()
        .pollUntil(
            "a late signal", () -> getStatus(central), status -> status.getLateSignalCount() == 1);
    finishScenario();
  }

  private void startParent() {
    startReplicatedWithWorker(AWAIT_RELEASE, new Step.RunChild(List.of()));
    central.startWorker();
  }

  private static String runChild(SimulatedSite site) {
    sendSignal(site, "release");
    return awaitChild(site);
  }

  private static String awaitChild(SimulatedSite site) {
    site.getClient().awaitResult(CHILD_ID);
    return site.getClient()
        .describeRun(CHILD_ID, "")
        .getWorkflowExecutionInfo()
        .getExecution()
        .getRunId();
  }

  private static void fillLog(SimulatedSite site) {
    String workflowId = "filler-" + site.getName();
    site.getClient().startWorkflow(workflowId, AWAIT_RELEASE);
    IntStream.range(0, 20).forEach(_ -> site.getClient().signalWorkflow(workflowId, "filler"));
  }

  private void trimLogAndAwaitPurge(SimulatedSite site) {
    fillLog(site);
    scenario.runFor(Duration.ofSeconds(65));
    awaitPurge(site);
  }

  private void awaitPurge(SimulatedSite site) {
    scenario.waitUntil(
        "a purge at " + site.getName(),
        () -> site.getCounterTotal("anabranch.retention.purges") > 0);
  }

  private void assertNotFound(String runId) {
    for (SimulatedSite site : scenario.getSites()) {
      ApiException error = catchApiException(() -> site.getClient().describeRun(CHILD_ID, runId));
      assertThat(error.getCode()).isEqualTo(Code.NOT_FOUND);
    }
  }
}
