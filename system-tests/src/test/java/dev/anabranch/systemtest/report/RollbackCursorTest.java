package dev.anabranch.systemtest.report;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.ListRollbacksRequest;
import dev.anabranch.protocol.admin.ListRollbacksResponse;
import dev.anabranch.protocol.reconciliation.RollbackRecord;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.systemtest.fixture.SimulatedBackup;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A cursor of the rollback list outlives the records that its site loses. */
class RollbackCursorTest extends ThreeSiteFixture {
  private static final Duration SETTLING_TIME = Duration.ofSeconds(30);

  /** What replaces the disks of east. */
  enum Replacement {
    EMPTY_DISKS,
    BACKUP,
    DISK_COPIES
  }

  @ParameterizedTest
  @EnumSource(Replacement.class)
  void cursorReturnsTheRecordsAfterALossOfDisks(Replacement replacement, @TempDir Path directory)
      throws IOException {
    scenario.runFor(SETTLING_TIME);
    var backup = new SimulatedBackup(directory);
    backup.downloadFiles(east.getClient(), SimulatedBackup.openBackup(east.getClient()));
    List<VirtualDisk.Image> images = east.copyDisks();
    rollBackAtEast("earlier");
    ListRollbacksResponse earlierPage = readPage(ByteString.EMPTY);
    assertThat(earlierPage.getRollbacksList()).isNotEmpty();
    deleteRun(central, "earlier", "");
    scenario.runFor(SETTLING_TIME.multipliedBy(3));

    switch (replacement) {
      case EMPTY_DISKS -> {
        east.killNodes();
        east.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
        east.startNodes();
      }
      case BACKUP -> backup.restoreSite(east, OPTIONS, false);
      case DISK_COPIES -> east.restoreDisks(images, /* hasRestoredOption= */ false);
    }
    scenario.runFor(SETTLING_TIME);
    east.getClient().failOverGracefully();
    rollBackAtEast("later");

    assertThat(readPage(earlierPage.getCursor()).getRollbacksList())
        .map(RollbackRecord::getWorkflowId)
        .contains("later");
  }

  private void rollBackAtEast(String workflowId) {
    east.getClient().startWorkflow(workflowId, AWAIT_RELEASE);
    scenario.awaitReplication();
    NetworkFault hold = east.holdReplication();
    east.getClient().signalWorkflow(workflowId, "stranded");
    central.getClient().failOverByForce();
    central.getClient().signalWorkflow(workflowId, "rival");
    hold.heal();
    scenario.runFor(SETTLING_TIME);
  }

  private ListRollbacksResponse readPage(ByteString cursor) {
    return east.getClient()
        .call(
            AdminServiceGrpc.getListRollbacksMethod(),
            ListRollbacksRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setCursor(cursor)
                .build());
  }
}
