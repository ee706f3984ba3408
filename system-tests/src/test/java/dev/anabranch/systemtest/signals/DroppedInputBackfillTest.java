package dev.anabranch.systemtest.signals;

import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.ListLateSignalsRequest;
import dev.anabranch.protocol.reconciliation.DroppedInput;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** Release 0.1.0 stored dropped inputs without the rows through which the report finds them. */
class DroppedInputBackfillTest extends ThreeSiteFixture {
  @Test
  void upgradedSiteListsAnEarlierDroppedInput() {
    verifyBackfill(/* hasRecordExpired= */ false);
  }

  @Test
  void upgradedSiteListsADroppedInputWhoseRollbackRecordHasExpired() {
    verifyBackfill(/* hasRecordExpired= */ true);
  }

  private void verifyBackfill(boolean hasRecordExpired) {
    loseCancellation();
    central.getClient().terminateWorkflow(WORKFLOW_ID);
    finishScenario();
    List<DroppedInput> expectedInputs = listDroppedInputs();
    // These writes flush the store, so that the restart does not replay the deleted rows.
    central.getClient().startWorkflow("padding", AWAIT_RELEASE);
    for (int index = 0; index < 500; index++) {
      central.getClient().signalWorkflow("padding", "x".repeat(1_000));
    }
    scenario.awaitReplication();
    SimulatedNode node = west.getNodes().getFirst();
    AtomicBoolean hasStopped = new AtomicBoolean();
    node.stopGracefully(() -> hasStopped.set(true));
    scenario.waitUntil("the stop", hasStopped::get);
    VirtualDisk disk = node.getMachine().getDisk();
    assertThat(disk.deleteRows(key -> PartitionRows.isInTable(key, PartitionTable.LATE_SIGNAL)))
        .isOne();
    disk.deleteRows(key -> PartitionRows.isInTable(key, PartitionTable.REPETITION_RISK));
    if (hasRecordExpired) {
      disk.deleteRows(key -> PartitionRows.isInTable(key, PartitionTable.ROLLBACK));
    }

    node.start();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(listDroppedInputs()).hasSize(1).isEqualTo(expectedInputs);
  }

  private List<DroppedInput> listDroppedInputs() {
    var request = ListLateSignalsRequest.newBuilder().setNamespace(Scenario.NAMESPACE).build();
    return west.getClient()
        .call(AdminServiceGrpc.getListLateSignalsMethod(), request)
        .getDroppedInputsList();
  }
}
