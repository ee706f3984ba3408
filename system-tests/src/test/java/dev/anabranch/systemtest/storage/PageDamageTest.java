package dev.anabranch.systemtest.storage;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.pages.PageChecksums;
import dev.anabranch.server.partition.context.PackingOptions;
import dev.anabranch.server.partition.context.PartitionOptions;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.ledger.PartitionRows;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.systemtest.fixture.SimulatedBackup;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.common.v1.Payload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Pages that pass their own checksums, but are not the expected ones. */
final class PageDamageTest extends ThreeSiteFixture {
  private static final GroupId GROUP = GroupId.forPartition(0);
  private static final String PAGE_FILE = "pages/" + GROUP.getNumber();
  private static final int BLOCK_BYTES = 4096;

  private final SplittableRandom random = new SplittableRandom(1);
  private final List<ByteString> paddings = new ArrayList<>();
  private final String runId = startReplicatedWithWorker(AWAIT_RELEASE);
  private @TempDir Path directory;

  PageDamageTest() {
    super(
        OPTIONS
            .withNodesPerSite(3)
            .withPartition(
                PartitionOptions.DEFAULTS
                    .withCacheBytes(0)
                    .withDiskCacheBytes(0)
                    .withPacking(new PackingOptions(2 << 10, 4))));
    scenario.getScheduler().getLog().failOnErrors(error -> error.getMessage().contains("corrupt"));
    sendSignals(30);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void packingDoesNotSpreadTheDamageOfTheLeader(boolean isStale) {
    SimulatedNode leader = findLeader();
    VirtualDisk disk = leader.getMachine().getDisk();
    byte[] earlierContent = disk.readFile(PAGE_FILE, 0, (int) disk.getFileSize(PAGE_FILE));
    sendSignals(2);
    disk.overwriteFile(PAGE_FILE, 0, isStale ? earlierContent : new byte[earlierContent.length]);

    sendSignals(10);
    leader.getMachine().killProcess();

    assertSignalsAreStored();
  }

  @Test
  void backupHasThePagesOfAPeer() throws IOException {
    zeroPages(findLeader(), 0, 1);

    verifyBackup();
  }

  /** Each replica has other holes, and no replica has a whole block. */
  @Test
  void pagesOfFormatVersion4AreRepairedAndGetChecksums() throws IOException {
    flushLogs();
    restartWithoutChecksums(
        () -> east.getNodes().forEach(node -> zeroPages(node, east.getNodes().indexOf(node), 3)));

    assertThat(east.getNodes()).allMatch(this::hasCompleteChecksums);
    verifyBackup();
    findLeader().getMachine().killProcess();
    assertSignalsAreStored();
  }

  @Test
  void damageOfFormatVersion4FailsTheCheckOfABackupUntilTheWorkflowIsDeleted() throws IOException {
    flushLogs();
    restartWithoutChecksums(() -> east.getNodes().forEach(node -> zeroPages(node, 1, 4)));

    assertThat(east.getNodes()).noneMatch(this::hasCompleteChecksums);
    assertThatThrownBy(this::verifyBackup).hasMessageContainingAll("corrupt pages", WORKFLOW_ID);

    deleteWorkflow();
    verifyBackup();
    scenario.runFor(Duration.ofMinutes(2));
    assertThat(east.getNodes()).allMatch(this::hasCompleteChecksums);
  }

  @Test
  void lostHistoryBlocksNoCopyAndCanBeDeleted() throws IOException {
    flushLogs();
    east.getNodes().forEach(node -> zeroPages(node, 1, 4));
    assertThat(catchApiException(this::assertSignalsAreStored).getCode()).isEqualTo(Code.DATA_LOSS);
    assertThatThrownBy(this::verifyBackup).hasMessageContaining("no replica has an intact copy");

    SimulatedNode replaced = findLeader();
    replaced.getMachine().killProcess();
    replaced.getMachine().getDisk().wipe();
    replaced.start();
    scenario
        .getScheduler()
        .runUntil("the copy", () -> replaced.isReady() && replaced.hasRecovered());

    deleteWorkflow();
    verifyBackup();
  }

  @Test
  void deletionOfALostHistoryKeepsAnotherRun() {
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    flushLogs();
    east.getNodes().forEach(node -> zeroPages(node, 1, 1000));
    String keptRunId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    String lastRunId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    east.getClient().terminateWorkflow(WORKFLOW_ID);

    deleteRun(east, lastRunId);
    deleteRun(east, runId);
    scenario.runFor(Duration.ofMinutes(1));

    assertThat(east.getClient().getHistory(WORKFLOW_ID, keptRunId)).isNotEmpty();
    deleteRun(east, keptRunId);
    scenario.runFor(Duration.ofMinutes(1));
    assertThat(countRows(east, PartitionTable.PAGE_BITMAP)).isZero();
  }

  @Test
  void lostHistoryThatNoStandbyHasStopsNoOtherWorkflow() {
    scenario.getNetwork().cutRoutes(Route.matchReplication());
    sendSignals(30);
    east.getClient().startWorkflow("padding", AWAIT_RELEASE);
    sendLargeSignals();
    scenario.runFor(Duration.ofSeconds(40));
    east.getNodes().forEach(node -> zeroPages(node, 0, 1));
    east.getClient().startWorkflow("other", AWAIT_RELEASE);

    east.killNodes();
    scenario.healFaults();
    east.startNodes();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(west.getClient().listRuns())
        .anyMatch(run -> run.getExecution().getWorkflowId().equals("other"));
  }

  @Test
  void lostHistoryThatOneStandbyHasReachesTheOther() {
    scenario
        .getNetwork()
        .cutRoutes(Route.matchReplication().and(Route.matchOneWay("east", "west")));
    scenario
        .getNetwork()
        .cutRoutes(Route.matchReplication().and(Route.matchOneWay("central", "west")));
    long packedBytes = east.getCounterTotal("anabranch.partition.packed.bytes");
    sendSignals(30);
    assertThat(east.getCounterTotal("anabranch.partition.packed.bytes")).isGreaterThan(packedBytes);
    east.getClient().startWorkflow("padding", AWAIT_RELEASE);
    sendLargeSignals();
    scenario.runFor(Duration.ofSeconds(40));
    east.getNodes().forEach(node -> zeroPages(node, 0, 1));
    east.getClient().startWorkflow("other", AWAIT_RELEASE);

    east.killNodes();
    scenario.healFaults();
    east.startNodes();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(west.getClient().listRuns())
        .anyMatch(run -> run.getExecution().getWorkflowId().equals("other"));
  }

  private void sendSignals(int signalCount) {
    for (int index = 0; index < signalCount; index++) {
      byte[] padding = new byte[900];
      random.nextBytes(padding);
      paddings.add(ByteString.copyFrom(padding));
      var signal = scenario.getRequests().createSignal(WORKFLOW_ID, "padded").toBuilder();
      signal
          .getHeaderBuilder()
          .putFields("padding", Payload.newBuilder().setData(paddings.getLast()).build());
      east.getClient().sendSignal(signal.build());
      scenario.runFor(Duration.ofMillis(60));
    }
    scenario.runFor(Duration.ofSeconds(3));
  }

  /**
   * Writes until a checkpoint has removed the page writes from the logs. These signals stay rows.
   */
  private void flushLogs() {
    east.getClient().startWorkflow("padding", AWAIT_RELEASE);
    sendLargeSignals();
    east.getClient().terminateWorkflow("padding");
    deleteRun(east, "padding", "");
    scenario.runFor(Duration.ofSeconds(40));
  }

  private void sendLargeSignals() {
    for (int index = 0; index < 20; index++) {
      var signal = scenario.getRequests().createSignal("padding", "padded").toBuilder();
      signal
          .getHeaderBuilder()
          .putFields(
              "padding",
              Payload.newBuilder().setData(ByteString.copyFrom(new byte[30_000])).build());
      east.getClient().sendSignal(signal.build());
    }
  }

  private void restartWithoutChecksums(Runnable damage) {
    east.getNodes().forEach(node -> node.getProcess().getStore().flush());
    east.killNodes();
    for (SimulatedNode node : east.getNodes()) {
      assertThat(
              node.getMachine()
                  .getDisk()
                  .deleteRows(
                      key ->
                          PartitionRows.getPartitionIndex(key) >= 0
                              && key[2] == PageChecksums.KEY_PREFIX))
          .isGreaterThan(5);
    }
    damage.run();
    east.startNodes();
    scenario.runFor(Duration.ofSeconds(30));
  }

  private boolean hasCompleteChecksums(SimulatedNode node) {
    return scenario
        .getScheduler()
        .awaitResult(
            node.findNode().getReplicaHost().readLocalReplica(GROUP, PageChecksums::isComplete));
  }

  private void deleteWorkflow() {
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    deleteRun(east, runId);
    scenario.runFor(Duration.ofMinutes(1));
    assertThat(countRows(east, PartitionTable.PAGE_BITMAP)).isZero();
  }

  private void verifyBackup() throws IOException {
    var files =
        SimulatedBackup.createBackup(east, Files.createTempDirectory(directory, "backup"))
            .getFiles();
    for (var snapshot : files.readManifest().getSnapshotsList()) {
      assertThat(files.verifyGroup(snapshot.getId())).isPositive();
    }
  }

  private SimulatedNode findLeader() {
    return east.getNodes().stream()
        .filter(
            node ->
                node.findNode().getReplicaHost().getStatuses().stream()
                    .anyMatch(
                        status ->
                            status.group().equals(GROUP)
                                && node.getNodeId().equals(status.leader())))
        .findFirst()
        .orElseThrow();
  }

  private static void zeroPages(SimulatedNode node, int firstPageIndex, int pageStep) {
    VirtualDisk disk = node.getMachine().getDisk();
    for (long index = firstPageIndex;
        index * BLOCK_BYTES < disk.getFileSize(PAGE_FILE);
        index += pageStep) {
      disk.overwriteFile(PAGE_FILE, index * BLOCK_BYTES, new byte[BLOCK_BYTES]);
    }
  }

  private void assertSignalsAreStored() {
    assertThat(getEvents(east, EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED))
        .map(event -> event.getWorkflowExecutionSignaledEventAttributes().getHeader())
        .map(header -> header.getFieldsOrThrow("padding").getData())
        .containsExactlyElementsOf(paddings);
  }
}
