package dev.anabranch.tools.simulation.scenario;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_ACTIVITY_TASK_STARTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TERMINATED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_SIGNALED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_INITIATED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_TASK_COMPLETED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import dev.anabranch.tools.simulation.environment.NetworkFault;
import dev.anabranch.tools.simulation.worker.Step;
import io.temporal.api.enums.v1.EventType;
import java.time.Duration;
import java.util.Collections;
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
      Scenario.start(
          ScenarioOptions.DEFAULT.withPartitionCount(PARTITION_COUNT).withUnconfirmedMessages());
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

  @Test
  void reissuedStartAdoptsAChildWhoseInitiationIsStranded() {
    startParent(new Step.RunChild(List.of(AWAIT_ARRIVAL)));
    NetworkFault hold = leaders.holdReplicationOf(parentId);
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
    NetworkFault hold = leaders.holdReplicationOf(childId);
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
  void resultWaitsForAParentWhoseInitiationArrivesLate() {
    startParent(new Step.RunChild(List.of(AWAIT_ARRIVAL)));
    NetworkFault hold = leaders.holdReplicationOf(parentId);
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
  void childOfALosingBranchIsTerminatedWhenItsParentCloses() {
    startParent(new Step.RunChild(List.of(AWAIT_ARRIVAL)));
    NetworkFault hold = leaders.holdReplicationOf(parentId);
    startChild();
    failOver();
    west.terminateWorkflow(parentId);

    hold.heal();
    west.awaitEvents(childId, EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED, 1);
    scenario.finish();
    assertThat(countEvents(parentId, EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_INITIATED)).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void descendantsOfALosingBranchDispatchNothingUntilTheyAreAdopted(boolean areStranded) {
    int stepCount = 60;
    List<Step> steps = Collections.nCopies(stepCount, Step.runActivity(Duration.ofMillis(500)));
    Step parentDelay = new Step.Sleep(Duration.ofSeconds(50));
    startParent(parentDelay, new Step.RunChild(List.of(new Step.RunChild(steps))));
    childId = parentId + "/2";
    String grandchildId = childId + "/0";
    NetworkFault hold =
        areStranded
            ? scenario.getSite("east").holdReplication()
            : leaders.holdReplicationOf(parentId);
    startChild();
    failOver();
    west.signalWorkflow(parentId, "rival");
    hold.heal();
    scenario.runFor(Duration.ofSeconds(5));

    long startedCount = countEvents(grandchildId, EVENT_TYPE_ACTIVITY_TASK_STARTED);
    scenario.runFor(Duration.ofSeconds(40));
    assertThat(countEvents(grandchildId, EVENT_TYPE_ACTIVITY_TASK_STARTED))
        .isEqualTo(startedCount)
        .isLessThan(stepCount);

    // The re-injected signal makes the parent start the same child after its delay.

    west.awaitResult(parentId);
    scenario.finish();
    assertThat(countEvents(grandchildId, EVENT_TYPE_ACTIVITY_TASK_COMPLETED)).isEqualTo(stepCount);
  }

  @Test
  void parentClosePolicyWaitsUntilTheCloseIsOnTheWinningBranch() {
    startParent(new Step.RunChild(List.of(AWAIT_ARRIVAL)));
    startChild();
    scenario.awaitReplication();
    NetworkFault hold = leaders.holdReplicationOf(parentId);
    east.terminateWorkflow(parentId);
    failOver();
    west.signalWorkflow(parentId, "rival");
    scenario.runFor(Duration.ofSeconds(10));
    assertThat(countEvents(childId, EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED)).isZero();

    hold.heal();
    west.awaitEvents(childId, EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED, 1);
    scenario.finish();

    assertThat(countEvents(parentId, EVENT_TYPE_WORKFLOW_EXECUTION_TERMINATED)).isOne();
    assertThat(countEvents(parentId, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TERMINATED)).isZero();
  }

  @Test
  void signalIsDeliveredOnceWhenItsSenderRollsBackAndSendsItAgain() {
    east.startWorkflow(childId, AWAIT_ARRIVAL);
    startParent(new Step.SendSignal(childId, "scanned"));
    NetworkFault hold = leaders.holdReplicationOf(parentId);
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
    NetworkFault hold = leaders.holdReplicationOf(childId);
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

  /** Starts a workflow that waits for the signal {@code departed} and then runs {@code steps}. */
  private void startParent(Step... steps) {
    east.startWorkflow(parentId, ObjectArrays.concat(AWAIT_DEPARTURE, steps));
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

  private String getRunId(String workflowId) {
    return west.describeRun(workflowId, "").getWorkflowExecutionInfo().getExecution().getRunId();
  }

  private long countEvents(String workflowId, EventType type) {
    return west.getHistory(workflowId, "").stream()
        .filter(event -> event.getEventType() == type)
        .count();
  }
}
