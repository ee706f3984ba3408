package dev.anabranch.systemtest.archive;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.CreateNamespaceRequest;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.protocol.namespace.SettingsUpdate;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.worker.SimulatedWorker;
import dev.anabranch.simulator.worker.Step;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which runs reach the archive, and when retention deletes them. */
class ArchiveCasesTest extends ArchiveFixture {

  ArchiveCasesTest() {
    super(OPTIONS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void urlIsNotAcknowledgedUntilTheOnlySiteOfTheNamespaceHasIt(boolean isSiteJoining) {
    var creation = CreateNamespaceRequest.newBuilder().setNamespace("local").setActiveSite("west");
    east.getClient()
        .call(AdminServiceGrpc.getCreateNamespaceMethod(), creation.addSites("west").build());
    scenario.createClient("west", "local").awaitActive();
    var update =
        UpdateNamespaceRequest.newBuilder()
            .setNamespace("local")
            .setSettings(SettingsUpdate.newBuilder().setArchiveUrl(URL))
            .build();
    NetworkFault isolation = west.isolate();
    scenario.runFor(Duration.ofSeconds(15));
    var method = AdminServiceGrpc.getUpdateNamespaceMethod();
    if (isSiteJoining) {
      var join = UpdateNamespaceRequest.newBuilder().setNamespace("local");
      east.getClient().call(method, join.addSites("east").addSites("west").build());
    }

    assertThat(catchApiException(() -> east.getClient().callOnce(method, update)))
        .hasMessageContaining("site west can still delete");

    isolation.heal();
    scenario.runFor(Duration.ofSeconds(15));
    east.getClient().call(method, update);
  }

  @Test
  void namespaceWithoutAnArchiveNeverCallsTheStore() {
    String runId = closeRun(east, WORKFLOW_ID);
    awaitExpiry();

    assertThat(catchApiException(() -> describeRun(east, runId)).getCode())
        .isEqualTo(Code.NOT_FOUND);
    assertThat(catchApiException(() -> listArchivedRunIds(east, "")))
        .hasMessageContaining("has no archive");
    assertThat(objectStore.getCallCount()).isZero();
  }

  @Test
  void eachArchiveGetsTheRunsThatClosedBeforeItWasSet() {
    String runId = closeRun(east, WORKFLOW_ID);
    setArchive(URL);
    scenario.runFor(ROUNDS);
    setArchive("file:///other/");
    awaitExpiry();

    assertThat(readFeed().listRunIds()).containsExactly(runId);
    assertThat(readFeed("file:///other").listRunIds()).containsExactly(runId);
    finishScenario();
  }

  @Test
  void unusableArchiveIsRefused() {
    assertThat(catchApiException(() -> setArchive("/mnt/archive")).getCode())
        .isEqualTo(Code.INVALID_ARGUMENT);
    objectStore.setReachable(false);
    assertThat(catchApiException(() -> setArchive(URL)))
        .hasMessageContainingAll(URL, "unreachable");
    assertThat(east.getClient().describeNamespace().getNamespace().getSettings().getArchiveUrl())
        .isEmpty();
  }

  @Test
  void outageKeepsRunsPastTheirRetentionAndStallsNoStep() {
    setArchive(URL);
    objectStore.setReachable(false);
    String runId = startReplicatedWithWorker(Step.runActivity());
    east.getClient().awaitResult(WORKFLOW_ID);
    scenario.runFor(Duration.ofMinutes(2));

    assertThat(describeRun(west, runId).hasCloseTime()).isTrue();
    assertThat(east.getCounterTotal("anabranch.archive.failures")).isPositive();
    assertThat(getLagSeconds()).isGreaterThan(100);
    objectStore.setReachable(true);
    awaitExpiry();
    assertThat(readFeed().listRunIds()).containsExactly(runId);
    assertThat(getLagSeconds()).isLessThan(10);
    finishScenario();
  }

  @Test
  void uploadWithALostReplyIsNotRepeated() {
    setArchive(URL);
    objectStore.setLosesWriteReplies(true);
    String runId = closeRun(east, WORKFLOW_ID);
    awaitExpiry();

    assertThat(readFeed().listRunIds()).containsExactly(runId);
  }

  @Test
  void nextActiveSiteRepeatsNoRun() {
    setArchive(URL);
    String firstRunId = closeRun(east, "first");
    scenario.runFor(ROUNDS);
    String secondRunId = closeRun(east, "second");
    east.killNodes();
    central.getClient().failOverByForce();
    String thirdRunId = closeRun(central, "third");
    healAndReplicate();
    awaitExpiry();

    assertThat(readFeed().listRunIds()).containsExactly(firstRunId, secondRunId, thirdRunId);
    finishScenario();
  }

  @Test
  void closeThatRollsBackIsNeverArchived() {
    setArchive(URL);
    String runId = startReplicatedWithWorker(AWAIT_RELEASE);
    east.holdReplication();
    sendSignal(east, "release");
    awaitEvents(east, EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED, 1);
    scenario.runFor(RETENTION.plus(ROUNDS));
    assertThat(readFeed().runs).isEmpty();

    central.getClient().failOverByForce();
    sendSignal(central, "rival");
    central.startWorker();
    healAndReplicate();
    var events = awaitEvents(central, EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED, 1);
    awaitExpiry();
    assertThat(readFeed().runs).containsExactly(new Feed.Run(WORKFLOW_ID, runId, events));
    finishScenario();
  }

  @Test
  void strandedCloseJoinsTheFeedAfterLaterOnes() {
    setArchive(URL);
    String strandedRunId = startReplicatedWithWorker(AWAIT_RELEASE);
    east.holdReplication();
    sendSignal(east, "release");
    var events = awaitEvents(east, EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED, 1);
    central.getClient().failOverByForce();
    String laterRunId = closeRun(central, "later");
    scenario.runFor(RETENTION.plus(ROUNDS));
    Feed feed = readFeed();
    assertThat(feed.listRunIds()).containsExactly(laterRunId);

    healAndReplicate();
    awaitExpiry();
    assertThat(feed.readNewBatches().listRunIds()).containsExactly(laterRunId, strandedRunId);
    assertThat(west.getClient().getHistory(WORKFLOW_ID, strandedRunId)).isEqualTo(events);
    finishScenario();
  }

  @Test
  void reopeningIsInTheFeedWhileItsRunIsOpen() {
    setArchive(URL);
    String firstRunId = startReplicated(Step.runActivity());
    east.holdReplication();
    sendSignal(east, "stranded");
    central.getClient().failOverByForce();
    SimulatedWorker worker = central.startWorker();
    central.getClient().awaitResult(WORKFLOW_ID);
    worker.kill();
    scenario.runFor(ROUNDS);
    Feed feed = readFeed();
    assertThat(feed.listRunIds()).containsExactly(firstRunId);
    assertThat(feed.supersessions).isEmpty();

    scenario.healFaults();
    scenario.runFor(ROUNDS);
    String newRunId = getCurrentRunId(central);
    assertThat(feed.readNewBatches().listRunIds()).containsExactly(firstRunId);
    assertThat(feed.supersessions)
        .singleElement()
        .returns(firstRunId, entry -> entry.get("runId").asText())
        .returns(newRunId, entry -> entry.get("newRunId").asText());

    central.startWorker();
    central.getClient().awaitResult(WORKFLOW_ID);
    awaitExpiry();
    assertThat(feed.readNewBatches().listRunIds()).containsExactly(firstRunId, newRunId);
    assertThat(countRows(west, PartitionTable.RESET_RUN)).isZero();
    finishScenario();
  }

  @Test
  void storeThatHasLostItsLastBatchGetsNoGap() {
    setArchive(URL);
    closeRun(east, "first");
    scenario.runFor(ROUNDS);
    String url = URL + "/" + readFeed().getKey(0, 0);
    ByteString batch = objectStore.getObjects().remove(url);
    String runId = closeRun(east, WORKFLOW_ID);
    scenario.runFor(RETENTION.plus(ROUNDS));

    assertThat(east.getCounterTotal("anabranch.archive.damaged.reads")).isPositive();
    assertThat(objectStore.getObjects().keySet()).noneMatch(key -> key.endsWith(".binpb"));
    objectStore.getObjects().put(url, batch);
    awaitExpiry();
    assertThat(readFeed().listRunIds()).hasSize(2).endsWith(runId);
  }

  @Test
  void emptyStoreInPlaceOfTheArchiveGetsNoRunAndAnswersNoRead() {
    setArchive(URL);
    scenario.runFor(ROUNDS);
    Map<String, ByteString> objects = Map.copyOf(objectStore.getObjects());
    // A node sees this at a mount point whose file system is not mounted.
    objectStore.getObjects().clear();
    String runId = closeRun(east, WORKFLOW_ID);
    scenario.runFor(RETENTION.plus(ROUNDS));

    assertThat(objectStore.getObjects()).isEmpty();
    assertThat(describeRun(east, runId).hasCloseTime()).isTrue();
    assertThat(catchApiException(() -> listArchivedRunIds(east, "")))
        .hasMessageContaining("all nodes must reach the same store");
    objectStore.getObjects().putAll(objects);
    awaitExpiry();
    assertThat(readFeed().listRunIds()).containsExactly(runId);
  }

  @Test
  void siteWithEmptyDisksTakesOverWithoutRepeatingARun() {
    setArchive(URL);
    String firstRunId = closeRun(east, "first");
    scenario.runFor(ROUNDS);
    central.killNodes();
    scenario.runFor(Duration.ofSeconds(1));
    central.getNodes().getFirst().getMachine().getDisk().wipe();
    healAndReplicate();
    scenario.runFor(ROUNDS);
    central.getClient().failOverGracefully();
    String secondRunId = closeRun(central, "second");
    awaitExpiry();

    assertThat(readFeed().listRunIds()).containsExactly(firstRunId, secondRunId);
  }

  private double getLagSeconds() {
    return east.getNodes().getFirst().getGaugeValue("anabranch.archive.lag.seconds");
  }
}
