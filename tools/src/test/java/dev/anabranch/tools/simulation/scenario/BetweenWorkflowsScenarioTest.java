package dev.anabranch.tools.simulation.scenario;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TERMINATED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_SIGNALED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_INITIATED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.server.store.WorkflowKey;
import dev.anabranch.tools.simulation.environment.NetworkFault;
import dev.anabranch.tools.simulation.environment.Route;
import dev.anabranch.tools.simulation.worker.Step;
import io.temporal.api.enums.v1.EventType;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Failovers that strand only one side of an exchange between two workflows. The two are in
 * partitions with different leaders, and one leader's replication is held.
 */
class BetweenWorkflowsScenarioTest {
  private static final int PARTITION_COUNT = 3;
  private static final Step AWAIT_DEPARTURE = new Step.AwaitSignal("departed");
  private static final Step AWAIT_ARRIVAL = new Step.AwaitSignal("arrived");

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withPartitionCount(PARTITION_COUNT));
  private final ScenarioClient east = scenario.getSite("east").getClient();
  private final ScenarioClient west = scenario.getSite("west").getClient();
  private String parentId;
  private String childId;

  @BeforeEach
  void chooseWorkflowIds() {
    scenario.runFor(Duration.ofSeconds(15));
    parentId =
        IntStream.range(0, 100)
            .mapToObj(index -> "shipment-" + index)
            .filter(id -> !findLeader(id).equals(findLeader(id + "/1")))
            .findFirst()
            .orElseThrow();
    childId = parentId + "/1";
    scenario.getSite("east").startWorker();
    scenario.getSite("west").startWorker();
  }

  @Test
  void reissuedStartAdoptsAChildWhoseInitiationIsStranded() {
    startParent(new Step.RunChild(List.of(AWAIT_ARRIVAL)));
    NetworkFault hold = holdReplicationOf(parentId);
    String childRunId = startChild();
    failOver();

    west.signalWorkflow(parentId, "departed");
    west.awaitEvents(parentId, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED, 1);
    west.signalWorkflow(childId, "arrived");
    west.awaitResult(parentId);
    hold.heal();
    scenario.finish();
    assertThat(getRunId(childId)).isEqualTo(childRunId);
    assertThat(countEvents(parentId, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED)).isOne();
  }

  @Test
  void childWhoseStartIsStrandedIsCreatedAgainOnce() {
    startParent(new Step.RunChild(List.of(new Step.Sleep(Duration.ofSeconds(20)))));
    NetworkFault hold = holdReplicationOf(childId);
    String childRunId = startChild();
    failOver();

    west.awaitResult(parentId);
    hold.heal();
    scenario.finish();
    assertThat(getRunId(childId)).isEqualTo(childRunId);
    assertThat(countEvents(parentId, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED)).isOne();
  }

  @Test
  void supersededChildIsNotHiddenByALostRunWithItsRunId() {
    startParent(new Step.RunChild(List.of(AWAIT_ARRIVAL, new Step.ContinueAsNew())));
    NetworkFault hold = scenario.getSite("east").holdReplication();
    String childRunId = startChild();
    failOver();
    west.signalWorkflow(parentId, "departed");
    west.awaitEvents(parentId, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED, 1);
    west.signalWorkflow(childId, "arrived");
    west.awaitResult(parentId);

    hold.heal();
    scenario.finish();
    for (ScenarioClient client : List.of(east, west)) {
      assertThat(client.getHistory(childId, childRunId).getLast().getEventType())
          .isEqualTo(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CONTINUED_AS_NEW);
    }
  }

  @Test
  void parentGetsAResultOnceWhenItsRecordOfItIsStranded() {
    startParent(new Step.RunChild(List.of(AWAIT_ARRIVAL)));
    startChild();
    scenario.awaitReplication();
    NetworkFault hold = holdReplicationOf(parentId);
    east.signalWorkflow(childId, "arrived");
    east.awaitResult(parentId);
    failOver();

    west.awaitResult(parentId);
    hold.heal();
    scenario.finish();
    assertThat(countEvents(parentId, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED)).isOne();
  }

  @Test
  void resultWaitsForAParentWhoseInitiationArrivesLate() {
    startParent(new Step.RunChild(List.of(AWAIT_ARRIVAL)));
    NetworkFault hold = holdReplicationOf(parentId);
    startChild();
    failOver();
    west.signalWorkflow(childId, "arrived");
    west.awaitResult(childId);
    scenario.runFor(Duration.ofSeconds(90));

    hold.heal();
    west.awaitResult(parentId);
    scenario.finish();
    assertThat(countEvents(parentId, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED)).isOne();
  }

  @Test
  void childOfALosingBranchGetsTheParentClosePolicy() {
    startParent(new Step.RunChild(List.of(AWAIT_ARRIVAL)));
    NetworkFault hold = holdReplicationOf(parentId);
    startChild();
    failOver();
    west.terminateWorkflow(parentId);

    hold.heal();
    west.awaitEvents(childId, EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED, 1);
    scenario.finish();
    assertThat(countEvents(parentId, EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_INITIATED)).isZero();
  }

  @Test
  void parentWhoseCloseRollsBackLearnsThatItsChildWasTerminated() {
    startParent(new Step.RunChild(List.of(AWAIT_ARRIVAL)));
    startChild();
    scenario.awaitReplication();
    NetworkFault hold = holdReplicationOf(parentId);
    east.terminateWorkflow(parentId);
    east.awaitEvents(childId, EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED, 1);
    failOver();

    west.awaitEvents(parentId, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TERMINATED, 1);
    hold.heal();
    scenario.finish();
    assertThat(countEvents(parentId, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TERMINATED)).isOne();
  }

  @Test
  void signalIsDeliveredOnceWhenItsSenderRollsBackAndSendsItAgain() {
    east.startWorkflow(childId, AWAIT_ARRIVAL);
    startParent(new Step.SendSignal(childId, "scanned"));
    NetworkFault hold = holdReplicationOf(parentId);
    east.signalWorkflow(parentId, "departed");
    east.awaitResult(parentId);
    failOver();

    west.signalWorkflow(parentId, "departed");
    west.awaitResult(parentId);
    hold.heal();
    scenario.finish();
    assertThat(countEvents(childId, EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED)).isOne();
  }

  @Test
  void senderRetriesWhileTheStartOfItsTargetMayBeStranded() {
    startParent(new Step.SendSignal(childId, "arrived"));
    NetworkFault hold = holdReplicationOf(childId);
    east.startWorkflow(childId, AWAIT_ARRIVAL);
    failOver();
    west.signalWorkflow(parentId, "departed");
    scenario.runFor(Duration.ofSeconds(20));

    hold.heal();
    west.awaitResult(parentId);
    assertThat(countEvents(parentId, EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_SIGNALED)).isOne();
    west.awaitResult(childId);
    scenario.finish();
  }

  /** Starts a workflow that waits for the signal {@code departed} and then runs {@code step}. */
  private void startParent(Step step) {
    east.startWorkflow(parentId, AWAIT_DEPARTURE, step);
    east.awaitEvents(parentId, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 1);
    scenario.awaitReplication();
  }

  private String startChild() {
    east.signalWorkflow(parentId, "departed");
    east.awaitEvents(parentId, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED, 1);
    return east.describeRun(childId, "").getWorkflowExecutionInfo().getExecution().getRunId();
  }

  private void failOver() {
    scenario.runFor(Duration.ofSeconds(2));
    west.failOverByForce();
  }

  private NetworkFault holdReplicationOf(String workflowId) {
    NodeId leader = findLeader(workflowId);
    return scenario
        .getNetwork()
        .holdFrames(Route.matchReplication().and(route -> route.source().equals(leader)));
  }

  private NodeId findLeader(String workflowId) {
    String namespaceId = east.describeNamespace().getNamespace().getId();
    GroupId group = new WorkflowKey(namespaceId, workflowId).getGroupId(PARTITION_COUNT);
    return scenario
        .getSite("east")
        .getNodes()
        .getFirst()
        .findNode()
        .getMembership()
        .getRouter()
        .findLeader("east", group);
  }

  private String getRunId(String workflowId) {
    return west.describeRun(workflowId, "").getWorkflowExecutionInfo().getExecution().getRunId();
  }

  private long countEvents(String workflowId, EventType type) {
    return west.getHistory(workflowId, "").stream()
        .filter(event -> event.getEventType() == type)
        .count();
  }
}
