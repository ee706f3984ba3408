package dev.anabranch.systemtest.storage;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.server.partition.context.PackingOptions;
import dev.anabranch.server.partition.context.PartitionOptions;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.SimulatedBackup;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.operatorservice.v1.DeleteNamespaceRequest;
import io.temporal.api.operatorservice.v1.OperatorServiceGrpc;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryReverseRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A history that is packed into several blocks, at three sites of three nodes. */
final class HistoryBlockTest extends ThreeSiteFixture {
  private static final int SIGNAL_COUNT = 60;
  private static final int PADDING_BYTES = 900;
  private static final int LARGE_PADDING_BYTES = 20_000;
  private static final ScenarioOptions PACKING =
      OPTIONS
          .withNodesPerSite(3)
          .withConfigValue("reconciliation.tombstone-retention", "30s")
          .withPartition(
              PartitionOptions.DEFAULTS
                  .withCacheBytes(0)
                  .withDiskCacheBytes(0)
                  .withPacking(new PackingOptions(2 << 10, 4)));

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<ByteString> paddings = new ArrayList<>();
  private final String runId = startReplicatedWithWorker(AWAIT_RELEASE);

  HistoryBlockTest() {
    super(PACKING);
    sendSignals(east);
    scenario.awaitReplication();
    scenario.runFor(Duration.ofSeconds(5));
    for (SimulatedSite site : scenario.getSites()) {
      assertThat(countRows(site, PartitionTable.HISTORY_BLOCK)).isGreaterThan(3);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 1000})
  void reversePagesHaveTheEventsOfTheHistory(int pageSize) {
    List<HistoryEvent> events = new ArrayList<>();
    var request =
        GetWorkflowExecutionHistoryReverseRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setExecution(RequestFactory.createExecution(WORKFLOW_ID, runId))
            .setMaximumPageSize(pageSize);
    do {
      var page =
          west.getClient()
              .call(
                  WorkflowServiceGrpc.getGetWorkflowExecutionHistoryReverseMethod(),
                  request.build());
      events.addAll(page.getHistory().getEventsList());
      request.setNextPageToken(page.getNextPageToken());
    } while (!request.getNextPageToken().isEmpty());

    assertThat(events.reversed()).isEqualTo(east.getClient().getHistory(WORKFLOW_ID, runId));
    assertSignalsAreStored();
  }

  @Test
  void packingContinuesAfterAPowerCutAndAFailoverWithAStrandedTail() {
    east.cutPower();
    east.startNodes();
    scenario.runFor(Duration.ofSeconds(30));
    east.getClient().failOverGracefully();
    east.holdReplication();
    sendSignals(east);
    central.getClient().failOverByForce();
    sendSignals(central);

    finishScenario();

    assertSignalsAreStored();
  }

  @Test
  void corruptPagesAreRepairedFromAPeer() {
    scenario
        .getScheduler()
        .getLog()
        .failOnErrors(error -> error.getMessage().contains("are corrupt"));
    for (SimulatedNode node : west.getNodes()) {
      VirtualDisk disk = node.getMachine().getDisk();
      String path = "pages/" + GroupId.forPartition(0).getNumber();
      // Each replica loses other pages.
      for (long position = 100 + 4096L * west.getNodes().indexOf(node);
          position < disk.getFileSize(path);
          position += 3 * 4096) {
        disk.corruptFile(path, position);
      }
    }

    assertSignalsAreStored();

    assertThat(west.getCounterTotal("anabranch.pages.repaired")).isPositive();
  }

  @Test
  void deletedRunLeavesNoBlockAndOnlyZeroedPages() {
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    deleteRun(east, runId);

    scenario.runFor(Duration.ofMinutes(3));

    assertPagesAreFree();
    finishScenario();
  }

  @Test
  void purgeOfARunKeepsTheNextRunInTheSameBlock() {
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    paddings.clear();
    sendSignals(east);
    int transitionCount = countRows(east, PartitionTable.TRANSITION);

    deleteRun(east, runId);
    scenario.runFor(Duration.ofMinutes(1));

    assertThat(countRows(east, PartitionTable.TRANSITION))
        .isLessThan(transitionCount - 2 * SIGNAL_COUNT);
    assertSignalsAreStored();
    finishScenario();
  }

  @Test
  void deletedNamespaceLeavesNoBlockAndOnlyZeroedPages() {
    east.getClient()
        .call(
            OperatorServiceGrpc.getDeleteNamespaceMethod(),
            DeleteNamespaceRequest.newBuilder().setNamespace(Scenario.NAMESPACE).build());

    scenario.runFor(Duration.ofSeconds(30));

    assertPagesAreFree();
  }

  @Test
  void backupRestoresTheBlocks(@TempDir Path directory) throws IOException {
    SimulatedBackup backup = SimulatedBackup.createBackup(west, directory);
    scenario.loseAllSites();
    backup.restoreSite(west, PACKING, /* areAllSitesLost= */ true);
    for (SimulatedSite site : List.of(east, central)) {
      site.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
      site.startNodes();
    }

    scenario.runFor(Duration.ofMinutes(2));

    assertSignalsAreStored();
  }

  /** Every tenth signal is too large for a block, and stays a row among the packed ones. */
  private void sendSignals(SimulatedSite site) {
    for (int index = 0; index < SIGNAL_COUNT; index++) {
      byte[] padding = new byte[index % 10 == 5 ? LARGE_PADDING_BYTES : PADDING_BYTES];
      random.nextBytes(padding);
      paddings.add(ByteString.copyFrom(padding));
      var signal = scenario.getRequests().createSignal(WORKFLOW_ID, "padded").toBuilder();
      signal
          .getHeaderBuilder()
          .putFields("padding", Payload.newBuilder().setData(paddings.getLast()).build());
      site.getClient().sendSignal(signal.build());
      scenario.runFor(Duration.ofMillis(60));
    }
  }

  private void assertSignalsAreStored() {
    for (SimulatedSite site : scenario.getSites()) {
      assertThat(getEvents(site, EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED))
          .map(event -> event.getWorkflowExecutionSignaledEventAttributes().getHeader())
          .map(header -> header.getFieldsOrThrow("padding").getData())
          .containsExactlyInAnyOrderElementsOf(paddings);
    }
  }

  private void assertPagesAreFree() {
    for (SimulatedNode node : scenario.getNodes()) {
      assertThat(readRows(node, PartitionTable.HISTORY_BLOCK)).isEmpty();
      assertThat(readRows(node, PartitionTable.PAGE_BITMAP)).isEmpty();
      byte[] pages =
          scenario
              .getScheduler()
              .awaitResult(
                  node.findNode()
                      .getReplicaHost()
                      .readLocalReplica(
                          GroupId.forPartition(0), reader -> reader.readPages(0, 256)));
      assertThat(pages).containsOnly(0);
    }
  }
}
