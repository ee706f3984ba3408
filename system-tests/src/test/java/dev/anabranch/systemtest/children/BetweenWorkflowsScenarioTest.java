package dev.anabranch.systemtest.children;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_SIGNALED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import dev.anabranch.protocol.transition.TransitionRecord;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.PartitionLeaders;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  private final PartitionLeaders leaders = new PartitionLeaders(scenario, PARTITION_COUNT);
  private String parentId;
  private String childId;

  @BeforeEach
  void chooseWorkflowIds() {
    scenario.runFor(Duration.ofSeconds(15));
    parentId =
        IntStream.range(0, 100)
            .mapToObj(index -> "shipment-" + index)
            .filter(id -> !leaders.findLeader(id).equals(leaders.findLeader(id + "/1")))
            .filter(id -> !leaders.findLeader(id).equals(leaders.findLeader(id + "/2")))
            .findFirst()
            .orElseThrow();
    childId = parentId + "/1";
    scenario.getSite("east").startWorker();
    scenario.getSite("west").startWorker();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void parentWhoseInitiationIsStrandedStartsOneChild(boolean isTailFirst) {
    startParent(new Step.RunChild(List.of(Step.runActivity())));
    NetworkFault hold = strandNextCommand();
    assertThat(hasTree(childId)).isFalse();

    west.signalWorkflow(parentId, isTailFirst ? "rival" : "departed");
    scenario.runFor(Duration.ofSeconds(5));
    hold.heal();
    west.awaitResult(parentId);
    scenario.finish();

    assertThat(countEvents(parentId, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED)).isOne();
    assertThat(
            scenario.getLedger().getTree(childId).getTransitions().stream()
                .flatMap(each -> each.getRecords().stream()))
        .filteredOn(TransitionRecord::hasRunStarted)
        .hasSize(1);
  }

  @Test
  void childWhoseStartIsStrandedIsCreatedAgainOnce() {
    startParent(new Step.RunChild(List.of(new Step.Sleep(Duration.ofSeconds(20)))));
    NetworkFault hold = leaders.holdReplicationOf(childId);
    String childRunId = startUnconfirmedChild();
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
    NetworkFault hold = leaders.holdReplicationOf(childId);
    String childRunId = startUnconfirmedChild();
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
    NetworkFault hold = leaders.holdReplicationOf(parentId);
    east.signalWorkflow(childId, "arrived");
    east.awaitResult(parentId);
    failOver();

    west.awaitResult(parentId);
    hold.heal();
    scenario.finish();
    assertThat(countEvents(parentId, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED)).isOne();
  }

  @Test
  void childStartsWhenItsStrandedInitiationWins() {
    startParent(new Step.RunChild(List.of()));
    NetworkFault hold = strandNextCommand();

    scenario.runFor(Duration.ofSeconds(90));
    hold.heal();
    west.awaitResult(parentId);
    scenario.finish();

    assertThat(countEvents(parentId, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED)).isOne();
  }

  @Test
  void losingBranchStartsNoChild() {
    startParent(new Step.RunChild(List.of(AWAIT_ARRIVAL)));
    NetworkFault hold = strandNextCommand();

    west.terminateWorkflow(parentId);
    hold.heal();
    scenario.finish();

    assertThat(hasTree(childId)).isFalse();
  }

  @Test
  void parentClosePolicyIsAppliedAgainWithoutTheTailThatHasItsEffect() {
    startParent(new Step.RunChild(List.of(AWAIT_ARRIVAL)));
    startChild();
    scenario.awaitReplication();
    leaders.holdReplicationOf(childId);
    east.terminateWorkflow(parentId);
    east.awaitEvents(childId, EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED, 1);

    failOver();
    west.awaitEvents(childId, EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED, 1);
    scenario.finish();

    assertThat(countEvents(childId, EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED)).isOne();
  }

  @Test
  void signalIsDeliveredOnceWhenItsSenderRollsBackAndSendsItAgain() {
    east.startWorkflow(childId, AWAIT_ARRIVAL);
    startParent(new Step.SendSignal(childId, "scanned"));
    NetworkFault hold = strandNextCommand();

    west.signalWorkflow(parentId, "departed");
    west.awaitResult(parentId);
    hold.heal();
    scenario.finish();
    assertThat(countEvents(childId, EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED)).isOne();
  }

  @Test
  void senderRetriesWhileTheStartOfItsTargetMayBeStranded() {
    startParent(new Step.SendSignal(childId, "arrived"));
    NetworkFault hold = leaders.holdReplicationOf(childId);
    east.startWorkflow(childId, AWAIT_ARRIVAL);
    failOver();
    west.signalWorkflow(parentId, "departed");
    scenario.runFor(Duration.ofMinutes(5));

    hold.heal();
    west.awaitResult(parentId);
    assertThat(countEvents(parentId, EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_SIGNALED)).isOne();
    west.awaitResult(childId);
    scenario.finish();
  }

  @Test
  void parentClosePolicyWaitsUntilTheStartOfTheChildIsConfirmed() {
    startParent(new Step.RunChild(List.of(AWAIT_ARRIVAL)));
    NetworkFault hold = leaders.holdReplicationOf(childId);
    startUnconfirmedChild();

    east.terminateWorkflow(parentId);
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(east.getHistory(childId, ""))
        .noneMatch(HistoryEvent::hasWorkflowExecutionTerminatedEventAttributes);

    hold.heal();
    east.awaitEvents(childId, EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED, 1);
    scenario.finish();
  }

  @Test
  void repeatedStartDoesNotReturnAnUnconfirmedResult() {
    startParent(new Step.RunChild(List.of(AWAIT_ARRIVAL)));
    startChild();
    long taskEventId =
        east.awaitEvents(parentId, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 3).getLast().getEventId();
    NetworkFault hold = leaders.holdReplicationOf(childId);
    east.signalWorkflow(childId, "arrived");
    east.awaitResult(childId);

    // The reset run starts the child again, and gets its result in the reply.
    east.call(
        WorkflowServiceGrpc.getResetWorkflowExecutionMethod(),
        scenario
            .getRequests()
            .createReset(RequestFactory.createExecution(parentId, ""), taskEventId));
    scenario.runFor(Duration.ofSeconds(5));

    assertThat(east.getHistory(parentId, ""))
        .noneMatch(HistoryEvent::hasChildWorkflowExecutionCompletedEventAttributes);
    hold.heal();
    east.awaitEvents(parentId, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED, 1);
  }

  /** Starts a workflow that waits for the signal {@code departed} and then runs {@code steps}. */
  private void startParent(Step... steps) {
    east.startWorkflow(parentId, ObjectArrays.concat(AWAIT_DEPARTURE, steps));
    east.awaitEvents(parentId, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 1);
    scenario.awaitReplication();
  }

  private void startChild() {
    east.signalWorkflow(parentId, "departed");
    east.awaitEvents(parentId, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED, 1);
  }

  /** The parent does not learn of the start. */
  private String startUnconfirmedChild() {
    east.signalWorkflow(parentId, "departed");
    scenario.runFor(Duration.ofSeconds(5));
    assertThat(east.getHistory(parentId, ""))
        .noneMatch(HistoryEvent::hasChildWorkflowExecutionStartedEventAttributes);
    return east.describeRun(childId, "").getWorkflowExecutionInfo().getExecution().getRunId();
  }

  private NetworkFault strandNextCommand() {
    NetworkFault hold = leaders.holdReplicationOf(parentId);
    east.signalWorkflow(parentId, "departed");
    east.awaitEvents(parentId, EVENT_TYPE_WORKFLOW_TASK_COMPLETED, 2);
    failOver();
    return hold;
  }

  private boolean hasTree(String workflowId) {
    return scenario.getLedger().getTrees().stream()
        .anyMatch(tree -> tree.getWorkflowId().equals(workflowId));
  }

  private void failOver() {
    scenario.runFor(Duration.ofSeconds(2));
    west.failOverByForce();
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
