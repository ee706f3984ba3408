package dev.anabranch.systemtest.children;

import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TERMINATED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCELED;
import static io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.getRequestCancelWorkflowExecutionMethod;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.cluster.consensus.GroupId;
import dev.anabranch.cluster.transport.NodeId;
import dev.anabranch.server.partition.store.WorkflowKey;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.environment.Route;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.DeclaredLoss;
import dev.anabranch.systemtest.fixture.ThreeSiteFixture;
import io.temporal.api.history.v1.HistoryEvent;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A declaration at west rolls back the parent's receipt of a child's result. */
class RolledBackChildResultTest extends ThreeSiteFixture {
  private static final int PARENT_PARTITION = 0;
  private static final int CHILD_PARTITION = 1;
  private static final Step RUN_CHILD = new Step.RunChild(List.of(AWAIT_RELEASE));
  private static final String RESULT = "result";

  private final String parentId;
  private final String childId;

  RolledBackChildResultTest() {
    super(OPTIONS.withNodesPerSite(3).withPartitionCount(2));
    String namespaceId = west.getClient().describeNamespace().getNamespace().getId();
    parentId =
        IntStream.range(0, 100)
            .mapToObj(number -> "parent-" + number)
            .filter(id -> new WorkflowKey(namespaceId, id).getPartitionIndex(2) == PARENT_PARTITION)
            .filter(
                id ->
                    new WorkflowKey(namespaceId, id + "/0").getPartitionIndex(2) == CHILD_PARTITION)
            .findFirst()
            .orElseThrow();
    childId = parentId + "/0";
  }

  @Test
  void parentGetsTheResultOfTheChildsWinningBranch() {
    completeChildWithoutWest();
    forkParent();
    west.getClient().signalWorkflow(childId, "rival");

    DeclaredLoss.returnLostSites(scenario);

    assertThat(west.getClient().describeRun(childId, "").getWorkflowExecutionInfo().hasCloseTime())
        .isFalse();
    assertThat(listCompletionEvents()).isEmpty();
    west.getClient().terminateWorkflow(childId);
    west.getClient().awaitEvents(parentId, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_TERMINATED, 1);
    finishScenario();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 60, 400})
  void parentGetsTheResultOfAChildWhoseTailIsDelayed(int delaySeconds) {
    completeChildWithoutWest();
    forkParent();

    NetworkFault cut = returnSitesWithoutChildTail();
    scenario.runFor(Duration.ofSeconds(delaySeconds));
    cut.heal();
    DeclaredLoss.returnLostSites(scenario);
    west.startWorker();

    west.getClient().awaitResult(parentId);
    assertThat(listCompletionEvents()).hasSize(1);
    finishScenario();
  }

  @ParameterizedTest
  @CsvSource({"0, false", "60, false", "0, true", "60, true"})
  void laterSignalFollowsTheResult(int delaySeconds, boolean isChildDeleted) {
    completeChildAndSignalParent();
    if (isChildDeleted) {
      deleteRun(east, childId, "");
      scenario.runFor(Duration.ofSeconds(5));
    }
    forkParent();

    NetworkFault cut = returnSitesWithoutChildTail();
    scenario.runFor(Duration.ofSeconds(delaySeconds));
    cut.heal();
    DeclaredLoss.returnLostSites(scenario);

    assertThat(listParentInputs()).containsExactly("rival", RESULT, "later");
    finishScenario();
  }

  /** The child stays open until the test releases it, which a parent can do after its signal. */
  @Test
  void laterSignalDoesNotWaitForAChildThatHasForked() {
    completeChildAndSignalParent();
    forkParent();
    west.getClient().signalWorkflow(childId, "rival");

    returnSitesWithoutChildTail();
    scenario.runFor(Duration.ofSeconds(30));

    assertThat(listParentInputs()).containsExactly("rival", "later");
    DeclaredLoss.returnLostSites(scenario);
    west.startWorker();
    west.getClient().awaitResult(parentId);
    assertThat(listParentInputs()).containsExactly("rival", "later", RESULT);
    finishScenario();
  }

  @Test
  void laterSignalStopsWaitingForAStalledTail() {
    completeChildAndSignalParent();
    forkParent();

    returnSitesWithoutChildTail();
    scenario.runFor(Duration.ofMinutes(4));
    assertThat(listParentInputs()).containsExactly("rival");
    scenario.runFor(Duration.ofMinutes(2));

    assertThat(listParentInputs()).containsExactly("rival", "later");
    DeclaredLoss.returnLostSites(scenario);
    west.startWorker();
    west.getClient().awaitResult(parentId);
    assertThat(listParentInputs()).containsExactly("rival", "later", RESULT);
    finishScenario();
  }

  @Test
  void parentDoesNotCloseBeforeASignalThatWaitsForTheChildsTail() {
    completeChildAndSignalParent();
    forkParent();
    returnSitesWithoutChildTail();
    scenario.runFor(Duration.ofSeconds(30));

    west.getClient()
        .call(
            getRequestCancelWorkflowExecutionMethod(),
            scenario.getRequests().createCancel(parentId));
    west.startWorker();
    west.getClient().awaitEvents(parentId, EVENT_TYPE_WORKFLOW_EXECUTION_CANCELED, 1);

    assertThat(listParentInputs()).contains("later");
    finishScenario();
  }

  @Test
  void parentGetsTheRolledBackResultOfADeletedChild() {
    completeChildWithoutWest();
    deleteRun(east, childId, "");
    scenario.runFor(Duration.ofSeconds(5));
    forkParent();

    DeclaredLoss.returnLostSites(scenario);

    assertThat(listCompletionEvents()).hasSize(1);
    finishScenario();
  }

  @Test
  @ExpectedToFail(
      value = "The parent's tail has the result, and wins without the child's",
      withExceptions = AssertionError.class)
  void parentHasNoResultOfAChildWhoseCloseHasRolledBack() {
    completeChildWithoutWest();

    DeclaredLoss.rollBackWorkflow(scenario, west.getName(), childId);

    boolean isChildClosed =
        west.getClient().describeRun(childId, "").getWorkflowExecutionInfo().hasCloseTime();
    assertThat(listCompletionEvents()).hasSize(isChildClosed ? 1 : 0);
  }

  @Test
  @ExpectedToFail(
      value = "The parent's partition had replicated the result, and the child's lacks the close",
      withExceptions = AssertionError.class)
  void parentHasNoResultOfAChildWhoseCloseIsLost() {
    startReplicatedParent(RUN_CHILD);
    scenario
        .getNetwork()
        .holdFrames(Route.matchReplication().and(Route.matchNode(getWestLeader(CHILD_PARTITION))));
    east.getClient().signalWorkflow(childId, "release");
    west.getClient().awaitResult(parentId);

    DeclaredLoss.declareOtherSitesLost(scenario, west.getName());
    west.getClient().terminateWorkflow(childId);
    scenario.runFor(Duration.ofSeconds(60));

    assertThat(listCompletionEvents()).isEmpty();
  }

  @Test
  void tailsOfAParentAndItsChildWinIfNobodyHasWrittenToThem() {
    completeChildWithoutWest();
    DeclaredLoss.declareOtherSitesLost(scenario, west.getName());
    scenario.runFor(Duration.ofSeconds(15));

    DeclaredLoss.returnLostSites(scenario);

    assertThat(listRollbacks(west)).isEmpty();
    assertThat(listCompletionEvents()).hasSize(1);
    finishScenario();
  }

  @Test
  void laterSignalDoesNotShareTheTaskOfTheResult() {
    completeChildAndSignalParent();

    verifyTaskBetweenResultAndSignal();
  }

  @Test
  @ExpectedToFail(
      value = "Only a client's signal has a task position and waits for an earlier task",
      withExceptions = AssertionError.class)
  void laterSignalOfAWorkflowDoesNotShareTheTaskOfTheResult() {
    releaseChildWithoutWest(RUN_CHILD, new Step.AwaitSignal("later"));
    east.getClient().awaitEvents(parentId, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED, 1);
    east.getClient().startWorkflow("sender", new Step.SendSignal(parentId, "later"));
    scenario.runFor(Duration.ofSeconds(5));

    verifyTaskBetweenResultAndSignal();
  }

  private void verifyTaskBetweenResultAndSignal() {
    forkParent();
    west.startWorker();

    DeclaredLoss.returnLostSites(scenario);

    assertThat(
            west.getClient().getHistory(parentId, "").stream()
                .dropWhile(event -> !event.hasChildWorkflowExecutionCompletedEventAttributes())
                .takeWhile(event -> !event.hasWorkflowExecutionSignaledEventAttributes()))
        .anyMatch(HistoryEvent::hasWorkflowTaskStartedEventAttributes);
  }

  private void completeChildWithoutWest() {
    releaseChildWithoutWest(RUN_CHILD);
    east.getClient().awaitResult(parentId);
    scenario.runFor(Duration.ofSeconds(5));
  }

  private void completeChildAndSignalParent() {
    releaseChildWithoutWest(RUN_CHILD, new Step.AwaitSignal("later"));
    east.getClient().awaitEvents(parentId, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED, 1);
    east.getClient().signalWorkflow(parentId, "later");
    scenario.runFor(Duration.ofSeconds(5));
  }

  private void startReplicatedParent(Step... parentSteps) {
    east.startWorker();
    east.getClient().startWorkflow(parentId, parentSteps);
    east.getClient().awaitEvents(parentId, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED, 1);
    scenario.runFor(Duration.ofSeconds(15));
  }

  private void releaseChildWithoutWest(Step... parentSteps) {
    startReplicatedParent(parentSteps);
    DeclaredLoss.holdReplicationTo(scenario, west.getName());
    east.getClient().signalWorkflow(childId, "release");
  }

  private NetworkFault returnSitesWithoutChildTail() {
    scenario.healFaults();
    NodeId childLeader = getWestLeader(CHILD_PARTITION);
    assertThat(getWestLeader(PARENT_PARTITION)).isNotEqualTo(childLeader);
    return scenario
        .getNetwork()
        .cutRoutes(Route.matchReplication().and(Route.matchNode(childLeader)));
  }

  /** Returns the names of the parent's signals, and {@link #RESULT} for the child's completion. */
  private List<String> listParentInputs() {
    return west.getClient().getHistory(parentId, "").stream()
        .map(
            event ->
                event.hasChildWorkflowExecutionCompletedEventAttributes()
                    ? RESULT
                    : event.getWorkflowExecutionSignaledEventAttributes().getSignalName())
        .filter(name -> !name.isEmpty())
        .toList();
  }

  /** Lets the check of pending children finish, which finds the child open. */
  private void forkParent() {
    DeclaredLoss.declareOtherSitesLost(scenario, west.getName());
    west.getClient().signalWorkflow(parentId, "rival");
    scenario.runFor(Duration.ofSeconds(15));
  }

  private List<HistoryEvent> listCompletionEvents() {
    return west.getClient().getHistory(parentId, "").stream()
        .filter(event -> event.getEventType() == EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED)
        .toList();
  }

  private NodeId getWestLeader(int partitionIndex) {
    return requireNonNull(west.getNodes().getFirst().findNode())
        .getReplicaHost()
        .getStatuses()
        .stream()
        .filter(status -> status.group().equals(GroupId.forPartition(partitionIndex)))
        .map(status -> requireNonNull(status.leader()))
        .findFirst()
        .orElseThrow();
  }
}
