package dev.anabranch.systemtest.children;

import static dev.anabranch.server.partition.store.PartitionTable.PURGE;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DeclareSitesLostRequest;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.SimulatedBackup;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.common.v1.WorkflowExecution;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.UpdateNamespaceRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** West is the only site that remains, and one of its partitions has lagged behind the other. */
class PendingChildCheckTest extends ThreeSiteFixture {
  private static final List<String> PARENT_IDS =
      IntStream.range(0, 12).mapToObj(index -> "parent-" + index).toList();
  private static final ScenarioOptions TWO_PARTITIONS =
      OPTIONS.withNodesPerSite(3).withPartitionCount(2);
  private static final Duration CHILD_DURATION = Duration.ofSeconds(40);

  PendingChildCheckTest() {
    super(TWO_PARTITIONS);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void parentsFinishAfterADeclaration(boolean losesResults) {
    runChildrenWhileAPartitionLags(losesResults);

    declareOtherSitesLost();

    assertParentsFinish(west);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void signalsArriveOnceAfterADeclaration(boolean repeatsDeclaration) {
    sendSignalsWhileAPartitionLags();

    declareOtherSitesLost();
    if (repeatsDeclaration) {
      west.killNodes();
      west.startNodes();
      declareOtherSitesLost();
    }

    assertSignalsArriveOnce(west);
    finishScenario();
    east.getClient().failOverGracefully();
    assertSignalsArriveOnce(east);
  }

  @Test
  void signalsOfDeletedSendersArriveAfterADeclaration() {
    sendSignalsWhileAPartitionLags();
    deleteSenders();

    declareOtherSitesLost();
    west.getClient().awaitActive();
    west.startWorker();
    scenario.runFor(Duration.ofSeconds(90));

    assertEachReceiverHasOneSignal(west);
  }

  @Test
  void signalsOfDeletedSendersArriveAfterARestore(@TempDir Path directory) throws IOException {
    sendSignalsWhileAPartitionLags();
    deleteSenders();

    SimulatedSite site = restoreAllSitesFromWest(directory);
    site.startWorker();
    scenario.runFor(Duration.ofSeconds(90));

    assertEachReceiverHasOneSignal(site);
  }

  @Test
  void deletedSendersArePurgedOnceEverySiteHasTheirEffects() {
    sendSignalsWhileAPartitionLags();
    deleteSenders();
    scenario.getSites().forEach(site -> assertThat(countRows(site, PURGE)).isPositive());

    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(30));

    scenario.getSites().forEach(site -> assertThat(countRows(site, PURGE)).isZero());
  }

  @Test
  void deletedSendersArePurgedOnceTheirLostSignalsAreRepeated(@TempDir Path directory)
      throws IOException {
    sendSignalsWhileAPartitionLags();
    deleteSenders();

    restoreAllSitesFromWest(directory).startWorker();
    scenario.runFor(Duration.ofMinutes(11));

    scenario.getSites().forEach(site -> assertThat(countRows(site, PURGE)).isZero());
  }

  @Test
  void signalThatIsConfirmedAfterThePurgeOfItsSenderArrivesAfterADeclaration() {
    String senderId = findWorkflowId("sender-", /* partitionIndex= */ 0);
    String receiverId = findWorkflowId("receiver-", /* partitionIndex= */ 1);
    scenario.expectLossOfConfirmedHistory();
    east.startWorker();
    east.getClient().startWorkflow(receiverId, AWAIT_RELEASE);
    scenario.runFor(Duration.ofSeconds(10));
    cutOffOnePartition(west);
    NetworkFault cutToCentral = cutOffOnePartition(central);
    east.getClient().startWorkflow(senderId, new Step.SendSignal(receiverId, "loaded"));
    scenario.runFor(Duration.ofSeconds(5));
    deleteRun(east, senderId, "");
    scenario.runFor(Duration.ofSeconds(30));
    assertThat(countRows(west, PURGE)).isZero();
    assertThat(countRows(west, PartitionTable.OUTBOX)).isOne();
    cutToCentral.heal();
    scenario.waitUntil("the confirmation", () -> countRows(west, PartitionTable.OUTBOX) == 0);

    declareOtherSitesLost();
    west.getClient().awaitActive();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(west.getClient().getHistory(receiverId, ""))
        .filteredOn(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
        .hasSize(1);
  }

  private String findWorkflowId(String prefix, int partitionIndex) {
    String namespaceId = west.getClient().describeNamespace().getNamespace().getId();
    return IntStream.range(0, 100)
        .mapToObj(number -> prefix + number)
        .filter(id -> new WorkflowKey(namespaceId, id).getPartitionIndex(2) == partitionIndex)
        .findFirst()
        .orElseThrow();
  }

  private void deleteSenders() {
    PARENT_IDS.forEach(id -> deleteRun(east, id, ""));
    scenario.runFor(Duration.ofSeconds(30));
  }

  @Test
  void signalsArriveOnceAfterARestoreOfAllSites(@TempDir Path directory) throws IOException {
    sendSignalsWhileAPartitionLags();

    assertSignalsArriveOnce(restoreAllSitesFromWest(directory));
  }

  @Test
  void signalsArriveOnceAfterARestoreOfTheOnlySite(@TempDir Path directory) throws IOException {
    sendSignalsWhileAPartitionLags();
    SimulatedBackup backup = createBackup(west, directory);
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(30));
    west.getClient().failOverGracefully();
    var request = UpdateNamespaceRequest.newBuilder().setNamespace(Scenario.NAMESPACE);
    request.getReplicationConfigBuilder().addClustersBuilder().setClusterName("west");
    west.getClient().call(WorkflowServiceGrpc.getUpdateNamespaceMethod(), request.build());
    scenario.runFor(Duration.ofSeconds(60));

    scenario.expectLossOfUnsavedHistory();
    backup.restoreSite(west, TWO_PARTITIONS, false);
    scenario.runFor(Duration.ofSeconds(60));

    assertSignalsArriveOnce(west);
  }

  @Test
  void signalsArriveOnceAfterTwoSitesLoseTheirDisks() {
    sendSignalsWhileAPartitionLags();

    assertSignalsArriveOnce(wipeOtherSites());
  }

  @Test
  void parentsFinishAfterTwoSitesLoseTheirDisks() {
    runChildrenWhileAPartitionLags(/* losesResults= */ false);

    assertParentsFinish(wipeOtherSites());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void parentClosePolicyIsAppliedAgain(boolean isRestored, @TempDir Path directory)
      throws IOException {
    scenario.expectLossOfConfirmedHistory();
    east.startWorker();
    PARENT_IDS.forEach(
        id -> east.getClient().startWorkflow(id, new Step.RunChild(List.of(AWAIT_RELEASE))));
    awaitParentEvents(EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED);
    scenario.runFor(Duration.ofSeconds(10));
    cutOffOnePartition(west);
    PARENT_IDS.forEach(east.getClient()::terminateWorkflow);
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(listOpenChildrenOfClosedParents(west)).isNotEmpty();

    SimulatedSite site = west;
    if (isRestored) {
      site = restoreAllSitesFromWest(directory);
    } else {
      declareOtherSitesLost();
    }
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(listOpenChildrenOfClosedParents(site)).isEmpty();
  }

  private static List<WorkflowExecutionInfo> listOpenChildrenOfClosedParents(SimulatedSite site) {
    List<WorkflowExecutionInfo> runs = site.getClient().listRuns();
    List<WorkflowExecution> closedRuns =
        runs.stream()
            .filter(WorkflowExecutionInfo::hasCloseTime)
            .map(WorkflowExecutionInfo::getExecution)
            .toList();
    return runs.stream()
        .filter(run -> !run.hasCloseTime() && closedRuns.contains(run.getParentExecution()))
        .toList();
  }

  /** Returns the active site. */
  private SimulatedSite wipeOtherSites() {
    scenario.expectLossOfUnsavedHistory();
    for (SimulatedSite site : List.of(east, central)) {
      site.cutPower();
      site.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    }
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(30));
    return scenario.getSite(west.getClient().describeNamespace().getNamespace().getActiveSite());
  }

  private void sendSignalsWhileAPartitionLags() {
    scenario.expectLossOfConfirmedHistory();
    east.startWorker();
    PARENT_IDS.forEach(id -> east.getClient().startWorkflow("receiver-of-" + id, AWAIT_RELEASE));
    PARENT_IDS.forEach(
        id ->
            east.getClient()
                .startWorkflow(
                    id,
                    new Step.Sleep(CHILD_DURATION),
                    new Step.SendSignal("receiver-of-" + id, "loaded")));
    scenario.runFor(Duration.ofSeconds(10));
    cutOffOnePartition(west);
    PARENT_IDS.forEach(id -> east.getClient().awaitResult(id));
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(countRows(west, PartitionTable.OUTBOX)).isZero();
  }

  private void assertSignalsArriveOnce(SimulatedSite site) {
    site.getClient().awaitActive();
    site.startWorker();
    PARENT_IDS.forEach(id -> site.getClient().awaitResult(id));
    scenario.runFor(Duration.ofSeconds(10));
    assertEachReceiverHasOneSignal(site);
  }

  private static void assertEachReceiverHasOneSignal(SimulatedSite site) {
    for (String id : PARENT_IDS) {
      assertThat(site.getClient().getHistory("receiver-of-" + id, ""))
          .as("the signals from %s", id)
          .filteredOn(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
          .hasSize(1);
    }
  }

  private void declareOtherSitesLost() {
    List.of(east, central).forEach(SimulatedSite::killNodes);
    scenario.runFor(Duration.ofSeconds(10));

    west.getClient()
        .call(
            AdminServiceGrpc.getDeclareSitesLostMethod(),
            DeclareSitesLostRequest.newBuilder()
                .addLostSites("east")
                .addLostSites("central")
                .setConfirmed(true)
                .build());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void parentsFinishAfterARestoreOfAllSites(boolean losesResults, @TempDir Path directory)
      throws IOException {
    runChildrenWhileAPartitionLags(losesResults);

    assertParentsFinish(restoreAllSitesFromWest(directory));
  }

  /** Returns the active site. */
  private SimulatedSite restoreAllSitesFromWest(Path directory) throws IOException {
    SimulatedBackup backup = createBackup(west, directory);
    scenario.expectLossOfUnsavedHistory();
    scenario.loseAllSites();

    backup.restoreSite(west, TWO_PARTITIONS, true);
    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(30));

    return scenario.getSite(west.getClient().describeNamespace().getNamespace().getActiveSite());
  }

  private static SimulatedBackup createBackup(SimulatedSite site, Path directory)
      throws IOException {
    var backup = new SimulatedBackup(directory);
    backup.downloadFiles(site.getClient(), SimulatedBackup.openBackup(site.getClient()));
    return backup;
  }

  /** West misses the results of the children, or else their starts. */
  private void runChildrenWhileAPartitionLags(boolean losesResults) {
    scenario.expectLossOfConfirmedHistory();
    PARENT_IDS.forEach(
        id ->
            east.getClient()
                .startWorkflow(id, new Step.RunChild(List.of(new Step.Sleep(CHILD_DURATION)))));
    scenario.runFor(Duration.ofSeconds(10));
    if (!losesResults) {
      cutOffOnePartition(west);
    }
    east.startWorker();
    awaitParentEvents(EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED);
    if (losesResults) {
      scenario.runFor(Duration.ofSeconds(5));
      cutOffOnePartition(west);
      awaitParentEvents(EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED);
    }
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(countRows(west, PartitionTable.OUTBOX)).isZero();
  }

  private void awaitParentEvents(EventType type) {
    PARENT_IDS.forEach(id -> east.getClient().awaitEvents(id, type, 1));
  }

  private NetworkFault cutOffOnePartition(SimulatedSite site) {
    NodeId leader = getLeader(site, 1);
    assertThat(getLeader(site, 0)).isNotEqualTo(leader);
    return scenario.getNetwork().cutRoutes(Route.matchReplication().and(Route.matchNode(leader)));
  }

  private static NodeId getLeader(SimulatedSite site, int partitionIndex) {
    return Objects.requireNonNull(site.getNodes().getFirst().findNode())
        .getReplicaHost()
        .getStatuses()
        .stream()
        .filter(status -> status.group().equals(GroupId.forPartition(partitionIndex)))
        .map(status -> Objects.requireNonNull(status.leader()))
        .findFirst()
        .orElseThrow();
  }

  private static void assertParentsFinish(SimulatedSite site) {
    site.getClient().awaitActive();
    site.startWorker();
    for (String id : PARENT_IDS) {
      site.getClient().awaitResult(id);
      assertThat(site.getClient().getHistory(id, ""))
          .filteredOn(
              event -> event.getEventType() == EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED)
          .hasSize(1);
    }
  }
}
