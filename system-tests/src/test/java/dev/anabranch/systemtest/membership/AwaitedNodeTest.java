package dev.anabranch.systemtest.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.consensus.GroupKind;
import dev.anabranch.cluster.consensus.ReplicaStatus;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.DescribeNamespaceRequest;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Step;
import io.temporal.api.enums.v1.TaskQueueType;
import io.temporal.api.workflowservice.v1.UpdateTaskQueueConfigRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Partitions wait for a node that can have the only copy of a write. */
final class AwaitedNodeTest {
  private static final ScenarioOptions FIVE_NODES =
      ScenarioOptions.DEFAULT.withNodesPerSite(5).withPartitionCount(6).withAutomaticFailover(true);
  private static final Duration WAIT_TIME = Duration.ofSeconds(40);

  private Scenario scenario;
  private SimulatedSite east;

  @Test
  void namesTheAwaitedNodeAndResumesOnceItIsGivenUp() {
    startScenario(ScenarioOptions.DEFAULT.withSites(List.of("east")));
    runWorkflows(east, "before");
    SimulatedNode lostNode = east.getNodes().getLast();

    east.cutPower();
    east.getNodes().subList(0, 2).forEach(SimulatedNode::start);
    scenario.runFor(WAIT_TIME);

    assertThatThrownBy(
            () ->
                east.getClient()
                    .callOnce(
                        AdminServiceGrpc.getDescribeNamespaceMethod(),
                        DescribeNamespaceRequest.newBuilder().setNamespace("default").build()))
        .hasMessageContainingAll("partition 0", "Waiting for east-3", "--accept-data-loss");
    lostNode.getMachine().getDisk().wipe();
    lostNode.startAcceptingDataLoss();
    runWorkflows(east, "after");
    scenario.finish();
  }

  @Test
  void namesTheAwaitedGlobalVotersOfASiteWithFiveReplicas() {
    restartWithoutGlobalVoters(3);

    assertThatThrownBy(east.getClient()::describeNamespace)
        .hasMessageContainingAll("the global metadata group", "--accept-data-loss");
  }

  @Test
  void siteWithFiveReplicasSurvivesTwoLostDisks() {
    restartWithoutGlobalVoters(2);

    assertThat(east.getClient().describeNamespace().getRecoveringPartitionCount()).isZero();
    runWorkflows(east, "after");
  }

  private void restartWithoutGlobalVoters(int lostCount) {
    startScenario(
        ScenarioOptions.DEFAULT
            .withSites(List.of("east"))
            .withNodesPerSite(5)
            .withConfigValue("replicas", 5));
    runWorkflows(east, "before");
    List<SimulatedNode> voters =
        east.getNodes().stream()
            .filter(
                node ->
                    node.findNode().getReplicaHost().getStatuses().stream()
                        .anyMatch(status -> status.group().equals(GroupId.GLOBAL_METADATA)))
            .limit(lostCount)
            .toList();
    for (SimulatedNode node : voters) {
      node.getMachine().killProcess();
      node.getMachine().getDisk().wipe();
    }
    east.startNodes();
    scenario.runFor(WAIT_TIME);
    east.killNodes();
    east.startNodes();
    scenario.runFor(WAIT_TIME);
  }

  /** The probe of the waiting partitions lasts longer than the interval between the changes. */
  @Test
  void failsOverWhileTheSettingsKeepChanging() {
    startScenario(FIVE_NODES);
    runWorkflows(east, "before");
    ScenarioClient client = scenario.getSite("west").getClient();

    blockSomePartitions(east);
    for (int index = 1; index <= 2 * WAIT_TIME.toSeconds(); index++) {
      var request =
          UpdateTaskQueueConfigRequest.newBuilder()
              .setNamespace(Scenario.NAMESPACE)
              .setTaskQueue("carrier")
              .setTaskQueueType(TaskQueueType.TASK_QUEUE_TYPE_ACTIVITY);
      request.getUpdateQueueRateLimitBuilder().getRateLimitBuilder().setRequestsPerSecond(index);
      client
          .getChannel()
          .sendCall(
              WorkflowServiceGrpc.getUpdateTaskQueueConfigMethod(), request.build(), WAIT_TIME);
      scenario.runFor(Duration.ofMillis(500));
    }

    var namespace = client.describeNamespace().getNamespace();
    assertThat(namespace.getRevision()).isGreaterThan(WAIT_TIME.toSeconds());
    assertThat(namespace.getActiveSite()).isNotEqualTo("east");
  }

  @Test
  void failsOverIfTheWholeSiteWaits() {
    startScenario(ScenarioOptions.DEFAULT.withAutomaticFailover(true));
    runWorkflows(east, "before");

    east.cutPower();
    east.getNodes().subList(0, 2).forEach(SimulatedNode::start);

    verifyFailover();
  }

  @Test
  void failsOverIfOnlySomePartitionsWait() {
    startScenario(FIVE_NODES);
    runWorkflows(east, "before");

    String awaitedNode = blockSomePartitions(east);

    scenario.runFor(Duration.ofSeconds(6));
    assertThat(east.getClient().describeNamespace().getNodeWaitsList())
        .singleElement()
        .asString()
        .contains("Waiting for " + awaitedNode);
    verifyFailover();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void failsOverIfSomePartitionsNeedAHungDisk(int deadNodeIndex) {
    startScenario(FIVE_NODES);
    runWorkflows(east, "before");
    List<SimulatedNode> nodes = listNodesWithoutMetadata(east);
    SimulatedNode hungNode = nodes.get(1 - deadNodeIndex);

    nodes.get(deadNodeIndex).getMachine().cutPower();
    scenario.runFor(Duration.ofSeconds(10));
    hungNode.getMachine().getDisk().setSyncLatency(Duration.ofMinutes(2));
    for (int index = 0; index < 150; index++) {
      scenario.runFor(Duration.ofMillis(200));
      var request =
          scenario
              .getRequests()
              .createStart("blocked" + index, scenario.getScripts().registerScript(List.of()));
      var _ =
          east.getClient()
              .getChannel()
              .call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), request, WAIT_TIME);
    }
    hungNode.getMachine().getDisk().healFaults();

    verifyFailover();
  }

  @Test
  void siteOfTwoNodesWaitsForAnOperatorIfOneDiskIsEmpty() {
    startScenario(
        ScenarioOptions.DEFAULT
            .withSites(List.of("east"))
            .withNodesPerSite(2)
            .withConfigValue("replicas", 3));
    runWorkflows(east, "before");
    SimulatedNode node = east.getNodes().getLast();

    node.getMachine().killProcess();
    node.getMachine().getDisk().wipe();
    node.start();
    scenario.runFor(WAIT_TIME);

    assertThat(node.isReady()).isFalse();
    node.getMachine().killProcess();
    node.startAcceptingDataLoss();
    runWorkflows(east, "after");
    assertThat(east.getClient().listRuns()).hasSize(40);
    scenario.finish();
  }

  @Test
  void globalGroupWaitsForTheSiteThatFailedLast() {
    startScenario(ScenarioOptions.DEFAULT.withNodesPerSite(1).withAutomaticFailover(true));
    SimulatedSite west = scenario.getSite("west");
    NetworkFault isolation = west.isolate();
    scenario.runFor(Duration.ofSeconds(5));

    east.killNodes();
    isolation.heal();
    scenario.runFor(WAIT_TIME);

    var description = west.getClient().describeNamespace();
    assertThat(description.getNamespace().getFailoversList()).isEmpty();
    assertThat(description.getNodeWaitsList())
        .anySatisfy(
            wait -> assertThat(wait).contains("global metadata group", "Waiting for east-1"));
    east.startNodes();
    scenario.runFor(WAIT_TIME);
    String activeSite = west.getClient().describeNamespace().getNamespace().getActiveSite();
    runWorkflows(scenario.getSite(activeSite), "after");
    scenario.finish();
  }

  @Test
  void partitionsWaitForTheNodeThatFailedLast() {
    startScenario(ScenarioOptions.DEFAULT.withSites(List.of("east")));
    SimulatedNode absentNode = east.getNodes().getFirst();
    SimulatedNode failedNode = east.getNodes().getLast();
    absentNode.getMachine().pauseProcess();
    scenario.runFor(Duration.ofSeconds(8));

    failedNode.getMachine().killProcess();
    absentNode.getMachine().resumeProcess();
    scenario.runFor(WAIT_TIME);

    assertThat(absentNode.findNode().getReplicaHost().getStatuses())
        .allSatisfy(
            status ->
                assertThat(status.electionWait().silentVoters())
                    .containsExactly(failedNode.getNodeId()));
    failedNode.start();
    runWorkflows(east, "after");
    scenario.finish();
  }

  @Test
  void staysIfPartitionsWaitAtEverySite() {
    startScenario(FIVE_NODES);

    scenario.getSites().forEach(this::blockSomePartitions);
    scenario.runFor(WAIT_TIME);

    assertThat(east.getClient().describeNamespace().getNamespace().getFailoversList()).isEmpty();
  }

  @Test
  void namesTheNodeThatOnlyTheGlobalGroupWaitsFor() {
    restartSiteAfterAnotherWentSilent(Duration.ofSeconds(1));

    assertThat(east.getClient().describeNamespace().getNodeWaitsList())
        .anySatisfy(
            wait -> assertThat(wait).contains("global metadata group", "Waiting for west-1"));
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 20})
  void keepsLeaseIfOneSiteRestartsSoonAfterAnotherWentSilent(int silenceSeconds) {
    restartSiteAfterAnotherWentSilent(Duration.ofSeconds(silenceSeconds));

    assertThat(east.getClient().describeNamespace().getLease().getRemainingMillis()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(strings = {"east", "west"})
  void grantsLeasesAfterAllNodesStopAndOneStaysDown(String incompleteSite) {
    startScenario(ScenarioOptions.DEFAULT.withAutomaticFailover(true));
    runWorkflows(east, "before");

    SimulatedNode lostNode = restartAllNodesButOne(incompleteSite);

    var description = scenario.getSite("central").getClient().describeNamespace();
    assertThat(description.getLease().getRemainingMillis()).isPositive();
    assertThat(description.getNodeWaitsList())
        .singleElement()
        .asString()
        .contains("At site " + incompleteSite, "Waiting for " + lostNode.getNodeId().name());
    lostNode.start();
    scenario.runFor(WAIT_TIME);
    String activeSite = east.getClient().describeNamespace().getNamespace().getActiveSite();
    runWorkflows(scenario.getSite(activeSite), "after");
    scenario.finish();
  }

  @Test
  @ExpectedToFail(
      value = "After a stop of all sites, a namespace waits for a node that holds its partitions",
      withExceptions = AssertionError.class)
  void servesNamespaceAfterAllNodesStopAndOneStaysDown() {
    startScenario(ScenarioOptions.DEFAULT.withAutomaticFailover(true));

    restartAllNodesButOne("west");

    assertThat(east.getClient().describeNamespace().getWritablePartitionCount()).isPositive();
  }

  @Test
  void createsPartitionAgainWhoseOnlyReplicaWasGivenUp() {
    startScenario(ScenarioOptions.DEFAULT.withPartitionCount(3).withConfigValue("replicas", 1));
    SimulatedSite west = scenario.getSite("west");
    SimulatedNode lostNode = west.getNodes().getLast();

    lostNode.getMachine().killProcess();
    lostNode.getMachine().getDisk().wipe();
    lostNode.startAcceptingDataLoss();
    scenario.runFor(WAIT_TIME);

    assertThat(west.getClient().describeNamespace().getUnavailablePartitionsList()).isEmpty();
  }

  /** Returns the node of {@code site} that stays down. */
  private SimulatedNode restartAllNodesButOne(String site) {
    SimulatedNode lostNode = scenario.getSite(site).getNodes().getLast();
    scenario.getSites().forEach(SimulatedSite::cutPower);
    scenario.getNodes().stream()
        .filter(node -> !node.equals(lostNode))
        .forEach(SimulatedNode::start);
    scenario.runFor(WAIT_TIME);
    return lostNode;
  }

  private void restartSiteAfterAnotherWentSilent(Duration silence) {
    startScenario(ScenarioOptions.DEFAULT.withNodesPerSite(1));
    scenario.getSite("west").cutPower();
    scenario.runFor(silence);
    scenario.getSite("central").killNodes();
    scenario.getSite("central").startNodes();
    scenario.runFor(WAIT_TIME);
  }

  private void startScenario(ScenarioOptions options) {
    scenario = Scenario.start(options);
    east = scenario.getSite("east");
    scenario.getSites().forEach(SimulatedSite::startWorker);
    // Until a site has reported a lease, the voters wait 60 s for it.
    scenario.runFor(Duration.ofSeconds(10));
  }

  /**
   * Cuts the power of the two nodes without a metadata replica. Returns the one that stays down.
   */
  private String blockSomePartitions(SimulatedSite site) {
    List<SimulatedNode> nodes = listNodesWithoutMetadata(site);
    nodes.forEach(node -> node.getMachine().cutPower());
    nodes.getFirst().start();
    return nodes.getLast().getNodeId().name();
  }

  private static List<SimulatedNode> listNodesWithoutMetadata(SimulatedSite site) {
    List<SimulatedNode> nodes =
        site.getNodes().stream()
            .filter(
                node ->
                    node.findNode().getReplicaHost().getStatuses().stream()
                        .map(ReplicaStatus::group)
                        .map(GroupId::kind)
                        .allMatch(GroupKind.PARTITION::equals))
            .toList();
    assertThat(nodes).hasSize(2);
    return nodes;
  }

  private void verifyFailover() {
    scenario.runFor(WAIT_TIME);
    String activeSite =
        scenario.getSite("west").getClient().describeNamespace().getNamespace().getActiveSite();
    assertThat(activeSite).isNotEqualTo("east");
    runWorkflows(scenario.getSite(activeSite), "after");
    east.startNodes();
    scenario.finish();
  }

  private static void runWorkflows(SimulatedSite site, String prefix) {
    List<String> workflowIds = IntStream.range(0, 20).mapToObj(index -> prefix + index).toList();
    workflowIds.forEach(id -> site.getClient().startWorkflow(id, Step.runActivity()));
    workflowIds.forEach(site.getClient()::awaitResult);
  }
}
