package dev.anabranch.systemtest.children;

import static dev.anabranch.systemtest.fixture.ManualTasks.completeTask;
import static dev.anabranch.systemtest.fixture.ManualTasks.createCancellation;
import static dev.anabranch.systemtest.fixture.ManualTasks.createChildStart;
import static dev.anabranch.systemtest.fixture.ManualTasks.createCompletion;
import static dev.anabranch.systemtest.fixture.ManualTasks.createSignal;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_CANCEL_REQUESTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_SIGNALED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION_FAILED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED;
import static io.temporal.api.enums.v1.EventType.EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.util.Durations;
import dev.anabranch.protocol.admin.AdminServiceGrpc;
import dev.anabranch.protocol.admin.UpdateNamespaceRequest;
import dev.anabranch.simulator.client.RequestFactory;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.ActivityType;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.CommandType;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The reply to a workflow's signal or cancellation stands through a failover. */
final class MessageGuaranteeTest {
  private static final String SENDER_ID = "sender";
  private static final String TARGET_ID = "target";
  private static final Duration DELIVERY_DELAY = Duration.ofSeconds(5);

  /** Exceeds the number of outbox senders that one partition runs. */
  private static final int SENDER_COUNT = 1_100;

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withNodesPerSite(1).withPartitionCount(1));
  private final ScenarioClient east = scenario.getSite("east").getClient();
  private final ScenarioClient west = scenario.getSite("west").getClient();

  @Test
  void signalsWaitForAStrandedTargetWithoutOccupyingSenders() {
    strandStartOfTarget();
    for (int index = 0; index < SENDER_COUNT; index++) {
      issueCommands(west, SENDER_ID + index, createSignal(TARGET_ID, "scan"));
    }

    issueCommands(west, SENDER_ID, createChildStart("leg", "Leg"));
    west.awaitEvents(SENDER_ID, EVENT_TYPE_CHILD_WORKFLOW_EXECUTION_STARTED, 1);
    scenario.runFor(Duration.ofMinutes(2));
    scenario.healFaults();

    west.awaitEvents(TARGET_ID, EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED, SENDER_COUNT);
    west.awaitEvents(SENDER_ID + 0, EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_SIGNALED, 1);
  }

  @Test
  void waitingSignalsKeepTheirOrderAndReachARunOfTheNewSite() {
    strandStartOfTarget();
    issueCommands(
        west, SENDER_ID, createSignal(TARGET_ID, "first"), createSignal(TARGET_ID, "second"));
    scenario.runFor(Duration.ofMinutes(3));

    west.startWorkflow(TARGET_ID);
    west.signalWorkflow(SENDER_ID, "command");
    completeTask(west, SENDER_ID, List.of(createSignal(TARGET_ID, "third")));
    scenario.runFor(DELIVERY_DELAY);
    scenario.finish();

    assertThat(west.getHistory(TARGET_ID, ""))
        .filteredOn(HistoryEvent::hasWorkflowExecutionSignaledEventAttributes)
        .map(event -> event.getWorkflowExecutionSignaledEventAttributes().getSignalName())
        .containsExactly("first", "second", "third");
  }

  @Test
  void signalToAMissingWorkflowFailsOnlyWhenTheLagWindowCloses() {
    strandStartOfTarget();
    issueCommands(west, SENDER_ID, createSignal("missing", "scan"));
    scenario.runFor(Duration.ofMinutes(20));
    assertThat(listEventTypes(west, SENDER_ID))
        .doesNotContain(EVENT_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION_FAILED);

    scenario.healFaults();

    west.awaitEvents(SENDER_ID, EVENT_TYPE_SIGNAL_EXTERNAL_WORKFLOW_EXECUTION_FAILED, 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancellationReachesTheRunOfAStrandedSignalWithStart(boolean hasClosedRun) {
    if (hasClosedRun) {
      issueCommands(east, TARGET_ID, createCompletion());
      scenario.awaitReplication();
    }
    scenario.getSite("east").holdReplication();
    east.call(
        WorkflowServiceGrpc.getSignalWithStartWorkflowExecutionMethod(),
        scenario
            .getRequests()
            .createSignalWithStart(
                TARGET_ID, scenario.getScripts().registerScript(List.of()), "scan"));
    west.failOverByForce();

    issueCommands(west, SENDER_ID, createCancellation(TARGET_ID));
    scenario.runFor(DELIVERY_DELAY);
    assertThat(listEventTypes(west, SENDER_ID))
        .doesNotContain(EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_CANCEL_REQUESTED);
    scenario.finish();

    west.awaitEvents(SENDER_ID, EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_CANCEL_REQUESTED, 1);
    assertThat(listEventTypes(west, TARGET_ID))
        .contains(
            EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED, EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED);
  }

  @Test
  void replyWaitsForTheConfirmationOfTheEffect() {
    east.startWorkflow(TARGET_ID);
    issueCommands(east, SENDER_ID, createSignal(TARGET_ID, "scan"));
    scenario.runAfterNextCommit(scenario.getSite("east")::holdReplication);
    scenario.runFor(DELIVERY_DELAY);

    assertThat(listEventTypes(east, TARGET_ID)).contains(EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED);
    assertThat(listEventTypes(east, SENDER_ID))
        .doesNotContain(EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_SIGNALED);

    west.failOverByForce();
    west.awaitEvents(SENDER_ID, EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_SIGNALED, 1);
    scenario.finish();
    assertThat(listEventTypes(west, TARGET_ID))
        .containsOnlyOnce(EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED);
  }

  @Test
  void cancellationIsABarrierForTheActivitiesOfItsTarget() {
    east.startWorkflow(TARGET_ID);
    scenario.awaitReplication();
    issueCommands(east, SENDER_ID, createCancellation(TARGET_ID));
    scenario.runAfterNextCommit(scenario.getSite("east")::holdReplication);
    east.awaitEvents(TARGET_ID, EVENT_TYPE_WORKFLOW_EXECUTION_CANCEL_REQUESTED, 1);
    Command.Builder refund =
        Command.newBuilder().setCommandType(CommandType.COMMAND_TYPE_SCHEDULE_ACTIVITY_TASK);
    refund
        .getScheduleActivityTaskCommandAttributesBuilder()
        .setActivityId("1")
        .setActivityType(ActivityType.newBuilder().setName("refund"))
        .setTaskQueue(RequestFactory.TASK_QUEUE)
        .setStartToCloseTimeout(Durations.fromMinutes(1));
    completeTask(east, RequestFactory.TASK_QUEUE.getName(), List.of(refund.build()));

    var poll =
        east.getChannel()
            .call(
                WorkflowServiceGrpc.getPollActivityTaskQueueMethod(),
                PollActivityTaskQueueRequest.newBuilder()
                    .setNamespace(Scenario.NAMESPACE)
                    .setTaskQueue(RequestFactory.TASK_QUEUE)
                    .build(),
                Duration.ofSeconds(50));
    scenario.runFor(DELIVERY_DELAY);
    assertThat(poll).isNotDone();

    scenario.healFaults();
    scenario.waitUntil("the end of the poll", poll::isDone);
    assertThat(poll.join().getActivityType().getName()).isEqualTo("refund");
  }

  @Test
  void messagesContinueWhileTheOnlyStandbyIsDetached() {
    east.call(
        AdminServiceGrpc.getUpdateNamespaceMethod(),
        UpdateNamespaceRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .addSites("east")
            .addSites("west")
            .build());
    east.pollUntil(
        "the removal of central",
        east::describeNamespace,
        status -> status.getNamespace().getSitesCount() == 2);
    scenario.getSite("west").killNodes();
    east.startWorkflow(TARGET_ID);

    for (int index = 0; index < SENDER_COUNT; index++) {
      issueCommands(east, SENDER_ID + index, createSignal(TARGET_ID, "scan"));
    }

    east.awaitEvents(TARGET_ID, EVENT_TYPE_WORKFLOW_EXECUTION_SIGNALED, SENDER_COUNT);
    east.awaitEvents(
        SENDER_ID + (SENDER_COUNT - 1), EVENT_TYPE_EXTERNAL_WORKFLOW_EXECUTION_SIGNALED, 1);
  }

  private void strandStartOfTarget() {
    scenario.getSite("east").holdReplication();
    east.startWorkflow(TARGET_ID);
    west.failOverByForce();
  }

  /** Starts {@code workflowId} on a task queue of that name, and completes its first task. */
  private void issueCommands(ScenarioClient client, String workflowId, Command... commands) {
    var start =
        scenario.getRequests().createStart(workflowId, Payloads.getDefaultInstance()).toBuilder();
    start.getTaskQueueBuilder().setName(workflowId);
    client.call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), start.build());
    completeTask(client, workflowId, List.of(commands));
  }

  private static List<EventType> listEventTypes(ScenarioClient client, String workflowId) {
    return client.getHistory(workflowId, "").stream().map(HistoryEvent::getEventType).toList();
  }
}
