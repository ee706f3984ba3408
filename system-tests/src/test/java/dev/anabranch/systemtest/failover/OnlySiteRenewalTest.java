package dev.anabranch.systemtest.failover;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import dev.anabranch.engine.state.Runs;
import dev.anabranch.simulator.environment.VirtualDisk;
import dev.anabranch.simulator.scenario.Scenario;
import dev.anabranch.simulator.scenario.ScenarioClient;
import dev.anabranch.simulator.scenario.ScenarioOptions;
import dev.anabranch.simulator.scenario.SimulatedSite;
import dev.anabranch.systemtest.fixture.ManualTasks;
import dev.anabranch.systemtest.overload.OversizedHistoryScenarioTest;
import io.temporal.api.command.v1.Command;
import io.temporal.api.common.v1.Payloads;
import io.temporal.api.enums.v1.EventType;
import io.temporal.api.enums.v1.TaskQueueKind;
import io.temporal.api.taskqueue.v1.StickyExecutionAttributes;
import io.temporal.api.taskqueue.v1.TaskQueue;
import io.temporal.api.workflowservice.v1.PollActivityTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueRequest;
import io.temporal.api.workflowservice.v1.PollWorkflowTaskQueueResponse;
import io.temporal.api.workflowservice.v1.RespondWorkflowTaskCompletedRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The version renewal after a restart of the only site lacks the side effects of a failover. */
class OnlySiteRenewalTest {
  private static final String WORKFLOW_ID = "shipment";
  private static final String QUEUE_NAME = OversizedHistoryScenarioTest.QUEUE_NAME;
  private static final TaskQueue NORMAL_QUEUE = Runs.toNormalQueue(QUEUE_NAME);
  private static final TaskQueue STICKY_QUEUE =
      TaskQueue.newBuilder()
          .setName("worker-sticky")
          .setKind(TaskQueueKind.TASK_QUEUE_KIND_STICKY)
          .setNormalName(QUEUE_NAME)
          .build();
  private static final Duration SETTLING_TIME = Duration.ofSeconds(5);
  private static final Duration RECOUNT_TIME = Duration.ofSeconds(31);

  private final Scenario scenario =
      Scenario.start(ScenarioOptions.DEFAULT.withSites(List.of("east")).withPartitionCount(1));
  private final SimulatedSite east = scenario.getSite("east");
  private final ScenarioClient client = east.getClient();

  @BeforeEach
  void startWorkflow() {
    var request =
        scenario.getRequests().createStart(WORKFLOW_ID, Payloads.getDefaultInstance()).toBuilder()
            .setTaskQueue(NORMAL_QUEUE)
            .setWorkflowTaskTimeout(Durations.fromMinutes(2));
    client.call(WorkflowServiceGrpc.getStartWorkflowExecutionMethod(), request.build());
    scenario.runFor(SETTLING_TIME);
  }

  @Test
  void restartDoesNotSetTheFailoverTimestamp() {
    restartSite();
    scenario.runFor(SETTLING_TIME);

    assertThat(listGaugeValues("anabranch.failover.last.timestamp.seconds")).containsOnly(0.0);
  }

  @Test
  void stepThatSpansARestartIsNotCountedAsStalled() {
    Command.Builder activity = OversizedHistoryScenarioTest.createActivity(0).toBuilder();
    activity
        .getScheduleActivityTaskCommandAttributesBuilder()
        .setStartToCloseTimeout(Durations.fromHours(2));
    ManualTasks.completeTask(client, QUEUE_NAME, List.of(activity.build()));
    var poll =
        PollActivityTaskQueueRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskQueue(NORMAL_QUEUE);
    var task = client.call(WorkflowServiceGrpc.getPollActivityTaskQueueMethod(), poll.build());
    assertThat(task.getTaskToken()).isNotEmpty();
    scenario.runFor(SETTLING_TIME);

    restartSite();
    scenario.runFor(RECOUNT_TIME);

    assertThat(listGaugeValues("anabranch.reconciliation.steps.stalled")).containsOnly(0.0);
  }

  @Test
  void stickyTaskCompletesAfterARestart() {
    ByteString token = startStickyTask();

    restartSite();

    completeTask(token, List.of(ManualTasks.createCompletion()));
    assertThat(client.getHistory(WORKFLOW_ID, "").getLast().getEventType())
        .isEqualTo(EventType.EVENT_TYPE_WORKFLOW_EXECUTION_COMPLETED);
  }

  @Test
  void stickyTaskOfLostHistoryIsRefusedAfterAStartOnCopies() {
    List<VirtualDisk.Image> images = east.copyDisks();
    ByteString lostToken = startStickyTask();
    scenario.expectLossOfUnsavedHistory();
    scenario.expectLossOfConfirmedHistory();
    east.restoreDisks(images, /* hasRestoredOption= */ false);
    client.awaitActive();

    ByteString token = startStickyTask();

    assertThatThrownBy(() -> completeTask(lostToken, List.of())).hasMessageContaining("not found");
    completeTask(token, List.of());
  }

  private void restartSite() {
    long version = client.describeNamespace().getNamespace().getFailoverVersion();
    east.killNodes();
    east.startNodes();
    client.awaitActive();
    assertThat(client.describeNamespace().getNamespace().getFailoverVersion())
        .isGreaterThan(version);
  }

  private ByteString startStickyTask() {
    completeTask(pollTask(NORMAL_QUEUE).getTaskToken(), List.of());
    client.signalWorkflow(WORKFLOW_ID, "arrived");
    PollWorkflowTaskQueueResponse task = pollTask(STICKY_QUEUE);
    assertThat(task.getHistory().getEvents(0).getEventId()).isGreaterThan(1);
    return task.getTaskToken();
  }

  private PollWorkflowTaskQueueResponse pollTask(TaskQueue queue) {
    var poll =
        PollWorkflowTaskQueueRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskQueue(queue);
    return client.call(WorkflowServiceGrpc.getPollWorkflowTaskQueueMethod(), poll.build());
  }

  private void completeTask(ByteString token, List<Command> commands) {
    var request =
        RespondWorkflowTaskCompletedRequest.newBuilder()
            .setNamespace(Scenario.NAMESPACE)
            .setTaskToken(token)
            .addAllCommands(commands)
            .setStickyAttributes(
                StickyExecutionAttributes.newBuilder().setWorkerTaskQueue(STICKY_QUEUE));
    client.call(WorkflowServiceGrpc.getRespondWorkflowTaskCompletedMethod(), request.build());
  }

  private List<Double> listGaugeValues(String name) {
    return east.getNodes().stream().map(node -> node.getGaugeValue(name)).toList();
  }
}
