package dev.anabranch.systemtest.retention;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.engine.state.InputIds;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.ListLateSignalsRequest;
import dev.anabranch.protocol.reconciliation.ReportGap;
import dev.anabranch.protocol.reconciliation.ReportGapKind;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.systemtest.fixture.RetentionFixture;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No purge, expiry or snapshot removes a late signal before its delivery. */
class LateSignalRetentionTest extends RetentionFixture {
  LateSignalRetentionTest() {
    super(OPTIONS.withConfigValue("reconciliation.tombstone-retention", "30s"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lateSignalOutlivesItsRunUntilItIsDelivered(boolean hasNextRun) {
    String signal = createLateSignal();
    if (hasNextRun) {
      central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    }

    scenario.runFor(Duration.ofMinutes(4));

    assertThat(central.getCounterTotal("anabranch.retention.purges")).isPositive();
    scenario
        .getSites()
        .forEach(
            site ->
                assertThat(listLateSignalIds(site)).containsExactly(InputIds.forSignal(signal)));
    if (!hasNextRun) {
      central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    }
    deliverSignal(central, signal);
    assertThat(getSignals(central)).containsExactly(signal);

    deleteRun(central, "");
    scenario.waitUntil(
        "the removal of the row", () -> countRows(west, PartitionTable.LATE_SIGNAL) == 0);
  }

  @Test
  void snapshotCarriesALateSignalOfAPurgedRun() {
    startReplicated(AWAIT_RELEASE);
    NetworkFault hold = east.holdReplication();
    String signal = sendSignal(east, "stranded");
    central.getClient().failOverByForce();
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    scenario.getNetwork().cutRoutes(Route.matchReplication().and(Route.matchSite("west")));
    hold.heal();
    central
        .getClient()
        .pollUntil("the late signal", () -> listLateSignalIds(central), ids -> !ids.isEmpty());
    central.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    fallBehindTheLog();
    scenario.waitUntil(
        "the purge", () -> central.getCounterTotal("anabranch.retention.purges") > 0);

    scenario.healFaults();

    west.getClient()
        .pollUntil("the late signal", () -> listLateSignalIds(west), ids -> !ids.isEmpty());
    west.getClient().failOverGracefully();
    deliverSignal(west, signal);
    assertThat(getSignals(west)).containsExactly(signal);
  }

  @Test
  void snapshotCarriesAStopMarkerWithoutARun() {
    east.holdReplication();
    var signal =
        scenario
            .getRequests()
            .createSignalWithStart(WORKFLOW_ID, Payloads.getDefaultInstance(), "note");
    east.getClient().call(WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod(), signal);
    central.getClient().failOverByForce();
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    east.killNodes();
    fallBehindTheLog();

    finishScenario();

    assertThat(List.of(central, west))
        .anyMatch(sender -> sender.getCounterTotal("anabranch.replication.snapshot.transfers") > 0);
    assertThat(listLateSignalIds(east)).containsExactly(InputIds.forSignal(signal.getRequestId()));
    east.getClient().failOverGracefully();
    deliverSignal(east, signal.getRequestId());
    assertThat(getSignals(east)).containsExactly(signal.getRequestId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void reportHasAGapOnceADroppedInputIsFreed(boolean isDeletedFirst) {
    loseCancellation();
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    if (isDeletedFirst) {
      deleteRun(central, "");
    }
    finishScenario();

    scenario.runFor(Duration.ofMinutes(4));

    var request = ListLateSignalsRequest.newBuilder().setNamespace(Scenario.NAMESPACE).build();
    var report = west.getClient().call(AdminServiceGrpc.getListLateSignalsMethod(), request);
    assertThat(report.getDroppedInputsList()).isEmpty();
    assertThat(report.getGapsList())
        .map(ReportGap::getKind)
        .containsExactly(ReportGapKind.REPORT_GAP_KIND_DROPPED_INPUTS_DELETED);
  }

  private String createLateSignal() {
    startReplicated(AWAIT_RELEASE);
    east.holdReplication();
    String signal = sendSignal(east, "stranded");
    central.getClient().failOverByForce();
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    finishScenario();
    return signal;
  }
}
