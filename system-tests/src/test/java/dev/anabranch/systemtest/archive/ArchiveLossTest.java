package dev.anabranch.systemtest.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.rpc.Code;
import dev.anabranch.protocol.ApiException;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.SimulatedBackup;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A store that loses or replaces objects after their upload. */
class ArchiveLossTest extends ArchiveFixture {

  private final String namespaceId = east.getClient().describeNamespace().getNamespace().getId();

  ArchiveLossTest() {
    super(OPTIONS);
  }

  @Test
  void newStoreAtTheSameUrlGetsAllStoredRuns() {
    setArchive(URL);
    String runId = closeRun(east, WORKFLOW_ID);
    scenario.runFor(ROUNDS);
    setArchive("");
    objectStore.getObjects().clear();
    setArchive(URL);
    awaitExpiry();

    assertThat(readFeed().listRunIds()).containsExactly(runId);
    assertThat(describeRun(west, runId).hasCloseTime()).isTrue();
  }

  @Test
  void currentUrlCannotBeSetOnAnEmptyMountPoint() {
    setArchive(URL);
    setArchive(URL);
    objectStore.getObjects().clear();

    assertThat(catchApiException(() -> setArchive(URL)))
        .returns(Code.FAILED_PRECONDITION, ApiException::getCode)
        .hasMessageContaining("anabranch-archive");
    assertThat(objectStore.getObjects()).isEmpty();
  }

  @Test
  void storeWithAnotherIdGetsNoRunAndAnswersNoRead() {
    setArchive(URL);
    objectStore.getObjects().replaceAll((_, _) -> ByteString.copyFromUtf8("1\nother"));
    String runId = closeRun(east, WORKFLOW_ID);
    scenario.runFor(RETENTION.plus(ROUNDS));

    assertThat(objectStore.getObjects()).hasSize(1);
    assertThat(describeRun(east, runId).hasCloseTime()).isTrue();
    assertThat(catchApiException(() -> listArchivedRunIds(east, "")).getCode())
        .isEqualTo(Code.DATA_LOSS);
  }

  @Test
  void archiveWithoutAnIdStaysInUse() {
    objectStore
        .getObjects()
        .put("%s/%s/anabranch-archive".formatted(URL, namespaceId), ByteString.copyFromUtf8("1\n"));
    setArchive(URL);
    String runId = closeRun(east, WORKFLOW_ID);
    awaitExpiry();

    assertThat(describeRun(west, runId).hasCloseTime()).isTrue();
  }

  @Test
  void archiveWithoutAnIdMovesOnlyWithItsLastBatch() {
    Map<String, ByteString> objects = objectStore.getObjects();
    objects.put(
        "%s/%s/anabranch-archive".formatted(URL, namespaceId), ByteString.copyFromUtf8("1\n"));
    String runId = archiveRun(Duration.ZERO);
    awaitExpiry();
    String newUrl = URL + "-copy";
    Map.copyOf(objects).entrySet().stream()
        .filter(object -> object.getKey().endsWith("anabranch-archive"))
        .forEach(object -> objects.put(object.getKey().replace(URL, newUrl), object.getValue()));

    assertThat(catchApiException(() -> setArchive(newUrl)))
        .returns(Code.FAILED_PRECONDITION, ApiException::getCode)
        .hasMessageContaining("lacks batch 0 of partition 0");

    objects.put(getBatchUrl(0).replace(URL, newUrl), objects.remove(getBatchUrl(0)));
    setArchive(newUrl);
    assertThat(describeRun(east, runId).hasCloseTime()).isTrue();
  }

  @Test
  void runOfAMissingLastBatchStaysStored() {
    setArchive(URL);
    String runId = closeRun(east, WORKFLOW_ID);
    scenario.runFor(ROUNDS);
    String url = getBatchUrl(0);
    ByteString batch = objectStore.getObjects().remove(url);
    scenario.runFor(RETENTION.plus(ROUNDS));

    assertThat(countRows(east, PartitionTable.RETENTION)).isOne();
    objectStore.getObjects().put(url, batch);
    awaitExpiry();
    assertThat(describeRun(west, runId).hasCloseTime()).isTrue();
  }

  @Test
  void damagedRunIsArchivedAgainBeforeItsDeletion() {
    setArchive(URL);
    String runId = closeRun(east, WORKFLOW_ID);
    List<HistoryEvent> events = east.getClient().getHistory(WORKFLOW_ID, runId);
    scenario.runFor(ROUNDS);
    objectStore
        .getObjects()
        .compute(getBatchUrl(0), (_, batch) -> batch.substring(0, batch.size() - 1));
    awaitExpiry();

    assertThat(west.getClient().getHistory(WORKFLOW_ID, runId)).isEqualTo(events);
  }

  @Test
  void missingLastBatchIsDataLossAtEverySite() {
    setArchive(URL);
    west.killNodes();
    String runId = closeRun(east, WORKFLOW_ID);
    scenario.runFor(RETENTION.plus(ROUNDS));
    String url = getBatchUrl(0);
    assertThat(objectStore.getObjects().remove(url)).isNotNull();
    healAndReplicate();
    scenario.runFor(ROUNDS);

    scenario.getSites().forEach(site -> assertDataLoss(site, runId, url));
    assertThat(catchApiException(() -> removeRuns(east, "other", ""))).hasMessageContaining(url);
    east.killNodes();
    central.killNodes();
    assertDataLoss(west, runId, url);
  }

  @Test
  void missingLastBatchIsDataLossAtAStandbyThatHasNeverSeenIt() {
    setArchive(URL);
    scenario.runFor(ROUNDS);
    west.killNodes();
    String runId = closeRun(east, WORKFLOW_ID);
    scenario.runFor(RETENTION.plus(ROUNDS));
    String url = getBatchUrl(0);
    objectStore.getObjects().remove(url);
    objectStore.setReachable(false);
    healAndReplicate();
    east.killNodes();
    central.killNodes();
    objectStore.setReachable(true);

    assertDataLoss(west, runId, url);
  }

  @Test
  void lossOfALaterBatchLeavesTheOtherRunsReadable() {
    String runId = archiveRun(Duration.ZERO);
    closeRun(east, "other");
    awaitExpiry();

    assertThat(objectStore.getObjects().remove(getBatchUrl(1))).isNotNull();

    assertThat(describeRun(west, runId).hasCloseTime()).isTrue();
  }

  @Test
  void storedVersionOfARunReplacesALaterOneOfAnotherRestore() {
    verifyReplacementOfAnotherVersion();
  }

  private void verifyReplacementOfAnotherVersion() {
    // The same seed gives both deployments the same IDs, as two restores of one backup have.
    ArchiveLossTest other = new ArchiveLossTest();
    String runId = archiveRun(Duration.ZERO);
    assertThat(other.archiveRun(Duration.ofSeconds(1))).isEqualTo(runId);
    List<HistoryEvent> events = east.getClient().getHistory(WORKFLOW_ID, runId);
    objectStore
        .getObjects()
        .put(getBatchUrl(1), other.objectStore.getObjects().get(getBatchUrl(0)));
    awaitExpiry();

    assertThat(west.getClient().getHistory(WORKFLOW_ID, runId)).isEqualTo(events);
    assertThat(readFeed().runs.getLast().events()).isEqualTo(events);
  }

  @Test
  void lossOfTheNewestCopyDoesNotExposeAnotherVersion() {
    verifyReplacementOfAnotherVersion();
    String runId = readFeed().listRunIds().getLast();
    objectStore.getObjects().remove(getBatchUrl(2));

    assertThatThrownBy(() -> west.getClient().getHistory(WORKFLOW_ID, runId))
        .hasMessageContaining(getBatchUrl(2));
  }

  @Test
  void lossOfABatchAndItsShardDoesNotExposeTheVersionFromBeforeARestore(@TempDir Path directory)
      throws IOException {
    String earlierRunId = closeRun(east, "earlier");
    setArchive(URL);
    String runId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    scenario.runFor(ROUNDS);
    SimulatedBackup backup = SimulatedBackup.createBackup(east, directory);
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    scenario.runFor(ROUNDS);
    restoreAllSites(backup);
    sendSignal(east, "only-after-the-restore");
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    scenario.runFor(ROUNDS);
    awaitExpiry();
    assertThat(readFeed().listRunIds()).containsExactly(earlierRunId, runId, runId);

    removeBatchAndShard(2);

    for (SimulatedSite site : scenario.getSites()) {
      assertDataLoss(site, runId, getBatchUrl(2));
      assertThat(site.getClient().getHistory("earlier", earlierRunId)).isNotEmpty();
    }
  }

  @Test
  void lossOfALaterBatchAndItsShardLeavesTheOtherRunsReadableAfterFailovers() {
    String runId = archiveRun(Duration.ZERO);
    west.getClient().failOverByForce();
    central.getClient().failOverGracefully();
    closeRun(central, "other");
    scenario.runFor(ROUNDS);
    awaitExpiry();

    removeBatchAndShard(1);

    scenario
        .getSites()
        .forEach(site -> assertThat(describeRun(site, runId).hasCloseTime()).isTrue());
  }

  @Test
  void lossOfALaterBatchAndItsShardLeavesAStrandedCloseReadable() {
    setArchive(URL);
    String runId = startReplicated();
    east.holdReplication();
    east.startWorker();
    east.getClient().awaitResult(WORKFLOW_ID);
    west.getClient().failOverByForce();
    healAndReplicate();
    scenario.runFor(ROUNDS.multipliedBy(2));
    closeRun(west, "other");
    scenario.runFor(ROUNDS);
    awaitExpiry();

    removeBatchAndShard(1);

    assertThat(describeRun(west, runId).hasCloseTime()).isTrue();
  }

  @Test
  void numberOfALostBatchThatOnlyADeadSiteKnowsIsNotUsedAgain() {
    setArchive(URL);
    scenario.runFor(ROUNDS);
    closeRun(east, WORKFLOW_ID);
    scenario.waitUntil("the upload", () -> objectStore.getObjects().containsKey(getShardUrl(0)));
    east.killNodes();
    ByteString batch = objectStore.getObjects().remove(getBatchUrl(0));

    west.getClient().failOverByForce();
    closeRun(west, "other");
    scenario.runFor(ROUNDS);

    assertThat(objectStore.getObjects()).doesNotContainKey(getBatchUrl(0));
    objectStore.getObjects().put(getBatchUrl(0), batch);
    scenario.runFor(ROUNDS.multipliedBy(2));
    assertThat(readFeed().listRunIds()).hasSize(2);
  }

  @Test
  void runThatExpiredBeforeTheNewerBackupKeepsItsCloseAfterAnAbandonedRestore(
      @TempDir Path directory) throws IOException {
    List<HistoryEvent> events = abandonRestore(directory, () -> objectStore.setReachable(false));
    objectStore.setReachable(true);

    String runId = readFeed().listRunIds().getFirst();
    for (SimulatedSite site : scenario.getSites()) {
      assertThat(site.getClient().getHistory(WORKFLOW_ID, runId)).isEqualTo(events);
    }
    assertThat(readFeed().runs).as("the copies before the feed's correction").hasSize(2);
    objectStore.getObjects().remove(getBatchUrl(0));
    assertDataLoss(west, runId, getBatchUrl(0));
  }

  @Test
  void feedEndsWithTheCloseOfTheNewerBackupAfterAnAbandonedRestore(@TempDir Path directory)
      throws IOException {
    List<HistoryEvent> events = abandonRestore(directory, () -> {});

    assertThat(readFeed().runs.getLast().events()).isEqualTo(events);
    west.getClient().failOverGracefully();
    String otherRunId = closeRun(west, "other");
    scenario.runFor(ROUNDS);
    assertThat(readFeed().listRunIds()).hasSize(4).endsWith(otherRunId);
  }

  @Test
  void correctionOfTheFeedOmitsARunWhoseRemovalIsAnnounced(@TempDir Path directory)
      throws IOException {
    abandonRestore(directory, () -> objectStore.setReachable(false));
    objectStore.setReachable(true);
    ByteString firstBatch = objectStore.getObjects().get(getBatchUrl(0));
    ByteString secondBatch = objectStore.getObjects().get(getBatchUrl(1));
    assertThat(removeRuns(east, WORKFLOW_ID, "")).hasSize(1);
    // The removal has yet to erase the copies.
    objectStore.getObjects().put(getBatchUrl(0), firstBatch);
    objectStore.getObjects().put(getBatchUrl(1), secondBatch);

    scenario.runFor(ROUNDS.multipliedBy(3));

    assertThat(readFeed().listRunIds()).hasSize(2);
    assertThat(objectStore.getObjects().keySet()).anyMatch(url -> url.contains("/corrections/"));
  }

  /** Returns the history of a run that the first restore has closed differently. */
  private List<HistoryEvent> abandonRestore(Path directory, Runnable beforeLastRestore)
      throws IOException {
    setArchive(URL);
    String runId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    SimulatedBackup olderBackup = SimulatedBackup.createBackup(east, directory.resolve("older"));
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    List<HistoryEvent> events = east.getClient().getHistory(WORKFLOW_ID, runId);
    scenario.runFor(ROUNDS);
    awaitExpiry();
    SimulatedBackup newerBackup = SimulatedBackup.createBackup(east, directory.resolve("newer"));
    restoreAllSites(olderBackup);
    sendSignal(east, "only-in-the-first-restore");
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    scenario.runFor(ROUNDS);
    beforeLastRestore.run();
    restoreAllSites(newerBackup);
    scenario.runFor(ROUNDS.multipliedBy(3));
    return events;
  }

  private void restoreAllSites(SimulatedBackup backup) throws IOException {
    scenario.expectLossOfConfirmedHistory();
    scenario.expectLossOfUnsavedHistory();
    scenario.loseAllSites();
    backup.restoreSite(east, addArchiveOptions(OPTIONS), /* areAllSitesLost= */ true);
    scenario.healFaults();
    east.getClient().awaitActive();
  }

  private void removeBatchAndShard(long number) {
    assertThat(objectStore.getObjects().remove(getBatchUrl(number))).isNotNull();
    assertThat(objectStore.getObjects().remove(getShardUrl(number))).isNotNull();
  }

  private String getShardUrl(long number) {
    return "%s/%s/index/0/0/%09d-0000".formatted(URL, namespaceId, number);
  }

  private String archiveRun(Duration runTime) {
    setArchive(URL);
    String runId = east.getClient().startWorkflow(WORKFLOW_ID, AWAIT_RELEASE);
    scenario.runFor(runTime);
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    scenario.runFor(ROUNDS);
    return runId;
  }

  private static void assertDataLoss(SimulatedSite site, String runId, String url) {
    var request =
        DescribeWorkflowExecutionRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setExecution(RequestFactory.createExecution(WORKFLOW_ID, runId))
            .build();
    var method = WorkflowServiceGrpc.getDescribeWorkflowExecutionMethod();
    assertThat(catchApiException(() -> site.getClient().callOnce(method, request)))
        .returns(Code.DATA_LOSS, ApiException::getCode)
        .hasMessageContaining(url);
    assertThat(catchApiException(() -> listArchivedRunIds(site, ""))).hasMessageContaining(url);
  }

  private String getBatchUrl(long number) {
    return "%s/%s/batches/0/000000/%09d.binpb".formatted(URL, namespaceId, number);
  }
}
