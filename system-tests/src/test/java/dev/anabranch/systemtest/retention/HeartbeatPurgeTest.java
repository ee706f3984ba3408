package dev.anabranch.systemtest.retention;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.server.partition.store.PartitionTable;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.client.TextPayloads;
import dev.anabranch.simulator.ledger.StoredTransition;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedNode;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.simulator.worker.Commands;
import dev.anabranch.systemtest.fixture.SimulatedBackup;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.command.v1.Command;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.workflowservice.v1.RecordActivityTaskHeartbeatRequest;
import io.temporal.api.workflowservice.v1.RespondActivityTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Sites free the details of a heartbeat only when no branch can need them. */
class HeartbeatPurgeTest extends ThreeSiteFixture {
  private static final String PADDING = "x".repeat(10_000);

  private static final ScenarioOptions THREE_NODES = OPTIONS.withNodesPerSite(3);

  private final ByteString taskToken;

  HeartbeatPurgeTest() {
    super(THREE_NODES);
    taskToken = startActivity();
  }

  @Test
  void everySiteKeepsOnlyTheLastDetailsUntilTheActivityEnds() {
    for (int index = 0; index < 10; index++) {
      sendHeartbeat("heartbeat-" + index);
    }
    scenario.runFor(Duration.ofSeconds(20));

    for (SimulatedSite site : scenario.getSites()) {
      assertThat(countLargeTransitions(site)).isOne();
      assertThat(getDetails(site)).isEqualTo("heartbeat-9" + PADDING);
    }

    east.getClient()
        .call(
            WorkflowServiceGrpc.getRespondActivityTaskCompletedMethod(),
            RespondActivityTaskCompletedRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskToken(taskToken)
                .build());
    scenario.runFor(Duration.ofSeconds(20));

    scenario.getSites().forEach(site -> assertThat(countLargeTransitions(site)).isZero());
  }

  @Test
  void rollbackRestoresTheDetailsThatTheLosingBranchSuperseded() {
    sendHeartbeat("first");
    sendHeartbeat("shared");
    scenario.runFor(Duration.ofSeconds(20));
    east.holdReplication();
    sendHeartbeat("lost");
    scenario.runFor(Duration.ofSeconds(20));
    central.getClient().failOverByForce();
    sendSignal(central, "winning");

    scenario.healFaults();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(listRollbacks(east)).isNotEmpty();
    for (SimulatedSite site : scenario.getSites()) {
      assertThat(getDetails(site)).isEqualTo("shared" + PADDING);
      assertThat(countRows(site, PartitionTable.HEARTBEAT_PURGE)).isZero();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredSitesHaveTheLastDetails(boolean areAllSitesLost, @TempDir Path directory)
      throws IOException {
    List.of("first", "second", "saved").forEach(this::sendHeartbeat);
    scenario.runFor(Duration.ofSeconds(20));
    assertThat(countLargeTransitions(west)).isOne();
    SimulatedBackup backup = new SimulatedBackup(directory);
    backup.downloadFiles(west.getClient(), SimulatedBackup.openBackup(west.getClient()));
    if (areAllSitesLost) {
      scenario.loseAllSites();
      backup.restoreSite(west, THREE_NODES, true);
      for (SimulatedSite site : List.of(east, central)) {
        site.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
        site.startNodes();
      }
    } else {
      List.of("third", "last").forEach(this::sendHeartbeat);
      scenario.runFor(Duration.ofSeconds(20));
      backup.restoreSite(west, THREE_NODES, false);
    }

    scenario.runFor(Duration.ofMinutes(2));

    for (SimulatedSite site : scenario.getSites()) {
      assertThat(getDetails(site)).isEqualTo((areAllSitesLost ? "saved" : "last") + PADDING);
    }
  }

  @Test
  void rebuiltSiteHasTheDetailsOfAnAbandonedActivity() {
    List.of("first", "last").forEach(this::sendHeartbeat);
    east.getClient().terminateWorkflow(WORKFLOW_ID);
    scenario.runFor(Duration.ofSeconds(20));

    west.killNodes();
    west.getNodes().forEach(node -> node.getMachine().getDisk().wipe());
    west.startNodes();
    scenario.runFor(Duration.ofMinutes(1));

    for (SimulatedSite site : scenario.getSites()) {
      assertThat(getDetails(site)).isEqualTo("last" + PADDING);
    }
  }

  @Test
  void onlyTheArgumentsOfARejectedUpdateAreFreed() {
    east.startWorker();
    east.getClient().startWorkflow("updated", AWAIT_RELEASE);
    for (String name : List.of(Commands.REJECTED_UPDATE_NAME, "amend")) {
      var update = scenario.getRequests().createUpdate("updated", name).toBuilder();
      update
          .getRequestBuilder()
          .getInputBuilder()
          .getHeaderBuilder()
          .putFields("padding", TextPayloads.encodeText(PADDING).getPayloads(0));
      east.getClient().call(WorkflowServiceGrpc.getUpdateWorkflowExecutionMethod(), update.build());
    }

    scenario.runFor(Duration.ofSeconds(20));

    assertThat(scenario.getLedger().getTree("updated").getPurgedHeartbeats())
        .flatMap(StoredTransition::getRecords)
        .filteredOn(TransitionRecord::hasUpdateAdmitted)
        .map(record -> record.getUpdateAdmitted().getRequest().getInput().getName())
        .containsExactly(Commands.REJECTED_UPDATE_NAME);
  }

  @Test
  void newLeaderHasTheLastDetails() {
    for (SimulatedNode node : east.getNodes()) {
      sendHeartbeat("first");
      sendHeartbeat("before the failure of " + node.getNodeId());
      scenario.runFor(Duration.ofSeconds(20));
      node.getMachine().killProcess();
      scenario.runFor(Duration.ofSeconds(10));

      assertThat(getDetails(east)).isEqualTo("before the failure of " + node.getNodeId() + PADDING);
      node.start();
      scenario.runFor(Duration.ofSeconds(20));
    }
  }

  private ByteString startActivity() {
    startReplicated(AWAIT_RELEASE);
    Command.Builder command =
        Command.newBuilder().setCommandType(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK);
    command
        .getScheduleActivityTaskCommandAttributesBuilder()
        .setActivityId("upload")
        .setTaskQueue(RequestFactory.TASK_QUEUE)
        .setStartToCloseTimeout(Durations.fromHours(1))
        .getActivityTypeBuilder()
        .setName("Upload");
    east.getClient()
        .call(
            WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(),
            RespondWorkflowTaskCompletedRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskToken(pollWorkflowTask(east).getTaskToken())
                .addCommands(command)
                .build());
    return pollActivityTask(east).getTaskToken();
  }

  private void sendHeartbeat(String text) {
    east.getClient()
        .call(
            WorkflowServiceGrpc.getRecordActivityTaskHeartbeatMethod(),
            RecordActivityTaskHeartbeatRequest.newBuilder()
                .setNamespace(Scenario.NAMESPACE)
                .setTaskToken(taskToken)
                .setDetails(TextPayloads.encodeText(text + PADDING))
                .build());
  }

  private static String getDetails(SimulatedSite site) {
    return TextPayloads.decodeText(
        site.getClient()
            .describeRun(WORKFLOW_ID, "")
            .getPendingActivities(0)
            .getHeartbeatDetails());
  }

  private static long countLargeTransitions(SimulatedSite site) {
    return site.getNodes().stream()
        .mapToLong(
            node ->
                readRows(node, PartitionTable.TRANSITION).stream()
                    .filter(row -> row.size() > PADDING.length())
                    .count())
        .max()
        .orElseThrow();
  }
}
