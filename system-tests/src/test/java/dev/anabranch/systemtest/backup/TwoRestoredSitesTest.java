package dev.anabranch.systemtest.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.server.partition.store.WorkflowRows;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.systemtest.fixture.MethodIds;
import dev.anabranch.systemtest.fixture.SimulatedBackup;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One restored site sends its log while the other applies the surviving site's snapshot. */
class TwoRestoredSitesTest extends ThreeSiteFixture {
  private static final ScenarioOptions SHORT_RETENTION =
      OPTIONS.withPartitionCount(1).withConfigValue("reconciliation.tombstone-retention", "15s");
  private static final int ENDED_COUNT = 60;
  private static final int OPEN_COUNT = 8;

  @TempDir private Path directory;

  TwoRestoredSitesTest() {
    super(SHORT_RETENTION);
  }

  @Test
  void reclaimedWorkflowsStayRemoved() throws IOException {
    SimulatedBackup olderBackup = SimulatedBackup.createBackup(central, directory.resolve("older"));
    NetworkFault eastHold = holdReplication(east, central);
    NetworkFault westHold = holdReplication(west, central);
    // The first page of the snapshot covers the range of all ended workflows.
    List<String> allIds =
        IntStream.range(0, ENDED_COUNT + OPEN_COUNT)
            .mapToObj(index -> "shipment-" + index)
            .sorted(
                Comparator.comparing(
                    id -> WorkflowRows.getHeadKey(new WorkflowKey("", id)),
                    Arrays::compareUnsigned))
            .toList();
    List<String> ids = allIds.subList(0, ENDED_COUNT);
    ids.forEach(id -> startWorkflow(id, 50_000));
    scenario.runFor(Duration.ofSeconds(1));
    SimulatedBackup newerBackup = SimulatedBackup.createBackup(west, directory.resolve("newer"));
    eastHold.heal();
    westHold.heal();
    ids.forEach(id -> deleteRun(east, id, ""));
    allIds.stream().skip(ENDED_COUNT).forEach(id -> startWorkflow(id, 600_000));
    scenario.runFor(Duration.ofMinutes(2));
    assertThat(countRows(east, PartitionTable.WORKFLOW_HEAD)).isEqualTo(OPEN_COUNT);

    dropSnapshots("west");
    NetworkFault snapshotLoss = dropSnapshots("central");
    scenario
        .getNetwork()
        .limitBandwidth(Route.matchReplication().and(Route.matchOneWay("west", "central")), 20_000);
    central.expectSecondFounding();
    west.expectSecondFounding();
    newerBackup.restoreSite(west, SHORT_RETENTION, false);
    olderBackup.restoreSite(central, SHORT_RETENTION, false);
    scenario.waitUntil(
        "entries from west", () -> countRows(central, PartitionTable.WORKFLOW_HEAD) > 0);
    snapshotLoss.heal();
    central.getNodes().getFirst().getMachine().getDisk().setSyncLatency(Duration.ofMillis(100));
    scenario.runFor(Duration.ofSeconds(60));
    scenario.healFaults();
    scenario.runFor(Duration.ofMinutes(1));

    assertThat(central.getClient().listRuns()).hasSize(OPEN_COUNT);
    assertThat(west.getClient().listRuns()).hasSize(OPEN_COUNT);
  }

  private NetworkFault dropSnapshots(String target) {
    ByteString methodId = MethodIds.encodeMethodId("replication.seed");
    return scenario
        .getNetwork()
        .dropMatchingFrames(
            Route.matchOneWay("east", target), frame -> frame.substring(1).startsWith(methodId));
  }

  private void startWorkflow(String workflowId, int inputBytes) {
    byte[] input = new byte[inputBytes];
    new Random(workflowId.hashCode()).nextBytes(input);
    var request =
        scenario
            .getRequests()
            .createStart(workflowId, scenario.getScripts().registerScript(List.of()))
            .toBuilder();
    request.getInputBuilder().addPayloadsBuilder().setData(ByteString.copyFrom(input));
    east.getClient().call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), request.build());
  }
}
