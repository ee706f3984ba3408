package dev.anabranch.systemtest.children;

import static dev.anabranch.systemtest.fixture.ManualTasks.assertNoTask;
import static dev.anabranch.systemtest.fixture.ManualTasks.completeTask;
import static dev.anabranch.systemtest.fixture.ManualTasks.createChildStart;
import static dev.anabranch.systemtest.fixture.ManualTasks.createContinueAsNew;
import static dev.anabranch.systemtest.fixture.ManualTasks.createSignal;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_SIGNALED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED;
import static org.assertj.core.api.Assertions.assertThat;

import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.environment.NetworkFault;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.worker.Step;
import dev.anabranch.systemtest.fixture.ManualTasks;
import dev.anabranch.systemtest.fixture.PartitionLeaders;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.enums.v1.WorkflowIdReusePolicy;
import io.temporal.api.history.v1.HistoryEvent;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A branch that can still lose starts no child and signals no workflow. */
final class UnconfirmedMessageScenarioTest {
  private static final int PARTITION_COUNT = 3;
  private static final Duration DELIVERY_DELAY = Duration.ofSeconds(5);

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withPartitionCount(PARTITION_COUNT));
  private final ScenarioClient east = scenario.getSite("east").getClient();
  private final ScenarioClient west = scenario.getSite("west").getClient();
  private PartitionLeaders leaders;
  private String senderId;
  private String targetId;

  @BeforeEach
  void startSender() {
    scenario.runFor(Duration.ofSeconds(15));
    leaders = new PartitionLeaders(scenario, PARTITION_COUNT);
    senderId = "sender";
    targetId =
        IntStream.range(0, 100)
            .mapToObj(index -> "target-" + index)
            .filter(id -> !leaders.findLeader(id).equals(leaders.findLeader(senderId)))
            .findFirst()
            .orElseThrow();
    ManualTasks.startWorkflow(scenario, senderId, "sender");
    scenario.awaitReplication();
  }

  @Test
  void signalArrivesOnceIfTheWinnerSendsItInItsNextRun() {
    ManualTasks.startWorkflow(scenario, targetId, "target");
    NetworkFault hold = leaders.holdReplicationOf(senderId);
    east.signalWorkflow(senderId, "invoice");
    completeTask(east, "sender", List.of(createSignal(targetId, "credit")));
    failOver();
    completeTask(west, "sender", List.of(createContinueAsNew()));
    hold.heal();
    west.awaitEvents(senderId, EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED, 1);

    completeTask(west, "sender", List.of(createSignal(targetId, "credit")));

    assertSingleSignal(senderId, targetId);
  }

  @Test
  void signalOfTheWinnerIsNotTakenForALostOneToAnEarlierRun() {
    ManualTasks.startWorkflow(scenario, targetId, "target");
    NetworkFault hold = leaders.holdReplicationOf(senderId);
    completeTask(east, "sender", List.of(createSignal(targetId, "credit")));
    failOver();
    west.signalWorkflow(senderId, "fork");
    hold.heal();
    west.terminateWorkflow(targetId);
    west.startWorkflow(targetId);

    completeTask(west, "sender", List.of(createSignal(targetId, "credit")));

    assertSingleSignal(senderId, targetId);
  }

  @Test
  void signalOfTheWinnerIsNotTakenForALostOneWithAnotherHeader() {
    ManualTasks.startWorkflow(scenario, targetId, "target");
    NetworkFault hold = leaders.holdReplicationOf(senderId);
    completeTask(east, "sender", List.of(createSignal(targetId, "credit")));
    failOver();
    west.signalWorkflow(senderId, "fork");
    hold.heal();
    Command.Builder signal = createSignal(targetId, "credit").toBuilder();
    signal
        .getSignalExternalWorkflowExecutionCommandAttributesBuilder()
        .getHeaderBuilder()
        .putFields("tenant", Payload.getDefaultInstance());

    completeTask(west, "sender", List.of(signal.build()));

    assertSingleSignal(senderId, targetId);
    assertThat(west.getHistory(targetId, ""))
        .anyMatch(
            event ->
                event
                    .getWorkflowExecutionSignaledEventAttributes()
                    .getHeader()
                    .containsFields("tenant"));
  }

  @Test
  void strandedCancellationSparesALaterChain() {
    ManualTasks.startWorkflow(scenario, targetId, "target");
    NetworkFault hold = leaders.holdReplicationOf(senderId);
    completeTask(east, "sender", List.of(ManualTasks.createCancellation(targetId)));
    failOver();
    west.signalWorkflow(senderId, "fork");
    west.terminateWorkflow(targetId);
    west.startWorkflow(targetId);

    hold.heal();
    scenario.finish();

    assertThat(west.getHistory(targetId, ""))
        .noneMatch(HistoryEvent::hasWorkflowExecutionCancelRequestedEventAttributes);
  }

  @Test
  void senderLearnsOfItsCancellationOnlyOnceThatCannotRollBack() {
    ManualTasks.startWorkflow(scenario, targetId, "target");
    scenario.runFor(DELIVERY_DELAY);
    NetworkFault hold = leaders.holdReplicationOf(targetId);
    completeTask(east, "sender", List.of(ManualTasks.createCancellation(targetId)));
    east.awaitEvents(targetId, EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED, 1);
    scenario.runFor(DELIVERY_DELAY);

    assertThat(east.getHistory(senderId, ""))
        .noneMatch(HistoryEvent::hasExternalWorkflowExecutionCancelRequestedEventAttributes);

    hold.heal();
    east.awaitEvents(
        senderId, EventType.EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_CANCEL_REQUESTED, 1);
  }

  @Test
  void parentLearnsOfATerminatingChildStartOnlyOnceThatCannotRollBack() {
    NetworkFault hold = leaders.holdReplicationOf(targetId);
    Command.Builder start = createChildStart(targetId, "child").toBuilder();
    start
        .getStartChildWorkflowExecutionCommandAttributesBuilder()
        .setWorkflowIdReusePolicy(
            WorkflowIdReusePolicy.WORKFLOW_ID_REUSE_POLICY_TERMINATE_IF_RUNNING);
    completeTask(east, "sender", List.of(start.build()));
    scenario.runFor(DELIVERY_DELAY);

    assertThat(east.getHistory(targetId, "")).isNotEmpty();
    assertThat(east.getHistory(senderId, ""))
        .noneMatch(HistoryEvent::hasChildWorkflowExecutionStartedEventAttributes);

    hold.heal();
    east.awaitEvents(senderId, EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED, 1);
  }

  @Test
  void parentLearnsOfTheCancellationOfItsChildOnlyOnceThatCannotRollBack() {
    NetworkFault hold = leaders.holdReplicationOf(targetId);
    Command.Builder cancellation = ManualTasks.createCancellation(targetId).toBuilder();
    cancellation
        .getRequestCancelExternalWorkflowExecutionCommandAttributesBuilder()
        .setChildWorkflowOnly(true);

    completeTask(
        east, "sender", List.of(createChildStart(targetId, "child"), cancellation.build()));
    scenario.runFor(DELIVERY_DELAY);

    assertThat(east.getHistory(senderId, ""))
        .noneMatch(HistoryEvent::hasExternalWorkflowExecutionCancelRequestedEventAttributes);

    hold.heal();
    east.awaitEvents(
        senderId, EventType.EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_CANCEL_REQUESTED, 1);
  }

  @Test
  void childOfAStrandedParentGetsNoTask() {
    leaders.holdReplicationOf(senderId);
    completeTask(east, "sender", List.of(createChildStart(targetId, "child")));
    failOver();

    assertNoTask(scenario, west, "child");
  }

  @Test
  void signalOfAChildArrivesOnceIfTheWinnerStartsAnotherChild() {
    ManualTasks.startWorkflow(scenario, "receiver", "receiver");
    scenario.awaitReplication();
    NetworkFault hold = leaders.holdReplicationOf(senderId);
    scenario.getSite("east").startWorker();
    scenario.getSite("west").startWorker();
    Step signal = new Step.SendSignal("receiver", "file");
    completeTask(east, "sender", List.of(createScriptedChildStart(signal)));
    failOver();
    west.signalWorkflow(senderId, "fork");
    hold.heal();
    scenario.runFor(DELIVERY_DELAY);

    completeTask(west, "sender", List.of(createScriptedChildStart(signal, Step.runActivity())));
    west.awaitEvents(senderId, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_COMPLETED, 1);

    assertSingleSignal(targetId, "receiver");
  }

  private Command createScriptedChildStart(Step... steps) {
    Command.Builder command = createChildStart(targetId, "child").toBuilder();
    command
        .getStartChildWorkflowExecutionCommandAttributesBuilder()
        .setTaskQueue(RequestFactory.TASK_QUEUE)
        .setInput(scenario.getScripts().registerScript(List.of(steps)));
    return command.build();
  }

  private void failOver() {
    scenario.runFor(DELIVERY_DELAY);
    west.failOverByForce();
  }

  private void assertSingleSignal(String sourceId, String receiverId) {
    west.awaitEvents(sourceId, EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_SIGNALED, 1);
    scenario.finish();
    assertThat(west.getHistory(receiverId, ""))
        .filteredOn(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
        .hasSize(1);
  }
}
